//! Whom it asks for a receipt, and what it makes of their answers.

use super::*;

#[tokio::test(start_paused = true)]
async fn the_preferred_authority_is_asked_first() {
    assert_eq!(
        Authorities::new(|_, _| GOOD).first_outcome().await,
        Ok(("authority0".into(), 1))
    );
}

#[test]
fn a_wide_range_has_one_order_and_the_ranges_spread_over_all_authorities() {
    let trust = Trust::new(Authorities::new(|_, _| GOOD).network.network);
    let order = |ip: [u8; 4]| {
        let mut profile = testing::entry(ip[3].into()).profile;
        profile.ipv4 = Some(std::net::SocketAddrV4::new(ip.into(), 9));
        upload_order(&trust, &profile)
    };
    assert_eq!(order([127, 1, 2, 3]), order([127, 1, 200, 4]));
    let orders: Vec<_> = (0..=255).map(|at| order([127, at, 0, 1])).collect();
    for member in trust.committee().members() {
        let its = || orders.iter().filter(|order| order[0] == member);
        assert!((14..=56).contains(&its().count()), "28 would be even");
        let next: std::collections::BTreeSet<_> = its().map(|order| &order[1].name).collect();
        assert!(next.len() >= 5, "when it is down, others share its load");
    }
}

#[tokio::test(start_paused = true)]
async fn without_a_preference_it_asks_in_the_order_of_its_range() {
    let authorities = Authorities::new(|_, _| GOOD);
    let trust = Trust::new(authorities.network.network.clone());
    for _ in 0..5 {
        let report = |event: Event<'_>| match event {
            Event::Acknowledged(signed, receipt) => ControlFlow::Break(
                upload_order(&trust, signed.profile())[0].name == receipt.authority,
            ),
            other => panic!("{other:?}"),
        };
        assert!(authorities.agent().prefer(None).run(|| None, report).await);
    }
}

#[tokio::test(start_paused = true)]
async fn one_good_authority_among_silent_busy_and_lying_ones_is_found() {
    let authorities = Authorities::new(|seat, _| match seat {
        0..3 => Answer::Silence,
        3 => Answer::Receipt { stamps: 5 },
        4 => Answer::ReceiptForAnother,
        5 => Answer::Status(400, "no"),
        6 => Answer::Status(503, "busy"),
        7 => Answer::Conflict(9),
        _ => GOOD,
    });
    let start = tokio::time::Instant::now();
    assert_eq!(
        authorities.first_outcome().await,
        Ok(("authority8".into(), 1))
    );
    assert!(
        start.elapsed() < Duration::from_secs(7),
        "each silent one costs two seconds"
    );
}

#[tokio::test(start_paused = true)]
async fn overloaded_authorities_are_soon_asked_one_at_a_time() {
    let start = tokio::time::Instant::now();
    let authorities = Authorities::new(|_, _| Answer::Overloaded);
    authorities.first_outcome().await.unwrap_err();
    // The third is asked after 4 s, and each later one when the last has answered.
    assert_eq!(start.elapsed().as_secs(), 4 + 7 * 5);
}

#[tokio::test(start_paused = true)]
async fn five_stamps_are_no_receipt() {
    let (cause, is_refusal) = Authorities::new(|_, _| Answer::Receipt { stamps: 5 })
        .first_outcome()
        .await
        .unwrap_err();
    assert!(
        cause.contains("needs signatures of 6 different authorities") && !is_refusal,
        "{cause}"
    );
}

#[tokio::test(start_paused = true)]
async fn two_liars_cannot_use_up_the_revisions() {
    let authorities = Authorities::new(|seat, revision| match (seat, revision) {
        (0 | 1, _) => Answer::Conflict(u32::MAX - 1),
        (_, ..=3) => Answer::Conflict(3),
        _ => GOOD,
    });
    assert_eq!(authorities.first_outcome().await.unwrap().1, 4);
}

#[tokio::test(start_paused = true)]
async fn four_refusals_are_final_and_three_are_not() {
    const REFUSAL: Answer = Answer::Status(403, "rejected\n\x1b[2Jforged line");
    const BUSY: Answer = Answer::Status(503, "busy");
    let three = Authorities::new(|seat, _| if seat < 3 { REFUSAL } else { BUSY });
    assert!(!three.first_outcome().await.unwrap_err().1);
    let four = Authorities::new(|seat, _| if seat < 4 { REFUSAL } else { BUSY });
    let (cause, is_refusal) = four.first_outcome().await.unwrap_err();
    assert!(
        is_refusal && cause.contains("authority2, authority3: refused: rejected  [2Jforged line"),
        "{cause}"
    );
}

#[tokio::test(start_paused = true)]
async fn it_stays_away_for_as_long_as_an_honest_authority_asks_and_at_most_until_the_next_list() {
    fn asking<const SECONDS: u32>(seat: u16, _: u32) -> Answer {
        let seconds = if seat < 2 { 100_000 } else { SECONDS };
        Answer::Wait { seconds }
    }
    for (script, expected) in [(asking::<20> as fn(_, _) -> _, 20), (asking::<600>, 60)] {
        let mut attempts = Vec::new();
        let report = |event: Event<'_>| {
            let Event::Failed {
                retry_at,
                is_refusal: false,
                ..
            } = event
            else {
                panic!("{event:?}")
            };
            let pause = retry_at.since(system_time()).as_secs();
            assert!((expected - 1..=expected + 2).contains(&pause));
            attempts.push(tokio::time::Instant::now());
            match attempts[..] {
                [first, second] => ControlFlow::Break(second - first),
                _ => ControlFlow::Continue(()),
            }
        };
        let mut authorities = Authorities::new(script);
        // No round is near.
        authorities.network = mock::network(system_time() + 10 * mock::PERIOD);
        let pause = authorities.agent().run(|| None, report).await;
        assert_eq!(pause.as_secs(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_descriptor_signed_while_the_clock_was_ahead_is_dated_again() {
    let tomorrow = system_time() + Duration::from_secs(86_400);
    let agent = Authorities::new(|_, _| GOOD).agent_for(testing::descriptor(0, tomorrow).into());
    let report = |event: Event<'_>| match event {
        Event::Acknowledged(signed, _) => ControlFlow::Break(signed.descriptor().published),
        other => panic!("{other:?}"),
    };
    assert!(agent.run(|| None, report).await <= system_time());
}

#[tokio::test(start_paused = true)]
async fn a_changed_description_is_uploaded() {
    let description = Description::from(testing::descriptor(0, system_time()));
    let agent = Authorities::new(|_, _| GOOD).agent_for(description.clone());
    let report = |event: Event<'_>| match event {
        Event::Acknowledged(signed, _) if signed.descriptor().bandwidth == 7 => {
            ControlFlow::Break(mock::nth(signed))
        }
        _ => {
            description.edit(|descriptor| descriptor.bandwidth = 7);
            ControlFlow::Continue(())
        }
    };
    assert_eq!(agent.run(|| None, report).await, 2);
}

#[tokio::test(start_paused = true)]
async fn no_pause_lasts_until_a_genesis_that_is_decades_away_by_this_clock() {
    let scripts: [fn(u16, u32) -> Answer; 2] = [
        |_, _| Answer::Status(400, "its date is off"),
        |_, _| Answer::Wait { seconds: u32::MAX },
    ];
    for (script, most_periods) in scripts.into_iter().zip([1, 25]) {
        let mut authorities = Authorities::new(script);
        authorities.network = mock::network(system_time() + Duration::from_secs(800_000_000));
        let (network, start) = (&authorities.network, tokio::time::Instant::now());
        let newest = || {
            let passed = start.elapsed().as_secs() / 60;
            let mut body = network.body(Period(1 + passed), None, vec![mock::entry()]);
            body.height = body.height.after(passed);
            Some(network.sign(body))
        };
        let mut wanted = testing::descriptor(0, system_time());
        wanted.profile.onion_key = PublicKey([7; 32]);
        let (mut last_try, longest) = (start, mock::PERIOD * most_periods);
        let report = |_: Event<'_>| {
            assert!(
                std::mem::replace(&mut last_try, tokio::time::Instant::now()).elapsed() <= longest
            );
            ControlFlow::<()>::Continue(())
        };
        let run = authorities.agent_for(wanted.into()).run(newest, report);
        let _ = tokio::time::timeout(longest + 5 * mock::PERIOD, run).await;
        assert!(last_try.elapsed() <= longest);
    }
}

/// The address from which an agent at `own` comes to an authority on this host.
async fn sender_of(own: [u8; 4]) -> std::net::IpAddr {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let test = TestNetwork::with(system_time(), Duration::from_secs(60), |file| {
        (file.authorities.iter_mut()).for_each(|member| member.url = url.clone());
    });
    let mut descriptor = testing::descriptor(0, system_time());
    descriptor.profile.ipv4 = Some(std::net::SocketAddrV4::new(own.into(), 9));
    let agent = Agent::new(test.network, testing::key("relay", 0), descriptor);
    tokio::select! {
        accepted = listener.accept() => accepted.unwrap().1.ip(),
        () = agent.run(|| None, |_| ControlFlow::Continue(())) => unreachable!(),
    }
}

#[tokio::test]
async fn it_uploads_from_its_own_address_if_that_is_its_hosts() {
    assert_eq!(sender_of([127, 1, 2, 3]).await.to_string(), "127.1.2.3");
    assert_eq!(sender_of([192, 0, 2, 1]).await.to_string(), "127.0.0.1");
}

/// Those that never saw a relay's return refuse its farewell, and those that did would take a higher revision.
#[tokio::test(start_paused = true)]
async fn refusals_are_not_final_while_an_honest_authority_asks_for_a_higher_revision() {
    let authorities = Authorities::new(|seat, revision| match (seat, revision) {
        (_, 1) => Answer::Conflict(2),
        (0..6, _) => Answer::Status(422, "the relay did not answer a probe"),
        _ => Answer::Conflict(3),
    });
    let (cause, is_refusal) = authorities.first_outcome().await.unwrap_err();
    assert!(cause.contains("probe") && !is_refusal, "{cause}");
}

#[tokio::test(start_paused = true)]
async fn before_the_first_list_a_relay_is_uploaded_without_its_second_key() {
    let authorities = Authorities::new(|_, revision| match revision {
        1 => Answer::Status(503, "not ready"),
        _ => GOOD,
    });
    let mut wanted = testing::descriptor(0, system_time());
    wanted.profile.extras =
        lanternway_format::Extras::new(&Default::default(), Some(PublicKey([7; 32])));
    let first = |event: Event<'_>| {
        ControlFlow::Break(
            matches!(event, Event::Acknowledged(it, _) if it.profile().extras.is_empty()),
        )
    };
    assert!(
        authorities
            .agent_for(wanted.into())
            .run(|| None, first)
            .await
    );
}

#[tokio::test(start_paused = true)]
async fn it_dates_no_descriptor_ahead_though_three_refuse_a_fresh_one_for_a_lower_revision() {
    fn answer<const REFUSING: u16>(seat: u16, revision: u32) -> Answer {
        match revision {
            ..=2 if seat < REFUSING => Answer::Conflict(1),
            ..=2 => Answer::Status(503, "no quorum"),
            _ => GOOD,
        }
    }
    for script in [answer::<2> as fn(_, _) -> _, answer::<3>] {
        let report = |event: Event<'_>| match event {
            Event::Acknowledged(signed, _) => ControlFlow::Break(signed.descriptor().published),
            _ => ControlFlow::Continue(()),
        };
        let published = Authorities::new(script).agent().run(|| None, report).await;
        assert!(published.since(system_time()).as_secs() < 60);
    }
}

#[tokio::test(start_paused = true)]
async fn no_unsigned_word_that_there_is_no_list_takes_a_second_key_away() {
    let (net, mut wanted) = (
        mock::network(system_time()),
        testing::descriptor(0, system_time()),
    );
    wanted.profile.extras =
        lanternway_format::Extras::new(&Default::default(), Some(PublicKey([7; 32])));
    let (sender, uploads) = std::sync::mpsc::channel();
    let agent = mock::agent_of(&net, wanted.into(), move |_, path, body| {
        if let Ok(upload) = SignedDescriptor::parse(body) {
            sender.send(upload).unwrap();
        }
        mock::about_list(None, path).or(Some(mock::refusal(503)))
    });
    (agent.run_within(mock::PERIOD, || None, |_| ControlFlow::<()>::Continue(()))).await;
    let lacks = Vec::from_iter(uploads.try_iter().map(|it| it.profile().extras.is_empty()));
    assert!(!lacks.is_empty() && !lacks.contains(&true));
}
