//! Nine real judges and the real merge, over a chain of documents of a real network.
//!
//! Each test runs its control first. Seats 0 and 1 are the liars, where there are any. A vote names only
//! what its authority has stamped, so a lying origin chooses which votes name an upload.

mod founding;
mod hits;
mod sanctions;
mod scanners;
mod silence;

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

#[tokio::test(start_paused = true)]
async fn two_liars_cannot_lower_a_parameter_that_three_honest_authorities_are_raising() {
    let guard_age = async |honest: Range<usize>| {
        let mut chain = Chain::new([]);
        for (seats, value) in [(0..2, 1), (honest, 240)] {
            chain.set(seats, |policy| {
                policy.settings.params = [(GUARD_AGE.name.parse().unwrap(), value)].into()
            });
        }
        chain.round(&[]).await;
        Rules::after(&chain.net.network, Some(chain.body())).get(GUARD_AGE)
    };
    assert_eq!([guard_age(2..4).await, guard_age(2..7).await], [192, 240]);
    let age = guard_age(2..5).await;
    assert!((192..=240).contains(&age), "guard-age is {age}");
}

/// An exit of weight 50,000 takes another port in each of 30 periods. `stampers` hear of it in time.
async fn hopping_exit(stampers: Range<usize>, honest: impl Fn(&mut Policy, PublicKey)) -> Entry {
    let mut exit = founder(RELAYS);
    exit.profile.policy = "accept:80,443".parse().unwrap();
    (exit.weight, exit.bandwidth) = (50_000, 50_000);
    exit.flags |= Flags::EXIT;
    let identity = exit.profile.identity;
    let mut chain = Chain::new([exit]);
    chain.set(HONEST, |policy| honest(policy, identity));
    for port in 2..32 {
        let upload = chain.revise(RELAYS, 1, |descriptor| set_port(descriptor, port));
        chain.round(&[(upload, stampers.clone())]).await;
        assert!(chain.entry(RELAYS).is_usable());
    }
    chain.entry(RELAYS).clone()
}

#[tokio::test(start_paused = true)]
async fn an_exit_that_all_seven_honest_authorities_name_is_marked_though_it_keeps_moving() {
    let name = |policy: &mut Policy, key| policy.bad_exits = vec![Pattern::Key(key)].into();
    let flags = hopping_exit(ALL, name).await.flags;
    assert!(flags.contains(Flags::BAD_EXIT), "control: {flags}");
    let flags = hopping_exit(0..5, name).await.flags;
    assert!(flags.contains(Flags::BAD_EXIT), "after 30 periods: {flags}");
}

#[tokio::test(start_paused = true)]
async fn a_weight_follows_all_seven_honest_scanners_though_the_relay_keeps_moving() {
    let measure = |policy: &mut Policy, key| {
        let file = BandwidthFile::parse(&format!("1060000\nbw=10 master_key_ed25519={key}\n"));
        policy.measurements = Some(Arc::new(file.unwrap()));
    };
    assert_eq!(hopping_exit(ALL, measure).await.weight, 10, "control");
    assert_eq!(hopping_exit(0..5, measure).await.weight, 10);
}

#[tokio::test(start_paused = true)]
async fn a_new_relay_does_not_get_the_capacity_that_was_voted_for_its_key_as_a_cache() {
    const PARTY: Range<u32> = 200..204;
    // The weights of four caches of one /16, ten periods after they turned into relays.
    let weights = async |stampers_of_the_relay: Range<usize>| {
        let in_one_range = |number| {
            let mut entry = cache(number);
            entry.profile.ipv4 = Some(SocketAddrV4::new([127, 200, number as u8, 1].into(), 1));
            entry.listed_since = Height(HEIGHT - 168);
            entry
        };
        let mut chain = Chain::new((RELAYS..200).map(cache).chain(PARTY.map(in_one_range)));
        let at = |port: u16, role: Role| {
            move |descriptor: &mut Descriptor| {
                set_port(descriptor, port);
                descriptor.profile.role = role;
            }
        };
        let away = PARTY.map(|it| (chain.revise(it, 1, at(2, Role::Cache)), ALL));
        chain.round(&Vec::from_iter(away)).await;
        let back = PARTY.map(|it| (chain.revise(it, 1, at(1, Role::Cache)), ALL));
        let relays = PARTY.map(|it| chain.revise(it, 2, at(1, Role::Relay)));
        let relays = relays.map(|upload| (upload, stampers_of_the_relay.clone()));
        chain.round(&Vec::from_iter(back.chain(relays))).await;
        for _ in 0..10 {
            chain.round(&[]).await;
        }
        let entries = Vec::from_iter(PARTY.map(|number| chain.entry(number)));
        assert!((entries.iter()).all(|it| it.profile.role == Role::Relay && it.is_usable()));
        Vec::from_iter(entries.iter().map(|entry| entry.weight))
    };
    assert_eq!(weights(ALL).await, [20; 4], "control");
    assert_eq!(weights(0..1).await, [20; 4]);
}

#[tokio::test(start_paused = true)]
async fn a_cache_does_not_get_the_weight_that_was_voted_for_its_key_as_a_relay() {
    let capacity = async |stampers_of_the_cache: Range<usize>| {
        let mut chain = Chain::new([]);
        let moved = chain.revise(0, 1, |descriptor| set_port(descriptor, 2));
        let cache = chain.revise(0, 2, |descriptor| {
            set_port(descriptor, 2);
            descriptor.profile.role = Role::Cache;
        });
        (chain.round(&[(moved, ALL), (cache, stampers_of_the_cache)])).await;
        let entry = chain.entry(0);
        assert_eq!(entry.profile.role, Role::Cache);
        (entry.weight, entry.flags - Flags::RUNNING - Flags::VALID)
    };
    assert_eq!(capacity(ALL).await, (0, Flags::empty()), "control");
    assert_eq!(capacity(0..1).await, (0, Flags::empty()));
}

#[tokio::test(start_paused = true)]
async fn a_second_address_that_never_answered_is_never_listed() {
    let [own, victims] = ["[fd00::1]:1", "[fd01::1]:1"].map(|it| it.parse().ok());
    // In how many of 20 documents clients are given the victim's address.
    let documents = async |stampers_of_the_victims: Range<usize>| {
        let mut relay = founder(RELAYS);
        (relay.profile.ipv6, relay.second_confirmed) = (own, true);
        let mut chain = Chain::new([relay]);
        chain.finds = Box::new(move |_, at| Some(Some(at) != victims.map(SocketAddr::V6)));
        let claim = |chain: &Chain, step, address| {
            chain.revise(RELAYS, step, |it| it.profile.ipv6 = address)
        };
        chain.round(&[(claim(&chain, 1, victims), ALL)]).await;
        let mut count = 0;
        for _ in 0..20 {
            let (judged, listed) = (claim(&chain, 1, own), claim(&chain, 2, victims));
            (chain.round(&[(judged, ALL), (listed, stampers_of_the_victims.clone())])).await;
            assert_eq!(chain.entry(RELAYS).profile.ipv6, victims);
            count += u32::from(chain.entry(RELAYS).second_confirmed);
        }
        count
    };
    assert_eq!(documents(ALL).await, 0, "control");
    assert_eq!(documents(0..1).await, 0);
}

#[tokio::test(start_paused = true)]
async fn authorities_that_come_back_do_not_vote_the_failures_of_their_own_outage() {
    // Seats 6 to 8 are cut off, and come back in time to probe a tenth of the relays again.
    let running = async |periods_away: u32| {
        let mut chain = Chain::new([]);
        (chain.voters, chain.finds) = (0..6, Box::new(|seat, _| Some(seat < 6)));
        for _ in 0..periods_away {
            chain.round(&[]).await;
        }
        let tenth = SocketAddr::from(([127, 10, 0, 0], 0));
        chain.finds = Box::new(move |seat, at| Some(seat < 6 || at < tenth));
        chain.voters = ALL;
        chain.lie = |opinion| opinion.set -= Flags::RUNNING;
        chain.round(&[]).await;
        chain.count(Flags::RUNNING)
    };
    assert_eq!(running(2).await, RELAYS, "control");
    assert_eq!(running(3).await, RELAYS);
}

#[tokio::test(start_paused = true)]
async fn an_authority_that_missed_an_upload_votes_the_figure_that_the_list_shows() {
    // Seats 6 to 8 are away while relay 0 raises its figure from 100 to 1,000.
    let weight = async |knew_the_old_figure: bool| {
        let mut chain = Chain::new([]);
        chain.voters = if knew_the_old_figure { ALL } else { 0..6 };
        for bandwidth in [100, 1000] {
            let upload = chain.revise(0, 1, |descriptor| descriptor.bandwidth = bandwidth);
            chain.round(&[(upload, chain.voters.clone())]).await;
            assert_eq!(chain.entry(0).weight, bandwidth);
            chain.voters = 0..6;
        }
        chain.voters = ALL;
        chain.lie = |opinion| opinion.weight = Some(1);
        for _ in 0..30 {
            chain.round(&[]).await;
        }
        chain.entry(0).weight
    };
    assert_eq!(weight(false).await, 1000, "control");
    assert_eq!(weight(true).await, 1000);
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn a_period_in_which_an_authority_could_not_tell_costs_no_relay_its_guard_flag() {
    // Seats 6 to 8 lose their disks, and have probed some of the relays by their first vote. No probe ever fails.
    let guards = async |probed: u8| {
        let mut chain = Chain::new([]);
        for _ in 0..200 {
            chain.round(&[]).await;
        }
        for seat in 6..9 {
            chain.judges[seat] = judge(&chain.net, &chain.net.signers[seat].identity);
        }
        let end = SocketAddr::from(([127, probed, 0, 0], 0));
        chain.finds = Box::new(move |seat, at| (seat < 6 || at < end).then_some(true));
        chain.lie = |opinion| opinion.set -= Flags::STABLE | Flags::GUARD;
        for _ in 0..160 {
            chain.round(&[]).await;
            chain.finds = Box::new(|_, _| Some(true));
        }
        chain.count(Flags::GUARD)
    };
    assert_eq!(guards(100).await, RELAYS, "control");
    assert_eq!(guards(55).await, RELAYS);
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_moves_gains_one_period_of_uptime_in_a_period() {
    let mut chain = Chain::new([]);
    for port in 2..12 {
        let upload = chain.revise(0, 1, |descriptor| set_port(descriptor, port));
        chain.round(&[(upload, ALL)]).await;
    }
    let history = chain.judges[8].knowledge.history();
    let run = |number| (history.of(&chain.entry(number).profile.identity)).mean_run_periods();
    assert_eq!(run(1), 10, "control");
    assert_eq!(run(0), 10);
}

/// Gives these seats a bandwidth file with one measurement.
fn measure(chain: &Chain, seats: Range<usize>, number: u32, weight: u32) {
    let key = chain.entry(number).profile.identity;
    let file = BandwidthFile::parse(&format!("1060000\nbw={weight} master_key_ed25519={key}\n"));
    let file = Arc::new(file.unwrap());
    chain.set(seats, |policy| policy.measurements = Some(file.clone()));
}

#[tokio::test(start_paused = true)]
async fn a_lower_cap_cuts_a_relays_own_word_and_spares_what_scanners_gave() {
    let mut chain = Chain::new([]);
    chain.round(&[]).await;
    measure(&chain, ALL, 0, 900);
    chain.round(&[]).await;
    chain.set(ALL, |policy| policy.measurements = None);
    let weights = |chain: &Chain| [0, 1].map(|number| chain.entry(number).weight);
    chain.set(ALL, |policy| policy.max_unmeasured_weight = Some(800));
    chain.round(&[]).await;
    assert_eq!(weights(&chain), [900, 800]);
    chain.set(ALL, |policy| policy.max_unmeasured_weight = Some(500));
    chain.round(&[]).await;
    assert_eq!(weights(&chain), [900, 500]);
}

#[tokio::test(start_paused = true)]
async fn a_measured_weight_outlasts_the_move_to_version_4_though_most_scanners_are_lost() {
    let mut fast = founder(RELAYS);
    (fast.weight, fast.bandwidth) = (50_000, 60_000);
    let mut chain = Chain::new([fast]);
    assert_eq!(Version::of(chain.body()), Version::V3);
    measure(&chain, 5..9, RELAYS, 50_000);
    for _ in 0..3 {
        chain.round(&[]).await;
        assert_eq!(chain.entry(RELAYS).weight, 50_000);
    }
    assert!(chain.entry(RELAYS).is_measured() && !chain.entry(0).is_measured());
}

#[tokio::test(start_paused = true)]
async fn a_first_measurement_is_voted_though_it_is_near_the_relays_own_figure() {
    let mut chain = Chain::new([]);
    chain.round(&[]).await;
    measure(&chain, ALL, 0, 820);
    chain.round(&[]).await;
    assert_eq!(chain.entry(0).weight, 820);
}

#[tokio::test(start_paused = true)]
async fn an_exit_that_all_name_is_marked_though_it_keeps_changing_its_role() {
    let mut chain = Chain::new([]);
    let named = Pattern::Id(chain.entry(0).id());
    chain.set(HONEST, |policy| policy.bad_exits = vec![named].into());
    let upload = chain.revise(0, 1, |descriptor| descriptor.profile.role = Role::Cache);
    chain.round(&[(upload, 0..5)]).await;
    assert!(chain.entry(0).flags.contains(Flags::BAD_EXIT));
}

#[tokio::test(start_paused = true)]
async fn a_cache_that_tells_few_of_its_move_keeps_no_capacity() {
    let mut chain = Chain::new((RELAYS..200).map(cache));
    chain.lie = |opinion| opinion.weight = Some(MAX_CACHE_CAPACITY);
    let upload = chain.revise(RELAYS, 1, |descriptor| set_port(descriptor, 2));
    chain.round(&[(upload, 0..5)]).await;
    assert!(chain.entry(RELAYS).is_usable());
    assert_eq!(chain.entry(RELAYS).weight, 0);
}

#[tokio::test(start_paused = true)]
async fn voters_that_have_not_heard_of_a_move_lift_no_sanction() {
    let mut marked = founder(RELAYS);
    marked.flags |= Flags::BAD_EXIT;
    let mut chain = Chain::new([marked]);
    let named: Pattern = "127.222.0.0/16".parse().unwrap();
    chain.set(HONEST, |policy| policy.bad_exits = vec![named].into());
    let upload = chain.revise(RELAYS, 1, |it| {
        it.profile.ipv4 = "127.222.0.1:1".parse().ok()
    });
    chain.round(&[(upload, 0..5)]).await;
    assert!(chain.entry(RELAYS).flags.contains(Flags::BAD_EXIT));
}

/// Twenty exits of one range each upload an ordinary policy, and then one to a liar alone that exits again.
#[tokio::test(start_paused = true)]
async fn exits_that_show_the_voters_another_policy_keep_their_flag_and_their_ranges_share() {
    const PARTY: Range<u32> = 200..220;
    let exit = |number| {
        let mut entry = founder(number);
        entry.profile.policy = "accept:80,443".parse().unwrap();
        entry.flags = (entry.flags | Flags::EXIT) - Flags::GUARD;
        if PARTY.contains(&number) {
            entry.profile.ipv4 = Some(SocketAddrV4::new([127, 200, number as u8, 1].into(), 1));
        }
        entry
    };
    let weight = async |hides: bool| {
        let mut chain = Chain::new((RELAYS..110).chain(PARTY).map(exit));
        let closed = |it: &mut Descriptor| it.profile.policy = "reject:1-65535".parse().unwrap();
        let shown = PARTY.map(|it| (chain.revise(it, 1, closed), ALL));
        let listed = PARTY.map(|it| (chain.revise(it, 2, |_| {}), 0..1));
        let uploads = Vec::from_iter(shown.chain(listed).filter(|_| hides));
        chain.round(&uploads).await;
        assert!(chain.entry(PARTY.start).flags.contains(Flags::EXIT));
        chain.entry(PARTY.start).weight
    };
    assert_eq!(weight(true).await, weight(false).await);
}

#[tokio::test(start_paused = true)]
async fn relays_that_move_within_their_range_count_once_towards_its_share() {
    const PARTY: Range<u32> = 200..207;
    let in_one_range = |number| {
        let mut entry = founder(number);
        entry.profile.ipv4 = Some(SocketAddrV4::new([127, 200, number as u8, 1].into(), 1));
        entry
    };
    let mut chain = Chain::new(PARTY.map(in_one_range));
    let moves = PARTY.map(|it| (chain.revise(it, 1, |moved| set_port(moved, 2)), ALL));
    chain.round(&Vec::from_iter(moves)).await;
    assert_eq!(chain.entry(PARTY.start).weight, 1000);
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_tells_few_that_it_now_exits_has_no_weight_until_all_have_judged_that() {
    let weights = async |stampers: Range<usize>| {
        let mut chain = Chain::new([]);
        let upload = chain.revise(0, 1, |it| it.profile.policy = "accept:443".parse().unwrap());
        chain.round(&[(upload, stampers)]).await;
        let first = chain.entry(0).weight;
        chain.round(&[]).await;
        [first, chain.entry(0).weight]
    };
    assert_eq!(weights(ALL).await, [1000, 1000], "control");
    assert_eq!(weights(0..1).await, [0, 1000]);
}

#[tokio::test(start_paused = true)]
async fn a_slow_relay_loses_guard_though_it_leaves_each_address_before_most_have_probed_it() {
    let flags = async |stampers: Range<usize>| {
        let mut chain = Chain::new([]);
        for _ in 0..MIN_HISTORY_PERIODS {
            chain.round(&[]).await;
        }
        chain.lie = |opinion| opinion.set |= opinion.known & Flags::GUARD;
        let host = chain.entry(0).profile.address().unwrap().ip();
        for port in 2..12 {
            chain.finds = Box::new(move |_, at| Some(at.ip() != host || at.port() == port));
            let upload = chain.revise(0, 1, |descriptor| {
                set_port(descriptor, port);
                descriptor.bandwidth = 10;
            });
            chain.round(&[(upload, stampers.clone())]).await;
        }
        assert!(chain.entry(0).is_usable() && chain.entry(0).weight == 10);
        chain.entry(0).flags
    };
    assert!(!flags(ALL).await.contains(Flags::GUARD), "control");
    assert!(
        !flags(0..5).await.contains(Flags::GUARD),
        "a slow relay is still a guard"
    );
}
