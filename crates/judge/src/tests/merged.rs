//! Nine real judges and the real merge, over a chain of documents of a real network.
//!
//! Each test runs its control first. Seats 0 and 1 are the liars, where there are any. A vote names only
//! what its authority has stamped, so a lying origin chooses which votes name an upload.

mod founding;
mod hits;
mod moves;
mod parameters;
mod sanctions;
mod scanners;
mod silence;
mod uptime;

use std::{
    net::{Ipv4Addr, SocketAddr, SocketAddrV4},
    ops::Range,
};

use lanternway_format::{
    Digest, Seat, SignedDescriptor, UnverifiedDocument, admission::params::GUARD_AGE,
};
use lanternway_merge::{Ballot, Newcomer, Vote, continues, merge};

use super::*;
use crate::Pattern;

const HEIGHT: u64 = 1000;
const RELAYS: u32 = 100;
const ALL: Range<usize> = 0..9;
const HONEST: Range<usize> = 2..9;

/// An upload, and the seats that have stamped it.
type Upload = (SignedDescriptor, Range<usize>);

struct Chain {
    net: TestNetwork,
    judges: Vec<Judge>,
    parent: UnverifiedDocument,
    /// Whose votes are merged.
    voters: Range<usize>,
    /// What a seat finds when it asks a question at an address. `None` if its sweep hasn't come there.
    finds: Box<dyn Fn(usize, SocketAddr) -> Option<bool>>,
    /// What the liars make of their opinions.
    lie: fn(&mut Opinion),
}

/// A founder that claims and has weight 1,000, in a /16 of its own.
fn founder(number: u32) -> Entry {
    let mut entry = testing::entry(number);
    entry.profile.ipv4 = Some(SocketAddrV4::new(Ipv4Addr::new(127, number as u8, 0, 1), 1));
    entry.flags |= Flags::FAST | Flags::STABLE | Flags::GUARD;
    (entry.listed_since, entry.bandwidth) = (Height::FIRST, 1000);
    entry
}

fn cache(number: u32) -> Entry {
    let mut entry = founder(number);
    (entry.profile.role, entry.flags) = (Role::Cache, Flags::RUNNING | Flags::VALID);
    (entry.weight, entry.bandwidth) = (MAX_CACHE_CAPACITY, MAX_CACHE_CAPACITY);
    entry
}

/// A judge with no history, and the default configuration.
fn judge(net: &TestNetwork, identity: &PublicKey) -> Judge {
    Judge::new(Knowledge::new(
        net.network.clone(),
        identity,
        Policy::default(),
    ))
}

impl Chain {
    /// A hundred founders, and these.
    fn new(more: impl IntoIterator<Item = Entry>) -> Self {
        let (genesis, period) = (Timestamp::from_secs(1_000_000), Duration::from_secs(60));
        let net = TestNetwork::with(genesis, period, |file| file.test_network = false);
        let entries = (0..RELAYS).map(founder).chain(more).collect();
        let body = Body {
            height: Height(HEIGHT),
            ..net.body(Period(HEIGHT), None, entries)
        };
        let judge = |seat: usize| judge(&net, &net.signers[seat].identity);
        Self {
            judges: ALL.map(judge).collect(),
            parent: UnverifiedDocument::new(body, Vec::new()),
            voters: ALL,
            finds: Box::new(|_, _| Some(true)),
            lie: |_| {},
            net,
        }
    }

    fn body(&self) -> &Arc<Body> {
        self.parent.unverified_body()
    }

    fn entry(&self, number: u32) -> &Entry {
        let identity = testing::key("relay", number.into()).public();
        self.body().entry(&identity).unwrap()
    }

    fn count(&self, flag: Flags) -> u32 {
        let entries = self.body().entries.iter();
        entries.filter(|entry| entry.flags.contains(flag)).count() as u32
    }

    fn set(&self, seats: Range<usize>, change: impl Fn(&mut Policy)) {
        for judge in &self.judges[seats] {
            (judge.knowledge.policy).send_modify(|policy| change(Arc::make_mut(policy)));
        }
    }

    /// The listed descriptor, `step` revisions later and with a change.
    fn revise(&self, number: u32, step: u32, edit: impl Fn(&mut Descriptor)) -> SignedDescriptor {
        let entry = self.entry(number);
        let mut descriptor = Descriptor {
            profile: entry.profile.clone(),
            bandwidth: entry.bandwidth,
            ..testing::descriptor(number, Timestamp(0))
        };
        descriptor.profile.revision += step;
        edit(&mut descriptor);
        descriptor.sign(&self.net.network, &testing::key("relay", number.into()))
    }

    /// The first upload of a relay that is like the founders but for a change, stamped by all.
    fn arrival(&self, number: u32, edit: impl Fn(&mut Descriptor)) -> Upload {
        let mut descriptor = Descriptor {
            profile: founder(number).profile,
            bandwidth: 1000,
            ..testing::descriptor(number, Timestamp(0))
        };
        edit(&mut descriptor);
        let key = testing::key("relay", number.into());
        (descriptor.sign(&self.net.network, &key), ALL)
    }

    async fn rounds(&mut self, count: u64) {
        for _ in 0..count {
            self.round(&[]).await;
        }
    }

    /// A period: a sweep of the list, the votes, and their merge. Returns the votes.
    async fn round(&mut self, uploads: &[Upload]) -> Vec<Vote> {
        tokio::time::advance(Duration::from_secs(30)).await;
        let body = self.body().clone();
        for (seat, judge) in self.judges.iter_mut().enumerate() {
            judge.knowledge.list.send_replace(Some(body.clone()));
            // An authority that takes part fetches what it hasn't stamped.
            let held = uploads.iter().filter(|_| self.voters.contains(&seat));
            held.for_each(|(upload, _)| judge.certified(upload.descriptor()));
            let questions = [Question::First, Question::Second, Question::Download];
            let listed = (body.entries.iter()).flat_map(|it| questions.map(|q| (&it.profile, q)));
            let waiting = uploads
                .iter()
                .map(|(it, _)| (it.profile(), Question::First));
            for (profile, question) in listed.chain(waiting) {
                if let Some(at) = question.address(profile)
                    && let Some(answered) = (self.finds)(seat, at)
                {
                    (judge.knowledge.findings).record((profile.identity, at, question), answered);
                }
            }
        }
        tokio::time::advance(Duration::from_secs(30)).await;
        let votes: Vec<_> = ALL.map(|seat| self.vote(seat, uploads)).collect();
        let ballot = |seat: usize| Ballot {
            seat: Seat(seat as u8),
            digest: Digest::of(&[seat as u8]),
            vote: &votes[seat],
        };
        let ballots: Vec<_> = self.voters.clone().map(ballot).collect();
        let (network, period) = (&self.net.network, body.period.next());
        let named = uploads.iter().map(|(upload, _)| upload);
        let merged = merge(network, period, Some(&self.parent), &ballots, named);
        self.parent = UnverifiedDocument::new(merged, Vec::new());
        votes
    }

    /// As the protocol's `make_vote`.
    fn vote(&mut self, seat: usize, uploads: &[Upload]) -> Vote {
        let body = self.body().clone();
        let mut stamped = BTreeMap::new();
        // A relay's later revisions come later in `uploads`.
        for (upload, _) in uploads.iter().filter(|(_, seats)| seats.contains(&seat)) {
            stamped.insert(upload.profile().identity, upload);
        }
        let subject = |entry| Subject {
            listed: Some(entry),
            profile: &entry.profile,
        };
        let (mut subjects, mut judged) = (Vec::from_iter(body.entries.iter().map(subject)), vec![]);
        for upload in stamped.values() {
            let profile = upload.profile();
            let index = body.index_of(&profile.identity);
            if let Some(index) = index.filter(|it| continues(&body.entries[*it].profile, profile)) {
                subjects[index].profile = profile;
            } else {
                let listed = index.map(|index| &body.entries[index]);
                subjects.push(Subject { profile, listed });
                judged.push(upload.digest());
            }
        }
        let now = Now {
            wall: self.net.network.schedule().cut(body.period.next()),
            ..Now::default()
        };
        let mut listed = self.judges[seat].opinions(&subjects, now);
        if !HONEST.contains(&seat) {
            listed.iter_mut().for_each(self.lie);
        }
        let judged = judged.into_iter().zip(listed.split_off(body.entries.len()));
        let mut newcomers =
            Vec::from_iter(judged.map(|(upload, opinion)| Newcomer { upload, opinion }));
        newcomers.sort_unstable_by_key(|newcomer| newcomer.upload);
        let mut uploads = Vec::from_iter(stamped.values().map(|upload| upload.digest()));
        uploads.sort_unstable();
        let vote = Vote {
            uploads,
            listed,
            newcomers,
            settings: self.judges[seat].settings(),
            ..Vote::new(self.net.signers[seat].certificate)
        };
        Vote::decode(&vote.encode(&body.entries), &body.entries).unwrap()
    }
}

fn set_port(descriptor: &mut Descriptor, port: u16) {
    descriptor.profile.ipv4.as_mut().unwrap().set_port(port);
}

/// Gives these seats a bandwidth file with one measurement.
fn measure(chain: &Chain, seats: Range<usize>, number: u32, weight: u32) {
    let key = chain.entry(number).profile.identity;
    let file = BandwidthFile::parse(&format!("1060000\nbw={weight} master_key_ed25519={key}\n"));
    let file = Arc::new(file.unwrap());
    chain.set(seats, |policy| policy.measurements = Some(file.clone()));
}
