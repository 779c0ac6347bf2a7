//! The authorities' time, from their signed answers.
//!
//! It is asked for as a [`Testimony`](crate::Testimony) is, with a marked nonce. So any authority passes the question on as it is, and
//! nobody on the way can turn it into one that is answered by a bare clock.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{
    Committee, Digest, Network, Period, Purpose, Schedule, Seat, Signer, Timestamp, Trust, binary,
    revision,
    testimony::{Said, Signed},
};

const MARK: &[u8] = b"time v1 ";

/// What one authority says that the time is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ToldTime {
    /// A time between its clock and most of its peers'.
    pub time: Timestamp,
    /// Its [`revision::lead`], in seconds. The asker's network file may lack a voiding.
    pub lead_s: u32,
    /// The period of its list in use, or zero. That list names the committee.
    pub in_use: Period,
}

impl Said for ToldTime {
    const PURPOSE: Purpose = Purpose::Time;

    fn clock(&self) -> Timestamp {
        self.time
    }
}

impl ToldTime {
    /// A nonce that asks for the time. `random` must be fresh for each signature that rests on the answer.
    pub fn nonce(mut random: [u8; 32]) -> Digest {
        random[..MARK.len()].copy_from_slice(MARK);
        Digest(random)
    }

    /// Whether this is such a nonce.
    pub fn is_asked_by(nonce: &Digest) -> bool {
        nonce.0.starts_with(MARK)
    }

    /// The answer to the question with this nonce.
    pub fn sign(self, network: &Network, signer: &Signer, nonce: &Digest) -> Vec<u8> {
        Signed::seal(self, network, signer, nonce)
    }

    /// Reads an answer, as [`Testimony::verify`](crate::Testimony::verify) does.
    pub fn verify(
        bytes: &[u8],
        trust: &Trust,
        seat: Seat,
        nonce: &Digest,
        live_in: Period,
    ) -> Option<Self> {
        let told = Signed::<Self>::open(bytes, trust, seat, nonce, live_in);
        // The key's life bounds the time, and this the rest, so that no answer uses up a relay's revisions.
        told.filter(|it| u64::from(it.lead_s) <= revision::MAX_LEAD.as_secs())
    }

    /// The period that an answer names, whoever has signed it. A newcomer is known only from that list.
    pub fn unverified_in_use(bytes: &[u8]) -> Option<Period> {
        Some(binary::open::<Signed<Self>>(bytes).ok()?.said.in_use)
    }
}

/// A time that lies between two honest authorities' answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AuthoritiesTime {
    /// The time of day.
    pub time: Timestamp,
    /// The revision of a descriptor that is signed at that time.
    pub revision: u32,
}

impl AuthoritiesTime {
    /// How much later a question is sure to get a higher revision, whoever answers it.
    pub fn margin(schedule: &Schedule) -> Duration {
        schedule.skew() + Duration::from_secs(1)
    }

    /// How long it is until this revision is no longer ahead.
    pub fn until(self, revision: u32) -> Duration {
        let seconds = Duration::from_secs(revision.saturating_sub(self.revision).into());
        seconds.saturating_sub(Duration::from_millis(self.time.0 % 1000))
    }
}

/// The verified answers to one question.
#[derive(Clone, Debug)]
pub struct Times {
    needed: usize,
    majority: usize,
    told: BTreeMap<Seat, ToldTime>,
}

impl Times {
    /// None yet, from this committee.
    pub fn new(committee: &Committee) -> Self {
        Self {
            needed: (2 * committee.liars() + 1).min(committee.quorum()),
            majority: committee.holders().count() / 2 + 1,
            told: BTreeMap::new(),
        }
    }

    /// Notes a seat's answer, unless it has given one.
    pub fn add(&mut self, seat: Seat, told: ToldTime) {
        self.told.entry(seat).or_insert(told);
    }

    /// The median, once the liars are under half of those that have answered: five of nine.
    ///
    /// As many must tell one lead. No other lead can then have five honest tellers, so while authorities take up
    /// a voiding one by one, no later question gets the earlier lead.
    pub fn median(&self) -> Option<AuthoritiesTime> {
        let leads = || self.told.values().map(|it| it.lead_s);
        let is_agreed =
            |lead: &u32| leads().filter(|it| it == lead).count() >= self.needed.max(self.majority);
        let lead = Duration::from_secs(leads().find(is_agreed)?.into());
        let time = self.sorted()[self.told.len() / 2];
        let revision = revision::at(time + lead);
        Some(AuthoritiesTime { time, revision })
    }

    /// The same, if five of the answers are within `spread`, so that the others needn't be awaited. A wrong
    /// clock beside two liars can otherwise be the median of the first five.
    pub fn agreed(&self, spread: Duration) -> Option<AuthoritiesTime> {
        let times = self.sorted();
        let is_close = |run: &[Timestamp]| run[run.len() - 1].since(run[0]) <= spread;
        (times.windows(self.needed).any(is_close)).then(|| self.median())?
    }

    fn sorted(&self) -> Vec<Timestamp> {
        let mut times = Vec::from_iter(self.told.values().map(|it| it.time));
        times.sort_unstable();
        times
    }
}
