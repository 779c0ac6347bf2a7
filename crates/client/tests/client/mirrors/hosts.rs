//! A visit fails only when the mirror has no usable list, however it is hosted or copied.

use lanternway_format::Digest;

use super::*;

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn whatever_stands_for_a_missing_file_leads_to_the_index() {
    let html = "content-type: text/html\r\n";
    for reply in [
        (200, html, "<html>Welcome</html>"),
        (200, "", "Not found"),
        (302, "location: /\r\n", ""),
        (403, html, "<html>Forbidden</html>"),
        (400, "", ""),
    ] {
        let scene = Scene::new(&[]);
        scene.publish(99);
        scene.net.a.state().for_missing = Some(reply);
        assert_eq!(outcome(&refresh(scene.from(&[A])).await).0, 99);
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn a_proxy_that_keeps_a_damaged_file_costs_no_list_once_that_is_repaired() {
    for folder in ["v1/base", "v1/list"] {
        let scene = Scene::new(&[]);
        scene.publish(100);
        let files = scene.net.a.state().files.clone().into_iter();
        let damaged = (files.filter(|it| it.0.starts_with(folder)))
            .map(|(path, bytes)| (path, Some(bytes[..bytes.len() / 2].into())));
        scene.net.a.state().remembered = Some(damaged.collect());
        let client = scene.from(&[A]).build().unwrap();
        let got = client.refresh().await.unwrap();
        assert_eq!(outcome(&got), (100, Via::Snapshot));
        client.with_annex(&got.directory, None).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn an_index_that_comes_before_its_files_leaves_the_list_before() {
    for lacking in ["v1/list/100", "v1/base/100"] {
        let scene = Scene::new(&[]);
        scene.publish(98);
        scene.net.b.publish(&scene.history, 100, 100);
        let copied = scene.net.b.state().files.clone().into_iter();
        (scene.net.a.state().files).extend(copied.filter(|it| !it.0.starts_with(lacking)));
        assert_eq!(outcome(&refresh(scene.from(&[A])).await).0, 98);
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_index_from_a_proxy_that_ignores_queries_hides_no_list() {
    let scene = Scene::new(&[]);
    scene.publish(90);
    let index = scene.net.a.state().files.remove_entry("v1/newest.txt");
    scene.publish(99);
    scene.net.a.state().files.extend(index);
    scene.net.a.state().headers = Some(Box::new(|_| "age: 600\r\n".into()));
    assert_eq!(outcome(&refresh(scene.from(&[A])).await).0, 99);
}

#[tokio::test(start_paused = true)]
async fn a_recipe_from_a_host_with_another_snapshot_costs_no_list() {
    let scene = Scene::new(&[]);
    scene.publish(100);
    scene.net.b.publish(&scene.history, 95, 100);
    let others = scene.net.b.state().files.clone().into_iter();
    let recipes = others.filter(|it| it.0.starts_with("v1/list"));
    scene.net.a.state().remembered = Some(recipes.map(|it| (it.0, Some(it.1))).collect());
    assert_eq!(outcome(&refresh(scene.from(&[A])).await).0, 100);
}

/// Leaves two thirds of the whole list's snapshot in the state folder, and returns what all of it costs.
async fn break_off(scene: &Scene, client: Client) -> u64 {
    scene.publish(100);
    let whole = refresh(scene.from(&[A]).whole_lists()).await;
    let longest = scene
        .net
        .a
        .state()
        .files
        .iter()
        .filter(|it| it.0.starts_with("v1/base"))
        .map(|it| it.1.len())
        .max();
    scene.net.a.state().breaks_at = longest.map(|it| it * 2 / 3);
    client.refresh().await.unwrap_err();
    scene.net.a.state().breaks_at = None;
    whole.report.wire_bytes
}

#[tokio::test(start_paused = true)]
async fn a_damaged_start_in_the_state_folder_costs_only_a_download() {
    let (scene, state) = (Scene::new(&[]), tempfile::tempdir().unwrap());
    let client = || scene.from(&[A]).state_dir(state.path()).build().unwrap();
    break_off(&scene, client()).await;
    let path = state.path().join("partial");
    let mut kept = std::fs::read(&path).unwrap();
    *kept.last_mut().unwrap() ^= 1;
    std::fs::write(path, kept).unwrap();
    let got = client().refresh().await.unwrap();
    assert_eq!((outcome(&got).0, got.report.faults.len()), (100, 0));
}

#[tokio::test(start_paused = true)]
async fn the_map_that_comes_first_does_not_displace_the_start_of_a_whole_list() {
    let scene = Scene::with(&[], testing::prove_keys);
    let state = tempfile::tempdir().unwrap();
    let client = || scene.from(&[A]).whole_lists().state_dir(state.path());
    let whole_bytes = break_off(&scene, client().build().unwrap()).await;
    scene.net.a.take_paths();
    assert!(refresh(client()).await.report.wire_bytes < whole_bytes * 2 / 3);
    let paths = scene.net.a.take_paths();
    assert!(paths.iter().all(|it| !it.contains("map")), "{paths:?}");
}

#[tokio::test(start_paused = true)]
async fn with_every_server_blocked_the_annex_comes_from_the_network_files_mirror() {
    let mut scene = Scene::new(&[A]);
    scene.net.refuses = true;
    scene.publish(100);
    let top = scene.world.top_of(100);
    for client in [scene.client(), scene.client().holding(scene.list(100))] {
        let client = client.clock(move || top).build().unwrap();
        client.refresh().await.unwrap();
        let directory = client.refresh().await.unwrap().directory;
        client.with_annex(&directory, None).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn a_list_that_hardly_shrinks_comes_from_a_mirror() {
    let scene = Scene::new(&[]);
    let with_noise = |number: u32| {
        let noise = (0..90u8).flat_map(|part| Digest::of_value(&(number, part)).0);
        let word = String::from_iter(noise.map(|it| char::from(b'!' + it % 94)));
        let mut entry = entry(number);
        entry.extension = format!(" {word}").parse().unwrap();
        entry
    };
    let test = &scene.world.test;
    let list = test.sign(test.body(Period(100), None, (0..4000).map(with_noise).collect()));
    assert!(lanternway_codec::encode_lean(None, &list.to_lean()).len() > 8 << 20);
    scene.net.a.publish(&[list], 100, 100);
    scene.from(&[A]).build().unwrap().refresh().await.unwrap();
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn an_annex_may_be_longer_than_any_snapshot() {
    let scene = Scene::new(&[]);
    let with_contact = |number: u32| {
        let noise = (0..8u8).flat_map(|part| Digest::of_value(&(number, part)).0);
        let contact = String::from_iter(noise.map(|it| char::from(b'!' + it % 94)));
        let mut entry = entry(number);
        entry.profile.contact = Some(contact.parse().unwrap());
        entry
    };
    let test = &scene.world.test;
    let list = test.sign(test.body(Period(100), None, (0..36_000).map(with_contact).collect()));
    scene.net.a.publish(&[list], 100, 100);
    assert!(scene.net.a.state().files["v1/list/100/annex-new.bin"].len() > 8 << 20);
    let client = scene.from(&[A]).build().unwrap();
    let directory = client.refresh().await.unwrap().directory;
    client.with_annex(&directory, None).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_index_that_is_being_copied_costs_no_list() {
    let scene = Scene::new(&[]);
    scene.publish(99);
    (scene.net.a.state().files).insert("v1/newest.txt".into(), Vec::new());
    assert_eq!(outcome(&refresh(scene.from(&[A])).await).0, 99);
}

#[tokio::test(start_paused = true)]
async fn a_bug_that_one_mirror_sets_off_costs_only_that_mirror() {
    use lanternway_net::{Connecting, Endpoint, Transport};

    struct Buggy(Box<dyn Transport>);
    impl Transport for Buggy {
        fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
            assert_ne!(server.to_string(), "b.test:80", "a bug");
            self.0.connect(server)
        }
    }
    let scene = Scene::new(&[]);
    scene.publish(100);
    let from = |sources| {
        let buggy = Buggy(Box::new(scene.net.clone()));
        scene.from(sources).transport(buggy).build().unwrap()
    };
    let error = from(&[B]).refresh().await.unwrap_err();
    assert!(error.to_string().contains("a bug"), "{error}");
    assert_eq!(outcome(&from(&[B, A]).refresh().await.unwrap()).0, 100);
}
