//! The rules of admission that need memory: revisions, quotas, crowding, budgets and probes.

mod charges;
mod dead_ends;
mod farewells;
mod signing_keys;
mod turns;

use std::collections::{BTreeMap, BTreeSet};

use lanternway_format::{
    DescriptorError, Digest, Entry, Fingerprint, Flags, Height, Profile, Seat, SignedDescriptor,
    Standing,
    admission::{self, AdmissionError, Crowding, params::Rules},
};
use lanternway_merge::{
    budget::{Budgets, Change, Charge, OverBudget, Part},
    is_expired,
};

use super::{
    Holdings, Target,
    probes::{Probes, needs_probe},
    retirements::{MAX_ASKED_KEYS, Retirements},
    revisions::{self, Place, Revisions},
    senders::Sender,
    signatures::Signatures,
    unfinished::Unfinished,
    waiting::{WaitingList, WaitingUpload},
};
use crate::{
    Certified, Stored, UploadError, certified::Basis, context::Context, effects::Effects,
    phase::Permit, records::StartError,
};
use charges::{UnderWay, over_budget};
use dead_ends::Inquiry;
use farewells::Farewell;
use signing_keys::NewRevisions;
use turns::Turns;

/// New revisions of one relay that are accepted between two documents. Each document makes room again,
/// or those that found no quorum in an outage would keep the relay out until they expired.
pub(super) const MAX_WAITING_REVISIONS: usize = 16;

/// Uploads of one key that change nothing, which an origin takes between two documents. No budget
/// pays for them, and a key can sign one profile under any number of dates.
const MAX_RESTATEMENTS_OF_A_KEY: usize = 16;

pub(crate) struct Ledger {
    waiting: WaitingList,
    revisions: Revisions,
    pub signatures: Signatures,
    new_revisions: BTreeMap<Fingerprint, NewRevisions>,
    /// The new ones that came to us only after a higher one. Peers that had them in order have counted them.
    belated: BTreeMap<Fingerprint, BTreeSet<u32>>,
    retirements: Retirements,
    /// The uploads that change nothing, which we have taken as the origin since the newest document.
    restatements: BTreeSet<(Fingerprint, Digest)>,
    /// Running entries and accepted newcomers.
    crowding: Crowding,
    budgets: Budgets,
    turns: Turns,
    /// What we have admitted as the origin and our peers may not have counted yet.
    under_way: BTreeMap<Digest, UnderWay>,
    inquiry: Inquiry,
    /// What a certificate or a document has just overtaken. The origin takes these out, and refuses those
    /// that it has open.
    pub(super) overtaken: BTreeMap<Digest, u32>,
    /// The keys that we have just found to be too frequent. The origin takes these out too.
    pub(super) too_frequent: BTreeSet<Fingerprint>,
    unfinished: Unfinished,
    pub probes: Probes,
}

/// Who asks us to accept a descriptor.
#[derive(Clone, Copy)]
pub(crate) enum Source {
    /// Its relay, so we are the origin.
    Relay(Sender),
    /// An origin, in a batch of this height.
    Peer {
        origin: Seat,
        height: Height,
        /// Whether the batch [renews](super::reposter) a certificate.
        is_renewal: bool,
    },
}

impl Source {
    fn is_renewal(self) -> bool {
        matches!(self, Self::Peer { is_renewal, .. } if is_renewal)
    }

    fn part(self) -> Part {
        match self {
            Self::Relay(_) => Part::Origin,
            Self::Peer { .. } => Part::Peer,
        }
    }

    fn origin(self, cx: &Context) -> Option<Seat> {
        match self {
            Self::Relay(_) => cx.seat(),
            Self::Peer { origin, .. } => Some(origin),
        }
    }

    /// The height from which the life of its certificate would count.
    fn height(self, cx: &Context) -> Height {
        match self {
            Self::Relay(_) => cx.height(),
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
        (held, is_late): (&Holdings, impl Fn(&Digest) -> bool),
        signatures: Signatures,
    ) -> Result<Self, StartError> {
        let mut budgets = Budgets::after(cx.network(), cx.newest_body());
        let waiting = WaitingList::restore(stored, &mut budgets)?;
        let mut revisions = Revisions::default();
        let charged = waiting.all().map(|it| (it.revision(), it.height));
        charged.for_each(|(key, height)| revisions.accept(key, height));
        let mut unfinished = Unfinished::default();
        for (descriptor, height) in signatures.all() {
            match descriptor.profile().standing {
                Standing::Retired if is_late(&descriptor.digest()) => {}
                Standing::Retired => unfinished.handle_accepted(cx, &descriptor),
                _ => revisions.accept(revisions::key(&descriptor), height),
            }
        }
        let mut ledger = Self {
            unfinished,
            waiting,
            signatures,
            revisions,
            new_revisions: BTreeMap::new(),
            belated: BTreeMap::new(),
            retirements: Retirements::default(),
            restatements: BTreeSet::new(),
            crowding: Crowding::new(budgets.rules()),
            budgets,
            under_way: BTreeMap::new(),
            turns: Turns::default(),
            inquiry: Inquiry::default(),
            overtaken: BTreeMap::new(),
            too_frequent: BTreeSet::new(),
            probes: Probes::default(),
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
        if descriptor.is_version_1() && !source.is_renewal() {
            return Err(DescriptorError::Outdated.into());
        }
        if !profile.extras.is_empty() {
            let newest = cx.newest_body().ok_or(UploadError::NotReady)?;
            if !newest.takes_extras() {
                return Err(DescriptorError::NoExtras(newest.merge_version).into());
            }
        }
        let is_finished = profile.standing == Standing::Retired
            && matches!(source, Source::Peer { origin, .. } if self.unfinished.excuses_date(cx, origin, descriptor));
        let posted = match source.is_renewal() || is_finished {
            // Its date was judged when it was first accepted.
            true => descriptor.descriptor().published,
            false => cx.now.wall,
        };
        admission::check(descriptor.descriptor(), cx.network(), posted)?;
        // A late upload has a receipt, which neither an expiry nor an order back may break.
        if !source.is_renewal() {
            signing_keys::check(cx, descriptor)?;
        }
        let is_listed_retired = (cx.newest_body()).is_some_and(|it| it.retired.contains_key(&id));
        match profile.standing {
            Standing::Retired if is_listed_retired => return self.restate(descriptor, part),
            Standing::Retired => return self.retire(cx, effects, descriptor, source),
            _ if self.is_retired(cx, id) => {
                return Err(UploadError::Retired);
            }
            _ => {}
        }
        if effects.judge.rejects(profile) {
            return Err(UploadError::Rejected);
        }
        let key = revisions::key(descriptor);
        let place = self.revisions.place(cx, descriptor, source.is_renewal());
        let is_new = |it: &Entry| it.profile.revision < profile.revision;
        if place.is_err()
            && part == Part::Peer
            && !self.revisions.is_taken(&key)
            && cx.listed(profile).is_none_or(is_new)
        {
            self.belated.entry(id).or_default().insert(profile.revision);
            self.note_frequency(id);
        }
        let place = place?;
        let overtaken_by = self.revisions.overtaken_by(&key);
        if let Some(known) = overtaken_by.filter(|_| part == Part::Origin) {
            return Err(UploadError::Revision { known });
        }
        if place == Place::Listed {
            return self.restate(descriptor, part);
        }
        let admitted = match self.waiting.get(descriptor.digest(), profile) {
            Some(waiting) => {
                // A repeat pays again on its first probe. Its date limits that, but doesn't limit a renewal.
                let pays = waiting.charge.prefix_bytes > 0;
                if source.is_renewal() && pays && !probed && needs_probe(cx, profile) {
                    return self.probe(cx, effects, profile, source);
                }
                self.repeat(cx, effects, descriptor, waiting.clone(), source)?
            }
            None => self.admit_new(cx, effects, descriptor, probed, source)?,
        };
        if admitted == Admitted::Now {
            let height = source.height(cx).max(cx.height());
            self.revisions.accept(key, height);
            if !source.is_renewal() {
                self.signatures.keep(effects, descriptor, height);
            }
            if part == Part::Peer {
                self.handle_left(descriptor);
            }
        }
        Ok(admitted)
    }

    fn is_retired(&self, cx: &Context, id: Fingerprint) -> bool {
        self.retirements.is_stamped(id)
            || (cx.newest_body()).is_some_and(|it| it.retired.contains_key(&id))
    }

    /// Those of a peer's keys whose uploads we would refuse as retired.
    pub fn retired_among(
        &self,
        cx: &Context,
        _: &Permit,
        keys: &[Fingerprint],
    ) -> Vec<Fingerprint> {
        let keys = keys.iter().take(MAX_ASKED_KEYS).copied();
        keys.filter(|id| self.is_retired(cx, *id)).collect()
    }

    /// Whether we have stamped another descriptor of its relay that is no earlier, and so will see to it that that is listed.
    pub fn is_replaced(&self, held: &Holdings, descriptor: &SignedDescriptor) -> bool {
        descriptor.profile().standing != Standing::Retired
            && (self.revisions.rivals(revisions::key(descriptor)))
                .any(|rival| held.get(rival).is_some_and(|it| it.is_stamped()))
    }

    /// Accepts a descriptor that takes no room here yet.
    fn admit_new(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        descriptor: &SignedDescriptor,
        probed: bool,
        source: Source,
    ) -> Result<Admitted, UploadError> {
        let (profile, part) = (descriptor.profile(), source.part());
        let (id, listed) = (profile.identity.id(), cx.listed(profile));
        if (self.new_revisions.get(&id)).is_some_and(|it| !it.has_room_for(descriptor)) {
            self.too_frequent.insert(id);
            return Err(UploadError::TooOften);
        }
        let earlier = self.waiting.of(id);
        let earlier: Vec<_> = earlier.map(|each| (&each.profile, each.charge)).collect();
        let known = || {
            let listed = listed.map(|entry| &entry.profile);
            earlier.iter().map(|(profile, _)| *profile).chain(listed)
        };
        let moves_in = !known().any(|other| Crowding::same_host(other, profile));
        if moves_in {
            self.crowding.check(profile.address())?;
        }
        let mut change = self.budgets.price(listed, &earlier, profile);
        let farewell = self.farewell(listed, profile);
        if let Some(Farewell::Free) = farewell {
            change.charge = Charge::default();
        }
        let awaits_probe = !probed && needs_probe(cx, profile) && farewell.is_none();
        match self.check_budgets(cx, change, source, probed) {
            // A refused relay asks the next authority at once. If that one had yet to count what we
            // have under way, it would fill its budget with this upload, and both could miss a quorum.
            Err(OverBudget::Delta { prefix, .. })
                if part == Part::Origin && self.bytes_under_way(prefix) > 0 =>
            {
                return Ok(Admitted::AfterNeighbours);
            }
            // Its answer earns it a turn. A stranger could cause as many probes in a range that has room.
            Err(OverBudget::Delta { .. })
                if awaits_probe && charges::is_sent_from_elsewhere(profile, source) => {}
            verdict => verdict.map_err(|budget| over_budget(cx, id, budget))?,
        }
        if awaits_probe {
            return self.probe(cx, effects, profile, source);
        }
        if !self.take_room(cx, descriptor.digest(), change, source) {
            return Ok(Admitted::AfterNeighbours);
        }
        if moves_in {
            self.crowding.count(profile.address());
        }
        self.new_revisions.entry(id).or_default().add(descriptor);
        self.note_frequency(id);
        self.budgets.spend(change);
        self.book(cx, effects, descriptor, change, source);
        Ok(Admitted::Now)
    }

    fn note_frequency(&mut self, id: Fingerprint) {
        let accepted = self.new_revisions.get(&id).copied().unwrap_or_default();
        if accepted.are_too_many_with(self.belated.get(&id).map_or(0, BTreeSet::len)) {
            self.too_frequent.insert(id);
        }
    }

    fn probe(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        profile: &Profile,
        source: Source,
    ) -> Result<Admitted, UploadError> {
        let address = profile.address().ok_or(AdmissionError::NoAddress)?;
        let target = (profile.identity, address);
        (self.probes).ask(effects, target, profile.probe_port, source.origin(cx));
        Ok(Admitted::AfterProbe(target))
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

    /// Takes note of a certificate whose signatures are good, however it came.
    pub fn handle_certificate(&mut self, cx: &Context, certified: &Certified) {
        let date = Basis::of(cx.newest_body()).count(certified.date);
        if is_expired(date.height, cx.height()) {
            return;
        }
        for descriptor in &certified.descriptors {
            if descriptor.profile().standing == Standing::Retired {
                self.retirements.handle_certified(cx, descriptor, date);
            } else {
                let key = revisions::key(descriptor);
                self.revisions.handle_certified(key, date.height);
                self.overtaken.extend(self.revisions.overtaken(key.0));
                (self.waiting).handle_certified(descriptor.digest(), descriptor.profile());
                self.handle_left(descriptor);
            }
        }
    }

    /// Must follow each turn of the stamper.
    pub fn handle_stamps(&mut self, cx: &Context, held: &Holdings) {
        self.retirements.handle_stamps(cx, held);
    }

    /// A retirement needs no probe, budget or new revision, and no reject list stops it: the
    /// owner of a stolen key may have nothing else left. Nor is there a limit for the key, which the
    /// thief would use up.
    fn retire(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        descriptor: &SignedDescriptor,
        source: Source,
    ) -> Result<Admitted, UploadError> {
        let (profile, id) = (descriptor.profile(), descriptor.profile().identity.id());
        if let Source::Peer { origin, .. } = source
            && cx.listed(profile).is_none()
            && !self.retirements.is_stamped(id)
            && !self.retirements.count_unlisted(origin, id)
        {
            return Err(UploadError::Full);
        }
        if !source.is_renewal() {
            self.signatures.keep(effects, descriptor, source.height(cx));
            if source.part() == Part::Peer {
                self.unfinished.handle_accepted(cx, descriptor);
            }
        }
        Ok(Admitted::Now)
    }

    /// The [unfinished](super::unfinished) retirements to post now.
    pub fn due_retirements(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
    ) -> Vec<SignedDescriptor> {
        let mut unfinished = std::mem::take(&mut self.unfinished);
        let due = unfinished.due(cx, effects, |id| self.is_retired(cx, id));
        self.unfinished = unfinished;
        due
    }

    /// Whether an admitted upload is a retirement, or is paid for by its entry's own allowance.
    pub fn is_rationed_by_key(&self, descriptor: &SignedDescriptor) -> bool {
        let (digest, profile) = (descriptor.digest(), descriptor.profile());
        profile.standing == Standing::Retired
            || (self.waiting.get(digest, profile)).is_some_and(|it| it.charge.allowance_bytes > 0)
    }

    pub fn rules(&self) -> &Rules {
        self.budgets.rules()
    }

    /// Counts everything anew, from the newest document and what still waits to be listed.
    pub fn handle_document(&mut self, cx: &Context, effects: &mut Effects, held: &Holdings) {
        self.restatements.clear();
        self.new_revisions.clear();
        self.belated.clear();
        self.too_frequent.clear();
        self.unfinished.handle_document();
        self.turns.handle_document(cx.height());
        self.retirements.handle_document(cx, held);
        self.revisions.expire(cx.height());
        self.signatures.expire(effects, held, cx.height());
        if let Some(body) = cx.newest_body() {
            self.waiting.handle_document(effects, body);
            self.overtaken.extend(self.revisions.overtaken_in(body));
        }
        // What others certified takes room too.
        for (date, descriptor) in &held.unlisted(cx) {
            let profile = descriptor.profile();
            if profile.standing != Standing::Retired {
                (self.revisions).handle_certified(revisions::key(descriptor), date.height);
                match self.waiting.get(descriptor.digest(), profile) {
                    Some(_) => self.waiting.handle_certified(descriptor.digest(), profile),
                    None => self.waiting.add(unpaid(descriptor, date.height)),
                }
            }
        }
        let Some(body) = cx.newest_body() else { return };
        let changes = self.waiting.all().map(|waiting| Change {
            listed: body.entry(&waiting.profile.identity),
            profile: &waiting.profile,
            charge: waiting.held(),
        });
        let changes: Vec<_> = changes.collect();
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
        self.charge_arrears(cx, effects);
        self.ask_about_dead_ends(cx, effects);
    }
}

fn unpaid(descriptor: &SignedDescriptor, height: Height) -> WaitingUpload {
    WaitingUpload {
        digest: descriptor.digest(),
        height,
        profile: descriptor.profile().clone(),
        charge: Charge::default(),
        origin: None,
        is_refunded: false,
        is_covered: false,
    }
}
