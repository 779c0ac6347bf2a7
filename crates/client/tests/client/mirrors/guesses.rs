//! A server that the user named may turn out to be a mirror, but the path can't make a sealed one so.
//!
//! Site A plays the path: it answers a sealed question with 404, and serves a mirror's files.

use lanternway_format::{PublicKey, Role};

use super::site::A_BY_ADDRESS;
use super::*;

const KEY: PublicKey = PublicKey([9; 32]);

/// The lists of these periods have a cache with a key at site A's address.
fn listed_in(periods: std::ops::Range<u64>) -> Scene {
    let scene = Scene::with(&[], |body| {
        if periods.contains(&body.period.0) {
            let profile = &mut body.entries[0].profile;
            (profile.role, profile.onion_key) = (Role::Cache, KEY);
            profile.ipv4 = Some(A_BY_ADDRESS.parse().unwrap());
        }
    });
    scene.publish(100);
    scene
}

fn assert_all_sealed(scene: &Scene) {
    let mut paths = scene.net.a.take_paths();
    paths.dedup();
    assert_eq!(paths, ["v1/sealed"]);
}

#[tokio::test(start_paused = true)]
async fn a_forged_404_unseals_no_server_whose_key_is_in_the_network_file() {
    for status in [403, 404] {
        let mut scene = listed_in(0..0);
        let genesis = scene.world.test.network.schedule().genesis;
        scene.world.test = TestNetwork::with(genesis, PERIOD, |file| {
            file.fallbacks = vec!["http://a.test:80".into()];
            file.sealing_keys = [(file.fallbacks[0].clone(), KEY)].into();
        });
        scene.net.a.state().for_missing = Some((status, "", ""));
        for held in [90, 98] {
            let client = scene.from(&["http://a.test"]).holding(scene.list(held));
            let _ = client.build().unwrap().refresh().await;
            assert_all_sealed(&scene);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_forged_404_unseals_no_server_whose_key_is_in_a_usable_list() {
    let scene = listed_in(85..107);
    refresh(scene.from(&[A_BY_ADDRESS]).holding(scene.list(98))).await;
    assert_all_sealed(&scene);
}

#[tokio::test(start_paused = true)]
async fn a_server_is_no_mirror_any_more_once_a_list_has_its_key() {
    let scene = listed_in(101..107);
    let client = scene.from(&[A_BY_ADDRESS]).build().unwrap();
    for period in 100..=101 {
        scene.world.sleep_until(scene.world.top_of(period)).await;
        scene.publish(period);
        assert_eq!(outcome(&client.refresh().await.unwrap()).0, period);
    }
    scene.net.a.take_paths();
    let _ = client.with_annex(&client.directory().unwrap(), None).await;
    assert_all_sealed(&scene);
    client.refresh().await.unwrap();
    assert_all_sealed(&scene);
}

/// The cache may really have made way for a mirror since.
#[tokio::test(start_paused = true)]
async fn a_server_whose_key_is_only_in_an_expired_list_is_asked_as_by_a_new_client() {
    let scene = listed_in(85..95);
    let mut seen = Vec::new();
    for held in [87, 94] {
        let got = refresh(scene.from(&[A_BY_ADDRESS]).holding(scene.list(held))).await;
        assert_eq!(outcome(&got), (100, Via::Snapshot));
        seen.push(scene.net.a.take_paths());
    }
    assert_eq!(seen[0], seen[1]);
}

#[tokio::test(start_paused = true)]
async fn a_client_that_holds_the_list_gets_its_annex_from_a_mirror_without_a_path() {
    let scene = listed_in(0..0);
    let client = scene.from(&["http://a.test"]).holding(scene.list(100));
    let client = client.build().unwrap();
    let whole = client.with_annex(&client.directory().unwrap(), None).await;
    assert_eq!(whole.unwrap().body(), scene.list(100).body());
}
