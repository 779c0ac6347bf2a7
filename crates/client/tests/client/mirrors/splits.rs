//! A client whose list is not the one that a mirror's deltas start from.

use super::*;
use crate::mock::{Cache, Conduct};

fn evidence(client: &Client) -> Vec<(Period, bool)> {
    Vec::from_iter((client.splits().iter()).map(|it| (it.document.period(), it.is_confirmed)))
}

#[tokio::test(start_paused = true)]
async fn a_victim_keeps_its_list_though_the_snapshot_comes_only_after_a_restart() {
    for (held, is_withheld) in [(99, false), (98, false), (90, false), (98, true)] {
        let (scene, state) = (Scene::new(&[]), tempfile::tempdir().unwrap());
        let client = || scene.from(&[A]).state_dir(state.path());
        let twin = scene.world.document(held);
        drop(client().holding(twin.clone()).build().unwrap());
        scene.publish(100);
        if is_withheld {
            let files = scene.net.a.state().files.clone();
            (scene.net.a.state().files).retain(|path, _| !path.starts_with("v1/base"));
            assert_eq!(outcome(&refresh(client()).await), (held, Via::Unchanged));
            scene.net.a.state().files = files;
        }
        assert_eq!(outcome(&refresh(client()).await), (100, Via::Snapshot));
        let client = client().build().unwrap();
        assert_eq!(evidence(&client), [(Period(held), held == 99)]);
        assert_eq!(client.splits()[0].document.id(), twin.id());
    }
}

#[tokio::test(start_paused = true)]
async fn a_mirrors_claim_falls_to_a_delta_that_fits() {
    let scene = Scene::new(&[]);
    scene.publish(100);
    (scene.net.a.state().files).retain(|path, _| !path.starts_with("v1/base"));
    let (held, list) = (scene.world.document(98), scene.world.document(100));
    let content = crate::scripted::holding(&[&held, &list]);
    for number in 0..6 {
        (scene.net.links).put(number, Cache::new(&content, Conduct::Honest));
    }
    let client = scene.client().mirrors(mirror(A)).holding(held);
    let client = client.build().unwrap();
    assert_eq!(outcome(&client.refresh().await.unwrap()), (100, Via::Delta));
    assert!((scene.net.a.take_paths().iter()).any(|it| it.starts_with("v1/base")));
    assert_eq!(evidence(&client), []);
}
