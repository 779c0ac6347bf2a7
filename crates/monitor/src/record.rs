//! A bounded memory of what happened lately, for status, metrics and audits. It also writes the log.

mod absences;

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, VecDeque},
    fmt,
    sync::Arc,
    thread::{self, ThreadId},
    time::Duration,
};

use lanternway_format::{
    Digest, Document, Epoch, KeyCertificate, Network, Period, PublicKey, Seat, Span, Timestamp,
    Trust,
};
use lanternway_protocol::{Equivocation, Event, Evidence, Waiting, Work, message::Report};
use tokio::time::Instant;
use tracing::{debug, error, info, warn};

use crate::{Census, Check, NoPass, Survey, lifetimes};
use crate::{
    cache_reading::CacheReading,
    recovery::{Recovery, way_to_found},
};
use absences::Absences;

pub(crate) const MAX_PERIODS: usize = 72;

/// Evidence holds a period's uploads, so little of it may wait for a disk that refuses it.
const MAX_UNSAVED_EVIDENCE: usize = 4;
const MAX_EVENTS_PER_PERIOD: usize = 256;
const MAX_EQUIVOCATIONS: usize = 256;
const MAX_REFUSALS: usize = 32;

/// A warning that others can cause is logged at most this often.
const WARNING_INTERVAL: Duration = Duration::from_secs(5);

/// The part that [`Record::problems`] names while the disk refuses writes.
pub const STORAGE: &str = "storage";
/// The same for a network file that differs from the one in use.
pub const CHANGED_NETWORK: &str = "changed network file";
/// The same for those that a start can't do without.
pub const ROOM: &str = "disk space";
/// The configuration, as the next start would read it.
pub const CHANGED_CONFIGURATION: &str = "changed configuration";
/// The same, where it has what can't be tried while the authority runs.
pub const UNTRIED_CONFIGURATION: &str = "untried configuration";
/// The network file, as it can be read.
pub const NETWORK_FILE: &str = "network file";
/// The configuration file, as it can be read.
pub const CONFIGURATION: &str = "configuration";
/// The folder of keys.
pub const KEYS: &str = "keys";
/// The same, while a look at it hangs.
pub const HUNG_KEYS: &str = "disk of `keys`";
/// The data folder or the runtime folder, while a look at it hangs.
pub const HUNG_DATA: &str = "disk of `data_dir`";
/// Files that an authority can start and vote without.
pub const BANDWIDTH_FILE: &str = "bandwidth file";
/// Another.
pub const REJECT_FILES: &str = "`reject_files`";
/// Another.
pub const BAD_EXITS_FILES: &str = "`bad_exits_files`";
/// The folder of votes, while they can't be saved.
pub const EVIDENCE: &str = "evidence";
/// A write that takes longer has held up messages for long enough to matter.
pub(crate) const SLOW_WRITE: Duration = Duration::from_secs(1);

/// Recent periods and present troubles.
#[derive(Clone, Debug)]
pub struct Record {
    /// This authority.
    pub identity: PublicKey,
    /// The committees and revocations that the protocol knows.
    pub trust: Trust,
    /// Whether it has caught up since its start.
    pub caught_up: bool,
    /// Why the protocol wouldn't cast the next vote that it owes.
    pub obstacle: Option<Waiting>,
    /// What keeps it from catching up as after a plain restart.
    pub recovery: Option<Recovery>,
    /// The latest periods.
    pub periods: BTreeMap<Period, PeriodRecord>,
    /// The latest comparison with each peer's clock.
    pub clocks: BTreeMap<PublicKey, ClockReading>,
    /// Each peer's latest word on its links and health, and when that came.
    pub reports: BTreeMap<PublicKey, (Timestamp, Report)>,
    /// When each authority's latest vote came, and the merge versions that it offered.
    pub merge_versions: BTreeMap<Seat, (Timestamp, Vec<u32>)>,
    /// See [`Event::Revoked`].
    pub revoked_below: BTreeMap<PublicKey, u32>,
    /// How far its clock is ahead of its peers', while that is more than is tolerated.
    pub wrong_clock_ms: Option<i64>,
    /// How far its system clock has jumped ahead, while that isn't believed.
    pub clock_jump_ms: Option<i64>,
    /// The first round that it may vote in, once it knows.
    pub first_round: Option<Period>,
    /// The last round that an earlier run may have voted in.
    pub entered_before_start: Period,
    /// Proofs against authorities, oldest first.
    pub equivocations: Vec<Arc<Equivocation>>,
    /// The latest refused messages: when, from whom and why.
    pub refusals: VecDeque<(Timestamp, Option<PublicKey>, String)>,
    /// Whether its peers refuse its links because its signing key is revoked.
    pub is_refused_as_revoked: bool,
    /// Whether its peers refuse its links, and keep those of a newer host of its seat.
    pub is_outranked: bool,
    /// What an operator should mend, by the part that is at fault.
    pub problems: BTreeMap<&'static str, String>,
    /// The files of its store that were found damaged since the start.
    pub damaged_files: BTreeSet<String>,
    /// The votes and uploads behind the latest documents, until they are on the disk.
    pub unsaved_evidence: BTreeMap<Period, Arc<Evidence>>,
    /// What the caches said when last asked.
    pub caches: Vec<CacheReading>,
    /// When they were asked.
    pub caches_asked_at: Option<Timestamp>,
    pub(crate) absences: Absences,
    /// Of the latest documents, some of them from before the start.
    pub(crate) censuses: BTreeMap<Period, Census>,
    /// The votes behind the newest document of which it has them.
    pub(crate) survey: Option<Arc<Survey>>,
    pub(crate) previous_survey: Option<Arc<Survey>>,
    /// When each peer was last seen to have no link.
    pub last_unlinked: BTreeMap<PublicKey, Timestamp>,
    /// Since when its messages have been let out: its start, or when its disk took writes again.
    pub speaks_since: Instant,
    writing_since: HashMap<ThreadId, Instant>,
    next_warning: Timestamp,
}

/// One period's round.
#[derive(Clone, Debug, Default)]
pub struct PeriodRecord {
    /// Its `Waiting`, `Step`, `View`, `Decided` and `Signed` events, with their times.
    pub events: Vec<(Timestamp, Event)>,
    /// The peers that told their time while it was the latest, and when each was last asked.
    pub heard: BTreeMap<PublicKey, Timestamp>,
    /// The peers whose answers came too late while its votes were on the links.
    pub slow: BTreeSet<PublicKey>,
    /// The time that each part of its work has taken here.
    pub work: BTreeMap<Work, Duration>,
    /// Its document, once served.
    pub published: Option<Publication>,
    /// Whether it opened before this run began, so that the times in `events` say little.
    pub is_joined_late: bool,
}

/// A document that this authority served.
#[derive(Clone, Debug)]
pub struct Publication {
    /// From when, unless an earlier run served it first.
    pub at: Option<Timestamp>,
    /// Its body's digest.
    pub digest: Digest,
    /// Its parent's period, or zero.
    pub parent: Period,
    /// The committee that signed it.
    pub epoch: Epoch,
    /// Whose votes were merged.
    pub voters: Vec<Seat>,
    /// Whose signatures it carries, and by which keys.
    pub signers: BTreeMap<Seat, KeyCertificate>,
    /// How many relays it lists.
    pub relays: usize,
}

/// A comparison with a peer's clock.
#[derive(Clone, Copy, Debug)]
pub struct ClockReading {
    /// When the peer was asked.
    pub at: Timestamp,
    /// How far the peer is ahead.
    pub offset_ms: i64,
    /// The time from question to answer.
    pub round_trip: Duration,
}

impl Publication {
    fn of(document: &Document, at: Option<Timestamp>) -> Self {
        let (body, signatures) = (document.body(), document.signatures().iter());
        Self {
            at,
            digest: document.digest(),
            parent: body.parent.map_or(Period(0), |parent| parent.period),
            epoch: body.epoch(),
            voters: body.voters.clone(),
            signers: signatures.map(|it| (it.seat, it.certificate)).collect(),
            relays: body.relays().count(),
        }
    }
}

impl Record {
    pub(crate) fn new(network: Arc<Network>, identity: PublicKey) -> Self {
        Self {
            identity,
            unsaved_evidence: BTreeMap::new(),
            caches: Vec::new(),
            caches_asked_at: None,
            absences: Default::default(),
            censuses: BTreeMap::new(),
            survey: None,
            previous_survey: None,
            last_unlinked: BTreeMap::new(),
            speaks_since: Instant::now(),
            writing_since: HashMap::new(),
            trust: Trust::new(network),
            caught_up: false,
            obstacle: Some(Waiting::CatchingUp),
            recovery: None,
            periods: BTreeMap::new(),
            clocks: BTreeMap::new(),
            reports: BTreeMap::new(),
            merge_versions: BTreeMap::new(),
            revoked_below: BTreeMap::new(),
            wrong_clock_ms: None,
            clock_jump_ms: None,
            first_round: None,
            entered_before_start: Period(0),
            equivocations: Vec::new(),
            refusals: VecDeque::new(),
            damaged_files: BTreeSet::new(),
            is_refused_as_revoked: false,
            is_outranked: false,
            problems: BTreeMap::new(),
            next_warning: Timestamp(0),
        }
    }

    /// Notes, and perhaps logs, what the protocol has told.
    pub fn add_event(&mut self, event: Event, at: Timestamp) {
        match event {
            Event::HasFreshDocument => {}
            Event::CaughtUp => {
                info!("caught up with its peers");
                (self.caught_up, self.recovery) = (true, None);
            }
            Event::Lost(loss) => {
                warn!(
                    "{loss}, so it must catch up from peers that have kept their memory{}",
                    way_to_found(loss)
                );
                let (needed, peers) = (0, Vec::new());
                self.recovery = Some(Recovery::Lost {
                    loss,
                    needed,
                    peers,
                    or_fallbacks: false,
                });
                self.caught_up = false;
            }
            Event::Awaits {
                needed,
                peers,
                or_fallbacks,
            } => {
                if let Some(Recovery::Lost { loss, .. }) = self.recovery {
                    self.recovery = Some(Recovery::Lost {
                        loss,
                        needed,
                        peers,
                        or_fallbacks,
                    });
                }
            }
            Event::Number(_) => {}
            Event::Displaced => {
                error!("{}", Recovery::Displaced.describe(&self.trust));
                self.recovery = Some(Recovery::Displaced);
            }
            Event::Clock {
                peer,
                offset_ms,
                round_trip,
            } => {
                let schedule = *self.trust.network().schedule();
                let (open, limit) = (schedule.round_at(at), lifetimes::answer_lifetime(&schedule));
                if round_trip > limit && at - round_trip < schedule.cut(open) + limit {
                    self.period(open).slow.insert(peer);
                }
                // An answer may have waited through a pause, and is only as recent as its question.
                let at = at - round_trip;
                let round = schedule.round_at(at);
                self.period(round).heard.insert(peer, at);
                self.clocks.insert(
                    peer,
                    ClockReading {
                        at,
                        offset_ms,
                        round_trip,
                    },
                );
            }
            Event::Report { peer, report } => drop(self.reports.insert(peer, (at, report))),
            Event::WrongClock { offset_ms } => {
                if self.may_warn(at) {
                    let direction = if offset_ms > 0 { "ahead of" } else { "behind" };
                    warn!(
                        "this clock is {} {direction} the peers'; set it right",
                        Span(offset_ms.saturating_abs())
                    );
                }
                self.wrong_clock_ms = Some(offset_ms);
            }
            Event::Revoked(below) => self.revoked_below = below,
            Event::RightClock => self.wrong_clock_ms = None,
            Event::ClockJumped { by_ms, time } => {
                warn!(
                    by_ms,
                    "the system clock jumped, and is not believed; by the monotonic clock it is {time}. Set it right, or restart the authority if it is right"
                );
                self.clock_jump_ms = Some(by_ms);
            }
            Event::JumpEnded { is_confirmed } => {
                info!(is_confirmed, "going by the system clock again");
                self.clock_jump_ms = None;
                if is_confirmed {
                    // These were stamped by a wrong clock, and would pass for the future or the distant past.
                    let round = self.trust.network().schedule().round_at(at);
                    let held = self.periods.remove(&round).and_then(|it| it.published);
                    self.periods.clear();
                    self.join(round, held.map(|it| Publication { at: None, ..it }));
                    self.reports.clear();
                    self.clocks.clear();
                    self.caches.clear();
                    self.caches_asked_at = None;
                    self.last_unlinked.clear();
                }
            }
            Event::SitsOut { first, entered } => {
                (self.first_round, self.entered_before_start) = (Some(first), entered);
            }
            Event::Waiting { period, reason } => {
                warn!(%period, "not voting: {reason}");
                self.add_to_round(period, event, at);
            }
            Event::Step { period, .. }
            | Event::View { period, .. }
            | Event::Decided { period, .. }
            | Event::Signed { period, .. } => {
                debug!(?event);
                self.add_to_round(period, event, at);
            }
            Event::Took { period, work, time } => {
                *self.period(period).work.entry(work).or_default() += time;
            }
            Event::MergeVersions { seat, versions } => {
                self.merge_versions.insert(seat, (at, versions));
            }
            Event::Evidence(evidence) => {
                self.unsaved_evidence.insert(evidence.period, evidence);
                if self.unsaved_evidence.len() > MAX_UNSAVED_EVIDENCE {
                    self.unsaved_evidence.pop_first();
                }
            }
            Event::Equivocation(proof) => {
                if self.equivocations.len() < MAX_EQUIVOCATIONS
                    && !self.equivocations.contains(&proof)
                {
                    error!(seat = %proof.first.seat(), period = %proof.first.claim.period, "an authority signed two conflicting messages");
                    self.equivocations.push(proof);
                }
            }
            Event::HandoverApproved(handover) => {
                info!(epoch = %handover.epoch, from = %handover.from, "holds an approved hand-over of seat {} to {}", handover.seat, handover.member.name);
            }
            Event::Handover { handover, from } => {
                info!(epoch = %handover.epoch, %from, "has pledged to the hand-over of seat {} to {}", handover.seat, handover.member.name);
            }
            Event::Obstacle(obstacle) => self.obstacle = obstacle,
            Event::Refused { from, cause } => {
                match from {
                    None => warn!("refused: {cause}"),
                    Some(peer) if self.may_warn(at) => warn!(%peer, "refused a message: {cause}"),
                    Some(peer) => debug!(%peer, "refused a message: {cause}"),
                }
                self.refusals.push_front((at, from, cause.to_string()));
                self.refusals.truncate(MAX_REFUSALS);
            }
        }
    }

    /// Notes the round that this run begins in, whose document may be on the disk already.
    pub fn add_start(&mut self, stored: Option<&Document>, now: Timestamp) {
        let round = self.trust.network().schedule().round_at(now);
        stored.inspect(|newest| self.note_newest(newest));
        let own = stored.filter(|document| document.period() == round);
        self.join(round, own.map(|document| Publication::of(document, None)));
    }

    fn join(&mut self, round: Period, published: Option<Publication>) {
        let seen = self.period(round);
        (seen.is_joined_late, seen.published) = (true, published);
    }

    /// Notes a document that is now served.
    pub fn add_publication(&mut self, document: &Document, at: Timestamp) {
        let period = document.period();
        let publication = Publication::of(document, Some(at));
        let since_cut = at.since(self.trust.network().schedule().cut(period));
        info!(
            %period,
            relays = publication.relays,
            votes = publication.voters.len(),
            signatures = publication.signers.len(),
            since_cut_ms = since_cut.as_millis() as u64,
            "published"
        );
        self.period(period).published = Some(publication);
        self.note_newest(document);
    }

    fn note_newest(&mut self, newest: &Document) {
        let seats = self.trust.committee().members().len();
        self.absences.add_newest(newest, seats);
        self.add_census(
            newest.period(),
            Census::of(self.trust.network(), newest.body()),
        );
    }

    pub(crate) fn add_census(&mut self, period: Period, census: Census) {
        self.censuses.insert(period, census);
        if self.censuses.len() > MAX_PERIODS {
            self.censuses.pop_first();
        }
    }

    pub(crate) fn add_survey(&mut self, survey: Survey) {
        self.previous_survey = self.survey.replace(Arc::new(survey));
    }

    /// Notes whether a start could use the configuration as it is now.
    pub fn note_next_start(&mut self, check: Check) {
        let (failed, untried) = match check {
            Err(NoPass::NotChecked(cause)) => (Ok(()), Err(cause)),
            other => (other, Ok(())),
        };
        self.note(CHANGED_CONFIGURATION, failed);
        self.note(UNTRIED_CONFIGURATION, untried);
    }

    /// Notes that a part works or doesn't, and logs each change.
    pub fn note<T>(
        &mut self,
        part: &'static str,
        outcome: Result<T, impl fmt::Display>,
    ) -> Option<T> {
        match &outcome {
            Ok(_) if self.problems.remove(part).is_some() => {
                info!("{part}: in order again");
                if part == STORAGE {
                    self.speaks_since = Instant::now();
                }
            }
            Ok(_) => {}
            Err(cause) => {
                let cause = cause.to_string();
                if self.problems.get(part) != Some(&cause) {
                    error!("{part}: {cause}");
                    self.problems.insert(part, cause);
                }
            }
        }
        outcome.ok()
    }

    /// A write that never returns can't report itself, so its start is recorded.
    pub fn begin_write(&mut self) {
        self.writing_since
            .insert(thread::current().id(), Instant::now());
    }

    /// How long the oldest write that is under way has taken so far.
    pub(crate) fn write_lasts(&self) -> Duration {
        (self.writing_since.values().min()).map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Notes that the write under way has ended.
    pub fn end_write(&mut self) {
        let since = self.writing_since.remove(&thread::current().id());
        let took = since.map_or(Duration::ZERO, |since| since.elapsed());
        if took > SLOW_WRITE {
            self.speaks_since = Instant::now();
            warn!(
                "a write took {took:.1?}, and messages and receipts waited for it; check the disk under data_dir"
            );
        }
    }

    fn add_to_round(&mut self, period: Period, event: Event, at: Timestamp) {
        let events = &mut self.period(period).events;
        if events.len() < MAX_EVENTS_PER_PERIOD {
            events.push((at, event));
        }
    }

    fn period(&mut self, period: Period) -> &mut PeriodRecord {
        if self.periods.len() >= MAX_PERIODS && !self.periods.contains_key(&period) {
            self.periods.pop_first();
        }
        self.periods.entry(period).or_default()
    }

    fn may_warn(&mut self, now: Timestamp) -> bool {
        let due = now >= self.next_warning || now + WARNING_INTERVAL < self.next_warning;
        if due {
            self.next_warning = now + WARNING_INTERVAL;
        }
        due
    }
}
