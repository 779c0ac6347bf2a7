//! What one authority thinks, and how that travels: as its difference from the parent.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    net::SocketAddr,
};

use bytes::Bytes;
use lanternway_format::{
    Digest, Entry, Flags, Handover, KeyCertificate, MAX_ENTRIES, Profile, PublicKey,
    RequiredVersion, Role, Seat, Timestamp, Word,
    binary::{self, BinaryError},
};
use serde::{
    Deserialize, Deserializer, Serialize,
    de::{DeserializeOwned, SeqAccess, Visitor},
};

use crate::{MergeOffer, weight};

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
    /// On uploads that continue none of the parent's entries, in order of identity.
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
    /// The key.
    pub identity: PublicKey,
    /// Its [`Profile::address`].
    pub address: Option<SocketAddr>,
    /// The opinion.
    pub opinion: Opinion,
}

/// An opinion on one entry. The default abstains on everything.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Opinion {
    /// The flags that it has an opinion on.
    pub known: Flags,
    /// Those of them that it would set.
    pub set: Flags,
    /// In kB/s. Travels with three significant digits.
    pub weight: Option<u32>,
    /// Whether the second address of the parent's entry answers.
    pub second_answers: Option<bool>,
}

impl Opinion {
    /// Its vote on one flag.
    pub fn on(&self, flag: Flags) -> Option<bool> {
        self.known.contains(flag).then_some(self.set.contains(flag))
    }
}

/// Opinions on the network as a whole. What is absent is an abstention.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Settings {
    /// Network parameters; zero votes to unset one.
    pub params: BTreeMap<Word, u32>,
    /// Every release of Lanternway that it recommends.
    pub recommended_versions: Option<BTreeSet<Word>>,
    /// Every version of relay software that it recommends.
    pub recommended_relay_versions: Option<BTreeSet<Word>>,
    /// The oldest release to support; version `0` votes to name none.
    pub required_version: Option<RequiredVersion>,
    /// On the version of the merge itself.
    pub merge: MergeOffer,
    /// The key that clients seal their requests to the voter with. Its word alone decides.
    pub sealing_key: Option<PublicKey>,
}

impl Settings {
    /// The most parameters, and the most versions, in a vote.
    pub const MAX_NAMES: usize = 64;

    /// Whether a vote can carry them.
    pub fn fit(&self) -> bool {
        self.params
            .len()
            .max(self.recommended_versions.as_ref().map_or(0, BTreeSet::len))
            .max(
                self.recommended_relay_versions
                    .as_ref()
                    .map_or(0, BTreeSet::len),
            )
            <= Self::MAX_NAMES
    }
}

#[derive(Serialize, Deserialize)]
struct Wire {
    certificate: KeyCertificate,
    handover: Option<Handover>,
    uploads: Vec<Digest>,
    newcomers: Vec<(PublicKey, Option<SocketAddr>)>,
    params: Names<(Word, u32)>,
    recommended_versions: Option<Names<Word>>,
    recommended_relay_versions: Option<Names<Word>>,
    /// With its time in seconds, so that every value has a spelling in a document.
    required_version: Option<(Word, u32)>,
    merge: MergeOffer,
    sealing_key: Option<PublicKey>,
    next_handover: Option<Handover>,
    revocations: Vec<(Seat, KeyCertificate)>,
    /// One compressed column each, over the listed entries and then the newcomers.
    known: Bytes,
    flipped: Bytes,
    steps: Bytes,
    seconds: Bytes,
}

/// A list that keeps one item more than a vote may have, and passes over the rest. Sorting the
/// millions that fit in a vote's bytes would take longer than a view lasts.
#[derive(Serialize)]
struct Names<T>(Vec<T>);

impl<T> Names<T> {
    fn collect<C: FromIterator<T>>(self) -> Result<C, VoteError> {
        let fits = self.0.len() <= Settings::MAX_NAMES;
        fits.then(|| self.0.into_iter().collect())
            .ok_or(VoteError::TooMany)
    }
}

impl<'de, T: Deserialize<'de>> Deserialize<'de> for Names<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Self(Vec::new()))
    }
}

impl<'de, T: Deserialize<'de>> Visitor<'de> for Names<T> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a list")
    }

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<Self, A::Error> {
        while let Some(item) = items.next_element()? {
            if self.0.len() <= Settings::MAX_NAMES {
                self.0.push(item);
            }
        }
        Ok(self)
    }
}

impl Vote {
    /// The largest encoded vote: room for the most entries, all new.
    pub const MAX_BYTES: usize = 24 << 20;

    /// The most bytes that [`encode`](Self::encode) writes for this many entries, uploads and newcomers.
    pub const fn most_bytes(entries: usize, uploads: usize, newcomers: usize) -> usize {
        // The terms are: the keys, hand-overs, settings and order; the opinions on each entry; each upload's
        // digest; and each newcomer's key and address.
        (16 << 10) + 6 * (entries + newcomers) + 32 * uploads + 53 * newcomers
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

    /// Its opinion on a profile, which continues the parent's entry at `index` if that is given.
    pub fn opinion(&self, index: Option<usize>, profile: &Profile) -> Opinion {
        let newcomer = || {
            let found = self
                .newcomers
                .binary_search_by_key(&profile.identity, |newcomer| newcomer.identity);
            let newcomer = &self.newcomers[found.ok()?];
            (newcomer.address == profile.address()).then_some(newcomer.opinion)
        };
        index
            .map_or_else(newcomer, |index| self.listed.get(index).copied())
            .unwrap_or_default()
    }

    /// Its bytes, given the parent's entries.
    pub fn encode(&self, parent: &[Entry]) -> Vec<u8> {
        let (mut known, mut flipped, mut steps) = (Vec::new(), Vec::new(), Vec::new());
        let mut seconds = Vec::new();
        let newcomers = self.newcomers.iter().map(|newcomer| &newcomer.opinion);
        for (opinion, (flags, step, second)) in
            self.listed.iter().chain(newcomers).zip(bases(parent))
        {
            known.push(
                opinion.known.bits()
                    | if opinion.weight.is_some() {
                        HAS_WEIGHT
                    } else {
                        0
                    },
            );
            seconds.push(answer_bits(opinion.second_answers) ^ second);
            flipped.push(((opinion.set ^ flags) & opinion.known).bits());
            steps.push(
                opinion
                    .weight
                    .map_or(0, |weight| weight::to_step(weight) - step) as i16,
            );
        }
        binary::seal(&Wire {
            certificate: self.certificate,
            handover: self.handover.clone(),
            next_handover: self.next_handover.clone(),
            revocations: self.revocations.clone(),
            uploads: self.uploads.clone(),
            newcomers: self
                .newcomers
                .iter()
                .map(|newcomer| (newcomer.identity, newcomer.address))
                .collect(),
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
            known: compress(&known),
            flipped: compress(&flipped),
            steps: compress(&steps),
            seconds: compress(&seconds),
        })
    }

    /// Reads what [`encode`](Self::encode) wrote on the same parent.
    pub fn decode(bytes: &[u8], parent: &[Entry]) -> Result<Self, VoteError> {
        if bytes.len() > Self::MAX_BYTES {
            return Err(VoteError::TooLarge(bytes.len()));
        }
        let wire: Wire = binary::open(bytes)?;
        let settings = Settings {
            params: wire.params.collect()?,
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
            sealing_key: wire.sealing_key,
            merge: wire.merge,
        };
        if settings.merge.versions.len() > MergeOffer::MAX_VERSIONS {
            return Err(VoteError::TooMany);
        }
        if wire.uploads.len().max(wire.newcomers.len()) > MAX_ENTRIES {
            return Err(VoteError::TooMany);
        }
        if !wire.revocations.is_sorted_by(|a, b| a.0 < b.0)
            || !wire.uploads.is_sorted_by(|a, b| a < b)
            || !wire.newcomers.is_sorted_by(|a, b| a.0 < b.0)
        {
            return Err(VoteError::Order);
        }
        let count = parent.len() + wire.newcomers.len();
        let known = decompress::<u8>(&wire.known, count)?;
        let flipped = decompress::<u8>(&wire.flipped, count)?;
        let steps = decompress::<i16>(&wire.steps, count)?;
        let seconds = decompress::<u8>(&wire.seconds, count)?;
        let opinion = |(index, (flags, step, second)): (usize, (Flags, i32, u8))| {
            let second = seconds[index] ^ second;
            let weight = (known[index] & HAS_WEIGHT != 0)
                .then(|| weight::from_step(step + i32::from(steps[index])));
            let known = Flags::from_bits_truncate(known[index]);
            let set = (flags ^ Flags::from_bits_truncate(flipped[index])) & known;
            Ok(Opinion {
                known,
                set,
                second_answers: (second & 2 != 0).then_some(second & 1 != 0),
                weight: weight
                    .map(|weight| weight.ok_or(VoteError::Column))
                    .transpose()?,
            })
        };
        let mut listed = (0..count)
            .zip(bases(parent))
            .map(opinion)
            .collect::<Result<Vec<_>, VoteError>>()?;
        let newcomers = wire
            .newcomers
            .into_iter()
            .zip(listed.split_off(parent.len()));
        Ok(Self {
            certificate: wire.certificate,
            handover: wire.handover,
            next_handover: wire.next_handover,
            revocations: wire.revocations,
            uploads: wire.uploads,
            listed,
            newcomers: newcomers
                .map(|((identity, address), opinion)| Newcomer {
                    identity,
                    address,
                    opinion,
                })
                .collect(),
            settings,
        })
    }
}

/// The bit of the `known` column that no flag uses.
const HAS_WEIGHT: u8 = 0x80;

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
            answer_bits(second),
        )
    });
    listed.chain(std::iter::repeat((Flags::empty(), 0, 0)))
}

fn answer_bits(answer: Option<bool>) -> u8 {
    answer.map_or(0, |answers| 2 | u8::from(answers))
}

fn compress<T: Serialize>(column: &[T]) -> Bytes {
    zstd::bulk::compress(&binary::encode(&column), 1)
        .expect("compressing in memory")
        .into()
}

fn decompress<T: DeserializeOwned>(bytes: &[u8], count: usize) -> Result<Vec<T>, VoteError> {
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
        "the vote names more than {MAX_ENTRIES} uploads or newcomers, or more than {} parameters or versions",
        Settings::MAX_NAMES
    )]
    TooMany,
    #[error("the vote's uploads, newcomers or revocations are repeated or out of order")]
    Order,
    #[error("the vote's opinions don't match its parent's entries")]
    Column,
}
