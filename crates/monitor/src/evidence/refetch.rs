//! Fetches from peers the votes behind the lists that this authority holds and has no evidence for, as after a lost
//! disk, a move or a missed round. Otherwise nine moves in turn would lose a week's votes everywhere.

use std::collections::{BTreeMap, VecDeque};
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use lanternway_fetch::open_patiently;
use lanternway_format::{Document, Period, Schedule, Timestamp};
use lanternway_net::wire::EVIDENCE_PREFIX;
use lanternway_net::{Backoff, Endpoint, http};
use lanternway_protocol::check_votes;
use lanternway_server::{Archive, HISTORY_DOCUMENTS};
use rand::seq::SliceRandom as _;
use tokio::time::{Instant, sleep, timeout};

use super::EvidenceFolder;
use crate::Observed;

/// What a peer has for its reply, so that a liar costs little. It doubles with each try, for the sake of thin links.
const PATIENCE: Backoff = Backoff::new(Duration::from_mins(2), Duration::from_hours(1));
/// A reply may have this, and [`BYTES_PER_ENTRY`] for each relay. A liar must not fill the memory that votes need.
const LEAST_LIMIT_BYTES: usize = 16 << 20;
/// A list whose relays have all just uploaded has 840.
const BYTES_PER_ENTRY: usize = 1 << 10;
/// Votes that nobody has are asked for ever less often, down to once in so many periods.
const LONGEST_PAUSE_PERIODS: u32 = 24;
/// Votes that nobody has cost a request to each peer, and a long history of those would fill thin ports.
const PAUSE_AFTER_A_MISS: Duration = Duration::from_secs(10);

struct Refetch {
    folder: Arc<EvidenceFolder>,
    state: Arc<Observed>,
    archive: Archive,
    /// How often each period's votes were asked for, and when they may be again.
    tries: BTreeMap<Period, (u32, Instant)>,
    /// The latest period whose votes came and found no room.
    crowded_out: Period,
}

impl EvidenceFolder {
    /// Fills the folder's gaps between rounds. It blocks while it checks and writes, so it needs a thread to itself.
    pub async fn refetch(self: Arc<Self>, state: Arc<Observed>, archive: Archive) {
        let schedule = *state.network.schedule();
        let mut refetch = Refetch {
            folder: self,
            state,
            archive,
            tries: BTreeMap::new(),
            crowded_out: Period(0),
        };
        loop {
            sleep(step(&schedule)).await;
            let (newest, now) = (refetch.state.newest_period(), refetch.state.clock.now());
            if let Some(time) = idle_time(&schedule, newest, now) {
                let _until_the_next_round = timeout(time, refetch.fill()).await;
            }
        }
    }
}

fn step(schedule: &Schedule) -> Duration {
    (schedule.length / 16).min(Duration::from_secs(10))
}

/// For how long no list needs the link: from when the present round's has had its time to spread, until the earliest clock opens the next.
fn idle_time(schedule: &Schedule, newest: Period, now: Timestamp) -> Option<Duration> {
    let round = schedule.round_at(now);
    let end = schedule.cut(round.next()) - schedule.skew();
    (newest >= round && (schedule.valid_after(round)..end).contains(&now)).then(|| end.since(now))
}

impl Refetch {
    /// The newest come first, since those are kept if not all fit. But none that was missed holds up the untried.
    async fn fill(&mut self) {
        let (chain, mut peers) = (self.archive.chain(), self.peers());
        self.tries.retain(|period, _| chain.contains(period));
        // The newest list's votes may be about to be saved.
        let mut wanted = Vec::from_iter(chain.iter().copied().take(HISTORY_DOCUMENTS).skip(1));
        wanted.sort_by_key(|it| self.tries.get(it).map(|(count, _)| *count));
        for period in wanted {
            let is_due = (self.tries.get(&period)).is_none_or(|(_, due)| *due <= Instant::now());
            if peers.is_empty() {
                return;
            }
            if !is_due || period <= self.crowded_out || self.folder.has(&self.state, period) {
                continue;
            }
            let Some(votes) = self.fetch(period, &mut peers).await else {
                sleep(PAUSE_AFTER_A_MISS).await;
                continue;
            };
            let saved = self.folder.save_earlier(period, &votes, &chain);
            if self
                .state
                .record()
                .note(crate::record::EVIDENCE, saved)
                .is_none()
            {
                return;
            }
            tracing::info!(%period, "has fetched votes that it lacked");
            if !self.folder.has(&self.state, period) {
                self.crowded_out = period;
            }
        }
    }

    /// Asks one peer at a time, so that one reply is in memory. One that fails leaves `peers`.
    async fn fetch(&mut self, period: Period, peers: &mut VecDeque<Endpoint>) -> Option<Vec<u8>> {
        let patience = PATIENCE.after(self.count_try(period)).current();
        let load = |period| self.archive.load(period).ok().flatten();
        let list = load(period)?;
        // Votes are differences from the parent, so nothing could be checked without it.
        let parent = match list.body().parent {
            Some(named) => Some(load(named.period).filter(|it| it.id() == named)?),
            None => None,
        };
        for _ in 0..peers.len() {
            let peer = peers.pop_front()?;
            let answer = timeout(patience, self.ask(&peer, &list, parent.as_ref())).await;
            match answer.unwrap_or_else(|late| Err(late.into())) {
                Ok(votes) => {
                    peers.push_back(peer);
                    if votes.is_some() {
                        return votes;
                    }
                }
                Err(error) => tracing::debug!("{peer}, asked for the votes of {period}: {error}"),
            }
        }
        None
    }

    /// Returns how many came before. It counts from the start, since a round may cut a try short.
    fn count_try(&mut self, period: Period) -> u32 {
        let (schedule, now) = (self.state.network.schedule(), Instant::now());
        let pauses = Backoff::new(step(schedule), schedule.length * LONGEST_PAUSE_PERIODS);
        let before = self.tries.get(&period).map_or(0, |(count, _)| *count);
        (self.tries).insert(period, (before + 1, now + pauses.after(before).current()));
        before
    }

    async fn ask(
        &self,
        peer: &Endpoint,
        list: &Document,
        parent: Option<&Document>,
    ) -> Result<Option<Vec<u8>>, Box<dyn Error + Send + Sync>> {
        let request = http::get(&format!("{EVIDENCE_PREFIX}{}", list.period()));
        let Some(mut reply) = open_patiently(peer, request).await? else {
            return Ok(None);
        };
        let sizes = parent.into_iter().chain([list]);
        let entries = sizes.map(|it| it.body().entries.len()).fold(0, usize::max);
        let limit_bytes = LEAST_LIMIT_BYTES + BYTES_PER_ENTRY * entries;
        let bytes = reply.read(limit_bytes, |_| true).await?;
        Ok(Some(check_votes(
            &self.state.network,
            &bytes,
            list,
            parent,
        )?))
    }

    /// The other members of the newest list's committee, in an order that no liar can count on.
    fn peers(&self) -> VecDeque<Endpoint> {
        let epoch = self.state.list.borrow().as_ref().map(|list| list.epoch());
        let record = self.state.record();
        let sitting = epoch.and_then(|epoch| record.trust.committee_at(epoch));
        let members = sitting.unwrap_or(record.trust.committee()).holders();
        let others = members.filter(|it| it.identity != record.identity);
        let mut peers = Vec::from_iter(others.filter_map(|it| it.url.parse().ok()));
        peers.shuffle(&mut rand::rng());
        peers.into()
    }
}

#[test]
fn nothing_is_fetched_from_just_before_a_cut_until_that_rounds_list_is_out_and_in_use() {
    let schedule = *crate::tests::hourly().network.schedule();
    let (cut, second) = (schedule.cut(Period(5)), Duration::from_secs(1));
    let idle = |newest, now| idle_time(&schedule, Period(newest), now);
    assert_eq!(idle(4, cut - schedule.skew() - second), Some(second));
    for now in [cut - schedule.skew(), cut, cut + schedule.length / 2] {
        assert_eq!(idle(4, now), None);
    }
    let (top, end) = (schedule.valid_after(Period(5)), schedule.cut(Period(6)));
    assert_eq!([idle(5, cut), idle(5, top - second)], [None; 2]);
    assert_eq!(idle(5, top), Some(end.since(top) - schedule.skew()));
}
