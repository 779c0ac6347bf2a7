//! What one authority thinks, and how that travels: as its difference from the parent.

mod head;

use std::{
    collections::{BTreeMap, BTreeSet},
    net::SocketAddr,
};

use bytes::Bytes;
use lanternway_format::{
    Body, Digest, Entry, Fallbacks, Flags, Handover, KeyCertificate, MAX_ENTRIES, Profile,
    PublicKey, RequiredVersion, Role, Seat, SignedDescriptor, Timestamp, VoidPeriods, Voidings,
    Word,
    binary::{self, BinaryError},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Contribution, MergeOffer, Opinion, Version, weight};
use head::{Head, Names, Tail};

/// One authority's input to the merge, relative to a parent document.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Vote {
    /// For the key that signs the vote.
    pub certificate: KeyCertificate,
    /// The hand-over that takes effect with this document.
    pub handover: Option<Handover>,
    /// The hand-over that this document should name as the next.
    pub next_handover: Option<Handover>,
    /// Certificates that revoke keys which the parent doesn't, in order of seat.
    pub revocations: Vec<(Seat, KeyCertificate)>,
    /// The digests of certified descriptors that the parent doesn't show, ascending.
    pub uploads: Vec<Digest>,
    /// On each of the parent's entries, in order.
    pub listed: Vec<Opinion>,
    /// On those of its uploads that continue none of the parent's entries, in the same order.
    pub newcomers: Vec<Newcomer>,
    /// On the network as a whole.
    pub settings: Settings,
}

/// Whether a new profile is the same thing at the same address, so that opinions on one hold for
/// the other.
pub fn continues(old: &Profile, new: &Profile) -> bool {
    place(old) == place(new)
}

/// What a profile is and where. An entry is judged anew when that changes.
pub type Place = (Role, Option<SocketAddr>);

/// The [`Place`] of a profile.
pub fn place(profile: &Profile) -> Place {
    (profile.role, profile.address())
}

/// An opinion on a key at an address where the parent doesn't list it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Newcomer {
    /// The upload that gives the key and the address.
    pub upload: Digest,
    /// The opinion.
    pub opinion: Opinion,
}

/// The uploads of a merge, by key and place. Voters may hold different revisions of a newcomer, and
/// an opinion on one holds for the others.
pub struct Revisions {
    version: Version,
    all: Vec<(RevisionKey, Digest)>,
    /// Those whose policy allows any port.
    exiting: BTreeSet<Digest>,
}

/// An identity, its address, and whether it is a cache.
type RevisionKey = (PublicKey, Option<SocketAddr>, bool);

impl Revisions {
    /// Of all the uploads that the votes name, in a merge by these rules.
    pub fn of<'a>(
        version: Version,
        uploads: impl IntoIterator<Item = &'a SignedDescriptor>,
    ) -> Self {
        let keyed = |it: &SignedDescriptor| (Self::key(version, it.profile()), it.digest());
        let (mut all, mut exiting) = (Vec::new(), BTreeSet::new());
        for upload in uploads {
            all.push(keyed(upload));
            exiting.extend(
                upload
                    .profile()
                    .policy
                    .allows_any()
                    .then(|| upload.digest()),
            );
        }
        all.sort_unstable();
        Self {
            version,
            all,
            exiting,
        }
    }

    fn key(version: Version, profile: &Profile) -> RevisionKey {
        let (role, address) = place(profile);
        let is_cache = version >= Version::V4 && role == Role::Cache;
        (profile.identity, address, is_cache)
    }

    fn digests(&self, profile: &Profile) -> impl Iterator<Item = &Digest> {
        let key = Self::key(self.version, profile);
        let from = self.all[self.all.partition_point(|(other, _)| *other < key)..].iter();
        from.map_while(move |(other, digest)| (*other == key).then_some(digest))
    }
}

/// Opinions on the network as a whole. What is absent is an abstention.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Settings {
    /// Network parameters; zero votes to unset one.
    pub params: BTreeMap<Word, u32>,
    /// Those that may be zero or negative; `None` votes to unset one.
    pub int_params: BTreeMap<Word, Option<i32>>,
    /// Every release of Lanternway that it recommends.
    pub recommended_versions: Option<BTreeSet<Word>>,
    /// Every version of relay software that it recommends.
    pub recommended_relay_versions: Option<BTreeSet<Word>>,
    /// The oldest release to support; version `0` votes to name none.
    pub required_version: Option<RequiredVersion>,
    /// Every fallback and mirror that it wants listed.
    pub fallbacks: Option<Fallbacks>,
    /// On the version of the merge itself.
    pub merge: MergeOffer,
    /// The key that clients seal their requests to the voter with. Its word alone decides.
    pub sealing_key: Option<PublicKey>,
    /// The key that the voter signs the log's checkpoints with. Its word alone decides.
    pub checkpoint_key: Option<PublicKey>,
    /// What [`Draw::contribute`](crate::Draw::contribute) gives.
    pub random: Contribution,
    /// What [`void_to_name`](crate::void_to_name) gives.
    pub void: BTreeSet<VoidPeriods>,
}

impl Settings {
    /// The most parameters, versions or fallbacks in a vote, and the most fallbacks in a document.
    pub const MAX_NAMES: usize = 64;

    /// Whether a vote can carry them.
    pub fn fit(&self) -> bool {
        self.params
            .len()
            .max(self.int_params.len())
            .max(self.fallbacks.as_ref().map_or(0, BTreeMap::len))
            .max(self.recommended_versions.as_ref().map_or(0, BTreeSet::len))
            .max(
                self.recommended_relay_versions
                    .as_ref()
                    .map_or(0, BTreeSet::len),
            )
            <= Self::MAX_NAMES
    }

    /// Those that a vote on this parent may have. Until the parent is of the merge version that brought one, peers may
    /// run a release without it, and all must judge a vote alike.
    #[must_use]
    pub fn allowed_on(mut self, parent: Option<&Body>) -> Self {
        if !crate::may_name_void(parent) {
            self.void.clear();
        }
        if parent.map(Version::of) < Some(Version::V5) {
            self.int_params.clear();
            self.checkpoint_key = None;
            self.random = Contribution::default();
        }
        if parent.map(Version::of) < Some(Version::V7) {
            self.fallbacks = None;
        }
        self
    }
}

/// An encoded vote, in the parts that can be told apart without its parent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VoteParts {
    /// As in [`Vote::uploads`].
    pub uploads: Vec<Digest>,
    /// Its keys, hand-overs and settings.
    pub head: Bytes,
    /// Its opinions on the listed entries and then on the uploads, as compressed columns.
    pub columns: [Bytes; 4],
}

impl Vote {
    /// The largest encoded vote: room for the most entries, all new.
    pub const MAX_BYTES: usize = 24 << 20;

    /// The longest compressed column, for this many entries and uploads together.
    pub fn most_column_bytes(count: usize) -> usize {
        zstd::zstd_safe::compress_bound(3 * count + 8)
    }

    /// A vote that names no upload and abstains on everything, on a parent with no entries.
    pub fn new(certificate: KeyCertificate) -> Self {
        Self {
            certificate,
            handover: None,
            next_handover: None,
            revocations: Vec::new(),
            uploads: Vec::new(),
            listed: Vec::new(),
            newcomers: Vec::new(),
            settings: Settings::default(),
        }
    }

    /// Its opinion on a profile, given the parent's entry for that key and its index.
    pub fn opinion(
        &self,
        parent: Option<(usize, &Entry)>,
        profile: &Profile,
        all: &Revisions,
    ) -> Opinion {
        let on_upload = || self.on_place(profile, all);
        let Some((index, before)) = parent else {
            return on_upload().unwrap_or_default();
        };
        let on_parent = self.listed.get(index).copied().unwrap_or_default();
        let mut opinion = if continues(&before.profile, profile) {
            on_parent
        } else {
            on_upload().unwrap_or_else(|| match all.version {
                Version::V3 => Opinion::default(),
                // A lying origin chooses which voters hear of a move. If the others abstained, an entry
                // that kept moving would keep its flags and weight, whatever they think of it.
                _ => on_parent.after_move(&before.profile, profile),
            })
        };
        // A voter that doesn't know it to be an exit hasn't held it to its range's share of the exits.
        let (was, is) = (&before.profile.policy, &profile.policy);
        let begins_to_exit = was != is && is.allows_any() && !was.allows_any();
        let is_known =
            |it: &Digest| all.exiting.contains(it) && self.uploads.binary_search(it).is_ok();
        if all.version >= Version::V4
            && begins_to_exit
            && opinion.measured != Some(true)
            && !all.digests(profile).any(is_known)
        {
            opinion.weight = Some(0);
        }
        opinion
    }

    /// Its opinion on a key at a place where the parent doesn't list it, if it names such an upload.
    pub(crate) fn on_place(&self, profile: &Profile, all: &Revisions) -> Option<Opinion> {
        all.digests(profile).find_map(|it| self.on_upload(it))
    }

    fn on_upload(&self, upload: &Digest) -> Option<Opinion> {
        let found = (self.newcomers).binary_search_by_key(upload, |newcomer| newcomer.upload);
        Some(self.newcomers[found.ok()?].opinion)
    }

    /// Its bytes, given the parent's entries.
    pub fn encode(&self, parent: &[Entry]) -> Vec<u8> {
        let (mut known, mut flipped, mut steps) = (Vec::new(), Vec::new(), Vec::new());
        let mut answers = Vec::new();
        let on_uploads = (self.uploads.iter()).map(|it| self.on_upload(it).unwrap_or_default());
        let opinions = self.listed.iter().copied().chain(on_uploads);
        for (opinion, (flags, step, answered)) in opinions.zip(bases(parent)) {
            known.push(
                opinion.known.bits()
                    | if opinion.weight.is_some() {
                        HAS_WEIGHT
                    } else {
                        0
                    },
            );
            let unheard = if opinion.is_unheard { UNHEARD } else { 0 };
            let hit = if opinion.is_hit { HIT } else { 0 };
            let bits = answer_bits(opinion.second_answers, opinion.measured) | unheard | hit;
            answers.push(bits ^ answered);
            flipped.push(((opinion.set ^ flags) & opinion.known).bits());
            steps.push(
                opinion
                    .weight
                    .map_or(0, |weight| weight::to_step(weight) - step) as i16,
            );
        }
        let head = Head {
            certificate: self.certificate,
            handover: self.handover.clone(),
            next_handover: self.next_handover.clone(),
            revocations: self.revocations.clone(),
            params: Names(Vec::from_iter(self.settings.params.clone())),
            recommended_versions: (self.settings.recommended_versions.clone())
                .map(|versions| Names(Vec::from_iter(versions))),
            recommended_relay_versions: (self.settings.recommended_relay_versions.clone())
                .map(|versions| Names(Vec::from_iter(versions))),
            required_version: self.settings.required_version.clone().map(|required| {
                (
                    required.version,
                    u32::try_from(required.from.as_secs()).unwrap_or(u32::MAX),
                )
            }),
            sealing_key: self.settings.sealing_key,
            merge: self.settings.merge.clone(),
        };
        let tail = Tail {
            int_params: Names(Vec::from_iter(self.settings.int_params.clone())),
            checkpoint_key: self.settings.checkpoint_key,
            random: self.settings.random.clone(),
        };
        let fallbacks = (self.settings.fallbacks.clone()).map(|it| Names(Vec::from_iter(it)));
        binary::seal(&VoteParts {
            uploads: self.uploads.clone(),
            head: head::write(&head, &self.settings.void, &tail, &fallbacks).into(),
            columns: [
                compress(&known),
                compress(&flipped),
                compress(&steps),
                compress(&answers),
            ],
        })
    }

    /// Reads what [`encode`](Self::encode) wrote on the same parent.
    pub fn decode(bytes: &[u8], parent: &[Entry]) -> Result<Self, VoteError> {
        if bytes.len() > Self::MAX_BYTES {
            return Err(VoteError::TooLarge(bytes.len()));
        }
        let VoteParts {
            uploads,
            head,
            columns,
        } = binary::open(bytes)?;
        let (wire, void, tail, fallbacks) = head::read(&head)?;
        let settings = Settings {
            params: wire.params.collect()?,
            int_params: tail.int_params.collect()?,
            checkpoint_key: tail.checkpoint_key,
            random: tail.random,
            recommended_versions: wire.recommended_versions.map(Names::collect).transpose()?,
            recommended_relay_versions: wire
                .recommended_relay_versions
                .map(Names::collect)
                .transpose()?,
            required_version: wire
                .required_version
                .map(|(version, seconds)| RequiredVersion {
                    version,
                    from: Timestamp::from_secs(seconds.into()),
                }),
            fallbacks: fallbacks.map(Names::collect).transpose()?,
            sealing_key: wire.sealing_key,
            merge: wire.merge,
            void,
        };
        if settings.merge.versions.len() > MergeOffer::MAX_VERSIONS || !settings.random.fits() {
            return Err(VoteError::TooMany);
        }
        if uploads.len() > MAX_ENTRIES {
            return Err(VoteError::TooMany);
        }
        if !wire.revocations.is_sorted_by(|a, b| a.0 < b.0) || !uploads.is_sorted_by(|a, b| a < b) {
            return Err(VoteError::Order);
        }
        let count = parent.len() + uploads.len();
        let known = decompress::<u8>(&columns[0], count)?;
        let flipped = decompress::<u8>(&columns[1], count)?;
        let steps = decompress::<i16>(&columns[2], count)?;
        let answers = decompress::<u8>(&columns[3], count)?;
        let opinion = |(index, (flags, step, answered)): (usize, (Flags, i32, u8))| {
            let [second_answers, measured] = read_answers(answers[index] ^ answered);
            let weight = (known[index] & HAS_WEIGHT != 0)
                .then(|| weight::from_step(step + i32::from(steps[index])));
            let known = Flags::from_bits_truncate(known[index]);
            let set = (flags ^ Flags::from_bits_truncate(flipped[index])) & known;
            Ok(Opinion {
                known,
                set,
                second_answers,
                measured,
                is_unheard: answers[index] & UNHEARD != 0,
                is_hit: answers[index] & HIT != 0,
                weight: weight
                    .map(|weight| weight.ok_or(VoteError::Column))
                    .transpose()?,
            })
        };
        let listed = (0..count)
            .zip(bases(parent))
            .map(opinion)
            .collect::<Result<Vec<_>, VoteError>>()?;
        let judged = (uploads.iter().zip(&listed[parent.len()..]))
            .filter(|(_, opinion)| **opinion != Opinion::default());
        // An authority holds nine votes at once.
        let mut newcomers = Vec::with_capacity(judged.clone().count());
        newcomers.extend(judged.map(|(&upload, &opinion)| Newcomer { upload, opinion }));
        let listed = listed[..parent.len()].to_vec();
        Ok(Self {
            certificate: wire.certificate,
            handover: wire.handover,
            next_handover: wire.next_handover,
            revocations: wire.revocations,
            uploads,
            listed,
            newcomers,
            settings,
        })
    }
}

/// The bit of the `known` column that no flag uses.
const HAS_WEIGHT: u8 = 0x80;

/// The bit of the last column that follows the [`answer_bits`].
const UNHEARD: u8 = 0x10;

/// The next bit. Release 0.4 ignores it, as merge version 4 does.
const HIT: u8 = 0x20;

/// What each opinion is coded against: the parent's values, then nothing.
fn bases(parent: &[Entry]) -> impl Iterator<Item = (Flags, i32, u8)> {
    let listed = parent.iter().map(|entry| {
        let second = entry
            .profile
            .second_address()
            .map(|_| entry.second_confirmed);
        (
            entry.flags,
            weight::to_step(entry.weight),
            answer_bits(second, None),
        )
    });
    listed.chain(std::iter::repeat((Flags::empty(), 0, 0)))
}

/// Two bits for each. Release 0.3 reads only the lowest two, so both releases take each other's votes.
fn answer_bits(second_answers: Option<bool>, measured: Option<bool>) -> u8 {
    let bits = |answer: Option<bool>| answer.map_or(0, |yes| 2 | u8::from(yes));
    bits(second_answers) | bits(measured) << 2
}

fn read_answers(bits: u8) -> [Option<bool>; 2] {
    [bits, bits >> 2].map(|bits| (bits & 2 != 0).then_some(bits & 1 != 0))
}

fn compress<T: Serialize>(column: &[T]) -> Bytes {
    zstd::bulk::compress(&binary::encode(&column), 1)
        .expect("compressing in memory")
        .into()
}

fn decompress<T: DeserializeOwned>(bytes: &[u8], count: usize) -> Result<Vec<T>, VoteError> {
    // A frame can be padded to any length, and every merged vote is stored as evidence.
    if bytes.len() > Vote::most_column_bytes(count) {
        return Err(VoteError::Column);
    }
    let raw = zstd::bulk::decompress(bytes, 3 * count + 8).map_err(|_| VoteError::Column)?;
    Some(binary::decode::<Vec<T>>(&raw)?)
        .filter(|column| column.len() == count)
        .ok_or(VoteError::Column)
}

/// Why bytes are not a vote on this parent.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum VoteError {
    #[error("the vote has {0} bytes, above the limit of {max}", max = Vote::MAX_BYTES)]
    TooLarge(usize),
    #[error("the vote can't be read: {0}")]
    Malformed(#[from] BinaryError),
    #[error(
        "the vote names more than {MAX_ENTRIES} uploads, or more than {} parameters, versions or fallbacks, or {} runs of void periods, or too many shares",
        Settings::MAX_NAMES,
        Voidings::MAX_RUNS
    )]
    TooMany,
    #[error("the vote's uploads or revocations are repeated or out of order")]
    Order,
    #[error("the vote's opinions don't match its parent's entries")]
    Column,
}
