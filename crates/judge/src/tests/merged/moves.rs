//! A relay gains nothing by a change that only some voters have heard of.

use super::*;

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
