//! One download from mirrors and servers together.
//!
//! They are asked in order: the program's mirrors, the servers, and the network file's mirrors. The next joins in when
//! all before it have ended or gone quiet. One that has ended is polled while the others go on, so nobody need be cut off.
//! Those that have [used up](crate::precedence) an earlier download come last. Nobody is believed that there is no newer list.

use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use lanternway_download::pace::{Try, poll_interval};
use lanternway_download::{Offence, OtherBase, Outcome, Report, Watches};
use lanternway_format::{LeanDocument, Period};
use lanternway_net::Endpoint;
use lanternway_net::time::{Instant, sleep_until, timeout_at};

use crate::{Client, Mirror, Via};
use crate::{
    annex::{SILENT_PATIENCES, SLOW, next_to_end},
    known_mirrors::distinct,
    lease::Lease,
    precedence::{SourceName, name_of},
    progress::joined,
};

#[derive(Clone, PartialEq)]
enum Party {
    Named(Mirror),
    Servers,
    /// One at the address of a server that the user named.
    Guessed(Mirror),
    Spare(Mirror),
}

impl Party {
    fn name(&self) -> SourceName {
        match self {
            Self::Named(mirror) | Self::Guessed(mirror) | Self::Spare(mirror) => name_of(mirror),
            Self::Servers => name_of("servers"),
        }
    }
}

/// A party that has been asked.
#[derive(Clone)]
struct Started {
    party: Party,
    at: Instant,
    /// It is gone once the party has ended.
    lease: Weak<Lease>,
}

/// What one party, or all of them, brought.
#[derive(Default)]
pub(super) struct Haul {
    /// The mirror of each visit that has ended.
    pub visited: Vec<Mirror>,
    pub via: Via,
    pub report: Report,
    /// Lists that must wait until the others have had their turn.
    pub premature: Vec<(LeanDocument, Via)>,
    /// The latest period in any index.
    pub newest_named: Option<Period>,
    /// Who lacks the wanted list, and the newest that each has. The servers count as one, which has no address.
    pub vouchers: BTreeSet<(Option<Endpoint>, Option<Period>)>,
}

impl Client {
    /// A download that only looks for a later list than the clock asked for names the mirrors that are `spent`.
    pub(super) async fn download_once(
        &self,
        attempt: Try,
        watches: Option<&Watches>,
        spent: Option<&[Mirror]>,
    ) -> Haul {
        let (base, began) = (self.held().base().map(|it| it.id()), Instant::now());
        let mut haul = self.race(attempt, watches, spent).await;
        self.held().mirrors.precedence.handle_end();
        if haul.visited.is_empty() {
            return haul;
        }
        let (premature, report) = (std::mem::take(&mut haul.premature), &mut haul.report);
        (report.held, report.outcome) = (self.period_reached(), Outcome::Exhausted);
        if report.held >= Some(attempt.wanted) {
            report.outcome = Outcome::Current;
        }
        let vouchers = haul.vouchers.iter().filter(|it| it.1 == report.held);
        report.corroborated |=
            self.may_move_base(base, report.held, self.is_agreed(vouchers.count()));
        let settled = self
            .settle_premature(premature, attempt.wanted, report)
            .await;
        haul.via = settled.unwrap_or(haul.via);
        report.source.take_if(|_| haul.via == Via::Unchanged);
        let is_overtaken = |held| self.is_overtaken(held, attempt.wanted, began.elapsed());
        if report.corroborated && !report.held.is_some_and(is_overtaken) {
            self.held().name_newest();
        }
        haul
    }

    async fn race(
        &self,
        attempt: Try,
        watches: Option<&Watches>,
        spent: Option<&[Mirror]>,
    ) -> Haul {
        let (mut waiting, mut haul) = (self.parties_in_turn(), Haul::default());
        let (has_rivals, policy) = (waiting.len() > 1, &self.0.settings.policy);
        waiting
            .retain(|it| !matches!(it, Party::Named(it) | Party::Spare(it) if spent.unwrap_or_default().contains(it)));
        let (mut running, mut started, mut polls) = (Vec::new(), Vec::<Started>::new(), Vec::new());
        let (mut has_news, mut is_denied) = (false, false);
        loop {
            // The program may have removed one meanwhile.
            let named = self.held().mirrors.named.clone();
            waiting.retain(|party| !matches!(party, Party::Named(it) if !named.contains(it)));
            // A guard that has called waits for no mirror.
            let mut servers_place = waiting.iter().position(|it| *it == Party::Servers);
            if let Some(place) = servers_place.take_if(|_| watches.is_some_and(Watches::has_call)) {
                waiting.make_contiguous()[..=place].rotate_right(1);
                has_news = true;
            }
            let lease = (started.iter().filter_map(|it| it.lease.upgrade()?.end())).max();
            // A download that is cut off sooner says nothing of its sources.
            let least = policy.patience * SILENT_PATIENCES;
            let next_spent = self.note_time_spent(&started, least).filter(|_| has_rivals);
            if (std::mem::take(&mut has_news) || lease.is_none())
                && let Some(party) = waiting.pop_front()
            {
                if matches!(party, Party::Spare(_)) {
                    self.held().mirrors.keep_order();
                }
                let lease = Arc::new(match has_rivals {
                    true => Lease::of(party.name()),
                    false => Lease::default(),
                });
                lease.renew(self.head_start(&party));
                started.push(Started {
                    party: party.clone(),
                    at: Instant::now(),
                    lease: Arc::downgrade(&lease),
                });
                running.push(Box::pin(async move {
                    (
                        self.ask_party(&party, attempt, watches, &lease, None).await,
                        party,
                    )
                }));
                continue;
            }
            let open = || started.iter().filter(|it| it.lease.strong_count() > 0);
            // A search has a list to deliver. So it waits out no blocked server, nor any mirror once the list is denied.
            let is_dispensable = |it: &Started| is_denied || it.party == Party::Servers;
            let deadline = (open().map(|it| it.at).max())
                .filter(|_| spent.is_some() && open().all(is_dispensable))
                .map(|last| last + policy.silence_limit);
            if lease.is_none() && deadline.is_some_and(|it| it <= Instant::now()) {
                self.held().mirrors.are_servers_blocked |=
                    open().any(|it| it.party == Party::Servers);
                return haul;
            }
            let wakeup = lease.or(deadline).into_iter().chain(next_spent).min();
            let ended = tokio::select! {
                biased;
                () = self.0.new_sources.notified() => {
                    let is_new = |it: &Party| !waiting.contains(it) && started.iter().all(|old| old.party != *it);
                    let new = Vec::from_iter(self.parties().into_iter().filter(|it| matches!(it, Party::Named(_))).filter(is_new));
                    has_news = !new.is_empty();
                    waiting = new.into_iter().chain(waiting).collect();
                    continue;
                }
                ended = next_to_end(&mut running) => ended,
                () = call(watches), if servers_place.is_some() => continue,
                ended = next_to_end(&mut polls), if !polls.is_empty() => ended,
                () = sleep_until(wakeup.unwrap_or_else(Instant::now)), if wakeup.is_some() => continue,
            };
            let Some((brought, party)) = ended else {
                return haul;
            };
            // One whose own time says that there is a later list has merely fallen behind.
            is_denied |= (lacking(&brought.report))
                .any(|it| it.is_none() || it >= self.period_reached())
                && !self.all_say_begun(attempt.wanted, &brought.report);
            let first = started.iter().find(|it| it.party == party).cloned();
            polls.extend(
                first.map(|it| {
                    Box::pin(self.poll(it, attempt, watches, newest_of(&brought.report)))
                }),
            );
            match party {
                Party::Servers => self.handle_servers(&brought.report, &mut waiting),
                mirror => self.handle_mirror(mirror, &brought, &mut haul.report),
            }
            let is_settled = self.is_settled(&brought.report);
            haul.add(brought);
            if is_settled || self.period_reached() >= Some(attempt.wanted) {
                return haul;
            }
        }
    }

    /// Stores which parties have been at work for this long. Returns when the next will have been.
    fn note_time_spent(&self, started: &[Started], least: Duration) -> Option<Instant> {
        let (spent, rest): (Vec<_>, Vec<_>) = started
            .iter()
            .partition(|it| it.at + least <= Instant::now());
        for lease in spent.iter().filter_map(|it| it.lease.upgrade()) {
            if lease.handle_time_spent(&mut self.held_as_it_is().mirrors.precedence) {
                self.start_save();
            }
        }
        rest.iter().map(|it| it.at + least).min()
    }

    /// Goes on asking a party that has ended, so that the wait for others keeps the client from no list.
    ///
    /// A mirror is asked only for lists after the newest that it was `seen` to have. So a poll takes two short replies
    /// from a link that another source may need, and follows from nothing but the mirror's own words.
    async fn poll(
        &self,
        first: Started,
        mut attempt: Try,
        watches: Option<&Watches>,
        mut seen: Option<Period>,
    ) -> (Haul, Party) {
        let interval = poll_interval(self.schedule()).min(SLOW);
        let Started { party, mut at, .. } = first;
        let watches = watches.filter(|_| party == Party::Servers);
        attempt.time_to_top = None;
        loop {
            // A pause from the end of a visit would tell a mirror how many deltas were applied.
            while at <= Instant::now() {
                at += interval;
            }
            let _called_or_due = timeout_at(at, call(watches)).await;
            // The program may have removed it meanwhile.
            if !self.parties().contains(&party) {
                continue;
            }
            let brought =
                Box::pin(self.ask_party(&party, attempt, watches, &Lease::default(), seen)).await;
            if brought.via != Via::Unchanged {
                return (brought, party);
            }
            seen = seen.max(newest_of(&brought.report));
        }
    }

    /// Remembers a mirror that works.
    fn handle_mirror(&self, party: Party, brought: &Haul, earlier: &mut Report) {
        let mirrors = &mut self.held().mirrors;
        if brought.report.faults.len() > brought.report.stale_answers() {
            return;
        }
        mirrors.are_servers_blocked |= matches!(party, Party::Spare(_));
        match party {
            Party::Guessed(mirror) => {
                earlier.faults.retain(|it| it.cache != (&mirror).into());
                mirrors.guessed.retain(|it| *it != mirror);
                mirrors.guessed.push(mirror.clone());
                mirrors.named = distinct([&[mirror], &mirrors.named[..]].concat());
            }
            Party::Named(mirror) | Party::Spare(mirror) if brought.via != Via::Unchanged => {
                mirrors.prefer(&mirror)
            }
            _ => {}
        }
    }

    /// Begins a download.
    fn parties_in_turn(&self) -> VecDeque<Party> {
        let mut parties = Vec::from(self.parties());
        let precedence = &mut self.held().mirrors.precedence;
        precedence.begin(&Vec::from_iter(parties.iter().map(Party::name)));
        parties.sort_by_key(|it| precedence.rank(it.name()));
        parties.into()
    }

    fn parties(&self) -> VecDeque<Party> {
        self.forget_sealed_guesses();
        let mirrors = &self.held().mirrors;
        let has_servers = (self.0.settings.only.as_ref()).is_none_or(|it| !it.is_empty());
        let named = mirrors.named.iter().cloned().map(Party::Named);
        let spare = mirrors.spare().into_iter().map(Party::Spare);
        named
            .chain(has_servers.then_some(Party::Servers))
            .chain(spare)
            .collect()
    }

    fn head_start(&self, party: &Party) -> Duration {
        let (policy, held) = (&self.0.settings.policy, self.held());
        let silence = policy.patience * SILENT_PATIENCES;
        match party {
            Party::Servers if held.mirrors.are_servers_blocked => silence / 2,
            // Silent guards are waited for before any witness is asked.
            Party::Servers if held.guide().is_some() => policy.silence_limit + 2 * silence,
            Party::Servers => 2 * silence,
            _ => silence,
        }
    }

    async fn ask_party(
        &self,
        party: &Party,
        attempt: Try,
        watches: Option<&Watches>,
        lease: &Lease,
        seen: Option<Period>,
    ) -> Haul {
        match party {
            Party::Named(mirror) | Party::Guessed(mirror) | Party::Spare(mirror) => {
                Box::pin(self.ask_mirror(mirror, attempt.wanted, lease, seen)).await
            }
            Party::Servers => {
                let download = || self.run_download(attempt, watches, lease);
                let patience = self.0.settings.policy.silence_limit;
                let (via, report) = self.turns().past_stalls(patience, download).await;
                Haul {
                    vouchers: BTreeSet::from_iter(
                        report.has_voucher.then_some((None, report.held)),
                    ),
                    via,
                    report,
                    ..Haul::default()
                }
            }
        }
    }

    /// Decides who is still to be asked after the servers.
    fn handle_servers(&self, report: &Report, waiting: &mut VecDeque<Party>) {
        // A client that held the list already is current, though nobody may have answered.
        let got_through = self.is_settled(report) && report.way.is_some()
            || report.other_base == Some(OtherBase::Confirmed)
            || self.is_denied_by_enough(report);
        if got_through {
            self.held().mirrors.are_servers_blocked = false;
            waiting.retain(|it| !matches!(it, Party::Spare(_)));
        }
        let lacks_paths = |server: &Endpoint| {
            let mut faults = report.faults.iter().filter(|it| it.cache == *server);
            faults.any(|it| matches!(it.offence, Offence::Status(403 | 404)))
        };
        waiting.extend(
            self.guess_mirrors(lacks_paths)
                .into_iter()
                .map(Party::Guessed),
        );
    }

    /// The next list settles nothing while the one in use is still sought.
    fn is_settled(&self, report: &Report) -> bool {
        report.outcome == Outcome::Current && self.wanted_parent(&self.held()).is_none()
    }

    /// A censor may let a few stale or lying caches through, and block the witnesses.
    pub(crate) fn is_denied_by_enough(&self, report: &Report) -> bool {
        report.denials > (report.failed_witnesses).min(self.network().founders().liars())
    }

    /// Whether so many are two sources, or the only one that the user allows.
    pub(crate) fn is_agreed(&self, vouchers: usize) -> bool {
        let named = self.held().mirrors.named.len();
        let allowed = (self.0.settings.only.as_ref()).map_or(2, |it| it.len() + named);
        vouchers >= allowed.clamp(1, 2)
    }
}

/// The newest list of each source that lacked the wanted one, if it said.
fn lacking(report: &Report) -> impl Iterator<Item = Option<Period>> {
    report.faults.iter().filter_map(|it| match it.offence {
        Offence::Stale { newest } => Some(newest),
        _ => None,
    })
}

fn newest_of(report: &Report) -> Option<Period> {
    lacking(report).max().flatten()
}

impl Haul {
    fn add(&mut self, mut later: Self) {
        let mut earlier = std::mem::take(&mut self.report);
        // A party that was polled again has still only one visit, and one word on the time.
        self.visited.retain(|it| !later.visited.contains(it));
        (earlier.times).retain(|old| later.report.times.iter().all(|it| it.server != old.server));
        later.report.times.append(&mut earlier.times);
        later.report.failed_witnesses += earlier.failed_witnesses;
        later.report.corroborated |= earlier.corroborated && later.via == Via::Unchanged;
        later.report.introduced_in = later.report.introduced_in.or(earlier.introduced_in);
        later
            .report
            .way
            .take_if(|_| earlier.source.is_some() && later.report.source.is_none());
        self.report = joined(earlier, later.report);
        self.newest_named = self.newest_named.max(later.newest_named);
        self.visited.append(&mut later.visited);
        self.vouchers.append(&mut later.vouchers);
        self.premature.append(&mut later.premature);
        if later.via != Via::Unchanged {
            self.via = later.via;
        }
    }
}

/// Waits for a guard's call, which comes only to a client that has watches.
async fn call(watches: Option<&Watches>) {
    match watches {
        Some(watches) => watches.call().await,
        None => std::future::pending().await,
    }
}
