//! The budgets of a real network, and whether their prices cover what the codec spends.

mod world;

use std::net::{Ipv4Addr, SocketAddrV4};

use lanternway_format::{Body, Entry, Height, Network, Profile, PublicKey, Standing, testing};
use lanternway_merge::budget::{Budgets, Change, Charge, OverBudget, Part};
use world::World;

/// One authority, whose every accepted upload is in the next document.
struct Desk {
    world: World,
    body: Body,
    budgets: Budgets,
    accepted: Vec<(Profile, Charge)>,
}

impl Desk {
    /// A founded network with these relays.
    fn new(profiles: impl IntoIterator<Item = Profile>) -> Self {
        let world = World::new(
            profiles
                .into_iter()
                .map(Entry::new)
                .chain([testing::entry(u32::MAX >> 9)]),
        );
        let mut desk = Self {
            body: Body {
                height: Height(100),
                ..Body::clone(world.parent.unverified_body())
            },
            budgets: Budgets::new(&world.test.network),
            accepted: Vec::new(),
            world,
        };
        desk.publish();
        desk
    }

    fn network(&self) -> &Network {
        &self.world.test.network
    }

    fn upload(&mut self, profile: Profile) -> Result<Charge, OverBudget> {
        let change = (self.budgets).price(self.body.entry(&profile.identity), &[], &profile);
        self.budgets.check(change, Part::Origin)?;
        self.budgets.spend(change);
        let charge = change.charge;
        self.accepted.push((profile, charge));
        Ok(charge)
    }

    /// Uploads newcomers until one is refused. Returns how many were not, and why.
    fn fill(&mut self, next: &mut u32, profile: impl Fn(u32) -> Profile) -> (usize, OverBudget) {
        for count in 0.. {
            if let Err(refusal) = self.upload(profile(*next)) {
                return (count, refusal);
            }
            *next += 1;
        }
        unreachable!()
    }

    fn publish(&mut self) {
        let entries = &mut self.body.entries;
        let accepted = self
            .accepted
            .drain(..)
            .map(|(profile, _)| Entry::new(profile));
        entries.splice(..0, accepted);
        entries.sort_by_key(Entry::id);
        entries.dedup_by_key(|entry| entry.id());
        self.body.height = self.body.height.next();
        (self.budgets).advance(&self.world.test.network, &self.body, []);
    }
}

/// Relay `number`, in 127.`wide`.`narrow`.0/24.
fn relay(number: u32, wide: u8, narrow: u8) -> Profile {
    let ip = Ipv4Addr::new(127, wide, narrow, number as u8);
    Profile {
        ipv4: Some(SocketAddrV4::new(ip, 9001)),
        ..testing::entry(number).profile
    }
}

fn rekeyed(mut profile: Profile) -> Profile {
    profile.onion_key = PublicKey(profile.onion_key.0.map(|byte| !byte));
    profile
}

#[test]
fn three_hundred_newcomers_in_one_narrow_prefix_are_listed_within_21_documents() {
    let (mut desk, mut next) = (Desk::new([]), 0);
    for _ in 0..21 {
        let (count, refusal) = desk.fill(&mut next, |number| relay(number, 5, 5));
        assert!(count * 62 * 7 / 4 < 4000);
        assert!(
            refusal.to_string().starts_with("127.5.5.0/24 has used"),
            "{refusal}"
        );
        desk.publish();
    }
    assert!(next >= 300 && next * 62 * 7 / 4 < 21 * 2000, "{next}");
}

#[test]
fn budgets_hold_while_the_founding_waits_for_more_relays() {
    // The first relay came at height 10, and the wait runs out at 202 or is ended at 50.
    for (end, expected) in [(202, [203, 204, 205]), (50, [51, 52, 53])] {
        let mut desk = Desk::new([]);
        desk.body.height = Height(9);
        let free = (11..300).filter(|&height| {
            desk.body.founding_height = Some(Height(end.min(height)));
            desk.body.founding_waits_since = (height <= end).then_some(Height(10));
            desk.publish();
            let charge = desk.upload(relay(height as u32, 5, 5)).unwrap();
            charge.prefix_bytes == 0
        });
        assert_eq!(Vec::from_iter(free), [[11, 12, 13], expected].concat());
    }
}

#[test]
fn a_wide_prefix_has_a_budget_of_its_own_and_others_are_unaffected() {
    let mut desk = Desk::new([]);
    let (count, refusal) = desk.fill(&mut 0, |number| relay(number, 5, number as u8));
    assert_eq!(count, 6300 / 62);
    assert!(
        refusal.to_string().contains("127.5.0.0/16")
            && refusal.to_string().contains("wide-rate-bytes")
    );
    assert!(desk.upload(relay(9000, 6, 0)).is_ok());
}

#[test]
fn uploads_that_a_liar_holds_back_keep_their_place_in_the_budget() {
    let mut desk = Desk::new([]);
    desk.fill(&mut 0, |number| relay(number, 5, 5));
    desk.body.height = desk.body.height.after(10);
    let waiting = desk.accepted.iter().map(|(profile, charge)| Change {
        listed: None,
        profile,
        charge: *charge,
    });
    (desk.budgets).advance(&desk.world.test.network, &desk.body, waiting);
    assert!(matches!(
        desk.upload(relay(9000, 5, 5)),
        Err(OverBudget::Delta { .. })
    ));
}

#[test]
fn a_listed_relay_changes_key_or_address_or_leaves_whatever_its_neighbours_upload() {
    let listed = [
        relay(9000, 5, 5),
        relay(9001, 5, 5),
        relay(9002, 6, 6),
        relay(9003, 5, 5),
    ];
    let (mut desk, mut next) = (Desk::new(listed), 0);
    while let (_, OverBudget::Delta { .. }) = desk.fill(&mut next, |number| relay(number, 5, 5)) {
        desk.publish();
    }
    assert!((900..1000).contains(&next), "{next}");
    let elsewhere = |number| Profile {
        ipv4: relay(77, 5, 5).ipv4,
        ..relay(number, 5, 5)
    };
    let leaving = Profile {
        standing: Standing::Leaving,
        ..relay(9003, 5, 5)
    };
    for profile in [
        rekeyed(relay(9000, 5, 5)),
        elsewhere(9001),
        elsewhere(9002),
        leaving,
    ] {
        assert_eq!(
            desk.upload(profile).map(|charge| charge.prefix_bytes),
            Ok(0)
        );
    }
}

#[test]
fn relays_admitted_elsewhere_cannot_move_in_past_64_kilobytes() {
    let mut desk = Desk::new((0..2000).map(|number| relay(number, 6 + number as u8 % 200, 0)));
    let (count, refusal) = desk.fill(&mut 0, |number| relay(number, 5, 5));
    assert!(matches!(refusal, OverBudget::Snapshot { .. }) && count * 62 < 64_000);
}

#[test]
fn a_relay_leaves_for_nothing_until_it_has_been_idle_for_eight_documents() {
    let leaving = Profile {
        standing: Standing::Leaving,
        ..relay(0, 5, 5)
    };
    let price_after = |idle_documents| {
        let mut desk = Desk::new([leaving.clone()]);
        let index = desk.body.index_of(&leaving.identity).unwrap();
        desk.body.entries[index].idle_since = Some(desk.body.height.before(idle_documents));
        desk.upload(leaving.clone()).unwrap().prefix_bytes
    };
    assert_eq!([7, 8].map(price_after), [0, 62]);
}

#[test]
fn waiting_revisions_share_one_allowance() {
    let old = relay(0, 5, 5);
    let (desk, new) = (Desk::new([old.clone()]), rekeyed(old.clone()));
    let listed = desk.body.entry(&old.identity);
    let own = Charge {
        prefix_bytes: 0,
        allowance_bytes: 34,
    };
    assert_eq!(desk.budgets.price(listed, &[(&new, own)], &new).charge, own);
    let third = desk
        .budgets
        .price(listed, &[(&new, own), (&new, own)], &new);
    assert_eq!(
        third.charge,
        Charge {
            prefix_bytes: 34,
            allowance_bytes: 0
        }
    );
}

#[test]
fn a_new_network_takes_everyone_at_once_but_stops_at_half_of_what_readers_take() {
    let ports: Vec<_> = (0..169)
        .map(|port| (10_000 + 2 * port).to_string())
        .collect();
    let policy: lanternway_format::ExitPolicy =
        format!("accept:{}", ports.join(",")).parse().unwrap();
    let mut desk = Desk::new([]);
    desk.body.entries.clear();
    world::lift_range_sizes(&mut desk.body);
    desk.budgets = Budgets::after(desk.network(), Some(&desk.body));
    let heavy = |number: u32| Profile {
        policy: policy.clone(),
        ..relay(number, (number / 500) as u8, 0)
    };
    let (count, refusal) = desk.fill(&mut 0, heavy);
    assert_eq!(refusal, OverBudget::List);
    let bytes = count * lanternway_format::limits::entry_bytes(&heavy(0)).0;
    assert_eq!(
        bytes.div_ceil(1 << 20),
        lanternway_format::limits::MAX_DOCUMENT_BYTES >> 21
    );

    desk.publish();
    assert!(desk.upload(rekeyed(heavy(0))).is_ok());
    for (number, idle_documents, fits) in [(2, 7, true), (3, 8, false)] {
        let index = desk.body.index_of(&heavy(number).identity).unwrap();
        desk.body.entries[index].idle_since = Some(desk.body.height.before(idle_documents));
        assert_eq!(desk.upload(rekeyed(heavy(number))).is_ok(), fits);
    }
    let longer = |number: u32| Profile {
        version: "2".repeat(40).parse().unwrap(),
        ..heavy(number * 200)
    };
    let grown = (1..80).find_map(|number| desk.upload(longer(number)).err());
    assert_eq!(grown, Some(OverBudget::List));
}

/// A relay of 127.5.5.0/24 with a policy of about a kilobyte that no other has.
fn with_own_policy(number: u32) -> Profile {
    let ports = (0..160).map(|port| (10_000 + number + 300 * port).to_string());
    let policy = format!("accept:{}", ports.collect::<Vec<_>>().join(","));
    Profile {
        policy: policy.parse().unwrap(),
        ..relay(number, 5, 5)
    }
}

#[test]
fn a_policy_that_is_on_its_way_out_of_the_list_costs_its_spelling_again() {
    let mut desk = Desk::new([with_own_policy(0), relay(1, 5, 5)]);
    let borrower = Profile {
        policy: with_own_policy(0).policy,
        ..relay(1, 5, 5)
    };
    let price = |desk: &Desk| {
        let listed = desk.body.entry(&borrower.identity);
        (desk.budgets.price(listed, &[], &borrower).charge).prefix_bytes
    };
    assert_eq!(price(&desk), 4);
    desk.upload(relay(0, 5, 5)).unwrap();
    assert_eq!(price(&desk), 4 + 483);
}

#[test]
fn an_entry_that_may_be_dropped_before_its_upload_is_listed_pays_as_a_newcomer() {
    for (idle_documents, prefix_bytes) in [(7, 0), (8, 62 + 483)] {
        let mut desk = Desk::new([with_own_policy(0)]);
        let index = desk.body.index_of(&relay(0, 5, 5).identity).unwrap();
        desk.body.entries[index].idle_since = Some(desk.body.height.next().before(idle_documents));
        desk.publish();
        let charge = desk.upload(rekeyed(with_own_policy(0))).unwrap();
        assert_eq!(charge.prefix_bytes, prefix_bytes);
    }
}

#[test]
fn a_relay_moves_within_its_wide_prefix_though_other_movers_have_filled_the_narrow_one() {
    let strangers = (0..1100).map(|number| relay(number, 6 + number as u8 % 100, 0));
    let mut desk = Desk::new(strangers.chain([relay(9000, 5, 0)]));
    let (_, refusal) = desk.fill(&mut 0, |number| relay(number, 5, 5));
    assert!(matches!(refusal, OverBudget::Snapshot { .. }));
    assert!(desk.upload(relay(9000, 5, 5)).is_ok());
}

/// A policy of about 1 kB, which a snapshot spells once however many entries have it.
fn long_policy() -> lanternway_format::ExitPolicy {
    let ports: Vec<_> = (5000..5165).map(|half| (half * 2).to_string()).collect();
    format!("accept:{}", ports.join(",")).parse().unwrap()
}

/// A desk whose ranges may change as fast as they like, so that only their sizes stop them.
fn unhurried_desk() -> Desk {
    let mut desk = Desk::new([]);
    for burst in ["narrow-burst-bytes", "wide-burst-bytes"] {
        desk.body.params.insert(burst.parse().unwrap(), u32::MAX);
    }
    desk.publish();
    desk
}

/// So many wide ranges take their whole shares, with a long policy. They may then top them up with the shortest.
/// Returns how many newcomers another range then gets in, and why no more.
fn room_after(wide_ranges: u32, tops_up: bool) -> (usize, OverBudget) {
    let (mut desk, mut next) = (unhurried_desk(), 0);
    let template = relay(0, 0, 0);
    let policies = [long_policy(), template.policy.clone()];
    for policy in &policies[..1 + usize::from(tops_up)] {
        for (wide, narrow) in (0..wide_ranges).flat_map(|wide| (0..4).map(move |it| (wide, it))) {
            let ip = Ipv4Addr::from_bits((0x2000 + wide) << 16 | narrow << 8 | 1);
            let (_, refusal) = desk.fill(&mut next, |number| Profile {
                identity: PublicKey(lanternway_format::Digest::of_value(&number).0),
                ipv4: Some(SocketAddrV4::new(ip, 9001)),
                policy: policy.clone(),
                ..template.clone()
            });
            assert!(matches!(refusal, OverBudget::Share { .. }), "{refusal}");
        }
    }
    desk.publish();
    desk.fill(&mut next, |number| relay(number, 200, 0))
}

#[test]
fn a_hundred_wide_ranges_that_share_a_long_policy_leave_room_for_a_newcomer() {
    let (newcomers, _) = room_after(100, false);
    assert!(newcomers > 50, "{newcomers}");
}

#[test]
fn four_hundred_wide_ranges_leave_room_for_a_newcomer() {
    let (newcomers, refusal) = room_after(400, true);
    assert!(newcomers > 0, "no newcomer fits: {refusal}");
}

/// A known limit. The list is finite, and nothing tells those ranges from as many honest ones.
#[test]
#[should_panic(expected = "no room for a second")]
fn four_hundred_wide_ranges_leave_room_for_two() {
    let (newcomers, _) = room_after(400, true);
    assert!(newcomers > 1, "no room for a second");
}

#[test]
fn a_range_with_its_whole_share_gets_new_keys_and_moves_but_no_longer_policies() {
    let (mut desk, mut next) = (unhurried_desk(), 1);
    desk.upload(relay(0, 5, 6)).unwrap();
    for number in 1000..1040 {
        desk.upload(relay(number, 5, 5)).unwrap();
    }
    let exit = |number| Profile {
        policy: long_policy(),
        ..relay(number, 5, 5)
    };
    assert!(desk.fill(&mut next, exit).0 > 300);
    desk.fill(&mut next, |number| relay(number, 5, 5));
    desk.publish();
    assert!(desk.upload(rekeyed(exit(1))).is_ok());
    assert!(desk.upload(relay(0, 5, 5)).is_ok());
    // Each of these is cheap enough for its allowance, since the list has the policy already.
    let lengthened = (1000..1040).map(|number| desk.upload(rekeyed(exit(number))));
    let refusal = lengthened.last().unwrap().unwrap_err();
    assert!(matches!(refusal, OverBudget::Share { .. }), "{refusal}");
}
