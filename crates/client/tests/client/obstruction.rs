//! Servers that try to keep a client from a list that honest ones have. In virtual time.

use std::sync::Arc;

use bytes::Bytes;
use lanternway_format::testing::entry;
use lanternway_format::{Body, Seat};
use tokio::time::{Instant, sleep};

use crate::mock::{Cache, Conduct, Links, address};
use crate::scripted::*;
use crate::world::{World, listing};

#[tokio::test(start_paused = true)]
async fn one_lying_guard_does_not_cost_a_client_its_place_in_an_honest_queue() {
    for lies in [false, true] {
        let stage = Stage::new(HOUR, 10..18);
        let caches = [0, 1, 2, 3].map(|number| cache(number, number != 3));
        let (old, new) = (
            stage.list(80, &caches, 0..9),
            stage.list(100, &caches, 0..600),
        );
        let content = holding(&[&old, &new]);
        stage.serve(0..3, &content, 20 * SECOND);
        stage.serve(10..18, &content, 20 * SECOND);
        // It promises the list at once, and then gives the one that the client has.
        let same: Bytes = lanternway_codec::encode_lean(Some(&old), &old).into();
        stage.put(3, move |mut call| {
            let same = same.clone();
            async move {
                if !lies {
                    return call.reply(204, "", &[]).await;
                }
                call.begin(200, &period_header(100), same.len()).await?;
                sleep(SECOND / 10).await;
                call.write(&same).await
            }
        });
        let (period, took) = refresh(&stage.client().holding(old).build().unwrap()).await;
        assert!(
            period == Some(100) && took < 60 * SECOND,
            "lies: {lies}; {period:?} after {took:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn two_lying_fallbacks_do_not_hide_the_usable_list_in_a_missed_period() {
    for liars in 0..=2 {
        let stage = Stage::new(HOUR, 10..18);
        stage.serve(10..18, &holding(&[&stage.list(99, &[], 0..600)]), NO_QUEUE);
        (10..10 + liars).for_each(|number| tell_endless_story(&stage, number, 100, 0));
        let (period, took) = refresh(&stage.client().build().unwrap()).await;
        assert!(
            period == Some(99) && took < 60 * SECOND,
            "{liars} liars: {period:?} after {took:?}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn one_lying_fallback_that_starts_quickly_does_not_hide_the_usable_list_for_minutes() {
    for at_once in [0, 1_390_000] {
        let stage = Stage::new(HOUR, 10..18);
        stage.serve(10..18, &holding(&[&stage.list(99, &[], 0..600)]), NO_QUEUE);
        tell_endless_story(&stage, 10, 100, at_once);
        let (period, took) = refresh(&stage.client().build().unwrap()).await;
        assert!(
            period == Some(99) && took < 60 * SECOND,
            "{at_once} bytes at once: {period:?} after {took:?}"
        );
    }
}

/// The download takes 32 kbit/s for the slowest link, and 16 KiB for a short delta.
#[tokio::test(start_paused = true)]
async fn one_guard_that_denies_the_list_does_not_cut_every_short_delta_off_on_a_slow_link() {
    for first in [Conduct::Busy, Conduct::Honest] {
        let world = World::new((10..18).map(address));
        let links = Links {
            downlink: Some((4000, Arc::new(Instant::now().into()))),
            ..Links::default()
        };
        let new = world.only(&listing(&world.test, 100, 0..700));
        assert!(
            (13_000..16_000).contains(&new(0).1.unwrap().len()),
            "{}",
            new(0).1.unwrap().len()
        );
        for number in (1..4).chain(10..18) {
            links.put(number, Cache::new(&new, Conduct::Honest));
        }
        links.put(0, Cache::new(&world.up_to(90), first));
        let client = world
            .client()
            .transport(links)
            .first_choice(address(0).into());
        let client = client
            .holding(listing(&world.test, 90, 0..4))
            .build()
            .unwrap();
        let (period, took) = refresh(&client).await;
        assert_eq!(period, Some(100), "{first:?}, after {took:?}");
    }
}

/// The honest servers are loaded, and take 3 s to answer. The limit on silence is 10 s.
#[tokio::test(start_paused = true)]
async fn one_prompt_denial_does_not_cut_slow_honest_answers_off() {
    for liars in [0, 1] {
        let stage = Stage::new(HOUR, 10..14);
        let [old, new] = [90, 100].map(|period| stage.list(period, &[], 0..9));
        for servers in [10..14, AUTHORITY..AUTHORITY + 9] {
            stage.serve(servers.clone(), &holding(&[&old, &new]), NO_QUEUE);
            stage.delay(servers, 3 * SECOND);
        }
        stage.serve(10..10 + liars, &holding(&[&old]), NO_QUEUE);
        let client = stage.client().holding(old).build().unwrap();
        let mut results = Vec::new();
        for _ in 0..10 {
            results.push(refresh(&client).await.0);
        }
        assert!(results.contains(&Some(100)), "{liars} liars: {results:?}");
    }
}

/// Every server has another key than it had in period 5, and the network file has the new ones.
#[tokio::test(start_paused = true)]
async fn the_keys_of_a_long_expired_list_do_not_overrule_a_newer_network_file() {
    for holds_old_list in [false, true] {
        let mut caches = Vec::from_iter((10..13).map(|number| cache(number, true)));
        let stage = Stage::with(HOUR, 10..13, |file| {
            for (number, cache) in (10..).zip(&caches) {
                let name = lanternway_format::NetworkFile::identity_name(&url(number));
                file.sealing_keys.insert(name, cache.profile.identity);
            }
        });
        let content = holding(&[&stage.list(100, &caches, 0..9)]);
        stage.serve(10..13, &content, NO_QUEUE);
        stage.serve(AUTHORITY..AUTHORITY + 9, &content, NO_QUEUE);

        let lost = key(999).public();
        (caches.iter_mut()).for_each(|cache| cache.profile.onion_key = lost);
        let mut old = Body::clone(stage.list(5, &caches, 0..9).body());
        old.sealing_keys = (0..9).map(|seat| (Seat(seat), lost)).collect();
        let client = match holds_old_list {
            true => stage.client().holding(stage.test.sign(old)),
            false => stage.client(),
        };
        let refresh = client.build().unwrap().refresh().await;
        let refresh = refresh.map(|it| it.directory.period().0);
        assert_eq!(refresh.map_err(|it| it.to_string()), Ok(100));
    }
}

/// Cache 10 has lost the key that the list held has for it, and the network file has none.
#[tokio::test(start_paused = true)]
async fn a_server_that_a_new_client_asks_in_plain_text_is_asked_so_once_the_list_has_expired() {
    // Without `only`, cache 10 is a fallback, or else just a guard.
    for (fallbacks, is_only) in [(0..0, true), (10..11, false), (0..0, false)] {
        for (held, is_mirror) in [(96, false), (96, true), (97, false)] {
            let stage = Stage::with(HOUR, fallbacks.clone(), |file| {
                file.sealing_keys.remove(&url(10));
            });
            let mut listed = [cache(10, true)];
            let content = holding(&[&stage.list(100, &listed, 0..9)]);
            let now = stage.now();
            stage.put(10, move |mut call| {
                let content = content.clone();
                async move {
                    match is_mirror && call.head.starts_with("POST") {
                        true => call.reply(405, "", &[]).await,
                        false => answer(call, 10, now, content, NO_QUEUE).await,
                    }
                }
            });
            listed[0].profile.onion_key = key(999).public();
            let client = stage.client().holding(stage.list(held, &listed, 0..9));
            let client = match is_only {
                true => client.only(crate::mock::address(10).into()),
                false => client,
            };
            let (period, _) = refresh(&client.build().unwrap()).await;
            let requests = stage.requests.lock().unwrap();
            let named = (requests.iter()).filter_map(|(_, head)| crate::mock::held(head));
            let expected = match (held, is_only || !fallbacks.is_empty()) {
                (96, true) => (Some(100), vec![0]),
                (96, false) => (None, vec![]),
                _ => (Some(97), vec![]),
            };
            let case = format!("{fallbacks:?}, {is_only}, {held}, {is_mirror}");
            assert_eq!((period, Vec::from_iter(named)), expected, "{case}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_server_with_a_key_in_the_network_file_is_never_asked_in_plain_text() {
    for is_only in [false, true] {
        let stage = Stage::new(HOUR, 10..11);
        for number in (10..11).chain(AUTHORITY..AUTHORITY + 9) {
            stage.put(
                number,
                |mut call| async move { call.reply(400, "", &[]).await },
            );
        }
        let client = (stage.client()).holding(stage.list(5, &[cache(10, true)], 0..9));
        let client = match is_only {
            true => client.only(crate::mock::address(10).into()),
            false => client,
        };
        assert_eq!(refresh(&client.build().unwrap()).await.0, None);
        let requests = stage.requests.lock().unwrap();
        assert!(!requests.is_empty() && requests.iter().all(|(_, it)| it.starts_with("POST")));
    }
}

/// The list has 8,000 relays with one long policy: 9 MB of text, in a snapshot of 400 kB.
#[tokio::test(start_paused = true)]
async fn a_client_with_no_list_believes_a_lone_witness_about_a_long_text() {
    let ports = Vec::from_iter((1..160).map(|number| (10_000 + 2 * number).to_string()));
    let policy = format!("accept:{}", ports.join(","));
    for witnesses in [2, 1] {
        let stage = Stage::new(HOUR, 10..18);
        let mut relays = Vec::from_iter((0..8000).map(entry));
        (relays.iter_mut()).for_each(|relay| relay.profile.policy = policy.parse().unwrap());
        let content = holding(&[&stage.list(100, &relays, 0..0)]);
        stage.serve(10..10 + witnesses, &content, NO_QUEUE);
        let refresh = stage.client().build().unwrap().refresh().await;
        let refresh = refresh.map(|it| it.directory.period().0);
        assert_eq!(refresh.map_err(|it| it.to_string()), Ok(100), "{witnesses}");
    }
}

/// Two guards deny the list at once, and every honest server takes 3 s to answer.
#[tokio::test(start_paused = true)]
async fn two_prompt_denials_do_not_cost_a_client_a_second_period() {
    let stage = Stage::new(HOUR, 10..14);
    let caches = [0, 1, 2, 3].map(|number| cache(number, true));
    let [old, new] = [98, 100].map(|period| stage.list(period, &caches, 0..9));
    stage.serve(0..2, &holding(&[&old]), NO_QUEUE);
    for servers in [2..4, 10..14] {
        stage.serve(servers.clone(), &holding(&[&old, &new]), NO_QUEUE);
        stage.delay(servers, 3 * SECOND);
    }
    let client = stage.client().holding(old).build().unwrap();
    assert_eq!(refresh(&client).await.0, Some(100));
}

/// The same, for a client that lacks only the newest list.
#[tokio::test(start_paused = true)]
async fn two_prompt_denials_do_not_cost_a_client_the_newest_list() {
    for lies in [false, true] {
        let stage = Stage::new(HOUR, 10..14);
        let caches = [0, 1, 2, 3].map(|number| cache(number, true));
        let [old, new] = [99, 100].map(|period| stage.list(period, &caches, 0..9));
        for servers in [0..4, 10..14] {
            stage.serve(servers.clone(), &holding(&[&old, &new]), NO_QUEUE);
            stage.delay(servers, 3 * SECOND);
        }
        if lies {
            stage.serve(0..2, &holding(&[&old]), NO_QUEUE);
        }
        let client = stage.client().holding(old).build().unwrap();
        let period = refresh(&client).await.0;
        assert!(
            !lies || period != Some(99),
            "two liars kept the client a period behind"
        );
        assert_eq!(period, Some(100));
    }
}

#[tokio::test(start_paused = true)]
async fn prompt_denials_do_not_keep_a_running_client_a_period_behind() {
    for liars in [1, 2] {
        let stage = Stage::new(HOUR, 10..18);
        let caches = [0, 1, 2, 3].map(|number| cache(number, true));
        let [old, new] = [100, 101].map(|period| stage.list(period, &caches, 0..9));
        for servers in [0..4, 10..18] {
            stage.serve(servers.clone(), &holding(&[&old, &new]), NO_QUEUE);
            stage.delay(servers, 3 * SECOND);
        }
        stage.serve(0..liars, &holding(&[&old]), NO_QUEUE);
        let client = stage.client().first_choice(address(0).into());
        let client = client.holding(old).build().unwrap();
        let following = tokio::spawn(client.clone().follow());
        stage.sleep_until(stage.top_of(101)).await;
        assert_eq!(client.directory().unwrap().period().0, 101, "{liars}");
        following.abort();
    }
}

#[tokio::test(start_paused = true)]
async fn the_usable_list_is_fetched_beside_an_endless_story() {
    let stage = Stage::new(HOUR, 10..18);
    stage.serve(10..18, &holding(&[&stage.list(99, &[], 0..600)]), NO_QUEUE);
    (10..12).for_each(|number| tell_endless_story(&stage, number, 100, 0));
    let client = stage.client().build().unwrap();
    let _still_reading = tokio::time::timeout(10 * SECOND, client.refresh()).await;
    assert_eq!(client.directory().unwrap().period().0, 99);
}

/// The snapshot takes over four periods to come, as it may on a slow link.
#[tokio::test(start_paused = true)]
async fn a_first_list_that_has_expired_on_its_way_is_brought_up_to_date() {
    let stage = Stage::new(12 * SECOND, 10..14);
    let [first, later] = [100, 104].map(|period| stage.list(period, &[], 0..600));
    stage.serve(10..14, &holding(&[&first]), 50 * SECOND);
    let client = stage.client().build().unwrap();
    let publish = async {
        sleep(49 * SECOND).await;
        stage.serve(10..14, &holding(&[&first, &later]), NO_QUEUE);
    };
    let ((period, took), ()) = tokio::join!(refresh(&client), publish);
    assert!(
        period == Some(104) && took < 55 * SECOND,
        "{period:?} after {took:?}"
    );
}

/// The snapshot comes two periods after it was asked for, though the machine hasn't slept.
#[tokio::test(start_paused = true)]
async fn a_slow_first_list_is_brought_up_to_date_by_a_delta() {
    let stage = Stage::new(12 * SECOND, 10..11);
    let [first, later] = [100, 102].map(|period| stage.list(period, &[], 0..600));
    stage.serve(10..11, &holding(&[&first]), 26 * SECOND);
    let client = stage.client().build().unwrap();
    let publish = async {
        sleep(26 * SECOND).await;
        stage.serve(10..11, &holding(&[&first, &later]), NO_QUEUE);
    };
    let (refresh, ()) = tokio::join!(client.refresh(), publish);
    let (refresh, snapshot) = (refresh.unwrap(), holding(&[&first])(0).1.unwrap());
    assert_eq!(refresh.directory.period().0, 102);
    let read = refresh.report.wire_bytes as usize;
    assert!(read < snapshot.len() * 3 / 2, "{read}");
}

/// To a client that slept with its connection open, the server's hanging up comes late.
#[tokio::test(start_paused = true)]
async fn an_only_server_that_hangs_up_late_is_asked_once_more() {
    for (delay_s, has_list) in [(0, false), (8, true)] {
        let stage = Stage::new(HOUR, 10..11);
        let (content, now) = (holding(&[&stage.list(100, &[], 0..9)]), stage.now());
        let is_first = std::sync::atomic::AtomicBool::new(true);
        stage.put(10, move |call| {
            let is_first = is_first.swap(false, std::sync::atomic::Ordering::Relaxed);
            let content = content.clone();
            async move {
                if is_first {
                    tokio::time::sleep(delay_s * SECOND).await;
                    return Ok(());
                }
                answer(call, 10, now, content, NO_QUEUE).await
            }
        });
        let client = stage.client().only(url(10).parse().unwrap());
        let (period, _) = refresh(&client.build().unwrap()).await;
        assert_eq!(period.is_some(), has_list, "{delay_s} s");
    }
}

/// Its timers end a long pause before it reads anything, so the server seems to have been silent.
#[tokio::test(start_paused = true)]
async fn an_only_server_that_was_silent_is_asked_once_more_only_after_the_clients_own_pause() {
    for (pause_s, has_list) in [(0, false), (30, true)] {
        let stage = Stage::new(HOUR, 10..11);
        let (content, now) = (holding(&[&stage.list(100, &[], 0..9)]), stage.now());
        let back_at = tokio::time::Instant::now() + 20 * SECOND;
        stage.put(10, move |call| {
            let content = content.clone();
            async move {
                if tokio::time::Instant::now() < back_at {
                    std::future::pending::<()>().await;
                }
                answer(call, 10, now, content, NO_QUEUE).await
            }
        });
        let client = stage.client().only(url(10).parse().unwrap());
        let pause = async {
            tokio::time::sleep(SECOND).await;
            tokio::time::advance(pause_s * SECOND).await;
        };
        let client = client.build().unwrap();
        let ((period, _), ()) = tokio::join!(refresh(&client), pause);
        assert_eq!(period.is_some(), has_list, "{pause_s} s");
    }
}
