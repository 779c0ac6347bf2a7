//! A key gains nothing by changing its role or its exit policy.

use super::*;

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
async fn an_exit_that_all_name_is_marked_though_it_keeps_changing_its_role() {
    let mut chain = Chain::new([]);
    let named = Pattern::Id(chain.entry(0).id());
    chain.set(HONEST, |policy| policy.bad_exits = vec![named].into());
    let upload = chain.revise(0, 1, |descriptor| descriptor.profile.role = Role::Cache);
    chain.round(&[(upload, 0..5)]).await;
    assert!(chain.entry(0).flags.contains(Flags::BAD_EXIT));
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
