//! What the authorities sign.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::{
    Digest, Entry, Epoch, Extras, Fingerprint, Flags, Handover, Height, KeyRecord, Listed,
    NextHandover, Period, PublicKey, RequiredVersion, Revocation, Role, Seat, Timestamp,
    UnknownLine, Word,
};

/// Names a document. Orders by period.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DocumentId {
    /// Its period.
    pub period: Period,
    /// Its body's digest.
    pub digest: Digest,
}

/// The version of a document's text.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Format {
    /// What release 0.1 signed. It is only read.
    V1 = 1,
    /// A document and its annex.
    #[default]
    V2 = 2,
}

/// What the authorities sign, joined with its annex: all the state that the next merge needs. A
/// [`LeanBody`](crate::LeanBody) has lean entries, and nothing of the annex.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Body<E = Entry> {
    /// How it is spelled.
    pub format: Format,
    /// [`Network::id`](crate::Network::id).
    pub network: Digest,
    /// The period that it is for.
    pub period: Period,
    /// The period's start.
    pub valid_after: Timestamp,
    /// The period's end.
    pub valid_until: Timestamp,
    /// One more than the parent's; the first document's is 1.
    pub height: Height,
    /// The document that the votes were merged into.
    pub parent: Option<DocumentId>,
    /// Its ancestors, from merge version 5 on.
    pub log: Option<crate::Log>,
    /// The shared random value, from merge version 5 on.
    pub random: Option<crate::Random>,
    /// What [`final_height`](Self::final_height) gives, in a document that follows a gap.
    pub final_before_gap: Option<Height>,
    /// The height from which the founding's last documents count. Merge version 3 doesn't record it.
    pub founding_height: Option<Height>,
    /// While the founding waits for more relays, the height of the first document that listed one.
    pub founding_waits_since: Option<Height>,
    /// The void periods, while a batch from them could still be merged. Merge version 3 records none.
    pub voidings: crate::Voidings,
    /// The version of the merge's rules.
    pub merge_version: u32,
    /// Absent until the network first changes merge versions.
    pub merge_plan: Option<crate::MergePlan>,
    /// Whose votes were merged, ascending.
    pub voters: Vec<Seat>,
    /// The digest of those votes' digests.
    pub votes: Digest,
    /// Network parameters. None is zero: zero means unset.
    pub params: BTreeMap<Word, u32>,
    /// Network parameters that may be zero or negative, from merge version 5 on. Their names are apart from those of `params`.
    pub int_params: BTreeMap<Word, i32>,
    /// The releases of Lanternway that the authorities recommend.
    pub recommended_versions: BTreeSet<Word>,
    /// The versions of relay software that they recommend.
    pub recommended_relay_versions: BTreeSet<Word>,
    /// What clients seal their requests to, for each authority that has voted with such a key.
    pub sealing_keys: BTreeMap<Seat, crate::PublicKey>,
    /// The oldest release that the authorities will go on supporting.
    pub required_version: Option<RequiredVersion>,
    /// Those that clients use beside their network file's, from merge version 7 on.
    pub fallbacks: crate::Fallbacks,
    /// How relays' weights are shared between positions in a path.
    pub position_weights: PositionWeights,
    /// Every hand-over since the founding. Their number is the epoch that signs this document.
    pub handovers: Vec<Handover>,
    /// The authorities' signing keys, in order of seat.
    pub keys: Vec<KeyRecord>,
    /// Revocations older than those in `keys`, while a batch from their time could still be
    /// merged. In order of seat, then of age.
    pub earlier_revocations: Vec<Revocation>,
    /// The last record of each authority that left its seat with a key revoked, by identity, so that the
    /// key doesn't count again if it returns. Merge version 3 keeps none.
    pub former_keys: BTreeMap<PublicKey, KeyRecord>,
    /// The hand-over that is about to start.
    pub next_handover: Option<NextHandover>,
    /// Header lines of a later release.
    pub unknown_lines: Vec<UnknownLine>,
    /// Lines of a later release at the start of the annex.
    pub unknown_annex_lines: Vec<String>,
    /// Keys that are retired for good, each with its age then, in documents. Only the annex has them.
    pub retired: BTreeMap<Fingerprint, u32>,
    /// Relays and caches, in order of id.
    pub entries: Vec<E>,
}

impl Default for Body {
    fn default() -> Self {
        Self {
            format: Default::default(),
            network: Default::default(),
            period: Default::default(),
            valid_after: Default::default(),
            valid_until: Default::default(),
            height: Default::default(),
            parent: Default::default(),
            log: Default::default(),
            random: None,
            final_before_gap: Default::default(),
            founding_height: Default::default(),
            founding_waits_since: Default::default(),
            voidings: Default::default(),
            merge_version: Default::default(),
            merge_plan: Default::default(),
            voters: Default::default(),
            votes: Default::default(),
            params: Default::default(),
            int_params: Default::default(),
            recommended_versions: Default::default(),
            recommended_relay_versions: Default::default(),
            sealing_keys: Default::default(),
            required_version: None,
            fallbacks: Default::default(),
            position_weights: Default::default(),
            handovers: Default::default(),
            keys: Default::default(),
            earlier_revocations: Default::default(),
            former_keys: Default::default(),
            next_handover: Default::default(),
            unknown_lines: Default::default(),
            unknown_annex_lines: Default::default(),
            retired: Default::default(),
            entries: Default::default(),
        }
    }
}

impl<E: Listed> Body<E> {
    /// The entry with this identity.
    pub fn entry(&self, identity: &PublicKey) -> Option<&E> {
        self.find(identity.id())
    }

    /// The entry with this id.
    pub fn find(&self, id: Fingerprint) -> Option<&E> {
        self.position(id).map(|index| &self.entries[index])
    }

    /// Where in `entries` this identity is. Keys with one [`Fingerprint`] are one relay.
    pub fn index_of(&self, identity: &PublicKey) -> Option<usize> {
        self.position(identity.id())
    }

    /// The listed relays, usable or not.
    pub fn relays(&self) -> impl Iterator<Item = &E> {
        self.entries
            .iter()
            .filter(|entry| entry.role() == Role::Relay)
    }

    /// The listed caches, usable or not.
    pub fn caches(&self) -> impl Iterator<Item = &E> {
        self.entries
            .iter()
            .filter(|entry| entry.role() == Role::Cache)
    }

    fn position(&self, id: Fingerprint) -> Option<usize> {
        crate::search::position(&self.entries, id, E::id)
    }
}

impl<E> Body<E> {
    /// The document's header with other entries, and nothing of the annex.
    pub fn with_entries<F>(&self, entries: Vec<F>) -> Body<F> {
        Body {
            format: self.format,
            network: self.network,
            period: self.period,
            valid_after: self.valid_after,
            valid_until: self.valid_until,
            height: self.height,
            parent: self.parent,
            log: self.log,
            random: self.random,
            final_before_gap: self.final_before_gap,
            founding_height: self.founding_height,
            founding_waits_since: self.founding_waits_since,
            voidings: self.voidings.clone(),
            merge_version: self.merge_version,
            merge_plan: self.merge_plan,
            voters: self.voters.clone(),
            votes: self.votes,
            params: self.params.clone(),
            int_params: self.int_params.clone(),
            recommended_versions: self.recommended_versions.clone(),
            recommended_relay_versions: self.recommended_relay_versions.clone(),
            sealing_keys: self.sealing_keys.clone(),
            required_version: self.required_version.clone(),
            fallbacks: self.fallbacks.clone(),
            position_weights: self.position_weights,
            handovers: self.handovers.clone(),
            keys: self.keys.clone(),
            earlier_revocations: self.earlier_revocations.clone(),
            former_keys: self.former_keys.clone(),
            next_handover: self.next_handover.clone(),
            unknown_lines: self.unknown_lines.clone(),
            unknown_annex_lines: Default::default(),
            retired: Default::default(),
            entries,
        }
    }

    /// The height up to which this document shows its ancestors to be final. From merge version 4
    /// on, it is never below the parent's. Version 3 records nothing after a gap, which gives 0.
    pub fn final_height(&self) -> Height {
        if self.follows_at_once() {
            self.height.before(1)
        } else {
            self.final_before_gap.unwrap_or(Height::ZERO)
        }
    }

    /// A network parameter, if it is set.
    pub fn param(&self, name: &str) -> Option<u32> {
        value_of(&self.params, name)
    }

    /// A network parameter that may be zero or negative, if it is set.
    pub fn int_param(&self, name: &str) -> Option<i32> {
        value_of(&self.int_params, name)
    }

    /// Each authority's latest revocation, then the earlier ones that still matter.
    pub fn revocations(&self) -> impl Iterator<Item = Revocation> {
        let latest = self.keys.iter().filter_map(crate::KeyRecord::revocation);
        latest.chain(self.earlier_revocations.iter().copied())
    }

    /// Whether its parent is of the period just before. Then every later document descends from
    /// that parent: four honest voters had it, and no rival fits between the two.
    pub fn follows_at_once(&self) -> bool {
        self.parent
            .is_some_and(|parent| parent.period.next() == self.period)
    }

    /// The committee that signs it.
    pub fn epoch(&self) -> Epoch {
        Epoch(self.handovers.len() as u32)
    }

    /// Whether its merge lists [`Extras`]. Only then may they be uploaded: an authority of release 0.4 couldn't
    /// read a certificate that held them.
    pub fn takes_extras(&self) -> bool {
        self.merge_version >= Extras::MERGE_VERSION
    }
}

fn value_of<T: Copy>(params: &BTreeMap<Word, T>, name: &str) -> Option<T> {
    let found = params.iter().find(|(key, _)| key.as_str() == name);
    found.map(|(_, value)| *value)
}

/// A hop of a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Position {
    /// The first.
    Guard,
    /// The second.
    Middle,
    /// The last.
    Exit,
}

/// The share of its weight, out of [`Self::SCALE`], that each kind of relay gives to the ends of
/// a path. The rest goes to the middle.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PositionWeights {
    /// A guard that is no exit, as a guard.
    pub guard_as_guard: u16,
    /// An exit that is no guard, as an exit.
    pub exit_as_exit: u16,
    /// A relay that is both, as a guard.
    pub both_as_guard: u16,
    /// A relay that is both, as an exit.
    pub both_as_exit: u16,
}

impl PositionWeights {
    /// The whole of a relay's weight.
    pub const SCALE: u16 = 10_000;

    /// Whether a relay with these flags counts among the guards, and whether among the exits.
    pub fn ends(flags: Flags) -> (bool, bool) {
        let earned = |flag| flags.contains(flag) && !flags.contains(Flags::BAD_EXIT);
        (earned(Flags::GUARD), earned(Flags::EXIT))
    }

    /// The share that a relay with these flags gives to this position.
    pub fn share(&self, flags: Flags, position: Position) -> u16 {
        if flags.contains(Flags::BAD_EXIT) && position == Position::Middle {
            // A bad exit's shares for the first and last hop must not move to the middle, or a relay would
            // gain paths by being caught.
            let kinds = [Flags::GUARD, Flags::EXIT, Flags::GUARD | Flags::EXIT];
            let shares = kinds.map(|kind| self.share(kind, position));
            return shares.into_iter().fold(Self::SCALE, u16::min);
        }
        let (guard, exit) = match Self::ends(flags) {
            (true, true) => (self.both_as_guard, self.both_as_exit),
            (true, false) => (self.guard_as_guard, 0),
            (false, true) => (0, self.exit_as_exit),
            (false, false) => (0, 0),
        };
        match position {
            Position::Guard => guard,
            Position::Exit => exit,
            Position::Middle => Self::SCALE.saturating_sub(guard).saturating_sub(exit),
        }
    }
}
