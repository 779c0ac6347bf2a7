//! The state folder: what is stored before it is used, and what clients that share it see.

use lanternway_client::{Client, Family, Reach};
use lanternway_format::testing::entry;
use lanternway_format::{Entry, Flags};
use tokio::time::{Instant, sleep};

use crate::mock::{Cache, Conduct, Links, address};
use crate::scripted::*;
use crate::world::World;

#[tokio::test(start_paused = true)]
async fn setting_the_reach_does_not_wait_for_a_download() {
    for is_downloading in [false, true] {
        let stage = Stage::new(HOUR, 10..11);
        tell_endless_story(&stage, 10, 100, 0);
        let client = stage.client().build().unwrap();
        let following = is_downloading.then(|| tokio::spawn(client.clone().follow()));
        sleep(SECOND).await;
        let start = Instant::now();
        let reach = Reach::default().family(Family::Ipv6);
        client.set_reach(reach).await.unwrap();
        assert!(start.elapsed() < SECOND, "it took {:?}", start.elapsed());
        following.inspect(|task| task.abort());
    }
}

#[tokio::test(start_paused = true)]
async fn a_stale_list_on_one_servers_word_is_not_named_after_a_failed_write() {
    for write_fails in [false, true] {
        let (world, links) = (World::new((0..2).map(address)), Links::default());
        let state = tempfile::tempdir().unwrap();
        let start = || {
            let client = world.client().transport(links.clone());
            client.state_dir(state.path()).build().unwrap()
        };
        links.put(0, Cache::new(&world.up_to(97), Conduct::Honest));
        assert_eq!(refresh(&start()).await.0, Some(97));
        // A full disk, or a kill, leaves the same: the short file is written, and the long one isn't.
        if write_fails {
            std::fs::create_dir(state.path().join("document-100")).unwrap();
        }
        let caches = [0, 1].map(|it| links.put(it, Cache::new(&world.up_to(100), Conduct::Honest)));
        assert_eq!(refresh(&start()).await.0, Some(100));
        assert_eq!(refresh(&start()).await.0, Some(100));
        let named = caches.map(|cache| cache.periods_named()).concat();
        assert!(!named.contains(&97), "{named:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn guards_are_saved_again_when_the_system_has_emptied_the_state_folder() {
    for is_emptied in [false, true] {
        let (stage, state) = (Stage::new(HOUR, 10..11), tempfile::tempdir().unwrap());
        let relays = Vec::from_iter((0..300).map(guard));
        let [first, second] = [100, 101].map(|period| stage.list(period, &relays, 0..0));
        let start = || stage.client().state_dir(state.path().join("state"));
        let guards = |client: &Client| {
            let directory = client.directory().unwrap();
            Vec::from_iter(directory.guards().unwrap().map(|guard| guard.id))
        };
        stage.serve(10..11, &holding(&[&first]), NO_QUEUE);
        let client = start().build().unwrap();
        client.refresh().await.unwrap();
        if is_emptied {
            std::fs::remove_dir_all(state.path().join("state")).unwrap();
        }
        stage.sleep_until(stage.top_of(101)).await;
        stage.serve(10..11, &holding(&[&first, &second]), NO_QUEUE);
        assert!(client.refresh().await.unwrap().unsaved.is_none());
        assert_eq!(guards(&start().build().unwrap()), guards(&client));
    }
}

#[tokio::test(start_paused = true)]
async fn two_clients_that_share_a_folder_share_their_path_guards() {
    for start_together in [false, true] {
        let (stage, state) = (Stage::new(HOUR, 10..11), tempfile::tempdir().unwrap());
        let relays = Vec::from_iter((0..300).map(guard));
        stage.serve(
            10..11,
            &holding(&[&stage.list(100, &relays, 0..0)]),
            NO_QUEUE,
        );
        let start = || stage.client().state_dir(state.path()).build().unwrap();
        let guards = async |client: Client| {
            let directory = client.refresh().await.unwrap().directory;
            Vec::from_iter(directory.guards().unwrap().map(|guard| guard.id))
        };
        let early = start_together.then(start);
        let first = guards(start()).await;
        assert_eq!(guards(early.unwrap_or_else(start)).await, first);
    }
}

fn guard(number: u32) -> Entry {
    let flags = Flags::all() - Flags::EXIT - Flags::BAD_EXIT;
    Entry {
        flags,
        ..entry(number)
    }
}
