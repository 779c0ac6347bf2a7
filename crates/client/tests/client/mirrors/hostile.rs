//! Mirrors that try to tell the clients of one bucket apart.

use std::ops::RangeInclusive;

use lanternway_format::{Digest, binary};

use super::*;

/// Its network, no snapshot, and its deltas.
type Recipe = (Digest, Option<()>, Vec<Vec<u8>>);

impl Scene {
    pub fn deltas(&self, path: &str) -> Vec<Vec<u8>> {
        let file = &self.net.a.state().files[path];
        let recipe: Recipe = binary::decode(&file[1..file.len() - size_of::<Digest>()]).unwrap();
        recipe.2
    }

    pub fn set_deltas(&self, path: &str, deltas: Vec<Vec<u8>>) {
        let recipe: Recipe = (self.world.test.network.id(), None, deltas);
        let mut file = binary::seal(&recipe);
        file.extend(Digest::of(&file).0);
        self.net.a.state().files.insert(path.into(), file);
    }

    /// The requests of two refreshes, which must be the same whichever of these lists is held.
    async fn seen_of_all(&self, bucket: RangeInclusive<u64>) -> Vec<String> {
        let mut seen = Vec::new();
        for held in bucket {
            let (client, top) = (
                self.from(&[A]).holding(self.list(held)),
                self.world.top_of(100),
            );
            let client = client.clock(move || top).build().unwrap();
            let _ = (client.refresh().await, client.refresh().await);
            seen.push(self.net.a.take_paths());
        }
        seen.dedup();
        assert_eq!(seen.len(), 1, "{seen:?}");
        seen.remove(0)
    }

    async fn is_refused_by_all(&self, bucket: RangeInclusive<u64>) -> bool {
        self.seen_of_all(bucket).await[1].ends_with("-new.bin")
    }
}

#[tokio::test(start_paused = true)]
async fn a_false_or_missing_delta_is_refused_by_the_whole_bucket() {
    let (scene, path) = (Scene::new(&[]), "v1/list/100/list-6.bin");
    scene.publish(100);
    assert!(!scene.is_refused_by_all(94..=96).await);
    let deltas = scene.deltas(path);
    for index in 0..deltas.len() {
        let mut spoilt = deltas.clone();
        *spoilt[index].last_mut().unwrap() ^= 1;
        for forged in [spoilt, deltas[index + 1..].into(), deltas[..index].into()] {
            scene.set_deltas(path, forged);
            assert!(scene.is_refused_by_all(94..=96).await, "{index}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_whole_list_among_maps_is_refused_by_the_whole_bucket() {
    let (scene, path) = (
        Scene::with(&[], testing::prove_keys),
        "v1/list/100/map-6.bin",
    );
    scene.publish(100);
    for whole in [None, Some(95)] {
        let held = |period| match scene.list(period).lean() {
            list if Some(period) == whole => list,
            list => list.to_map().unwrap(),
        };
        let delta = |from, to| lanternway_codec::encode_lean(Some(&held(from)), &held(to));
        let deltas = (94..100).flat_map(|it| [delta(it, it + 1), delta(it + 1, it)]);
        scene.set_deltas(path, deltas.collect());
        assert_eq!(scene.is_refused_by_all(94..=96).await, whole.is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn a_false_delta_to_a_stale_list_is_refused_by_its_holder_too() {
    let (scene, path) = (Scene::new(&[]), "v1/list/98/list-3.bin");
    scene.publish(98);
    let mut deltas = scene.deltas(path);
    *deltas.last_mut().unwrap().last_mut().unwrap() ^= 1;
    scene.set_deltas(path, deltas);
    assert!(scene.seen_of_all(97..=98).await[3].ends_with("-new.bin"));
}

#[tokio::test(start_paused = true)]
async fn a_bucket_stays_together_across_processes_while_lists_are_withheld() {
    let scene = Scene::new(&[]);
    let states = [97, 98].map(|held| (held, tempfile::tempdir().unwrap()));
    for (period, reach) in [(100, 3), (101, 6), (103, 6), (104, 12), (105, 12)] {
        scene.world.sleep_until(scene.world.top_of(period)).await;
        if period == 105 {
            scene.publish(period);
        }
        for (held, state) in &states {
            let client = scene.from(&[A]).holding(scene.list(*held));
            let _ = client
                .state_dir(state.path())
                .build()
                .unwrap()
                .refresh()
                .await;
            let asked = &scene.net.a.take_paths()[0];
            assert_eq!(*asked, format!("v1/list/{period}/list-{reach}.bin"));
        }
    }
    assert!(!states[0].1.path().join("bucket").exists());
}

#[tokio::test(start_paused = true)]
async fn a_client_with_another_list_of_its_period_gets_a_snapshot_in_its_next_process() {
    let scene = Scene::new(&[]);
    scene.publish(100);
    for (held, tries) in [(99, 1), (98, 2)] {
        let (twin, state) = (scene.world.document(held), tempfile::tempdir().unwrap());
        for left in (0..tries).rev() {
            let got = refresh(
                scene
                    .from(&[A])
                    .holding(twin.clone())
                    .state_dir(state.path()),
            )
            .await;
            assert_eq!(got.via == Via::Snapshot, left == 0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_annex_request_names_no_period_that_the_bucket_hides() {
    let scene = Scene::new(&[]);
    scene.publish(98);
    for (held, is_asked) in [
        (Some(97), false),
        (Some(98), false),
        (Some(99), true),
        (None, true),
    ] {
        let client = held
            .into_iter()
            .fold(scene.from(&[A]), |it, held| it.holding(scene.list(held)));
        let client = client.build().unwrap();
        let directory = client.refresh().await.unwrap().directory;
        let _ = client.with_annex(&directory, None).await;
        let paths = scene.net.a.take_paths();
        assert_eq!(
            paths.iter().any(|it| it.contains("annex")),
            is_asked,
            "{held:?}"
        );
    }
}
