//! Flags and weights under the production rules.

use std::net::{Ipv4Addr, SocketAddrV4};

use lanternway_format::Position;

use super::*;

const HEIGHT: u64 = 1000;

impl Court {
    /// Founders that claim and have weight 1,000, each in a /16 of its own. Every fourth is an exit.
    fn founded(relays: u32) -> Self {
        let mut court = Self::new(0);
        (0..relays).for_each(|number| {
            court.add(1, number as u8, 1000, |entry| {
                entry.listed_since = Height(0);
                entry.flags.set(Flags::GUARD, number % 2 == 1);
                if number % 4 == 0 {
                    exit(entry);
                }
            });
        });
        court
    }

    /// Adds entries in 127.`wide`.0.0/16, 32 to a /24.
    fn add(&mut self, count: u32, wide: u8, claim: u32, edit: impl Fn(&mut Entry)) -> Range {
        let first = self.entries.len();
        for member in 0..count {
            let mut entry = testing::entry(self.entries.len() as u32);
            let ip = Ipv4Addr::new(127, wide, (member / 32) as u8, member as u8);
            (entry.profile.ipv4, entry.bandwidth) = (Some(SocketAddrV4::new(ip, 1)), claim);
            edit(&mut entry);
            self.entries.push(entry);
        }
        first..self.entries.len()
    }

    /// Votes on the entries as they are, and lists the weights voted.
    fn round(&mut self) -> Vec<Opinion> {
        self.round_with(|_| Some(true))
    }

    fn round_with(&mut self, answers: impl Fn(usize) -> Option<bool>) -> Vec<Opinion> {
        let body = Body {
            height: Height(HEIGHT),
            params: [("production-rules".parse().unwrap(), 1)].into(),
            entries: self.entries.clone(),
            ..Body::default()
        };
        self.judge.knowledge.list.send_replace(Some(Arc::new(body)));
        let opinions = self.vote(answers);
        for (entry, opinion) in self.entries.iter_mut().zip(&opinions) {
            entry.weight = opinion.weight.unwrap_or(entry.weight);
        }
        opinions
    }

    fn largest_share(&self, party: &Range) -> f64 {
        let shares = lanternway_merge::position_weights(&self.entries);
        let share = |position| {
            let weight = |entry: &Entry| {
                f64::from(entry.weight) * f64::from(shares.share(entry.flags, position))
            };
            let total = |entries: &[Entry]| entries.iter().map(weight).sum::<f64>();
            total(&self.entries[party.clone()]) / total(&self.entries).max(1.0)
        };
        [Position::Guard, Position::Middle, Position::Exit]
            .map(share)
            .into_iter()
            .fold(0.0, f64::max)
    }

    fn downloads(&self, caches: &Range, served: bool) {
        for Entry { profile, .. } in &self.entries[caches.clone()] {
            let asked = (
                profile.identity,
                profile.address().unwrap(),
                Question::Download,
            );
            self.judge.knowledge.findings.record(asked, served);
        }
    }
}

type Range = std::ops::Range<usize>;

fn exit(entry: &mut Entry) {
    entry.profile.policy = "accept:80,443".parse().unwrap();
    entry.flags |= Flags::EXIT;
}

fn aged(age: u64) -> impl Fn(&mut Entry) {
    move |entry| entry.listed_since = Height(HEIGHT + 1 - age)
}

#[test]
fn a_range_that_exits_without_the_flag_is_held_to_its_share_of_the_exits() {
    let weight = |policy: &'static str| {
        let mut court = Court::founded(200);
        let party = court.add(64, 201, 10_000, |entry| {
            entry.profile.policy = policy.parse().unwrap()
        });
        (0..5).for_each(|_| drop(court.round()));
        court.entries[party]
            .iter()
            .map(|entry| entry.weight)
            .sum::<u32>()
    };
    assert!(weight("accept:443") < weight("reject:1-65535"));
}

#[test]
fn guard_needs_192_documents_and_newcomers_do_not_lower_the_bar() {
    let mut court = Court::founded(200);
    let [young, old] =
        [(191, 201), (192, 202)].map(|(age, wide)| court.add(1, wide, 2000, aged(age)).start);
    court.add(2000, 203, 1, aged(1));
    let opinions = (0..30).map(|_| court.round()).last().unwrap();
    assert_eq!(
        [young, old].map(|relay| opinions[relay].on(Flags::GUARD)),
        [Some(false), Some(true)]
    );
    assert_eq!(
        court
            .judge
            .knowledge
            .thresholds
            .borrow()
            .unwrap()
            .guard_weight,
        1000
    );
}

#[test]
fn a_relays_word_doubles_in_worth_until_it_is_168_documents_old() {
    let weights = [1, 19, 84, 167, 168].map(|age| {
        let mut court = Court::founded(200);
        (0..200).for_each(|relay| court.claim(relay, 10_000));
        let relay = court.add(1, 201, 900_000, aged(age)).start;
        court.round()[relay].weight.unwrap()
    });
    assert_eq!(weights, [20, 40, 320, 5120, MAX_UNMEASURED_WEIGHT]);
}

#[test]
fn where_a_scanner_runs_an_unmeasured_relay_has_weight_20_and_is_not_fast() {
    let mut court = Court::founded(4);
    court.measure(Timestamp::from_secs(1_000_000), 0, 10);
    let opinions = court.round();
    assert_eq!(opinions[1].weight, Some(20));
    assert_eq!(on(Flags::FAST, &opinions[..2]), [Some(true), Some(false)]);
}

#[test]
fn a_prefix_has_a_twentieth_of_any_position_while_young_and_15_percent_ever() {
    for (age, least, most) in [(167, 0.02, 0.05), (500, 0.08, 0.15)] {
        for flags in [
            Flags::empty(),
            Flags::EXIT,
            Flags::GUARD,
            Flags::EXIT | Flags::GUARD,
        ] {
            if flags.contains(Flags::GUARD) && age < 192 {
                continue;
            }
            let mut court = Court::founded(200);
            let party = court.add(500, 201, 900_000, |entry| {
                aged(age)(entry);
                entry.flags |= flags;
                if flags.contains(Flags::EXIT) {
                    exit(entry);
                }
            });
            court.round();
            let share = court.largest_share(&party);
            assert!((least..most).contains(&share), "{age} {flags}: {share}");
            assert!(
                court.entries[..200]
                    .iter()
                    .all(|entry| entry.weight == 1000)
            );
        }
    }
}

#[test]
fn a_second_address_that_has_not_answered_takes_nothing_from_its_prefixs_share() {
    let mut court = Court::founded(200);
    let squatters = court.add(50, 201, 10_000, |entry| {
        entry.profile.ipv6 = "[2001:db8::1]:1".parse().ok();
        entry.second_confirmed = true;
    });
    let owner = court.add(1, 0, 1000, |entry| {
        (entry.profile.ipv4, entry.profile.ipv6) = (None, "[2001:db9::1]:1".parse().ok());
    });
    court.round();
    let mut uploads = court.entries.clone();
    for squatter in &mut uploads[squatters] {
        squatter.profile.ipv6 = "[2001:db9::2]:1".parse().ok();
    }
    let subjects = uploads
        .iter()
        .zip(&court.entries)
        .map(|(new, old)| Subject {
            profile: &new.profile,
            listed: Some(old),
        });
    let opinions = (court.judge).opinions(&subjects.collect::<Vec<_>>(), Now::default());
    assert_eq!(opinions[owner.start].weight, Some(1000));
}

#[test]
fn a_capped_weight_stays_when_the_others_change_a_little() {
    let mut court = Court::founded(200);
    let party = court.add(50, 201, 900_000, aged(500));
    let before = court.round()[party.start].weight;
    (0..10).for_each(|relay| court.claim(relay, 500));
    assert_eq!(court.round()[party.start].weight, before);
}

#[test]
fn a_network_on_three_prefixes_keeps_its_weights() {
    let mut court = Court::new(0);
    for wide in 0..3 {
        court.add(10, wide, 1000, |_| {});
    }
    (0..5).for_each(|_| drop(court.round()));
    assert!(court.entries.iter().all(|entry| entry.weight == 1000));
}

#[test]
fn capacity_needs_a_test_download_and_is_capped_by_prefix() {
    let mut court = Court::new(0);
    let cache = |entry: &mut Entry| entry.profile.role = Role::Cache;
    for wide in 0..200 {
        court.add(2, wide, 1000, cache);
    }
    let [idle, narrow, wide] = [(32, 201), (32, 202), (512, 203)]
        .map(|(count, wide)| court.add(count, wide, 900_000, cache));
    assert_eq!(court.round()[0].weight, None);
    court.downloads(&(0..wide.end), true);
    court.downloads(&idle, false);
    court.round();
    let capacity = |caches: Range| {
        court.entries[caches]
            .iter()
            .map(|entry| f64::from(entry.weight))
            .sum::<f64>()
    };
    let total = capacity(0..wide.end);
    let [idle, narrow, wide] = [idle, narrow, wide].map(|caches| capacity(caches) / total);
    assert!(
        idle == 0.0 && (0.02..0.03).contains(&narrow) && (0.06..0.1).contains(&wide),
        "{idle} {narrow} {wide}"
    );
}

/// Founding caches of capacity 1,000, each in a /16 of its own, that have passed a test download.
fn serving_caches(count: u8) -> Court {
    let mut court = Court::new(0);
    for wide in 0..count {
        court.add(1, wide, 1000, |entry| entry.profile.role = Role::Cache);
    }
    court.downloads(&(0..count.into()), true);
    court.round();
    court
}

#[test]
fn a_cache_that_moves_before_each_test_download_keeps_no_capacity() {
    let mut court = serving_caches(100);
    let listed = &court.entries[0];
    let mut profile = listed.profile.clone();
    profile.ipv4.as_mut().unwrap().set_port(2);
    let subjects = [Subject {
        profile: &profile,
        listed: Some(listed),
    }];
    let opinions = court.judge.opinions(&subjects, Now::default());
    assert_eq!((listed.weight, opinions[0].weight), (1000, Some(0)));
}

#[test]
fn a_crowd_of_caches_that_stop_serving_together_is_not_taken_for_our_own_failure() {
    let mut court = serving_caches(100);
    let crowd = court.add(500, 201, 1000, |entry| entry.profile.role = Role::Cache);
    court.downloads(&crowd, true);
    assert!(court.round()[crowd.start].weight > Some(0));
    court.downloads(&crowd, false);
    assert_eq!(court.round()[crowd.start].weight, Some(0));
}

#[test]
fn caches_with_most_of_the_capacity_lose_it_at_once_unless_none_serves() {
    let mut court = serving_caches(100);
    court.downloads(&(0..100), false);
    assert_eq!(court.round()[0].weight, None);
    court.downloads(&(90..100), true);
    assert_eq!(court.round()[0].weight, Some(0));
}

#[test]
fn a_sanction_on_a_key_holds_for_another_key_with_its_id() {
    let mut court = Court::new(1);
    let mut twin = court.entries[0].profile.identity;
    twin.0[31] ^= 1;
    court.set(|policy| policy.bad_exits = vec![crate::Pattern::Key(twin)].into());
    assert_eq!(court.round()[0].on(Flags::BAD_EXIT), Some(true));
}

#[test]
fn a_sanction_on_the_id_of_a_family_key_holds_for_its_relays() {
    let mut court = Court::new(1);
    let family = lanternway_format::PublicKey([7; 32]);
    court.add(1, 1, 1000, |entry| entry.profile.family = Some(family));
    court.set(|policy| policy.bad_exits = vec![crate::Pattern::Id(family.id())].into());
    let votes = on(Flags::BAD_EXIT, &court.round());
    assert_eq!(votes, [Some(false), Some(true)]);
}

#[test]
fn a_sanction_on_an_onion_key_hits_nobody_and_is_reported_with_the_id_to_use() {
    let mut court = Court::new(0);
    let key = lanternway_format::PublicKey([7; 32]);
    court.add(1, 1, 1000, |entry| entry.profile.onion_key = key);
    let (profile, id) = (court.entries[0].profile.clone(), court.entries[0].id());
    court.set(|policy| {
        policy.bad_exits = vec![crate::Pattern::Key(key)].into();
        let cause = policy.check_sanctions([&profile].into_iter());
        assert!(cause.unwrap_err().contains(&format!("has the id {id}")));
    });
    assert_eq!(court.round()[0].on(Flags::BAD_EXIT), Some(false));
    court.set(|policy| {
        policy.bad_exits = vec![crate::Pattern::Key(key), crate::Pattern::Id(id)].into();
        assert_eq!(policy.check_sanctions([&profile].into_iter()), Ok(()));
    });
}

#[test]
fn a_spell_as_a_cache_does_not_lift_bad_exit() {
    let mut court = Court::new(0);
    for flags in [Flags::BAD_EXIT, Flags::empty()] {
        court.add(1, 1, 1000, |entry| {
            entry.profile.role = Role::Cache;
            entry.flags |= flags;
        });
    }
    court.set(|policy| policy.bad_exits = vec!["127.1.0.0/16".parse().unwrap()].into());
    assert_eq!(
        on(Flags::BAD_EXIT, &court.round()),
        [Some(true), Some(false)]
    );
}

#[test]
fn a_bad_exit_is_voted_no_guard_whether_it_runs_or_not() {
    let mut court = Court::new(0);
    for flags in [Flags::BAD_EXIT, Flags::empty(), Flags::empty()] {
        court.add(1, 1, 1000, |entry| entry.flags |= flags | Flags::GUARD);
    }
    let named = crate::Pattern::Id(court.entries[1].id());
    court.set(|policy| policy.bad_exits = vec![named].into());
    for is_running in [true, false] {
        let opinions = court.round_with(|_| Some(is_running));
        assert_eq!(
            on(Flags::GUARD, &opinions),
            [Some(false), Some(false), None]
        );
    }
}

#[test]
fn where_all_exits_are_young_a_crowded_range_gets_no_more_than_the_others() {
    let mut court = Court::new(0);
    for wide in 0..4 {
        court.add(1, wide, 1000, |entry| entry.listed_since = Height(0));
    }
    let young_exit = |entry: &mut Entry| {
        aged(1)(entry);
        exit(entry);
    };
    let lone = [10, 11, 12, 13].map(|wide| court.add(1, wide, 1000, young_exit));
    let crowd = court.add(16, 20, 1000, young_exit);
    (0..5).for_each(|_| drop(court.round()));
    let weight = |range: Range| court.entries[range].iter().map(|it| it.weight).sum::<u32>();
    assert_eq!(lone.map(weight), [20; 4]);
    assert!(weight(crowd) <= 20);
}
