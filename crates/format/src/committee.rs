//! Who the authorities are, and how one of them is replaced.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{
    Digest, Epoch, FieldError, Period, PublicKey, Purpose, SecretKey, Signature, Statement, Word,
    field::Fields, keys::verify_all_by_zip_215,
};

/// The authorities of one epoch. The founders are epoch 0, and each hand-over starts the next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Committee {
    epoch: Epoch,
    from: Period,
    quorum: usize,
    liars: usize,
    members: Vec<Member>,
}

impl Committee {
    /// The most authorities a network may have.
    pub const MAX_MEMBERS: usize = 32;

    /// The founders, if their numbers are safe.
    pub fn found(
        members: Vec<Member>,
        quorum: usize,
        liars: usize,
    ) -> Result<Self, CommitteeError> {
        let size = members.len();
        if !(1..=Self::MAX_MEMBERS).contains(&size) {
            return Err(CommitteeError::Size(size));
        }
        if quorum.saturating_add(liars) > size {
            return Err(CommitteeError::Unreachable {
                size,
                quorum,
                liars,
            });
        }
        // Two quorums must share more authorities than can lie.
        if 2 * quorum <= size + liars {
            return Err(CommitteeError::Unsafe {
                size,
                quorum,
                liars,
            });
        }
        let committee = Self {
            epoch: Epoch::FOUNDING,
            from: Period(0),
            quorum,
            liars,
            members,
        };
        committee.check_members()?;
        Ok(committee)
    }

    /// The committee that a hand-over makes of this one, if a quorum of this one approved it.
    pub fn after(&self, handover: &Handover, network: Digest) -> Result<Self, HandoverError> {
        let next = self.preview(handover)?;
        self.check_approvals(&handover.statement(network), &handover.approvals)?;
        Ok(next)
    }

    /// The same for a hand-over that a document records. Release 0.1 checked approvals by ZIP 215,
    /// and every later document carries them, so that looser rule must do here.
    pub(crate) fn after_recorded(
        &self,
        handover: &Handover,
        network: Digest,
    ) -> Result<Self, HandoverError> {
        let next = self.preview(handover)?;
        let statement = handover.statement(network);
        self.check_approvals_by(&handover.approvals, |key, signature| {
            verify_all_by_zip_215(&[(*key, statement, *signature)])
        })?;
        Ok(next)
    }

    /// Who would sit where after these hand-overs. It checks nothing, so it is for counting members, and never
    /// for believing them.
    pub fn after_unchecked<'a>(&self, handovers: impl IntoIterator<Item = &'a Handover>) -> Self {
        let mut next = self.clone();
        for handover in handovers {
            (next.epoch, next.from) = (handover.epoch, handover.from);
            if let Some(seat) = next.members.get_mut(handover.seat.index()) {
                *seat = handover.member.clone();
            }
        }
        next
    }

    /// Checks that a quorum of the members' identity keys signed a statement.
    pub(crate) fn check_approvals(
        &self,
        statement: &Statement,
        approvals: &[(Seat, Signature)],
    ) -> Result<(), ApprovalError> {
        self.check_approvals_by(approvals, |key, signature| key.verify(statement, signature))
    }

    fn check_approvals_by(
        &self,
        approvals: &[(Seat, Signature)],
        is_good: impl Fn(&PublicKey, &Signature) -> bool,
    ) -> Result<(), ApprovalError> {
        if !approvals.is_sorted_by(|a, b| a.0 < b.0) {
            return Err(ApprovalError::Order);
        }
        for (seat, signature) in approvals {
            let member = self.member(*seat).ok_or(ApprovalError::NoSuchSeat(*seat))?;
            if !is_good(&member.identity, signature) {
                return Err(ApprovalError::BadApproval(member.name.clone()));
            }
        }
        if approvals.len() < self.quorum {
            return Err(ApprovalError::TooFewApprovals {
                got: approvals.len(),
                quorum: self.quorum,
            });
        }
        Ok(())
    }

    /// Checks all of a new hand-over but its approvals, as an operator does before approving it.
    pub fn check_draft(&self, handover: &Handover) -> Result<(), HandoverError> {
        self.preview(handover)?;
        Ok(handover.member.check_new()?)
    }

    fn preview(&self, handover: &Handover) -> Result<Self, HandoverError> {
        if handover.epoch != self.epoch.next() {
            return Err(HandoverError::Epoch {
                expected: self.epoch.next(),
                got: handover.epoch,
            });
        }
        if handover.from <= self.from {
            return Err(HandoverError::TooEarly {
                from: handover.from,
                previous: self.from,
            });
        }
        (self.member(handover.seat)).ok_or(HandoverError::NoSuchSeat(handover.seat))?;
        let next = self.after_unchecked([handover]);
        next.check_members()?;
        Ok(next)
    }

    fn check_members(&self) -> Result<(), CommitteeError> {
        for (index, member) in self.members.iter().enumerate() {
            let twin =
                |other: &Member| other.name == member.name || other.identity == member.identity;
            if self.members[..index].iter().any(twin) {
                return Err(CommitteeError::Duplicate(member.name.clone()));
            }
            check_url(&member.url)
                .and_then(|()| check_host_and_port(&member.peer))
                .map_err(|cause| CommitteeError::Address {
                    name: member.name.clone(),
                    cause,
                })?;
        }
        Ok(())
    }

    /// How many hand-overs led to it.
    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// The first period that it may sign for.
    pub fn from(&self) -> Period {
        self.from
    }

    /// How many signatures make a document.
    pub fn quorum(&self) -> usize {
        self.quorum
    }

    /// How many members may lie.
    pub fn liars(&self) -> usize {
        self.liars
    }

    /// The members, by seat, with a [stand-in](Member::vacancy) for each seat that is vacant.
    pub fn members(&self) -> &[Member] {
        &self.members
    }

    /// Every seat, in order.
    pub fn seats(&self) -> impl Iterator<Item = Seat> + use<> {
        (0..self.members.len() as u8).map(Seat)
    }

    /// Who sits there.
    pub fn member(&self, seat: Seat) -> Option<&Member> {
        self.members.get(seat.index())
    }

    /// Where this identity sits.
    pub fn seat_of(&self, identity: &PublicKey) -> Option<Seat> {
        self.seats()
            .find(|seat| self.members[seat.index()].identity == *identity)
    }
}

/// An authority's place in the committee, from 0. A replacement inherits it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Seat(pub u8);

impl Seat {
    /// Its index in [`Committee::members`].
    pub fn index(self) -> usize {
        self.0.into()
    }
}

impl fmt::Display for Seat {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// One authority.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// For people.
    pub name: Word,
    /// Its offline key.
    pub identity: PublicKey,
    /// Its public port: `http://HOST:PORT`.
    pub url: String,
    /// Its listener for other authorities: `HOST:PORT`.
    pub peer: String,
}

impl Member {
    /// Refuses an identity key of small order for a seat that is yet to be given. Recorded approvals follow
    /// ZIP 215, by which anybody can sign for such a key. Nobody can sign for one that is no curve point.
    ///
    /// Network files and documents are read without this check, since those of earlier releases must stay good.
    pub fn check_new(&self) -> Result<(), CommitteeError> {
        match self.identity.has_small_order() {
            true => Err(CommitteeError::Forgeable(self.name.clone())),
            false => Ok(()),
        }
    }
}

/// Gives one seat to another authority, or the same authority another address.
///
/// Spelled `EPOCH FROM SEAT NAME IDENTITY URL PEER`, then `SEAT SIGNATURE` for each approval.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    /// The epoch that it starts.
    pub epoch: Epoch,
    /// The first period of that epoch.
    pub from: Period,
    /// The seat that changes.
    pub seat: Seat,
    /// Who sits there afterwards.
    pub member: Member,
    /// By the identity keys of the epoch before, in order of seat.
    pub approvals: Vec<(Seat, Signature)>,
}

impl Handover {
    /// The most hand-overs in a network's life.
    pub const MAX_EPOCH: usize = 1000;

    /// How many periods before its start a document may name a hand-over. Until one does, a later
    /// approval can replace it.
    pub const NOTICE_PERIODS: u64 = 2;

    /// Whether the document of this period may name it as the next.
    pub fn may_be_named_in(&self, period: Period) -> bool {
        self.from.0.saturating_sub(period.0) <= Self::NOTICE_PERIODS
    }

    /// Identifies the change, whoever approved it.
    pub fn digest(&self) -> Digest {
        Digest::of(self.terms().as_bytes())
    }

    /// Adds the approval of the authority in `seat`.
    pub fn approve(&mut self, network: Digest, seat: Seat, identity: &SecretKey) {
        let signature = identity.sign(&self.statement(network));
        add_approval(&mut self.approvals, seat, signature);
    }

    /// What an approval signs.
    pub fn statement(&self, network: Digest) -> Statement {
        Statement {
            purpose: Purpose::Handover,
            network,
            period: self.from,
            subject: self.digest(),
        }
    }

    fn terms(&self) -> String {
        let Member {
            name,
            identity,
            url,
            peer,
        } = &self.member;
        format!(
            "{} {} {} {name} {identity} {url} {peer}",
            self.epoch, self.from, self.seat
        )
    }

    pub(crate) fn read(fields: &mut Fields<'_>) -> Result<Self, FieldError> {
        let mut handover = Self {
            epoch: Epoch(fields.next("an epoch")?),
            from: Period(fields.next("a period")?),
            seat: Seat(fields.next("a seat")?),
            member: Member {
                name: fields.next("a name")?,
                identity: fields.next("an identity key")?,
                url: fields.next("a URL")?,
                peer: fields.next("a peer address")?,
            },
            approvals: Vec::new(),
        };
        while !fields.is_done() && handover.approvals.len() < Committee::MAX_MEMBERS {
            handover
                .approvals
                .push((Seat(fields.next("a seat")?), fields.next("a signature")?));
        }
        Ok(handover)
    }
}

impl fmt::Display for Handover {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.terms())?;
        self.approvals
            .iter()
            .try_for_each(|(seat, signature)| write!(f, " {seat} {signature}"))
    }
}

impl FromStr for Handover {
    type Err = FieldError;

    fn from_str(text: &str) -> Result<Self, FieldError> {
        Fields::whole(text, Self::read)
    }
}

/// Adds a seat's approval, in place of any that it gave before, and keeps the order of seats.
pub(crate) fn add_approval(
    approvals: &mut Vec<(Seat, Signature)>,
    seat: Seat,
    signature: Signature,
) {
    approvals.retain(|(other, _)| *other != seat);
    approvals.push((seat, signature));
    approvals.sort();
}

/// The hand-over that a document names as the next. No descendant of it names another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NextHandover {
    /// The period of the first document that named it.
    pub named_in: Period,
    /// With a quorum's approvals.
    pub handover: Handover,
}

const MAX_ADDRESS_BYTES: usize = 300;

pub(crate) fn check_url(url: &str) -> Result<(), FieldError> {
    let plain = |uri: http::Uri| {
        uri.scheme_str() == Some("http")
            && uri.query().is_none()
            && uri.path() == "/"
            && uri.authority().is_some_and(is_host)
    };
    if url.len() <= MAX_ADDRESS_BYTES
        && url.is_ascii()
        && !url.contains('#')
        && url.parse().is_ok_and(plain)
    {
        Ok(())
    } else {
        Err(FieldError::new(
            "a URL such as http://example.org:8080",
            url,
        ))
    }
}

fn check_host_and_port(address: &str) -> Result<(), FieldError> {
    let complete =
        |authority: http::uri::Authority| is_host(&authority) && authority.port().is_some();
    if address.len() <= MAX_ADDRESS_BYTES && address.parse().is_ok_and(complete) {
        Ok(())
    } else {
        Err(FieldError::new(
            "a host and port such as example.org:8081",
            address,
        ))
    }
}

pub(crate) fn is_host(authority: &http::uri::Authority) -> bool {
    let host = authority.host();
    !host.is_empty()
        && authority.port_u16() != Some(0)
        && (authority.as_str() == host || authority.port().is_some())
        && !authority.as_str().contains('@')
}

/// Why a list of authorities is no committee.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum CommitteeError {
    #[error("there are {0} authorities; a network has 1 to {max}", max = Committee::MAX_MEMBERS)]
    Size(usize),
    #[error(
        "`quorum` {quorum} of {size} is unsafe with `liars` {liars}: two quorums must share more than {liars} authorities"
    )]
    Unsafe {
        size: usize,
        quorum: usize,
        liars: usize,
    },
    #[error("`quorum` {quorum} of {size} can't be reached without the {liars} `liars`")]
    Unreachable {
        size: usize,
        quorum: usize,
        liars: usize,
    },
    #[error("authority {0} repeats another's name or identity key")]
    Duplicate(Word),
    #[error(
        "the identity key of {0} has small order, so anybody could forge its approvals; `lanternway keys init` makes a good one"
    )]
    Forgeable(Word),
    #[error("authority {name}: {cause}")]
    Address { name: Word, cause: FieldError },
}

/// Why a hand-over doesn't follow from a committee.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum HandoverError {
    #[error("it starts epoch {got}, but the next epoch is {expected}")]
    Epoch { expected: Epoch, got: Epoch },
    #[error("it starts at period {from}, which is not after period {previous}")]
    TooEarly { from: Period, previous: Period },
    #[error("there is no seat {0}")]
    NoSuchSeat(Seat),
    #[error(transparent)]
    Approvals(#[from] ApprovalError),
    #[error("it contradicts the hand-over already known for epoch {0}")]
    Contradicts(Epoch),
    #[error("a network has at most {} hand-overs", Handover::MAX_EPOCH)]
    TooMany,
    #[error(transparent)]
    Committee(#[from] CommitteeError),
}

/// Why the operators' approvals of a hand-over or a merge order don't count.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum ApprovalError {
    #[error("there is no seat {0}")]
    NoSuchSeat(Seat),
    #[error("its approvals are repeated or not in order of seat")]
    Order,
    #[error("the approval of {0} is not a good signature")]
    BadApproval(Word),
    #[error("it has {got} approvals and needs {quorum}")]
    TooFewApprovals { got: usize, quorum: usize },
}
