//! A mirror that leaves the start of a false snapshot with a client, to know it again by where it goes on.

use std::path::Path;

use lanternway_format::{Digest, binary};

use super::*;

/// Has the recipe of period 100 name a false snapshot, whose replies break off after 1,000 bytes. Returns where a new
/// process asked for that from.
async fn probe(scene: &Scene, state: &Path, name: u8, length: usize) -> usize {
    let snapshot = (Period(90), Digest([name; 32]), length);
    let network = scene.world.test.network.id();
    let mut recipe = binary::seal(&(network, Some(snapshot), Vec::<Vec<u8>>::new()));
    recipe.extend(Digest::of(&recipe).0);
    let path = format!("v1/base/90-{}.bin", snapshot.1);
    {
        let site = &mut *scene.net.a.state();
        site.files.insert("v1/list/100/map-new.bin".into(), recipe);
        site.files.insert(path.clone(), vec![0; length]);
        (site.breaks_at, site.requests) = (Some(1000), Vec::new());
    }
    let client = scene.from(&[A]).state_dir(state).build().unwrap();
    client.refresh().await.unwrap_err();
    let site = scene.net.a.state();
    site.requests.iter().find(|it| it.0 == path).unwrap().1
}

#[tokio::test(start_paused = true)]
async fn a_start_is_shown_only_at_an_eighth_of_the_length_that_is_stated_then() {
    let (scene, state) = (Scene::new(&[]), tempfile::tempdir().unwrap());
    for (length, from) in [(8 * 777, 0), (8 * 777, 777), (8 * 900, 0)] {
        assert_eq!(probe(&scene, state.path(), 1, length).await, from);
    }
}

#[tokio::test(start_paused = true)]
async fn a_mirror_has_one_guess_at_which_start_a_client_has() {
    let (scene, state) = (Scene::new(&[]), tempfile::tempdir().unwrap());
    for (name, length) in [(1, 8 * 777), (2, 80_000), (1, 8 * 777)] {
        assert_eq!(probe(&scene, state.path(), name, length).await, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn no_start_outlasts_a_list_that_came_by_deltas() {
    for (source, period) in [(A, 100), (A, 99), (B, 100)] {
        let (scene, state) = (Scene::new(&[]), tempfile::tempdir().unwrap());
        probe(&scene, state.path(), 1, 8 * 777).await;
        assert!(state.path().join("partial").exists());
        scene.net.a.state().breaks_at = None;
        scene.publish(period);
        scene.net.b.publish(&scene.history, 90, period);
        let client = scene.from(&[source]).holding(scene.list(98));
        let got = refresh(client.state_dir(state.path())).await;
        assert_eq!(outcome(&got), (period, Via::Delta));
        assert!(!state.path().join("partial").exists(), "{source} {period}");
    }
}
