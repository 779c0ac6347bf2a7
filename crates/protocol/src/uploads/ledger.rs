//! The rules of admission that need memory: revisions, quotas, crowding, budgets and probes.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use lanternway_format::{
    DescriptorError, Digest, Entry, Fingerprint, Flags, Height, MAX_BATCH_LEAD, Profile, Seat,
    SignedDescriptor, Standing,
    admission::{
        self, AdmissionError, Crowding, Prefix,
        params::{Rules, UNLIMITED},
    },
};
use lanternway_merge::{
    budget::{Budgets, Change, Charge, Limits, OverBudget, Part},
    continues, outlasts_a_certificate,
};

use super::{
    Holdings, Target,
    waiting::{WaitingList, WaitingUpload},
};
use crate::{
    Action, Certified, Stored, UploadError, context::Context, effects::Effects, records::StartError,
};

/// Revisions of one relay that may wait to be listed.
pub(super) const MAX_WAITING_REVISIONS: usize = 16;

/// Retirements of unlisted keys that a peer may pass on between two documents. It is twice what an
/// honest one takes, as its documents don't come at the same moment as ours.
const MAX_UNLISTED_RETIREMENTS: usize = 2 * super::quota::UNLISTED_RETIREMENTS;

/// Uploads of one key that change nothing, which an origin takes between two documents. No budget
/// pays for them, and a key can sign one profile under any number of dates.
const MAX_RESTATEMENTS_OF_A_KEY: usize = 16;

/// One origin's uncertified uploads may take this part of a prefix's burst. That is more than an honest
/// origin has under way, and two liars leave two thirds.
const UNCERTIFIED_SHARES: u32 = 6;

/// Room in the list is freed only as entries leave, so relays are told to wait this much longer.
const PERIODS_FOR_ROOM: u32 = 3;

pub(crate) struct Ledger {
    waiting: WaitingList,
    /// By origin, since the newest document.
    unlisted_retirements: BTreeMap<Seat, usize>,
    /// The uploads that change nothing, which we have taken as the origin since the newest document.
    restatements: BTreeSet<(Fingerprint, Digest)>,
    /// Running entries and accepted newcomers.
    crowding: Crowding,
    budgets: Budgets,
    /// What we have admitted as the origin and our peers may not have counted yet.
    under_way: BTreeMap<Digest, (Vec<Prefix>, u32)>,
    probing: BTreeSet<Target>,
}

/// Who asks us to accept a descriptor.
#[derive(Clone, Copy)]
pub(crate) enum Source {
    /// Its relay, so we are the origin.
    Relay,
    /// An origin, in a batch of this height.
    Peer { origin: Seat, height: Height },
}

impl Source {
    fn part(self) -> Part {
        match self {
            Self::Relay => Part::Origin,
            Self::Peer { .. } => Part::Peer,
        }
    }

    fn origin(self, cx: &Context) -> Option<Seat> {
        match self {
            Self::Relay => cx.seat(),
            Self::Peer { origin, .. } => Some(origin),
        }
    }

    /// The height from which the life of its certificate would count.
    fn height(self, cx: &Context) -> Height {
        match self {
            Self::Relay => cx.height(),
            Self::Peer { height, .. } => height,
        }
    }
}

/// What becomes of a descriptor that is not refused.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Admitted {
    Now,
    AfterProbe(Target),
    /// The origin has its share of a prefix under way. It asks again once some of that is over.
    AfterNeighbours,
}

impl Ledger {
    pub fn restore(
        cx: &Context,
        effects: &mut Effects,
        stored: &Stored,
        held: &Holdings,
    ) -> Result<Self, StartError> {
        let mut budgets = Budgets::after(cx.network(), cx.newest_body());
        let mut ledger = Self {
            waiting: WaitingList::restore(stored, &mut budgets)?,
            unlisted_retirements: BTreeMap::new(),
            restatements: BTreeSet::new(),
            crowding: Crowding::new(budgets.rules()),
            budgets,
            under_way: BTreeMap::new(),
            probing: BTreeSet::new(),
        };
        ledger.handle_document(cx, effects, held);
        Ok(ledger)
    }

    /// Accepts a descriptor whose signature is good, or says what it needs first. `probed` says
    /// that it has just answered a probe.
    pub fn admit(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        descriptor: &SignedDescriptor,
        probed: bool,
        source: Source,
    ) -> Result<Admitted, UploadError> {
        let (profile, part) = (descriptor.profile(), source.part());
        let id = profile.identity.id();
        // Version 1 is read only because stored certificates may hold it.
        if descriptor.is_version_1() {
            return Err(DescriptorError::Outdated.into());
        }
        admission::check(descriptor.descriptor(), cx.network(), cx.now.wall)?;
        match (self.is_retired(cx, id), profile.standing) {
            (false, Standing::Retired) => return self.retire(cx, descriptor, source),
            (true, Standing::Retired) => return self.restate(descriptor, part),
            (true, _) => return Err(UploadError::Retired),
            (false, _) => {}
        }
        if effects.judge.rejects(profile) {
            return Err(UploadError::Rejected);
        }
        let listed = listed(cx, profile);
        let earlier: Vec<_> = self.waiting.of(id).collect();
        if is_repeat(descriptor, listed, &earlier, cx.height())? {
            return match self.waiting.get(profile) {
                Some(_) => self.repeat(cx, effects, descriptor, source),
                None => self.restate(descriptor, part),
            };
        }
        if earlier.len() >= MAX_WAITING_REVISIONS {
            return Err(UploadError::TooOften);
        }
        let earlier: Vec<_> = (earlier.iter().map(|each| (&each.profile, each.charge))).collect();
        let known = || {
            let listed = listed.map(|entry| &entry.profile);
            earlier.iter().map(|(profile, _)| *profile).chain(listed)
        };
        let moves_in = !known().any(|other| Crowding::same_host(other, profile));
        if moves_in {
            self.crowding.check(profile.address())?;
        }
        let change = self.budgets.price(listed, &earlier, profile);
        match self.budgets.check(change, part) {
            // A refused relay asks the next authority at once. If that one had yet to count what we
            // have under way, it would fill its budget with this upload, and both could miss a quorum.
            Err(OverBudget::Delta { prefix, .. })
                if part == Part::Origin && self.bytes_under_way(prefix) > 0 =>
            {
                return Ok(Admitted::AfterNeighbours);
            }
            verdict => verdict.map_err(|budget| over_budget(cx, id, budget))?,
        }
        if !probed && needs_probe(listed, &earlier, profile) {
            return self.probe(effects, profile);
        }
        if !self.origin_has_room(cx, change, source)
            || part == Part::Origin && !self.reserve_share(cx, descriptor.digest(), change)
        {
            return Ok(Admitted::AfterNeighbours);
        }
        if moves_in {
            self.crowding.count(profile.address());
        }
        self.book(cx, effects, descriptor, change, source);
        Ok(Admitted::Now)
    }

    /// Accepts a descriptor that says what is listed already, or retires a key again.
    fn restate(
        &mut self,
        descriptor: &SignedDescriptor,
        part: Part,
    ) -> Result<Admitted, UploadError> {
        let (id, digest) = (descriptor.profile().identity.id(), descriptor.digest());
        // A lying origin uses up only its own quota.
        if part == Part::Peer || self.restatements.contains(&(id, digest)) {
            return Ok(Admitted::Now);
        }
        let of_key = (id, Digest::default())..=(id, Digest([u8::MAX; 32]));
        if self.restatements.range(of_key).count() >= MAX_RESTATEMENTS_OF_A_KEY {
            return Err(UploadError::TooOften);
        }
        self.restatements.insert((id, digest));
        Ok(Admitted::Now)
    }

    /// Accepts a waiting descriptor again. A relay that got no answer sends the same bytes, and that must
    /// cost it nothing. But a later batch gives a certificate that lives longer, and if that were
    /// free for ever, a liar could save up many budgets' worth of them.
    fn repeat(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        descriptor: &SignedDescriptor,
        source: Source,
    ) -> Result<Admitted, UploadError> {
        let profile = descriptor.profile();
        let is_outlived = |waiting: &&WaitingUpload| waiting.height < source.height(cx);
        let Some(waiting) = self.waiting.get(profile).filter(is_outlived) else {
            return Ok(Admitted::Now);
        };
        let change = Change {
            listed: listed(cx, profile),
            profile,
            charge: waiting.charge,
        };
        if self.limited(change).next().is_none() {
            let height = source.height(cx);
            self.waiting.add(WaitingUpload {
                height,
                ..waiting.clone()
            });
            return Ok(Admitted::Now);
        }
        (self.budgets.check(change, source.part()))
            .map_err(|budget| over_budget(cx, profile.identity.id(), budget))?;
        if waiting.origin != source.origin(cx) && !self.origin_has_room(cx, change, source) {
            return Ok(Admitted::AfterNeighbours);
        }
        self.book(cx, effects, descriptor, change, source);
        Ok(Admitted::Now)
    }

    fn book(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        descriptor: &SignedDescriptor,
        change: Change<'_>,
        source: Source,
    ) {
        self.budgets.spend(change);
        let upload = WaitingUpload {
            charge: change.charge,
            ..unpaid(descriptor, source.height(cx).max(cx.height()))
        };
        if self.limited(change).next().is_none() {
            return self.waiting.add(upload);
        }
        // The payment covers batches up to the greatest height that we would take now, so sending the upload
        // again is free for a few documents.
        let upload = WaitingUpload {
            height: cx.height().after(MAX_BATCH_LEAD),
            origin: source.origin(cx),
            ..upload
        };
        self.waiting.add_paid(effects, &self.budgets, upload);
    }

    /// The prefixes whose budget a change draws on.
    fn limited(&self, change: Change<'_>) -> impl Iterator<Item = Prefix> {
        let is_paid = change.charge.prefix_bytes > 0;
        (change.prefixes()).filter(move |prefix| is_paid && self.budgets.left(*prefix) != UNLIMITED)
    }

    /// Whether an origin may have one more uncertified upload. Without a limit, liars could fill
    /// three authorities' budgets with different ones, and no other from that prefix would find a quorum.
    fn origin_has_room(&self, cx: &Context, change: Change<'_>, source: Source) -> bool {
        self.limited(change).all(|prefix| {
            let taken = (source.origin(cx))
                .map_or(0, |origin| self.waiting.uncertified_bytes(origin, prefix));
            let burst = self.budgets.rules().get(Limits::of(prefix).burst);
            taken == 0 || taken + change.charge.prefix_bytes <= burst / UNCERTIFIED_SHARES
        })
    }

    pub fn handle_certificate(&mut self, certified: &Certified) {
        for descriptor in &certified.descriptors {
            (self.waiting).handle_certified(descriptor.digest(), descriptor.profile());
        }
    }

    /// A retirement needs no probe, budget or new revision, and no reject list stops it: the
    /// owner of a stolen key may have nothing else left.
    fn retire(
        &mut self,
        cx: &Context,
        descriptor: &SignedDescriptor,
        source: Source,
    ) -> Result<Admitted, UploadError> {
        if let Source::Peer { origin, .. } = source
            && listed(cx, descriptor.profile()).is_none()
        {
            let taken = self.unlisted_retirements.entry(origin).or_default();
            if *taken >= MAX_UNLISTED_RETIREMENTS {
                return Err(UploadError::Full);
            }
            *taken += 1;
        }
        self.waiting.add(unpaid(descriptor, cx.height()));
        Ok(Admitted::Now)
    }

    fn is_retired(&self, cx: &Context, id: Fingerprint) -> bool {
        let is_remembered = |body: &lanternway_format::Body| body.retired.contains_key(&id);
        cx.newest_body().is_some_and(is_remembered)
            || (self.waiting.of(id)).any(|each| each.profile.standing == Standing::Retired)
    }

    /// Counts a change as under way, unless that would pass this origin's share of what its
    /// prefixes have left. Every other origin may be passing on as much at this moment.
    fn reserve_share(&mut self, cx: &Context, digest: Digest, change: Change<'_>) -> bool {
        let bytes = change.charge.prefix_bytes;
        let origins = cx.committee.members().len() as u32;
        let has_share = |prefix: Prefix| {
            let ahead = self.bytes_under_way(prefix);
            ahead == 0 || ahead + bytes <= (self.budgets.left(prefix) + ahead) / origins
        };
        let prefixes: Vec<_> = self.limited(change).collect();
        if prefixes.is_empty() {
            return true;
        }
        let may = prefixes.iter().copied().all(has_share);
        if may {
            self.under_way.insert(digest, (prefixes, bytes));
        }
        may
    }

    fn bytes_under_way(&self, prefix: Prefix) -> u32 {
        let all = self.under_way.values();
        let its = all.filter(|(prefixes, _)| prefixes.contains(&prefix));
        its.map(|(_, bytes)| bytes).sum()
    }

    /// Forgets the uploads that are no longer under way. Returns whether there were any.
    pub fn settle(&mut self, is_under_way: impl Fn(&Digest) -> bool) -> bool {
        let before = self.under_way.len();
        self.under_way.retain(|digest, _| is_under_way(digest));
        self.under_way.len() < before
    }

    fn probe(&mut self, effects: &mut Effects, profile: &Profile) -> Result<Admitted, UploadError> {
        let (identity, probe_port) = (profile.identity, profile.probe_port);
        let address = profile.address().ok_or(AdmissionError::NoAddress)?;
        if self.probing.insert((identity, address)) {
            effects.act(Action::Probe {
                identity,
                address,
                probe_port,
            });
        }
        Ok(Admitted::AfterProbe((identity, address)))
    }

    pub fn handle_probed(&mut self, target: &Target) {
        self.probing.remove(target);
    }

    pub fn rules(&self) -> &Rules {
        self.budgets.rules()
    }

    /// Counts everything anew, from the newest document and what still waits to be listed.
    pub fn handle_document(&mut self, cx: &Context, effects: &mut Effects, held: &Holdings) {
        let Some(body) = cx.newest_body() else { return };
        self.unlisted_retirements.clear();
        self.restatements.clear();
        self.waiting.handle_document(effects, body);
        // What others certified takes room too.
        for (date, descriptor) in &held.unlisted(cx) {
            let profile = descriptor.profile();
            match self.waiting.get(profile) {
                Some(_) => self.waiting.handle_certified(descriptor.digest(), profile),
                None => self.waiting.add(unpaid(descriptor, date.height)),
            }
        }
        let changes = self.waiting.all().map(|waiting| Change {
            listed: body.entry(&waiting.profile.identity),
            profile: &waiting.profile,
            charge: waiting.charge,
        });
        let is_kept = |change: &Change<'_>| change.profile.standing != Standing::Retired;
        let changes: Vec<_> = changes.filter(is_kept).collect();
        (self.budgets).advance(cx.network(), body, changes.iter().copied());

        self.crowding = Crowding::new(self.budgets.rules());
        let is_running = |entry: &&Entry| entry.flags.contains(Flags::RUNNING);
        for entry in body.entries.iter().filter(is_running) {
            let second = entry.profile.second_address();
            self.crowding.count(entry.profile.address());
            (self.crowding).count(second.filter(|_| entry.second_confirmed).map(Into::into));
        }
        let newcomers = changes.iter().filter(|change| change.listed.is_none());
        let newcomers: BTreeMap<_, _> = newcomers
            .map(|change| (change.profile.identity.id(), change.profile.address()))
            .collect();
        (newcomers.into_values()).for_each(|address| self.crowding.count(address));
    }
}

/// Only a key that answers at an address may spend that address's budget. Otherwise a stranger or
/// a former tenant could use it up. `Running` is the authorities' word that it still answers.
fn needs_probe(listed: Option<&Entry>, earlier: &[(&Profile, Charge)], profile: &Profile) -> bool {
    let known =
        || (earlier.iter().map(|(known, _)| *known)).chain(listed.map(|entry| &entry.profile));
    // A relay that has already stopped may say so, once.
    let says_farewell = profile.standing == Standing::Leaving
        && known().any(|known| continues(known, profile))
        && known().all(|known| known.standing == Standing::Active);
    !(is_running(listed, profile) || says_farewell)
}

/// Whether some authority may probe for this upload, whatever it has been sent before.
pub(super) fn may_need_probe(cx: &Context, profile: &Profile) -> bool {
    profile.standing != Standing::Retired && !is_running(listed(cx, profile), profile)
}

fn is_running(listed: Option<&Entry>, profile: &Profile) -> bool {
    listed.is_some_and(|it| it.flags.contains(Flags::RUNNING) && continues(&it.profile, profile))
}

fn unpaid(descriptor: &SignedDescriptor, height: Height) -> WaitingUpload {
    WaitingUpload {
        digest: descriptor.digest(),
        height,
        profile: descriptor.profile().clone(),
        charge: Charge::default(),
        origin: None,
    }
}

fn listed<'a>(cx: &'a Context, profile: &Profile) -> Option<&'a Entry> {
    cx.newest_body()?.entry(&profile.identity)
}

/// A refusal, with the time when the next document will have refilled the budget. Each relay has
/// its own moment in the half period after that, so that they don't all come back at once.
fn over_budget(cx: &Context, id: Fingerprint, budget: OverBudget) -> UploadError {
    let (schedule, now) = (cx.network().schedule(), cx.now.wall);
    let round = schedule.round_at(now);
    let is_open = cx.is_round_running();
    let refilled = schedule.deadline(if is_open { round } else { round.next() });
    let spread = schedule.length / 512 * u32::from(id.0[0]);
    let longer = match budget {
        OverBudget::Delta { .. } => Duration::ZERO,
        OverBudget::Snapshot { .. } | OverBudget::Share { .. } | OverBudget::List => {
            schedule.length * PERIODS_FOR_ROOM
        }
    };
    UploadError::Budget {
        budget,
        wait: refilled.since(now) + spread + longer,
    }
}

/// Whether this very descriptor was accepted before. Refuses a revision that is taken or passed.
fn is_repeat(
    descriptor: &SignedDescriptor,
    listed: Option<&Entry>,
    earlier: &[&WaitingUpload],
    height: Height,
) -> Result<bool, UploadError> {
    let profile = descriptor.profile();
    let is_same = match listed.filter(|entry| entry.profile.revision >= profile.revision) {
        // If the entry could be dropped while a new certificate for it still lived, a liar could
        // keep that certificate and list the relay again.
        Some(entry) => shows(entry, descriptor) && outlasts_a_certificate(entry, height),
        None => match earlier
            .iter()
            .find(|waiting| waiting.profile.revision == profile.revision)
        {
            Some(waiting) => waiting.digest == descriptor.digest(),
            None => return Ok(false),
        },
    };
    let revisions = earlier
        .iter()
        .map(|waiting| &waiting.profile)
        .chain(listed.map(|entry| &entry.profile));
    let known = revisions.map(|other| other.revision).max().unwrap_or(0);
    is_same
        .then_some(true)
        .ok_or(UploadError::Revision { known })
}

/// Whether an entry has all that the merge would take from a descriptor. With another bandwidth, a
/// receipt would promise what no document will show, and the relay could move its weight unpaid.
fn shows(entry: &Entry, descriptor: &SignedDescriptor) -> bool {
    let is_from_format_1 = (entry.listed_since, entry.bandwidth) == (Height::ZERO, 0);
    entry.profile == *descriptor.profile()
        && (entry.bandwidth == descriptor.descriptor().bandwidth || is_from_format_1)
}
