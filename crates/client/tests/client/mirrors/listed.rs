//! Fallbacks and mirrors that only the list names.

use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{Fallback, Period, PublicKey};

use super::{A, B, Scene, refresh};
use crate::mock::{Cache, Conduct, address};
use crate::world::{PERIOD, World, listing};

fn listed(texts: &[&str]) -> lanternway_format::Fallbacks {
    let parsed = texts.iter().map(|it| it.parse::<Fallback>().unwrap());
    parsed.map(|it| (it.url, it.keys)).collect()
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn a_client_that_has_fetched_once_recovers_at_a_listed_mirror_after_a_restart() {
    for proves_keys in [false, true] {
        let scene = Scene::with(&[B], |body| {
            body.fallbacks = listed(&[A]);
            if proves_keys {
                testing::prove_keys(body);
            }
        });
        let folder = tempfile::tempdir().unwrap();
        let client = || scene.client().state_dir(folder.path());
        scene.publish(100);
        assert!(client().build().unwrap().refresh().await.is_err());
        scene.net.b.publish(&scene.history, 90, 100);
        let running = client().build().unwrap();
        running.refresh().await.unwrap();
        assert_eq!(scene.net.a.state().connections, 0);
        scene.net.b.state().files.clear();

        scene.world.sleep_until(scene.world.top_of(101)).await;
        scene.publish(101);
        assert_eq!(
            running.refresh().await.unwrap().directory.period(),
            Period(101)
        );
        scene.world.sleep_until(scene.world.top_of(106)).await;
        scene.publish(106);
        assert!(
            client()
                .only_from([])
                .build()
                .unwrap()
                .refresh()
                .await
                .is_err()
        );
        assert_eq!(refresh(client()).await.directory.period(), Period(106));
    }
}

#[tokio::test(start_paused = true)]
async fn one_listed_fallback_is_found_among_twenty_blocked_ones_and_blocked_guards() {
    for is_silent in [false, true] {
        let (world, links) = (
            World::new((0..20).map(address)),
            crate::mock::Links::default(),
        );
        let mut body = listing(&world.test, 50, 20..30).body().as_ref().clone();
        body.fallbacks = listed(&[&format!("http://{}", address(99))]);
        let content = world.only(&world.document(100));
        links.put(99, Cache::new(&content, Conduct::Honest));
        for number in (0..30).filter(|_| is_silent) {
            links.put(number, Cache::new(&content, Conduct::Silent));
        }
        let got = refresh(
            world
                .client()
                .holding(world.test.sign(body))
                .transport(links),
        )
        .await;
        assert_eq!(got.report.source, Some(address(99).into()));
    }
}

#[test]
fn a_listed_key_replaces_the_files_and_a_private_address_is_ignored() {
    let (old, new) = (PublicKey([1; 32]), PublicKey([2; 32]));
    let genesis = lanternway_format::Timestamp::from_secs(60);
    let test = TestNetwork::with(genesis, PERIOD, |file| {
        file.test_network = false;
        file.fallbacks = vec!["http://A.test".into(), "http://b.test".into()];
        file.sealing_keys = file.fallbacks.iter().map(|it| (it.clone(), old)).collect();
    });
    let mut body = test.body(Period(1), None, Vec::new());
    let urls = [
        &format!("http://a.test={new}"),
        "http://b.test",
        "http://10.0.0.1",
        "https://[::1]/a",
    ];
    body.fallbacks = listed(&urls);
    let known = test.network.fallbacks_with(Some(&body));
    assert_eq!(
        Vec::from_iter(known.iter().map(|it| it.1.sealing)),
        [Some(new), Some(old)]
    );
    assert_eq!(test.network.mirrors_with(Some(&body)), []);
}
