//! One refresh: a download, and what the client makes of it.

use std::sync::Arc;
use std::time::Duration;

use lanternway_files::config::FileError;
use lanternway_format::{AgeError, AnyDocument, DocumentId, Form, Period, STALE_PERIODS};
use lanternway_net::seal::Hint;
use lanternway_net::time::{Instant, sleep, timeout};

use crate::path_guards::FIRST_GUARDS;
use crate::time::Moment;
use crate::{Client, Directory, NoList, RefreshError, Unusable, WrongClock};
use crate::{Progress, client::Held};
use crate::{
    assembler::{Assembler, MAX_WAIT_FOR_VALIDITY, Via},
    lease::Lease,
    progress::joined,
    saved::extent_of,
};
use lanternway_download::machine::Download;
use lanternway_download::pace::{Miss, Try};
use lanternway_download::{
    self as download, Caches, Fault, Guards, Job, Offence, Outcome, Report, Watches, Witnesses,
};

/// How often one refresh goes back to the user's own servers. An update has four parts, so it must gain one each time.
const MAX_RESUMPTIONS: usize = 3;
/// A server that turns a client away does so at once, and one that hangs up later has waited for it.
const MAX_HANG_UP_DELAY: Duration = Duration::from_secs(5);

/// Runs `work`, and tells whether this process stood still meanwhile, for as long as a server may wait for it.
async fn noting_pauses<T>(work: impl Future<Output = T>) -> (T, bool) {
    let (mut work, mut was_paused) = (std::pin::pin!(work), false);
    loop {
        let awake = Instant::now();
        let done = timeout(MAX_HANG_UP_DELAY, &mut work).await;
        was_paused |= awake.elapsed() > 2 * MAX_HANG_UP_DELAY;
        if let Ok(done) = done {
            return (done, was_paused);
        }
    }
}

/// What a refresh that left a usable list did.
#[derive(Debug)]
pub struct Refresh {
    /// The list now in use. It is the same as before if nothing newer was to be had.
    pub directory: Directory,
    /// How the newest document came.
    pub via: Via,
    /// Evidence against this machine's clock.
    pub clock: Option<WrongClock>,
    /// Whether the authorities' clocks were the measure of it. Only then is it fit to set a clock by.
    pub clock_settled: bool,
    /// The requests made, and what went wrong with them.
    pub report: Report,
    /// Why the state folder couldn't be written, or not in time. The list and the guards are then held in memory only.
    pub unsaved: Option<FileError>,
}

impl Client {
    /// Brings the client up to the current period, once.
    ///
    /// It succeeds whenever a usable list is held afterwards, even a stale one.
    pub async fn refresh(&self) -> Result<Refresh, RefreshError> {
        let refresh = async {
            let mut guards_left = FIRST_GUARDS;
            loop {
                let refresh = self.refresh_once().await;
                guards_left -= 1;
                // A guard that runs no errands would otherwise fail the first refresh after each sleep.
                if refresh.is_ok() || guards_left == 0 || !self.turns().has_moved_on() {
                    return refresh;
                }
            }
        };
        self.driven(refresh).await
    }

    async fn refresh_once(&self) -> Result<Refresh, RefreshError> {
        self.held_as_it_is().is_asked = true;
        self.reconsider_time().await;
        let _downloading = self.0.downloading.lock().await;
        let _turn = self.turns().begin();
        let present = || self.present_try();
        let (began, first) = (self.0.settings.clock.moment(), present());
        let download = self.download_from_any(first, None);
        let ((mut via, mut report), was_paused) = match self.0.settings.only {
            Some(_) => noting_pauses(download).await,
            None => (download.await, false),
        };
        let mut tries_left = match self.has_broken_off(&report) {
            true => MAX_RESUMPTIONS,
            false => self.has_idled_out(&report, began, was_paused).into(),
        };
        while tries_left > 0 {
            let (later_via, later) = self.download_from_any(present(), None).await;
            tries_left = (tries_left - 1) * usize::from(self.has_broken_off(&later));
            (via, report) = (via.max(later_via), joined(report, later));
        }
        // What servers said before the top says nothing of the new period. Once is enough, or a link
        // that takes a period for a list would never be done.
        let heard_until = |report: &Report| {
            let was_answered = match report.outcome {
                Outcome::Current => true,
                Outcome::Exhausted => report.stale_answers() > 0,
                Outcome::TimedOut => false,
            };
            (report.held.max(Some(first.wanted))).filter(|_| was_answered)
        };
        let is_outrun =
            |report: &Report| heard_until(report).is_some_and(|it| present().wanted > it);
        let go_on = |via: Via, report| async move {
            let (later_via, later) = self.download_from_any(present(), None).await;
            (via.max(later_via), joined(report, later))
        };
        let has_gone_on = is_outrun(&report);
        if has_gone_on {
            (via, report) = go_on(via, report).await;
        }
        let (newest, wanted) = (self.newest_period(), present().wanted);
        // A pause may come at any step, and outlast the list that the servers had.
        let wanted = heard_until(&report).map_or(wanted, |it| it.min(wanted));
        let refresh = match self.conclude(via, report, began).await {
            // The save alone can take seconds.
            Ok(refresh) if !has_gone_on && is_outrun(&refresh.report) => {
                (via, report) = go_on(refresh.via, refresh.report).await;
                self.conclude(via, report, began).await
            }
            refresh => refresh,
        };
        // A list that has only now been given up, or found to have expired, kept the true one from being asked for.
        if refresh.is_err() && (self.newest_period() < newest || present().wanted > wanted) {
            let (via, report) = self.download_from_any(present(), None).await;
            return self.conclude(via, report, began).await;
        }
        refresh
    }

    /// Whether the user's own servers had begun to send, and only the link or a sleep ended that. Other clients have
    /// further servers to try in that case.
    fn has_broken_off(&self, report: &Report) -> bool {
        let servers = self.0.settings.only.as_deref().unwrap_or_default();
        let is_links = |it: &Fault| {
            servers.contains(&it.cache) && matches!(it.offence, Offence::Slow(_) | Offence::Http(_))
        };
        report.outcome == Outcome::Exhausted
            && (report.wire_bytes > 0 || !report.times.is_empty())
            && report.faults.last().is_some_and(is_links)
    }

    /// Whether the user's own server may have hung up, or seemed silent, only because the client slept before it had asked.
    fn has_idled_out(&self, report: &Report, began: Moment, was_paused: bool) -> bool {
        let settings = &self.0.settings;
        let servers = settings.only.as_deref().unwrap_or_default();
        let took = began.instant.elapsed() + settings.clock.slept_since(began);
        let may_be_ours = |it: &Fault| match it.offence {
            Offence::Http(_) => took > MAX_HANG_UP_DELAY,
            Offence::Slow(_) => was_paused,
            _ => false,
        };
        report.outcome == Outcome::Exhausted
            && (report.faults.last())
                .is_some_and(|it| servers.contains(&it.cache) && may_be_ours(it))
    }

    /// A download of the list in use. While an expiry is disputed it is for the next, so that many servers are heard.
    pub(crate) fn present_try(&self) -> Try {
        let is_disputed = self.disputed_expiry().is_some() || self.held().doubts.seeks_later;
        let disputed = self.newest_period().filter(|_| is_disputed);
        Try {
            wanted: (self.schedule().period_at(self.now()))
                .max(disputed.map_or(Period(0), Period::next)),
            witnesses: Witnesses::ALL,
            time_to_top: None,
        }
    }

    /// Also returns what the download found out about the wanted list.
    pub(crate) async fn download(
        &self,
        attempt: Try,
        watches: &Watches,
    ) -> (Result<Refresh, RefreshError>, Miss) {
        let _downloading = self.0.downloading.lock().await;
        let _turn = self.turns().begin();
        let began = self.0.settings.clock.moment();
        let (via, report) = self.download_from_any(attempt, Some(watches)).await;
        let miss = Miss::of(&report);
        (self.conclude(via, report, began).await, miss)
    }

    /// Whether a list would have done for a download, but is so old by now that a cache had several to
    /// choose from. The machine has slept meanwhile.
    ///
    /// The very list that was asked for is no cache's choice, so the time `awake` that it took to come
    /// doesn't count. On a slow link each list would otherwise be fetched whole.
    pub(crate) fn is_overtaken(&self, period: Period, wanted: Period, awake: Duration) -> bool {
        let excused = awake * u32::from(period == wanted);
        period >= wanted && period.next() < self.schedule().period_at(self.now() - excused)
    }

    /// The period that the next download goes on from.
    pub(crate) fn period_reached(&self) -> Option<Period> {
        let held = self.held();
        match self.wanted_parent(&held) {
            Some(_) => held.lists.current_period(),
            None => held.lists.newest_period(),
        }
    }

    /// The list in use, if the client holds the next one without it. The machine's own clock must say
    /// so: to one that is slow, servers have only the next one to give.
    pub(crate) fn wanted_parent(&self, held: &Held) -> Option<DocumentId> {
        let (parent, next) = (held.lists.missing_parent()?, held.lists.newest_period()?);
        let (schedule, clock) = (self.schedule(), &self.0.settings.clock);
        let is_wanted = (schedule.check_usable(parent.period, clock.machine_time())).is_ok()
            && schedule.valid_after(next) > self.now() + MAX_WAIT_FOR_VALIDITY
            && held.parent_sought_of != Some(next);
        is_wanted.then_some(parent)
    }

    /// A cache can give any expired list, such as the one in which its friends had the most capacity.
    /// So guards that are drawn from one on its word last only until a list that is usable now has come.
    fn caches_to_ask(&self, held: &Held) -> Caches {
        let caches = self.caches(held.guide());
        let present = self.schedule().period_at(self.now());
        let oldest_usable = Period(present.0.saturating_sub(STALE_PERIODS.into()));
        match held.guide().map(|it| it.period()) {
            Some(newest) if newest < oldest_usable && !held.memory.base.may_name(newest) => {
                caches.trusted_until(oldest_usable)
            }
            _ => caches,
        }
    }

    pub(crate) async fn download_from_base(
        &self,
        attempt: Try,
        watches: Option<&Watches>,
        lease: &Lease,
        hinted: &[Hint],
    ) -> (Via, Report) {
        let settings = &self.0.settings;
        let mut assembler = Assembler::new(self, attempt.wanted, lease);
        // A snapshot comes in blocks, but only that of the list in use.
        let broken = self
            .held()
            .broken_base
            .filter(|_| attempt.time_to_top.is_none());
        assembler.base.take_if(|it| Some(it.id()) == broken);
        let caches = Arc::new(self.caches_to_ask(&self.held()));
        // Guards are stored before they are used, or a client that is killed each time would wander.
        // If that fails the download still goes ahead, and the next save reports it.
        let (listed, listed_in) = (caches.clone(), self.held().guide().map(|it| it.period()));
        let draw = move |guards: &mut Guards| {
            guards.active(&listed, listed_in, &mut crate::random::rng());
        };
        let _ = self.save_with(draw).await;
        let guards_before = self.held().memory.directory_guards.clone();
        let passing = self.passing_guards();
        let is_passing = passing.is_some();
        let mut guards = passing.unwrap_or_else(|| guards_before.clone());
        let prefix = self.held().prefix.clone();
        let (base, newest) = (&assembler.base, assembler.newest);
        let held_bytes =
            (self.held().lists.newest().or(base.as_ref())).map_or(0, |it| it.text_bytes());
        let job = Job {
            base_digest: base.as_ref().map(|base| base.digest()),
            form: base.as_ref().map(|base| base.form()).unwrap_or_default(),
            starts_with_map: assembler.may_ask_for_map,
            prefix: prefix.as_ref(),
            hinted,
            newest,
            present: self.schedule().period_at(self.now()),
            held_bytes,
            witnesses: attempt.witnesses,
            time_to_top: attempt.time_to_top,
            watches,
            policy: &settings.policy,
            ..Job::new(
                &caches,
                base.as_ref().map(|base| base.period()),
                attempt.wanted,
            )
        };
        let (job, began) = (job.resumed(), Instant::now());
        assembler.began = began;
        assembler.resumed = job.eventually.and(Some(job.wanted));
        let (mut told, mut kept) = (None, extent_of(prefix.as_ref()));
        let observe = |download: &Download<'_>| {
            // At once, since the program may be killed, or drop this future, at any moment.
            let prefix = download.prefix();
            if std::mem::replace(&mut kept, extent_of(prefix)) != kept
                && !(job.starts_with_map
                    && self.would_displace_list(prefix.map(|it| &it.bytes[..])))
            {
                self.held().prefix = prefix.cloned();
                if prefix.is_some() {
                    lease.handle_part(&mut self.held().mirrors.precedence);
                }
                self.turns().handle_progress();
                self.start_save();
            }
            let progress = download
                .progress()
                .map(|(received_bytes, total_bytes)| Progress {
                    received_bytes,
                    total_bytes,
                });
            if let Some(progress) = progress.filter(|now| told.replace(*now) != Some(*now)) {
                (settings.on_progress)(progress);
            }
        };
        let transport = &*settings.transport;
        let mut report =
            download::run_observed(job, &mut guards, transport, &mut assembler, observe).await;
        // The step that brings the last bytes also ends the download.
        if let Some(total) = told
            .and_then(|told| told.total_bytes)
            .filter(|_| assembler.via != Via::Unchanged)
        {
            (settings.on_progress)(Progress {
                received_bytes: total,
                total_bytes: Some(total),
            });
        }
        if is_passing {
            report.unheard_guards.clear();
        } else {
            let stored = &mut self.held().memory.directory_guards;
            if *stored != guards_before {
                guards.join(stored);
            }
            *stored = guards;
        }
        if assembler.needs_whole {
            settings.holding.ask_for_whole();
            let whole = self.download_from_base(attempt, watches, lease, &report.hinted);
            let (via, later) = Box::pin(whole).await;
            return (via.max(assembler.via), joined(report, later));
        }
        // What came was no mere map, so a start that was spared has done its work.
        (self.held().prefix).take_if(|it| kept.is_none() && Some(&*it) == prefix.as_ref());
        if assembler.doubted > assembler.newest {
            (report.held, report.corroborated) = (assembler.newest, false);
        }
        // Any other list before the wanted one was a server's choice.
        let is_half_way = job.eventually.is_some()
            && (Some(job.wanted)..Some(attempt.wanted)).contains(&assembler.newest);
        report.corroborated &= !is_half_way || report.held == Some(job.wanted);
        let was_answered = self.is_denied_by_enough(&report);
        let via = self
            .settle_premature(assembler.premature, attempt.wanted, &mut report)
            .await
            .unwrap_or(assembler.via);
        report.source.take_if(|_| via == Via::Unchanged);
        {
            let mut held = self.held();
            let is_keyless = |it: &Fault| caches.describe(&it.cache).key.is_none();
            let is_broken =
                self.has_broken_off(&report) && report.faults.last().is_some_and(is_keyless);
            let named = assembler.base.as_ref().map(|it| it.id());
            held.broken_base = named.or(broken).filter(|_| is_broken);
            if let Some((base, found)) = assembler.base.zip(report.other_base) {
                held.handle_other_base(base, found);
            }
            let is_overtaken = |held| {
                Some(held) != assembler.resumed
                    && self.is_overtaken(held, attempt.wanted, began.elapsed())
            };
            if report.corroborated && !report.held.is_some_and(is_overtaken) {
                held.name_newest();
            }
            if was_answered && (assembler.parent.is_some() || via != Via::Unchanged) {
                held.parent_sought_of = held.lists.newest_period();
            }
        }
        if is_half_way {
            let rest = self.download_from_base(attempt, watches, lease, &report.hinted);
            let (later_via, later) = Box::pin(rest).await;
            return (via.max(later_via), joined(report, later));
        }
        (via, report)
    }

    /// A client of whole lists may be sent the map first, and must still have the start of its list after that.
    pub(crate) fn would_displace_list(&self, start: Option<&[u8]>) -> bool {
        let is_list = |it: &[u8]| {
            lanternway_codec::peek(it).is_ok_and(|it| it.form == Form::List && it.base.is_none())
        };
        self.0.settings.holding.is_whole
            && !start.is_some_and(is_list)
            && (self.held().prefix.as_ref()).is_some_and(|it| is_list(&it.bytes))
    }

    async fn conclude(
        &self,
        via: Via,
        report: Report,
        began: Moment,
    ) -> Result<Refresh, RefreshError> {
        let settings = &self.0.settings;
        let named = report
            .faults
            .iter()
            .filter_map(|fault| match fault.offence {
                Offence::Stale { newest } => newest,
                _ => None,
            });
        let newest_named = named.max().filter(|named| Some(*named) > report.held);
        let (clock, clock_settled) =
            (self.weigh_times(&report, began, newest_named.or(report.held))).await;
        self.retry_unheard_guards(&report).await;
        let (directory, unsaved) = self.directory_soon().await;
        self.tell_of_splits();
        (self.turns()).handle_end(directory.is_err() && !self.is_denied_by_enough(&report));
        if self.turns().has_moved_on() {
            // The next save reports any failure.
            let _ = self.save().await;
        }
        match directory {
            Ok(directory) => Ok(Refresh {
                directory,
                via,
                clock,
                clock_settled,
                report,
                unsaved,
            }),
            Err(held) => Err(RefreshError::NoList(Box::new(NoList {
                held,
                clock,
                clock_settled,
                clock_checked: !report.times.is_empty(),
                elsewhere: newest_named
                    .and_then(|period| self.schedule().check_usable(period, self.now()).err()),
                faults: report.faults,
                was_reached: report.introduced_in.is_some() && report.times.is_empty()
                    || report.times.iter().any(|it| it.is_sealed),
                from_network_file: settings.only.is_none(),
                network_starts: Some(self.schedule().genesis).filter(|start| *start > self.now()),
            }))),
        }
    }

    /// Saves, and gives the list that is then in use.
    ///
    /// A clock that is a moment slow at the top of the period should cost that moment, not a refusal or a stale list.
    async fn directory_soon(&self) -> (Result<Directory, Unusable>, Option<FileError>) {
        let mut saved = self.save().await;
        let wait = match self.directory() {
            Err(Unusable::Age(AgeError::NotYetValid { from, now, .. })) => Some(from.since(now)),
            Ok(in_use) if in_use.is_stale() => (self.newest_period())
                .filter(|it| *it > in_use.period())
                .map(|it| self.schedule().valid_after(it).since(self.now())),
            _ => None,
        };
        if let Some(wait) = wait.filter(|it| *it <= MAX_WAIT_FOR_VALIDITY) {
            sleep(wait + Duration::from_millis(2)).await;
            saved = self.save().await;
        }
        (self.directory(), saved.err())
    }
}
