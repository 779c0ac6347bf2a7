//! Mirrors that are stale, half written or false.

use super::*;
use crate::mock::{Cache, Conduct};

#[tokio::test(start_paused = true)]
async fn a_stale_or_silent_source_hides_no_newer_list() {
    let scene = Scene::new(&[]);
    scene.publish(98);
    scene.net.b.publish(&scene.history, 95, 100);
    for (number, period) in [(0, 98), (1, 100)] {
        let content = scene.world.only(&scene.list(period));
        scene
            .net
            .links
            .put(number, Cache::new(&content, Conduct::Honest));
    }
    let [stale, fresh, silent] = [0, 1, 2].map(|it| address(it).to_string());
    let blocked = "http://blocked.test/lists/";
    for sources in [
        [A, B],
        [B, A],
        [blocked, B],
        [A, &fresh],
        [&stale, B],
        [&stale, &fresh],
        [&silent, &fresh],
    ] {
        let got = refresh(scene.from(&sources)).await;
        assert_eq!(got.directory.period(), Period(100), "{sources:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn one_stale_cache_that_a_censor_lets_through_keeps_no_client_from_the_mirrors() {
    let scene = Scene::new(&[A]);
    scene.publish(100);
    let content = scene.world.only(&scene.list(98));
    scene
        .net
        .links
        .put(0, Cache::new(&content, Conduct::Honest));
    assert_eq!(
        refresh(scene.client()).await.directory.period(),
        Period(100)
    );
}

#[tokio::test(start_paused = true)]
async fn a_stale_mirror_sets_no_client_back() {
    let scene = Scene::new(&[]);
    scene.net.a.publish(&[scene.list(97)], 97, 97);
    let got = refresh(scene.from(&[A]).holding(scene.list(98))).await;
    assert_eq!(outcome(&got), (98, Via::Unchanged));
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_mirror_costs_no_snapshot() {
    let scene = Scene::new(&[]);
    scene.publish(92);
    let error = scene
        .from(&[A])
        .build()
        .unwrap()
        .refresh()
        .await
        .unwrap_err();
    assert!(
        error.to_string().contains("has nothing after period 92"),
        "{error}"
    );
    assert_eq!(scene.net.a.take_paths().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_client_with_a_slow_clock_gets_the_list() {
    let scene = Scene::new(&[]);
    scene.publish(106);
    let client = scene.from(&[A]).build().unwrap();
    let error = client.refresh().await.unwrap_err().to_string();
    assert!(error.contains("clock is behind"), "{error}");
    assert_eq!(client.directory_after(None).await.period(), Period(106));
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn a_bad_file_is_named_with_its_fault_and_costs_no_list() {
    type Spoil = fn(&[u8]) -> Option<Vec<u8>>;
    let cases: [(Spoil, _); 5] = [
        (|_| None, "is missing (status 404)"),
        (
            |it| Some(it[..it.len() / 2].into()),
            "is cut short or damaged",
        ),
        (|_| Some(Vec::new()), "is cut short or damaged"),
        (|it| Some(vec![0; it.len()]), "is cut short or damaged"),
        (
            |_| Some(b"\n<!DOCTYPE html>Sign in".into()),
            "captive portal",
        ),
    ];
    for (spoil, cause) in cases {
        for folder in ["v1/base", "v1/list"] {
            let scene = Scene::new(&[]);
            scene.publish(100);
            let files = std::mem::take(&mut scene.net.a.state().files).into_iter();
            scene
                .net
                .a
                .state()
                .files
                .extend(files.filter_map(|(path, bytes)| {
                    let bytes = if path.starts_with(folder) {
                        spoil(&bytes)?
                    } else {
                        bytes
                    };
                    Some((path, bytes))
                }));
            let cold = scene.from(&[A]).build().unwrap();
            let error = cold.refresh().await.unwrap_err().to_string();
            assert!(error.contains(cause), "{error}");
            let warm = refresh(scene.from(&[A]).holding(scene.list(99))).await;
            assert_eq!(
                warm.directory.period().0,
                if folder == "v1/list" { 99 } else { 100 }
            );
            scene.publish(100);
            assert_eq!(
                outcome(&cold.refresh().await.unwrap()),
                (100, Via::Snapshot)
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn another_networks_mirror_is_named_as_such() {
    let scene = Scene::new(&[]);
    let other = TestNetwork::new(scene.world.top_of(50), PERIOD);
    let list = other.sign(other.body(Period(51), None, Vec::new()));
    scene.net.a.publish(&[list], 51, 51);
    let error = scene
        .from(&[A])
        .build()
        .unwrap()
        .refresh()
        .await
        .unwrap_err();
    assert!(error.to_string().contains("belongs to network"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn the_worst_mirror_draws_just_the_stated_number_of_requests() {
    let scene = Scene::new(&[]);
    (97..=106).for_each(|period| scene.net.a.publish(&[scene.list(period)], period, period));
    // Only the last that is tried has deltas, and they don't fit.
    scene.publish(106);
    (scene.net.a.state().files).retain(|path, _| !path.starts_with("v1/base"));
    scene.net.a.state().headers = Some(Box::new(|_| "age: 1\r\n".into()));
    let client = scene.from(&[A]).holding(scene.world.document(96));
    client.build().unwrap().refresh().await.unwrap_err();
    assert_eq!(scene.net.a.take_paths().len(), 72);
}

#[tokio::test(start_paused = true)]
async fn a_path_that_breaks_each_connection_only_slows_deltas_and_an_annex() {
    let scene = Scene::with(&[], |body| {
        for entry in body
            .entries
            .iter_mut()
            .skip(body.period.0 as usize % 20)
            .step_by(20)
        {
            entry.profile.onion_key.0 =
                lanternway_format::Digest::of_value(&(body.period, entry.id())).0;
        }
    });
    scene.publish(100);
    for name in ["list-3", "annex-new"] {
        let length = scene.net.a.state().files[&format!("v1/list/100/{name}.bin")].len();
        assert!(length > 6000, "{name}: {length}");
    }
    scene.net.a.state().breaks_after = Some(5000);
    let client = scene.from(&[A]).holding(scene.list(97)).build().unwrap();
    let got = client.refresh().await.unwrap();
    assert_eq!(outcome(&got), (100, Via::Delta));
    client.with_annex(&got.directory, None).await.unwrap();
}
