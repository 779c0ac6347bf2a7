//! The processor time of those steps of a round that need no peers, in one thread.
//!
//! It takes `RELAYS [production]`. The churn is that of `scenarios/ten-times-steady.toml`.

use std::{collections::BTreeMap, time::Duration};

use lanternway_codec::{apply, encode};
use lanternway_format::{
    Body, Digest, Document, Entry, Period, Seat, SignedDescriptor, Timestamp, UnverifiedDocument,
    testing::TestNetwork,
};
use lanternway_merge::{Ballot, Newcomer, Opinion, Vote, budget::Budgets, merge, round_weight};
use lanternway_testnet::swarm::{Addressing, Churn, Population, Relay};
use rustix::time::{ClockId, clock_gettime};

const PERIODS: usize = 7;

const CHURN: Churn = Churn {
    leave: 0.006,
    join: 0.0015,
    come_back: 0.0045,
    reupload: 0.065,
    key: 0.006,
    flag: 0.005,
    weight: 0.14,
    flap: 0.0012,
};

#[derive(Default)]
struct Times(BTreeMap<&'static str, Vec<Duration>>);

impl Times {
    fn of<T>(&mut self, step: &'static str, run: impl FnOnce() -> T) -> T {
        let now = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).expect("positive");
        let (started, outcome) = (now(), run());
        self.0.entry(step).or_default().push(now() - started);
        outcome
    }
}

fn main() -> anyhow::Result<()> {
    lanternway_allocator::return_freed_memory_at_once();
    let relays = std::env::args()
        .nth(1)
        .map_or(Ok(80_000), |it| it.parse())?;
    let test = TestNetwork::new(Timestamp::from_secs(1 << 30), Duration::from_secs(60));
    let network = &*test.network;
    let mut population = Population::new(relays, [1; 32], Addressing::unserved());
    let mut first = test.body(Period(1), None, population.entries());
    (first.entries.iter_mut()).for_each(|entry| entry.weight = round_weight(entry.weight));
    if std::env::args().nth(2).is_some() {
        first.params.insert("production-rules".parse()?, 1);
    }
    let (mut parent, mut times) = (test.sign(first), Times::default());
    let mut budgets = Budgets::new(network);
    budgets.advance(network, parent.body(), []);
    let mut encodings = Vec::new();
    for _ in 0..PERIODS {
        let uploaders = population.step(&CHURN).into_iter();
        let sign = |index: usize| population.relays()[index].descriptor(network, Timestamp(0));
        let uploads: Vec<_> = uploaders.map(sign).collect();
        let old = &**parent.body();
        let bytes = vote(&test, old, &population, &uploads).encode(&old.entries);
        let decode = |_| Vote::decode(&bytes, &old.entries);
        let votes: Vec<_> = times.of("read nine votes", || {
            (0..9).map(decode).collect::<Result<_, _>>()
        })?;
        times.of("find their relays", || {
            let named = (0..9).flat_map(|_| &uploads);
            let is_new = |upload: &&SignedDescriptor| !old.supersedes(upload.profile());
            std::hint::black_box(named.filter(is_new).count())
        });
        let ballot = |(seat, vote)| Ballot {
            seat: Seat(seat),
            digest: Digest::of(&[seat]),
            vote,
        };
        let ballots: Vec<_> = (0..).zip(&votes).map(ballot).collect();
        let body = times.of("merge", || {
            merge(
                network,
                old.period.next(),
                Some(&parent),
                &ballots,
                &uploads,
            )
        });
        times.of("merge: its parts line alone", || body.check_parts())?;
        let unsigned = times.of("digest", || UnverifiedDocument::new(body, Vec::new()));
        let document: Document = test.sign(Body::clone(unsigned.unverified_body()));
        let delta = times.of("delta", || encode(Some(old), &document));
        times.of("budgets", || budgets.advance(network, document.body(), []));
        let snapshot = times.of("snapshot", || encode(None, &document));
        let applied = times.of("a cache applies the delta", || apply(&parent, &delta))?;
        anyhow::ensure!(applied == *document, "the delta gave another document");
        encodings.push([delta, snapshot].map(|bytes| Digest::of(&bytes)));
        parent = document;
    }
    for (step, mut times) in times.0 {
        times.sort_unstable();
        println!("{:7.1} ms  {step}", times[PERIODS / 2].as_secs_f64() * 1e3);
    }
    println!("all encodings: {}", Digest::of_value(&encodings));
    Ok(())
}

/// The vote of an authority that sees every relay as it is.
fn vote(test: &TestNetwork, old: &Body, all: &Population, uploads: &[SignedDescriptor]) -> Vote {
    let by_key = |relay: &Relay| (relay.profile.identity, relay.entry());
    let truth: BTreeMap<_, _> = all.relays().iter().map(by_key).collect();
    let opinion = |entry: &Entry| Opinion {
        known: lanternway_format::Flags::all(),
        set: entry.flags,
        weight: Some(round_weight(entry.weight)),
        measured: None,
        second_answers: entry.profile.second_address().map(|_| true),
        is_unheard: false,
        is_hit: false,
    };
    let mut vote = Vote::new(test.signers[0].certificate);
    let listed = old.entries.iter().map(|it| &truth[&it.profile.identity]);
    vote.listed = listed.map(opinion).collect();
    for (upload, profile) in uploads.iter().map(|it| (it.digest(), it.profile())) {
        if old.entry(&profile.identity).is_none() {
            vote.newcomers.push(Newcomer {
                upload,
                opinion: opinion(&truth[&profile.identity]),
            });
        }
    }
    vote.newcomers.sort_by_key(|newcomer| newcomer.upload);
    vote.uploads = uploads.iter().map(SignedDescriptor::digest).collect();
    vote.uploads.sort_unstable();
    vote
}
