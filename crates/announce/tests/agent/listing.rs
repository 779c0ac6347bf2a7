//! What it does about each document, once it has a receipt.

use super::*;

#[tokio::test(start_paused = true)]
async fn a_relay_that_drops_out_of_the_list_uploads_again() {
    let authorities = Authorities::new(|_, _| GOOD);
    let network = &authorities.network;
    let newest = Mutex::new(None::<Document>);
    let publish = |period, entries| {
        *newest.lock().unwrap() = Some(network.sign(network.body(period, None, entries)));
        ControlFlow::Continue(())
    };
    let _ = publish(LISTED_FROM.previous(), Vec::new());
    let mut events = Vec::new();
    let report = |event: Event<'_>| match event {
        Event::Acknowledged(signed, _) if mock::nth(signed) == 1 => {
            publish(LISTED_FROM, vec![mock::entry()])
        }
        Event::Listed(period, ..) => {
            events.push(("listed", period));
            publish(period.next(), Vec::new())
        }
        Event::Missing(period) => {
            events.push(("missing", period));
            ControlFlow::Continue(())
        }
        Event::Acknowledged(signed, _) => ControlFlow::Break(mock::nth(signed)),
        other => panic!("{other:?}"),
    };
    assert_eq!(
        authorities
            .agent()
            .run(|| newest.lock().unwrap().clone(), report)
            .await,
        2
    );
    assert_eq!(events, [("listed", Period(5)), ("missing", Period(6))]);
}

/// The periods, of the first 20, in which a relay takes its entry back from a copy with these
/// flags, which always uploads again.
async fn fights(flags: Flags) -> Vec<u64> {
    let authorities = Authorities::new(|_, _| GOOD);
    let mut copy = Entry {
        flags,
        ..mock::entry()
    };
    copy.profile.ipv4 = "127.0.0.9:9".parse().ok();
    let (network, period) = (&authorities.network, Mutex::new(LISTED_FROM));
    let newest =
        || Some(network.sign(network.body(*period.lock().unwrap(), None, vec![copy.clone()])));
    let mut fights = Vec::new();
    let report = |event: Event<'_>| {
        if let Event::Displaced {
            period: seen,
            address,
            takes_back,
        } = event
        {
            assert_eq!(address, copy.profile.address());
            fights.extend(takes_back.then_some(seen.0));
            *period.lock().unwrap() = seen.next();
            if seen.0 == 20 {
                return ControlFlow::Break(());
            }
        }
        ControlFlow::Continue(())
    };
    authorities.agent().run(newest, report).await;
    fights
}

#[tokio::test(start_paused = true)]
async fn two_copies_of_one_key_do_not_fight_every_period() {
    assert_eq!(fights(Flags::VALID | Flags::RUNNING).await, [0; 0]);
    assert_eq!(fights(Flags::VALID).await, [5, 7, 11, 19]);
}

/// Whether it takes back a running entry at its own address, which has another onion key.
async fn takes_back_at_its_own_address(probe_port: Option<u16>, is_probed: bool) -> bool {
    let authorities = Authorities::new(|_, _| GOOD);
    let (network, mut other) = (&authorities.network, mock::entry());
    (other.profile.onion_key, other.profile.probe_port) = (PublicKey([7; 32]), probe_port);
    let newest = || Some(network.sign(network.body(LISTED_FROM, None, vec![other.clone()])));
    let agent = authorities.agent();
    (agent.probe_log()).record(Some(if is_probed { "authority3" } else { "stranger" }));
    let report = |event: Event<'_>| match event {
        Event::Displaced { takes_back, .. } => ControlFlow::Break(takes_back),
        _ => ControlFlow::Continue(()),
    };
    agent.run(newest, report).await
}

#[tokio::test(start_paused = true)]
async fn an_entry_is_taken_back_if_only_this_agents_answers_keep_it_running() {
    assert!(takes_back_at_its_own_address(None, true).await);
    assert!(!takes_back_at_its_own_address(None, false).await);
    assert!(!takes_back_at_its_own_address(Some(9), true).await);
}

/// The period in which it takes back another host's entry at its own address. A probe comes a quarter into
/// each of the first `probed` periods, and a document at each top.
async fn period_of_taking_back(probed: u32) -> Option<Period> {
    let authorities = Authorities::new(|_, _| GOOD);
    let (network, mut other) = (&authorities.network, mock::entry());
    other.profile.onion_key = PublicKey([7; 32]);
    let (agent, start) = (authorities.agent(), tokio::time::Instant::now());
    let probes = agent.probe_log();
    let newest = || {
        let period = Period(LISTED_FROM.0 - 1 + start.elapsed().as_secs() / 60);
        Some(network.sign(network.body(period, None, vec![other.clone()])))
    };
    let report = |event: Event<'_>| match event {
        Event::Displaced {
            period,
            takes_back: true,
            ..
        } => ControlFlow::Break(period),
        _ => ControlFlow::Continue(()),
    };
    let sweep = async {
        for passed in 0..8 {
            tokio::time::sleep_until(start + mock::PERIOD * passed + mock::PERIOD / 4).await;
            probes.record((passed < probed).then_some("authority3"));
        }
    };
    tokio::select! {
        period = agent.run(newest, report) => Some(period),
        () = sweep => None,
    }
}

#[tokio::test(start_paused = true)]
async fn probes_early_in_each_period_count_unless_they_ended_before_the_other_hosts_upload() {
    assert_eq!(period_of_taking_back(8).await, Some(LISTED_FROM.next()));
    assert_eq!(period_of_taking_back(1).await, None);
}

#[tokio::test(start_paused = true)]
async fn reject_lists_are_blamed_only_if_the_address_has_room() {
    for (limit, expected) in [(1, Unusable::Crowded), (2, Unusable::Rejected)] {
        let authorities = Authorities::new(|_, _| GOOD);
        let (mut own, mut neighbour) = (mock::entry(), testing::entry(1));
        (own.flags, neighbour.profile.ipv4) = (Flags::RUNNING, own.profile.ipv4);
        let mut body = (authorities.network).body(LISTED_FROM, None, vec![own, neighbour]);
        body.params.insert("max-per-ipv4".parse().unwrap(), limit);
        let newest = authorities.network.sign(body);
        let report = |event: Event<'_>| match event {
            Event::Unusable(_, reason) => ControlFlow::Break(reason),
            _ => ControlFlow::Continue(()),
        };
        assert_eq!(
            authorities
                .agent()
                .run(|| Some(newest.clone()), report)
                .await,
            expected
        );
    }
}

#[tokio::test(start_paused = true)]
async fn the_firewall_is_blamed_only_once_probes_have_had_time_and_do_not_come() {
    let authorities = Authorities::new(|_, _| GOOD);
    let (network, start) = (&authorities.network, tokio::time::Instant::now());
    let agent = authorities.agent();
    let probes = agent.probe_log();
    let idle = Entry {
        flags: Flags::VALID,
        ..mock::entry()
    };
    let newest = || {
        let passed = start.elapsed().as_secs() / 60;
        let reaching = if passed < 4 { 4 } else { 5 };
        (0..reaching).for_each(|seat| probes.record(Some(&format!("authority{seat}"))));
        probes.record(Some("stranger"));
        Some(network.sign(network.body(Period(LISTED_FROM.0 + passed), None, vec![idle.clone()])))
    };
    let mut blames_firewall = Vec::new();
    let report = |event: Event<'_>| {
        if let Event::Unusable(period, reason) = event {
            blames_firewall.push((period.0, reason.to_string().contains("firewall")));
        }
        ControlFlow::<()>::Continue(())
    };
    let _ = tokio::time::timeout(Duration::from_secs(400), agent.run(newest, report)).await;
    assert_eq!(blames_firewall, [(5, false), (7, true), (9, false)]);
}

#[tokio::test(start_paused = true)]
async fn capabilities_are_announced_just_while_the_merge_lists_them() {
    let authorities = Authorities::new(|_, _| GOOD);
    let (network, newest) = (&authorities.network, Mutex::new(None));
    let publish = |period, merge_version, entries| {
        let mut body = network.body(period, None, entries);
        body.merge_version = merge_version;
        *newest.lock().unwrap() = Some(network.sign(body));
    };
    publish(LISTED_FROM.previous(), 4, Vec::new());
    let mut descriptor = testing::descriptor(0, system_time());
    descriptor.profile.extras = lanternway_format::Extras::new(&"udp".parse().unwrap(), None);
    let (mut later, mut announced) = ([(5, 5), (6, 4)].into_iter(), Vec::new());
    let report = |event: Event<'_>| {
        let Event::Acknowledged(signed, _) = event else {
            panic!("{event:?}")
        };
        announced.push(signed.profile().extras.capabilities().to_string());
        let Some((period, version)) = later.next() else {
            return ControlFlow::Break(());
        };
        publish(Period(period), version, vec![mock::entry()]);
        ControlFlow::Continue(())
    };
    let agent = authorities.agent_for(descriptor.into());
    agent.run(|| newest.lock().unwrap().clone(), report).await;
    assert_eq!(announced, ["", "udp", ""]);
}
