//! A relay or cache gains nothing by changing its address.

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
