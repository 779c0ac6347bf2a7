//! What one authority says about the list that the agent holds.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use lanternway_format::{Digest, Member, Period, Receipt, Seat, Testimony, Timestamp, Trust};
use lanternway_net::http::{self, Response};
use lanternway_net::{Transport, wire};
use tokio::time::{sleep, timeout};

use crate::published::TIMEOUT;
use crate::{PATIENCE, UploadError};

/// Long enough for a new document to reach every authority, and for a burst of clients to pass.
const SECOND_TRY: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stance {
    /// It holds that very list, and no later one that can be final.
    Confirms,
    /// It goes by another, of this period. Zero means that it has none.
    Names(Period),
}

/// An authority that is asked about the newest list of `trust`.
pub(crate) struct Witness<'a> {
    transport: &'a dyn Transport,
    trust: &'a Trust,
    receipt: &'a Receipt,
    seat: Seat,
    pub member: &'a Member,
    was_reached: AtomicBool,
}

impl<'a> Witness<'a> {
    /// One for each member of the committee.
    pub fn all(transport: &'a dyn Transport, trust: &'a Trust, receipt: &'a Receipt) -> Vec<Self> {
        let witness = |(seat, member)| Self {
            transport,
            trust,
            receipt,
            seat,
            member,
            was_reached: AtomicBool::new(false),
        };
        let seats = trust.committee().held_seats();
        seats
            .zip(trust.committee().holders())
            .map(witness)
            .collect()
    }

    /// Asks it, and once more if it failed or was behind.
    pub async fn hear(&self) -> Option<Stance> {
        self.twice(None).await
    }

    /// The same, by way of another authority. That one is the path, so only a signed answer counts.
    pub async fn hear_through(&self, origin: &Member) -> Option<Stance> {
        self.twice(Some(origin)).await
    }

    /// Whether any reply has come from its own address, even one that says nothing of a list.
    pub fn was_reached(&self) -> bool {
        self.was_reached.load(Relaxed)
    }

    async fn twice(&self, origin: Option<&Member>) -> Option<Stance> {
        let ask = || self.ask(origin);
        let first = timeout(TIMEOUT, ask()).await.ok()?;
        match first {
            Some(Stance::Confirms) => first,
            Some(Stance::Names(period)) if period >= self.trust.newest_period() => first,
            _ => {
                sleep(SECOND_TRY).await;
                timeout(TIMEOUT, ask()).await.ok().flatten().or(first)
            }
        }
    }

    /// The caller sets the time limit, so that silence isn't taken for a failure and waited out twice.
    async fn ask(&self, origin: Option<&Member>) -> Option<Stance> {
        let nonce = Digest(rand::random());
        let reply = request(self.transport, self.member, origin, &nonce, Duration::MAX);
        let reply = reply.await.ok()?;
        self.was_reached.fetch_or(origin.is_none(), Relaxed);
        self.read(reply.body(), &nonce)
    }

    fn read(&self, answer: &[u8], nonce: &Digest) -> Option<Stance> {
        // A batch is dated with the period after the round that is open.
        let round = self.receipt.batch.period.previous();
        let said = Testimony::verify(answer, self.trust, self.seat, nonce, round)?;
        let newest = said.newest.map_or(Period(0), |it| it.period);
        // A list is published before it is in use, and only one that is cut after that makes it final.
        let is_next = newest == self.trust.newest_period().next();
        let current = said.in_use.filter(|_| is_next).or(said.newest);
        match current == self.trust.newest() {
            true => self.confirmation(Timestamp::from_secs(said.now_s)),
            false => Some(Stance::Names(newest)),
        }
    }

    /// What it is worth that it holds our list, at this time by its clock.
    ///
    /// One that is cut off knows of no later list either. A stamper has asked five peers for theirs.
    fn confirmation(&self, clock: Timestamp) -> Option<Stance> {
        let would_know = self.has_stamped() || self.is_timely(clock);
        would_know.then_some(Stance::Confirms)
    }

    fn has_stamped(&self) -> bool {
        let committee = self.trust.committee_at(self.receipt.batch.epoch);
        let mut stampers =
            (self.receipt.stamps.iter()).filter_map(|it| committee?.member(it.endorsement.seat));
        stampers.any(|it| it.identity == self.member.identity)
    }

    /// Whether by this clock our list can have been signed, and none that makes a later one final.
    fn is_timely(&self, clock: Timestamp) -> bool {
        let (schedule, held) = (self.trust.network().schedule(), self.trust.newest_period());
        // It gives whole seconds, and its peers may be ahead by the skew.
        let latest = clock + Duration::from_secs(1) + schedule.skew();
        (schedule.cut(held)..schedule.cut(held.next().next())).contains(&latest)
    }
}

/// Whether a quorum signs that it has no document at all. Fewer may only have lost their disks.
pub(crate) async fn is_no_list(transport: &dyn Transport, trust: &Trust, round: Period) -> bool {
    let committee = trust.committee();
    let hear = async |(seat, member)| {
        let nonce = Digest(rand::random());
        let reply = request(transport, member, None, &nonce, PATIENCE).await;
        Testimony::verify(reply.ok()?.body(), trust, seat, &nonce, round)
    };
    let said = join_all(committee.held_seats().zip(committee.holders()).map(hear)).await;
    let have_none = said.iter().flatten().filter(|it| it.newest.is_none());
    have_none.count() >= committee.quorum()
}

/// Puts the question with this nonce to `member`, by way of `origin` if there is one.
pub(crate) async fn request(
    transport: &dyn Transport,
    member: &Member,
    origin: Option<&Member>,
    nonce: &Digest,
    limit: Duration,
) -> Result<Response<Bytes>, UploadError> {
    let path = wire::testimony_path(nonce, origin.and(Some(&member.identity)));
    let (server, request) = (origin.unwrap_or(member).url.parse()?, http::get(&path));
    Ok(http::exchange(transport, &server, request, Testimony::MAX_BYTES, limit).await?)
}
