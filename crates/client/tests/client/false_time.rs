//! The time that a list proves, when wrong clocks signed that list early.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use lanternway_client::{Builder, Client, RefreshError, WrongClock};
use lanternway_format::{Period, Timestamp};
use tokio::time::{sleep, timeout};

use crate::scripted::*;

/// Every fallback and authority has the list of `period`, and a right clock.
fn publish(stage: &Stage, period: u64) {
    let content = holding(&[&stage.list(period, &[], 0..9)]);
    for servers in [10..13, AUTHORITY..AUTHORITY + 9] {
        stage.serve(servers, &content, NO_QUEUE);
    }
}

fn slow_client(stage: &Stage, behind: Duration, held: u64) -> Client {
    let true_time = stage.clone();
    let client = stage.client().clock(move || true_time.now() - behind);
    client.holding(stage.list(held, &[], 0..9)).build().unwrap()
}

/// No witness can be reached until the network has recovered.
#[tokio::test(start_paused = true)]
async fn a_running_client_switches_at_the_top_again_after_a_list_that_was_signed_early() {
    for early in [101, 102] {
        let stage = Stage::new(HOUR, 10..13);
        let client = slow_client(&stage, Duration::ZERO, early);
        let following = tokio::spawn(client.clone().follow());
        for period in 103..107 {
            stage.sleep_until(stage.top_of(period) - HOUR / 3).await;
            publish(&stage, period);
        }
        stage.sleep_until(stage.top_of(106) - SECOND).await;
        let in_use = client.directory().unwrap();
        assert_eq!((in_use.period(), in_use.is_stale()), (Period(105), false));
        assert_eq!(client.now(), stage.now());
        following.abort();
    }
}

/// How far ahead of the true time a client is that took the list of period 102 in period 100, six periods later.
async fn lead_after_an_early_list(stage: &Stage, client: Builder) -> Duration {
    let client = client.holding(stage.list(102, &[], 0..9)).build().unwrap();
    let following = tokio::spawn(client.clone().follow());
    for period in 103..107 {
        stage.sleep_until(stage.top_of(period) - HOUR / 3).await;
        publish(stage, period);
    }
    stage.sleep_until(stage.top_of(106) + HOUR / 2).await;
    following.abort();
    assert!(client.now() >= stage.top_of(105), "it got no later list");
    client.now().since(stage.now())
}

#[tokio::test(start_paused = true)]
async fn a_client_with_one_server_gives_up_the_time_of_a_list_that_was_signed_early() {
    let stage = Stage::new(HOUR, 10..13);
    let client = stage.client().only(url(10).parse().unwrap());
    let lead = lead_after_an_early_list(&stage, client).await;
    assert_eq!(lead, Duration::ZERO, "the false time has lasted");
    assert!(stage.dialled.lock().unwrap().iter().all(|it| *it == 10));
}

#[tokio::test(start_paused = true)]
async fn one_refresh_from_one_server_gives_up_a_list_of_the_far_future() {
    let stage = Stage::new(HOUR, 10..13);
    publish(&stage, 100);
    let client = stage.client().only(url(10).parse().unwrap());
    let client = client.holding(stage.list(112, &[], 0..9)).build().unwrap();
    assert_eq!(refresh(&client).await.0, Some(100));
    assert_eq!(client.now(), stage.now());
}

fn testimonies_asked(stage: &Stage) -> usize {
    let requests = stage.requests.lock().unwrap();
    (requests.iter().filter(|it| it.1.contains("testimony"))).count()
}

/// The server and two authorities echo a clock that is a day slow. It passes on only so many of the others' answers.
#[tokio::test(start_paused = true)]
async fn one_server_and_two_liars_do_not_set_a_client_back_and_draw_one_question_a_period() {
    for honest in [0, 2, 3, 7] {
        let stage = Stage::new(HOUR, 10..13);
        let content = holding(&[&stage.list(100, &[], 0..9)]);
        stage.serve(AUTHORITY + 2..AUTHORITY + 2 + honest, &content, NO_QUEUE);
        for liars in [10..11, AUTHORITY..AUTHORITY + 2] {
            stage.serve_behind(liars, &content, NO_QUEUE, 24 * HOUR);
        }
        let time = stage.clone();
        let client = stage.client().clock(move || time.now() - 24 * HOUR);
        let client = client.only(url(10).parse().unwrap());
        let client = client.holding(stage.list(100, &[], 0..9)).build().unwrap();
        for _ in 0..3 {
            refresh(&client).await;
        }
        assert_eq!(client.newest_period(), Some(Period(100)), "{honest}");
        assert_eq!(testimonies_asked(&stage), 9, "{honest}");
    }
}

/// Every authority's clock was a day slow once, and the server has kept what they signed then.
#[tokio::test(start_paused = true)]
async fn one_server_does_not_set_a_client_back_with_answers_to_another_nonce() {
    let stage = Stage::new(HOUR, 10..13);
    let content = holding(&[&stage.list(100, &[], 0..9)]);
    stage.serve_behind(AUTHORITY..AUTHORITY + 9, &content, NO_QUEUE, 24 * HOUR);
    let past = stage.clone();
    stage.put(10, move |mut call| {
        let (past, content) = (past.clone(), content.clone());
        async move {
            let mut head = call.head.clone();
            let nonce = head.find("testimony/").map(|it| it + "testimony/".len());
            nonce.inspect(|it| head.replace_range(it + 32..it + 64, &"0".repeat(32)));
            match past.testimony(10, &head) {
                Some(old) => call.reply(200, "", &old).await,
                None => answer(call, 10, past.now() - 24 * HOUR, content, NO_QUEUE).await,
            }
        }
    });
    let time = stage.clone();
    let client = stage.client().clock(move || time.now() - 24 * HOUR);
    let client = client.only(url(10).parse().unwrap());
    let client = client.holding(stage.list(100, &[], 0..9)).build().unwrap();
    refresh(&client).await;
    assert_eq!(testimonies_asked(&stage), 9);
    assert_eq!(client.newest_period(), Some(Period(100)));
}

/// The path would see such a question, and so learn of the slow clock.
#[tokio::test(start_paused = true)]
async fn a_slow_clock_asks_its_one_honest_server_for_no_testimony() {
    for held in [96, 100] {
        let stage = Stage::new(HOUR, 10..13);
        publish(&stage, 100);
        let time = stage.clone();
        let client = stage.client().clock(move || time.now() - 24 * HOUR);
        let client = client.only(url(10).parse().unwrap());
        let client = client.holding(stage.list(held, &[], 0..9)).build().unwrap();
        let _ = timeout(HOUR / 2, client.follow()).await;
        assert_eq!(testimonies_asked(&stage), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn the_path_can_not_make_a_client_drop_its_list_where_nobody_has_a_key() {
    let stage = Stage::with(HOUR, 10..18, |file| file.sealing_keys.clear());
    for servers in [10..18, AUTHORITY..AUTHORITY + 9] {
        stage.forge_date(servers, stage.now() - 24 * HOUR);
    }
    let client = slow_client(&stage, 24 * HOUR, 100);
    refresh(&client).await;
    assert!(client.newest_period().is_some(), "the path was believed");
}

/// This client is sent what one with a right clock and an early list would be, but its clock is slow and its server passes on each list late.
#[tokio::test(start_paused = true)]
async fn one_server_that_echoes_a_slow_clock_does_not_pass_off_late_lists_as_fresh() {
    let (stage, behind) = (Stage::new(HOUR, 10..13), 2 * HOUR);
    stage.sleep_until(stage.top_of(102)).await;
    let true_time = stage.clone();
    let client = stage.client().clock(move || true_time.now() - behind);
    let client = client.only(url(10).parse().unwrap());
    let client = client.holding(stage.list(102, &[], 0..9)).build().unwrap();
    let following = tokio::spawn(client.clone().follow());
    for period in 103..107 {
        (stage.sleep_until(stage.top_of(period) - HOUR / 3 + behind)).await;
        let content = holding(&[&stage.list(period, &[], 0..9)]);
        stage.serve_behind(10..11, &content, NO_QUEUE, behind);
    }
    (stage.sleep_until(stage.top_of(106) + HOUR / 2 + behind)).await;
    following.abort();
    let in_use = client.directory().unwrap();
    assert_eq!((in_use.period(), in_use.is_stale()), (Period(106), true));
}

async fn lead_with_a_slow_clock(behind: Duration) -> Duration {
    let stage = Stage::new(HOUR, 10..13);
    let true_time = stage.clone();
    let client = stage.client().clock(move || true_time.now() - behind);
    lead_after_an_early_list(&stage, client).await
}

#[tokio::test(start_paused = true)]
async fn a_client_whose_clock_is_three_periods_slow_gives_up_the_time_of_a_list_that_was_signed_early()
 {
    let lead = lead_with_a_slow_clock(HOUR * 3).await;
    assert_eq!(lead, Duration::ZERO, "the false time has lasted");
}

#[tokio::test(start_paused = true)]
async fn control_one_whose_clock_is_a_period_slow_gives_it_up() {
    assert_eq!(lead_with_a_slow_clock(HOUR).await, Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_was_away_until_a_list_of_the_far_future_was_past_gets_the_true_one() {
    let stage = Stage::new(HOUR, 10..13);
    let client = slow_client(&stage, Duration::ZERO, 108);
    stage.sleep_until(stage.top_of(110)).await;
    publish(&stage, 110);
    let refresh = client.refresh().await.unwrap();
    assert_eq!(refresh.directory.period(), Period(110));
    assert_eq!((refresh.directory.is_stale(), refresh.clock), (false, None));
}

/// The liars echo the client's clock. Honest servers are within a period of it, or further off.
#[tokio::test(start_paused = true)]
async fn two_liars_do_not_take_the_proven_time_from_a_client_with_a_slow_clock() {
    for (fallbacks, liars) in [(10..13, 10..12), (0..0, AUTHORITY..AUTHORITY + 2)] {
        for behind in [HOUR * 3 / 4, HOUR * 2] {
            let stage = Stage::new(HOUR, fallbacks.clone());
            publish(&stage, 100);
            let old = holding(&[&stage.list(98, &[], 0..9)]);
            stage.serve_behind(liars.clone(), &old, NO_QUEUE, behind);
            let client = slow_client(&stage, behind, 100);
            let lag = stage.now().since(client.now());
            refresh(&client).await;
            assert_eq!(stage.now().since(client.now()), lag, "{behind:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_proven_time_that_is_true_costs_each_fallback_one_question_a_period_and_no_early_poll() {
    let stage = Stage::new(HOUR, 10..13);
    publish(&stage, 100);
    let following = tokio::spawn(slow_client(&stage, HOUR, 100).follow());
    sleep(HOUR * 9 / 10).await;
    following.abort();
    let mut asked = Vec::from_iter(stage.requests.lock().unwrap().iter().map(|it| it.0));
    asked.sort_unstable();
    assert_eq!(asked, [10, 11, 12]);
}

/// Its own clock would have it wait a day for the list that it holds, and then use that.
#[tokio::test(start_paused = true)]
async fn a_client_with_a_slow_clock_goes_back_only_to_the_witnesses_time_and_keeps_following() {
    for early in [102, 112] {
        let stage = Stage::new(HOUR, 10..13);
        publish(&stage, 100);
        let client = slow_client(&stage, 24 * HOUR, early);
        let following = tokio::spawn(client.clone().follow());
        for period in 101..105 {
            stage.sleep_until(stage.top_of(period) - HOUR / 2).await;
            let off = client.now().0.abs_diff(stage.now().0);
            assert!(off < 12_000, "{off} ms off after list {early}");
            publish(&stage, period);
        }
        stage.sleep_until(stage.top_of(104) + HOUR / 2).await;
        following.abort();
        assert_eq!(client.directory().unwrap().period(), Period(104));
    }
}

#[tokio::test(start_paused = true)]
async fn a_cache_does_not_give_a_client_with_a_slow_clock_a_list_of_the_far_future() {
    let stage = Stage::new(HOUR, 10..13);
    publish(&stage, 100);
    stage.serve(0..1, &holding(&[&stage.list(112, &[], 0..9)]), NO_QUEUE);
    let true_time = stage.clone();
    let client = stage.client().clock(move || true_time.now() - 24 * HOUR);
    let client = client.first_choice(url(0).parse().unwrap());
    let client = client.build().unwrap();
    refresh(&client).await;
    assert_eq!(client.newest_period(), Some(Period(100)));
}

/// The liars say that it is a day earlier, or only a little earlier than the false time.
#[tokio::test(start_paused = true)]
async fn two_liars_do_not_choose_the_time_that_replaces_a_false_one() {
    let fallbacks_and_liars = [
        (10..13, 10..11),
        (10..13, 10..12),
        (10..18, 10..12),
        (0..0, AUTHORITY..AUTHORITY + 2),
    ];
    for (fallbacks, liars) in fallbacks_and_liars {
        for claimed in [76, 101] {
            let stage = Stage::new(HOUR, fallbacks.clone());
            let content = holding(&[&stage.list(100, &[], 0..9)]);
            for servers in [fallbacks.clone(), AUTHORITY..AUTHORITY + 9] {
                stage.serve(servers, &content, NO_QUEUE);
            }
            for number in liars.clone() {
                let (time, content) = (stage.top_of(claimed), content.clone());
                stage.put(number, move |call| {
                    answer(call, number, time, content.clone(), NO_QUEUE)
                });
            }
            let client = slow_client(&stage, 24 * HOUR, 102);
            refresh(&client).await;
            let off = client.now().0.abs_diff(stage.now().0);
            assert!(off < 12_000, "{off} ms off: {liars:?} claim {claimed}");
        }
    }
}

/// The fallbacks have no keys, and the path answers for them with a time that is a day early.
#[tokio::test(start_paused = true)]
async fn the_path_does_not_choose_the_time_that_replaces_a_false_one() {
    let stage = Stage::with(HOUR, 10..18, |file| {
        (file.sealing_keys).retain(|name, _| (10..18).all(|it| *name != url(it)));
    });
    publish(&stage, 100);
    let time = std::time::UNIX_EPOCH + Duration::from_millis(stage.top_of(76).0);
    for number in 10..18 {
        let date = format!("date: {}\r\n", httpdate::fmt_http_date(time));
        stage.put(number, move |mut call| {
            let date = date.clone();
            async move { call.reply(204, &date, &[]).await }
        });
    }
    let client = slow_client(&stage, 24 * HOUR, 102);
    refresh(&client).await;
    assert!(client.now() + 12 * SECOND > stage.now());
}

/// As a relay's agent does, a client corrects its clock by the servers, and has followed them twelve periods ahead.
/// This is the list that it uses in period 104, if the clocks of the first of three fallbacks are off by these hours.
async fn period_in_use_beside_wrong_fallbacks<const N: usize>(
    hours_ahead: [i64; N],
) -> Option<Period> {
    let (stage, lead) = (Stage::new(HOUR, 10..13), Arc::new(Mutex::new(12 * HOUR)));
    let publish = |period| {
        publish(&stage, period);
        for (number, hours) in (10..).zip(hours_ahead) {
            let content = holding(&[&stage.list(period, &[], 0..9)]);
            let true_time = stage.clone();
            stage.put(number, move |call| {
                let time = Timestamp(true_time.now().0.saturating_add_signed(hours * 3_600_000));
                answer(call, number, time, content.clone(), NO_QUEUE)
            });
        }
    };
    publish(100);
    let (true_time, error) = (stage.clone(), lead.clone());
    let clock = move || true_time.now() + *error.lock().unwrap();
    let client = stage.client().clock(clock);
    let client = client.holding(stage.list(112, &[], 0..9)).build().unwrap();
    let following = tokio::spawn(client.clone().follow_with(move |result| {
        let evidence = result.map_or_else(|RefreshError::NoList(it)| it.clock, |it| it.clock);
        if let Some(WrongClock::Ahead(by)) = evidence {
            let mut lead = lead.lock().unwrap();
            *lead = lead.saturating_sub(by);
        }
    }));
    for period in 101..105 {
        stage.sleep_until(stage.top_of(period) - HOUR / 3).await;
        publish(period);
    }
    stage.sleep_until(stage.top_of(104) + HOUR / 2).await;
    following.abort();
    assert!(client.now() >= stage.top_of(104), "it was set back");
    client.directory().ok().map(|it| it.period())
}

#[tokio::test(start_paused = true)]
async fn a_client_whose_clock_followed_the_authorities_ahead_gets_the_true_list_after_a_voiding() {
    let in_use = period_in_use_beside_wrong_fallbacks([0, 0]).await;
    assert_eq!(in_use, Some(Period(104)));
}

/// Most of the servers that it hears bear out its fast clock.
#[tokio::test(start_paused = true)]
async fn two_fast_fallbacks_do_not_keep_such_a_client_on_a_void_list() {
    let in_use = period_in_use_beside_wrong_fallbacks([11, 11]).await;
    assert_eq!(in_use, Some(Period(104)), "the void list has lasted");
}

#[tokio::test(start_paused = true)]
async fn no_clocks_of_the_fallbacks_keep_such_a_client_on_a_void_list() {
    for hours in [
        [11, -6, 0],
        [-6, -6, 0],
        [12, 12, 0],
        [12, 12, 12],
        [30, 30, 0],
    ] {
        let in_use = period_in_use_beside_wrong_fallbacks(hours).await;
        assert_eq!(in_use, Some(Period(104)), "{hours:?}");
    }
}

/// Every fallback and two authorities echo a clock that is a day slow. The other authorities answer, or not.
#[tokio::test(start_paused = true)]
async fn no_number_of_fallbacks_sets_a_client_back() {
    for honest in [0, 1, 3, 7] {
        let stage = Stage::new(HOUR, 10..18);
        let content = holding(&[&stage.list(100, &[], 0..9)]);
        stage.serve(AUTHORITY + 2..AUTHORITY + 2 + honest, &content, NO_QUEUE);
        for liars in [10..18, AUTHORITY..AUTHORITY + 2] {
            stage.serve_behind(liars, &content, NO_QUEUE, 24 * HOUR);
        }
        let client = slow_client(&stage, 24 * HOUR, 100);
        refresh(&client).await;
        assert_eq!(client.newest_period(), Some(Period(100)), "{honest}");
    }
}

/// Its clock is twelve hours fast, and so are those of two of three fallbacks.
#[tokio::test(start_paused = true)]
async fn a_fast_clock_alone_is_brought_to_the_authorities_only_by_a_program_that_checks_it() {
    for checks in [false, true] {
        let stage = Stage::new(HOUR, 10..13);
        publish(&stage, 100);
        let true_time = stage.clone();
        let fast = move || true_time.now() + 12 * HOUR;
        for number in 10..12 {
            let (content, fast) = (holding(&[&stage.list(100, &[], 0..9)]), fast.clone());
            stage.put(number, move |call| {
                answer(call, number, fast(), content.clone(), NO_QUEUE)
            });
        }
        let client = stage.client().clock(fast);
        let client = if checks {
            client.checking_clock()
        } else {
            client
        };
        let RefreshError::NoList(error) = client.build().unwrap().refresh().await.unwrap_err();
        let is_ahead = matches!(error.clock, Some(WrongClock::Ahead(by)) if by > 11 * HOUR);
        let saw_authority = stage
            .dialled
            .lock()
            .unwrap()
            .iter()
            .any(|it| *it >= AUTHORITY);
        assert_eq!([is_ahead, error.clock_settled, saw_authority], [checks; 3]);
    }
}

/// The guard gives the same list of the far future at each refresh, and one fallback bears it out.
#[tokio::test(start_paused = true)]
async fn a_replayed_list_of_the_far_future_costs_each_authority_one_question_a_period() {
    let stage = Stage::new(HOUR, 10..13);
    publish(&stage, 100);
    stage.serve(0..1, &holding(&[&stage.list(112, &[], 0..9)]), NO_QUEUE);
    let (time, content) = (stage.top_of(112), holding(&[&stage.list(100, &[], 0..9)]));
    stage.put(10, move |call| {
        answer(call, 10, time, content.clone(), NO_QUEUE)
    });
    let client = stage.client().first_choice(url(0).parse().unwrap());
    let client = client.holding(stage.list(100, &[], 0..9)).build().unwrap();
    for _ in 0..5 {
        assert_eq!(refresh(&client).await.0, Some(100));
    }
    let requests = stage.requests.lock().unwrap();
    let count = |number| requests.iter().filter(|it| it.0 == number).count();
    assert_eq!((AUTHORITY..AUTHORITY + 9).map(count).max(), Some(1));
}

/// No list comes, and the fallbacks that lie say so with a time that is a day early.
#[tokio::test(start_paused = true)]
async fn servers_that_dispute_a_true_time_cost_each_authority_one_question_a_period() {
    let questions_to_one_authority = async |behind| {
        let stage = Stage::new(HOUR, 10..13);
        publish(&stage, 100);
        let content = holding(&[&stage.list(100, &[], 0..9)]);
        stage.serve_behind(10..12, &content, NO_QUEUE, behind);
        let client = slow_client(&stage, Duration::ZERO, 100);
        let three_periods = timeout(3 * HOUR, client.clone().follow());
        three_periods.await.unwrap_err();
        assert_eq!(client.now(), stage.now());
        let requests = stage.requests.lock().unwrap();
        let count = |number| requests.iter().filter(|it| it.0 == number).count();
        (AUTHORITY..AUTHORITY + 9).map(count).max().unwrap()
    };
    assert_eq!(questions_to_one_authority(Duration::ZERO).await, 0);
    let questions = questions_to_one_authority(24 * HOUR).await;
    assert!((1..=2).contains(&questions), "{questions} in two periods");
}

/// The list of period 100 proves only its cut, at which that of period 96 was still usable.
#[tokio::test(start_paused = true)]
async fn a_slow_clock_does_not_keep_an_expired_list_in_use_beside_the_current_one() {
    for (asks_one_server, reaches_authorities) in [(false, true), (false, false), (true, false)] {
        let stage = Stage::new(HOUR, 10..13);
        stage.sleep_until(stage.top_of(100) + HOUR / 2).await;
        match reaches_authorities {
            true => publish(&stage, 100),
            false => stage.serve(10..13, &holding(&[&stage.list(100, &[], 0..9)]), NO_QUEUE),
        }
        let true_time = stage.clone();
        let mut client = stage.client().clock(move || true_time.now() - 24 * HOUR);
        if asks_one_server {
            client = client.only(url(10).parse().unwrap());
        }
        let client = client.holding(stage.list(96, &[], 0..9)).build().unwrap();
        assert_eq!(
            refresh(&client).await.0,
            Some(100),
            "{asks_one_server}, {reaches_authorities}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn caches_that_give_a_late_time_do_not_end_the_use_of_a_good_list() {
    for (behind, reaches_authorities) in [(24 * HOUR, true), (Duration::ZERO, false)] {
        let stage = Stage::new(HOUR, 10..13);
        let cut = stage.test.network.schedule().cut(Period(101));
        stage.sleep_until(cut + SECOND).await;
        if reaches_authorities {
            publish(&stage, 101);
        }
        let next = stage.list(101, &[], 0..9);
        for number in 10..13 {
            let (late, content) = (stage.top_of(101) + HOUR / 2, holding(&[&next]));
            stage.put(number, move |call| {
                answer(call, number, late, content.clone(), NO_QUEUE)
            });
        }
        let client = slow_client(&stage, behind, 97);
        assert_eq!(refresh(&client).await.0, Some(97), "{behind:?}");
        assert_eq!(client.newest_period(), Some(Period(101)));
    }
}
