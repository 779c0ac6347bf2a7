//! An authority's account of the network, from which the page, the metrics and `lanternway status`
//! are all made. It is that authority's word, and is not signed.

mod links;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use lanternway_format::{
    Digest, Handover, Period, PublicKey, Purpose, Timestamp, Trust, VoidPeriods, Word,
};
use lanternway_protocol::{Equivocation, Step, Waiting};
use serde::{Deserialize, Serialize};

use super::{Census, Check, Outlook, Reboot, SittingOut, Span};
use crate::Level;
pub use crate::cache_reading::{CacheReading, Freshness};
pub use links::{Link, LinkFaults};

/// What `/v1/status` gives.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    /// [`Self::FORMAT`].
    pub format: u32,
    /// The network's identity.
    pub network: Digest,
    /// The network's name.
    pub network_name: Word,
    /// The void periods of the network file that it runs by.
    pub void: Vec<VoidPeriods>,
    /// Whose account this is.
    pub identity: PublicKey,
    /// Its clock.
    pub now: Timestamp,
    /// The period that its clock is in.
    pub period: Period,
    /// The period of its newest document, or zero.
    pub newest: Period,
    /// How many relays that lists.
    pub relays: usize,
    /// What that gives clients, if it has a document.
    pub list: Option<Census>,
    /// The merge version of the round after that document, unless an order sets another.
    pub merge_version: u32,
    /// What clients have, and what the network has to spare.
    pub outlook: Outlook,
    /// The rounds that it stays out of, if they haven't all passed.
    pub sitting_out: Option<SittingOut>,
    /// What a reboot would cost this authority now.
    pub reboot: Reboot,
    /// A file that a start needs, and that has a problem now.
    pub unfit_file: Option<String>,
    /// Whether its system clock has jumped to a time that it doesn't believe, and would after a reboot.
    pub clock_jumped: bool,
    /// The latest period that it holds a document for, or may have voted in before its start.
    pub used_through: Period,
    /// Why `/health` fails, if it does.
    pub unhealthy: Option<String>,
    /// What needs attention, the most urgent first.
    pub alerts: Vec<Alert>,
    /// The committee, itself included, in order of seat.
    pub authorities: Vec<Peer>,
    /// The links between them that aren't known to work.
    pub links: LinkFaults,
    /// The latest rounds, newest first.
    pub rounds: Vec<Round>,
    /// A longer series, oldest first.
    pub history: Vec<Sample>,
    /// Every approved hand-over, oldest first.
    pub handovers: Vec<Handover>,
    /// How many of those its newest document carries. The rest are pending.
    pub epoch: usize,
    /// The caches that it asked last, the worst first.
    pub caches: Vec<CacheReading>,
    /// When it asked them.
    pub caches_asked_at: Option<Timestamp>,
    /// Whether its public port can be reached, and how much that serves.
    pub port: Vec<lanternway_server::Finding>,
    /// The proofs of equivocation that it holds.
    pub proofs: Vec<Proof>,
    /// The latest messages that it refused, newest first.
    pub refusals: Vec<Refusal>,
}

impl Status {
    /// Raised when a field goes or changes its meaning, and not when one is added.
    pub const FORMAT: u32 = 1;

    /// How many rounds it describes.
    /// Few enough for the status to be a small reply, which a flood of downloads doesn't hold up.
    pub const ROUNDS: usize = 12;

    /// The committee without its vacant seats.
    pub fn holders(&self) -> impl Iterator<Item = &Peer> + Clone {
        self.authorities.iter().filter(|it| !it.is_vacant())
    }

    /// Whether to reboot the authority now, given what the network has to spare.
    pub fn reboot_advice(&self) -> String {
        let blind_spot = self.outlook.blind_spot(self.outlook.now);
        match self.may_reboot() {
            Ok(advice) => format!("{advice} ({blind_spot})"),
            Err(doubt) => doubt.to_string(),
        }
    }

    /// The same advice, which passes only if a reboot is known to be safe.
    pub fn may_reboot(&self) -> Check<String> {
        (self.reboot).advice(
            Some(&self.outlook),
            self.unfit_file.as_deref(),
            self.clock_jumped,
        )
    }

    /// An alert for each authority that its proofs convict.
    pub fn accusations(&self) -> Vec<Alert> {
        let is_seated = |proof: &Proof| self.authorities.iter().any(|peer| proof.is_against(peer));
        let accused = self.proofs.iter().map(|it| (&it.accused, is_seated(it)));
        let alert = |(name, is_seated): (&Word, bool)| Alert {
            level: if is_seated {
                Level::Critical
            } else {
                Level::Notice
            },
            own: false,
            text: match is_seated {
                true => format!("{name} {ACCUSATION}"),
                false => format!("a former member named {name} {ACCUSATION}"),
            },
        };
        BTreeSet::from_iter(accused)
            .into_iter()
            .map(alert)
            .collect()
    }

    /// How many of the caches that were asked gave clients a current list, what others gave, and when.
    pub fn cache_summary(&self) -> String {
        let having = |list| {
            self.caches
                .iter()
                .filter(|cache| cache.list == Some(list))
                .count()
        };
        let (current, asked) = (having(Freshness::Current), self.caches.len());
        let mut text = format!("{current} of {asked} asked had a current list");
        for (list, words) in [
            (Freshness::Stale, "a stale"),
            (Freshness::Expired, "no usable"),
        ] {
            if let count @ 1.. = having(list) {
                text += &format!(", {count} with {words} list");
            }
        }
        if let Some(at) = self.caches_asked_at {
            text += &format!(", {} ago", Span::between(at, self.now));
        }
        text
    }
}

/// Something that needs attention.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Alert {
    /// How soon.
    pub level: Level,
    /// Whether it is about the reporting authority itself.
    pub own: bool,
    /// For people.
    pub text: String,
}

const ACCUSATION: &str = "signed two conflicting messages";

impl Alert {
    /// Whether it reads as one of [`Status::accusations`].
    pub fn is_accusation(&self) -> bool {
        self.text.contains(ACCUSATION)
    }
}

/// A member of the committee.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Peer {
    /// Its name.
    pub name: Word,
    /// Its identity key.
    pub identity: PublicKey,
    /// Whether the link to it is up.
    pub connected: bool,
    /// Whether it has lately said that it can't vote.
    pub cannot_vote: bool,
    /// Whether the key that it last signed with is revoked. It may have a new one that nobody has seen.
    pub key_revoked: bool,
    /// Whether its latest vote didn't offer the merge version of the next round.
    pub cannot_merge: bool,
    /// How far its clock is ahead of the reporter's, if they were compared lately.
    pub clock_offset_ms: Option<i64>,
    /// The round trip of that comparison.
    pub round_trip_ms: Option<u64>,
    /// When its signing key expires.
    pub key_until: Option<Timestamp>,
    /// Whether that is near enough to act on.
    pub key_due: bool,
    /// When its identity key last certified a signing key.
    pub identity_proved_at: Option<Timestamp>,
    /// In how many rounds in a row, up to the latest, it was missing.
    pub missed_rounds: usize,
    /// The merge versions that its latest vote offered. Empty if none was seen in the last two periods.
    pub merge_versions: Vec<u32>,
}

impl Peer {
    /// Whether nobody holds its seat.
    pub fn is_vacant(&self) -> bool {
        self.identity.is_vacant()
    }

    /// Whether the next round can count on it.
    pub fn is_working(&self) -> bool {
        self.connected && !self.cannot_vote && !self.cannot_merge && self.missed_rounds == 0
    }
}

/// One period's round. Times are milliseconds after its cut, by the reporter's clock.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Round {
    /// Its period.
    pub period: Period,
    /// When it opened.
    pub cut: Timestamp,
    /// How it went.
    pub outcome: Outcome,
    /// When the reporter began to serve its document.
    pub published_ms: Option<i64>,
    /// The document's digest.
    pub digest: Option<Digest>,
    /// The leader of each view that began.
    pub leaders: Vec<Word>,
    /// The step that no quorum has taken, if there is no document.
    pub stalled_at: Option<Step>,
    /// Why the reporter didn't vote.
    pub waiting: Option<Waiting>,
    /// Each authority's part, in order of seat.
    pub seats: Vec<Part>,
}

/// How a round went.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Outcome {
    /// There is no document yet, and the deadline is still to come.
    Open,
    /// The document was served by the deadline.
    OnTime,
    /// It was served after that.
    Late,
    /// The deadline has passed, and the round goes on.
    Overdue,
    /// The next round opened without it.
    Missed,
    /// The reporter was down, paused, cut off or catching up, and can't tell.
    Unseen,
    /// The network file declares that the period has no document.
    Void,
}

impl Outcome {
    /// Whether the reporter can say who fell behind in such a round.
    pub fn is_judged(self) -> bool {
        !matches!(self, Self::Unseen | Self::Void)
    }
}

/// What one authority did in a round.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    /// Its name.
    pub name: Word,
    /// When it was first seen to take each step.
    pub steps_ms: BTreeMap<Step, i64>,
    /// Whether the document merges its vote.
    pub voted: bool,
    /// Whether the document carries its signature.
    pub signed: bool,
    /// Where it fell behind.
    pub lapse: Option<Lapse>,
}

/// A step that an authority took late, or not at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lapse {
    /// Which.
    pub step: Step,
    /// Whether it was never seen.
    pub missing: bool,
    /// How long after it was due it came, or for how long it was awaited.
    pub ms: u64,
}

/// One period in the plots.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sample {
    /// The period.
    pub period: Period,
    /// How it went.
    pub outcome: Outcome,
    /// How many relays its document lists.
    pub relays: Option<usize>,
    /// What that gives clients. It stays out of the JSON, which must be a small reply.
    #[serde(skip)]
    pub census: Option<Census>,
    /// How long before the deadline that was served.
    pub margin_ms: Option<i64>,
}

/// Describes a proof of equivocation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Proof {
    /// Names it under [`PROOF_PREFIX`](super::PROOF_PREFIX).
    pub id: Digest,
    /// Who signed both messages.
    pub accused: Word,
    /// Its identity key, since a successor may keep the name.
    pub identity: PublicKey,
    /// In which round.
    pub period: Period,
    /// What the messages are.
    pub purpose: Purpose,
}

impl Proof {
    /// Describes a proof against a member of a committee that `trust` knows. It checks no signature.
    pub fn of(trust: &Trust, proof: &Equivocation) -> Option<Self> {
        let claim = proof.first.claim;
        let accused = trust
            .committee_at(claim.epoch)?
            .member(proof.first.seat())?;
        Some(Self {
            id: Digest::of_value(proof),
            accused: accused.name.clone(),
            identity: accused.identity,
            period: claim.period,
            purpose: claim.purpose(),
        })
    }

    /// Whether it convicts this member.
    pub fn is_against(&self, peer: &Peer) -> bool {
        self.identity == peer.identity
    }
}

/// A message that was refused.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refusal {
    /// When.
    pub at: Timestamp,
    /// Which peer sent it.
    pub from: Option<Word>,
    /// Why.
    pub cause: String,
}

impl Round {
    /// The authorities that fell behind.
    pub fn lapses(&self) -> impl Iterator<Item = (&Word, Lapse)> {
        let seats = self.seats.iter();
        seats.filter_map(|part| Some((&part.name, part.lapse?)))
    }

    /// Who fell behind, and how. Those that failed alike are named together, as after a partition.
    pub fn lapse_summary(&self) -> String {
        let mut groups: Vec<(String, Vec<&str>)> = Vec::new();
        for (name, lapse) in self.lapses() {
            let lapse = lapse.to_string();
            match groups.iter_mut().find(|(same, _)| *same == lapse) {
                Some((_, names)) => names.push(name.as_str()),
                None => groups.push((lapse, vec![name.as_str()])),
            }
        }
        let groups = groups
            .iter()
            .map(|(lapse, names)| format!("{}: {lapse}", names.join(", ")));
        groups.collect::<Vec<_>>().join("; ")
    }

    /// Which step lacks a quorum and who is missing, as a clause to end a sentence; else empty.
    pub fn hindrance(&self) -> String {
        let missing = self.lapses().filter(|(_, lapse)| lapse.missing);
        let names: Vec<_> = missing.map(|(name, _)| name.as_str()).collect();
        self.stalled_at.map_or_else(String::new, |step| {
            let lack = format!(", for lack of a quorum of {}s", step_noun(step));
            match names.is_empty() {
                true if self.seats.iter().all(|it| it.steps_ms.is_empty()) => {
                    format!("{lack}; nobody was seen to vote")
                }
                true => lack,
                false => format!("{lack}; missing: {}", names.join(", ")),
            }
        })
    }
}

/// What the message of a step is called.
pub fn step_noun(step: Step) -> &'static str {
    match step {
        Step::Vote => "vote",
        Step::Propose => "proposal",
        Step::Prepare => "prepare",
        Step::Commit => "commit",
        Step::ViewChange => "view change",
        Step::Sign => "signature",
    }
}

impl fmt::Display for Lapse {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (noun, span) = (step_noun(self.step), Span(self.ms as i64));
        if self.missing {
            write!(f, "no {noun} in {span}")
        } else {
            write!(f, "{noun} {span} late")
        }
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Open => "open",
            Self::OnTime => "on time",
            Self::Late => "late",
            Self::Overdue => "overdue",
            Self::Missed => "missed",
            Self::Unseen => "unseen",
            Self::Void => "void",
        })
    }
}
