//! The state folder: what is stored before it is used, and what clients that share it see.

use std::collections::HashSet;
use std::fs;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use lanternway_client::{Builder, Client, Family, Fingerprint, Period, Reach, Via};
use lanternway_files::checked;
use lanternway_format::testing::entry;
use lanternway_format::{Entry, Flags, Network, VoidPeriods, binary};
use tokio::time::{Instant, sleep};

use crate::mock::{Cache, Conduct, Content, Links, address};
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
            fs::create_dir(state.path().join("document-100")).unwrap();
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
            fs::remove_dir_all(state.path().join("state")).unwrap();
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

/// A save reads the clock after the folder, so the clock stands in for a pause in which the lock is lost.
#[test]
fn a_client_that_is_paused_in_a_save_takes_the_guards_that_another_stored_meanwhile() {
    let (stage, state) = (Stage::new(HOUR, 0..0), tempfile::tempdir().unwrap());
    let list = stage.list(100, &Vec::from_iter((0..300).map(guard)), 0..0);
    let start = || stage.client().state_dir(state.path()).holding(list.clone());
    let (other, first) = (Mutex::new(Some(start())), Arc::new(Mutex::new(Vec::new())));
    let (lock, time, drawn) = (state.path().join("lock"), stage.now(), first.clone());
    let pausing = move || {
        if let Some(other) = other.lock().unwrap().take_if(|_| lock.exists()) {
            fs::remove_file(&lock).unwrap();
            *drawn.lock().unwrap() = path_guards(&other.build().unwrap());
        }
        time
    };
    let paused = path_guards(&start().clock(pausing).build().unwrap());
    let first = first.lock().unwrap().clone();
    assert_eq!(path_guards(&start().build().unwrap()), first);
    assert_eq!(paused, first);
}

/// WebAssembly has no lock, so there two clients can spoil each other's tries several times in a row.
#[test]
fn a_save_that_is_overtaken_six_times_still_ends_well() {
    let stage = Stage::new(HOUR, 0..0);
    let list = stage.list(100, &Vec::from_iter((0..300).map(guard)), 0..0);
    let start = |state: &Path| stage.client().state_dir(state).holding(list.clone());
    let other_guards = Mutex::new(Vec::from_iter((0..6).map(|_| {
        let state = tempfile::tempdir().unwrap();
        path_guards(&start(state.path()).build().unwrap());
        fs::read(state.path().join("guards")).unwrap()
    })));
    let state = tempfile::tempdir().unwrap();
    let (folder, time) = (state.path().to_owned(), stage.now());
    let overtaking = move || {
        if fs::remove_file(folder.join("lock")).is_ok()
            && let Some(file) = other_guards.lock().unwrap().pop()
        {
            fs::write(folder.join("guards"), file).unwrap();
        }
        time
    };
    let client = start(state.path()).clock(overtaking).build().unwrap();
    assert!(client.unsaved().is_none(), "{:?}", client.unsaved());
    let restarted = start(state.path()).build().unwrap();
    assert_eq!(path_guards(&restarted), path_guards(&client));
}

#[tokio::test(start_paused = true)]
async fn a_client_that_wakes_after_months_keeps_the_directory_guards_that_another_drew() {
    let (stage, state) = (Stage::new(HOUR, 0..0), tempfile::tempdir().unwrap());
    let caches = Vec::from_iter((0..200).map(|it| cache(it, true)));
    let start = |period| {
        let client = stage.client().state_dir(state.path());
        (client.holding(stage.list(period, &caches, 0..0)).build()).unwrap()
    };
    let seen_by = async |client: Client| {
        stage.dialled.lock().unwrap().clear();
        let _ = client.refresh().await;
        let dialled = stage.dialled.lock().unwrap().clone();
        HashSet::<u16>::from_iter(dialled.into_iter().filter(|it| *it < AUTHORITY))
    };
    let sleeper = start(100);
    stage.sleep_until(stage.top_of(1601)).await;
    let guards = seen_by(start(1600)).await;
    assert_eq!(guards.len(), 4);
    assert_eq!(seen_by(sleeper).await, guards);
    assert_eq!(seen_by(start(1600)).await, guards);
}

pub fn guard(number: u32) -> Entry {
    let flags = Flags::all() - Flags::EXIT - Flags::BAD_EXIT;
    Entry {
        flags,
        ..entry(number)
    }
}

pub fn path_guards(client: &Client) -> Vec<Fingerprint> {
    let directory = client.directory().unwrap();
    Vec::from_iter(directory.guards().unwrap().map(|guard| guard.id))
}

/// The list is stale and most witnesses are silent, so the download goes on long after it has come.
#[tokio::test(start_paused = true)]
async fn a_list_and_its_guards_are_stored_before_a_program_gets_them() {
    let (stage, state) = (Stage::new(HOUR, 10..18), tempfile::tempdir().unwrap());
    let list = stage.list(99, &Vec::from_iter((0..300).map(guard)), 0..0);
    stage.serve(10..11, &holding(&[&list]), NO_QUEUE);
    for number in 11..18 {
        stage.put(number, |mut call| async move {
            sleep(HOUR).await;
            call.write(&[]).await
        });
    }
    let start = || stage.client().state_dir(state.path()).build().unwrap();
    let first = start();
    let following = tokio::spawn(
        first
            .clone()
            .follow_with(|_| panic!("the download has ended")),
    );
    first.directory_after(None).await;
    following.abort();
    let second = start();
    assert!(following.await.unwrap_err().is_cancelled());
    assert_eq!(second.newest_period(), Some(Period(99)));
    assert_eq!(path_guards(&second), path_guards(&first));
}

#[test]
fn guards_drawn_from_a_shipped_list_are_stored_without_a_refresh() {
    let (stage, state) = (Stage::new(HOUR, 0..0), tempfile::tempdir().unwrap());
    let list = stage.list(100, &Vec::from_iter((0..300).map(guard)), 0..0);
    let start = || stage.client().state_dir(state.path()).holding(list.clone());
    let [first, second] = [(); 2].map(|()| path_guards(&start().build().unwrap()));
    assert_eq!(first, second);
}

#[tokio::test(start_paused = true)]
async fn two_clients_that_share_a_folder_are_seen_by_the_same_directory_guards() {
    let (stage, state) = (Stage::new(HOUR, 0..0), tempfile::tempdir().unwrap());
    let list = stage.list(
        99,
        &Vec::from_iter((0..200).map(|it| cache(it, true))),
        0..0,
    );
    let start = || stage.client().state_dir(state.path()).holding(list.clone());
    for client in [(); 2].map(|()| start().build().unwrap()) {
        client.refresh().await.unwrap();
    }
    let mut seen = HashSet::<u16>::from_iter(stage.dialled.lock().unwrap().clone());
    seen.retain(|number| *number < AUTHORITY);
    assert_eq!(seen.len(), 4, "{seen:?}");
}

#[tokio::test(start_paused = true)]
async fn guards_that_could_not_be_read_at_the_start_are_not_overwritten() {
    let (stage, state) = (Stage::new(HOUR, 0..0), tempfile::tempdir().unwrap());
    let list = stage.list(100, &Vec::from_iter((0..300).map(guard)), 0..0);
    let start = || stage.client().state_dir(state.path()).holding(list.clone());
    let drawn = path_guards(&start().build().unwrap());
    let (file, away) = (state.path().join("guards"), state.path().join("away"));
    // Permissions don't stop root, but a folder in the file's place does.
    fs::rename(&file, &away).unwrap();
    fs::create_dir(&file).unwrap();
    let client = start().build().unwrap();
    assert!(client.refresh().await.unwrap().unsaved.is_some());
    fs::remove_dir(&file).unwrap();
    fs::rename(&away, &file).unwrap();
    assert!(client.refresh().await.unwrap().unsaved.is_none());
    assert_eq!(path_guards(&client), drawn);
}

/// The layout of release 0.3: the directory guards in four fields, the path guards, and the base.
#[test]
fn the_guards_of_release_0_3_are_kept_and_stay_readable_to_it() {
    type Layout = (
        Vec<()>,
        Vec<()>,
        u32,
        Option<u32>,
        Vec<(Fingerprint, u64)>,
        u8,
    );
    let (stage, state) = (Stage::new(HOUR, 0..0), tempfile::tempdir().unwrap());
    let (relays, file) = (
        Vec::from_iter((0..300).map(guard)),
        state.path().join("guards"),
    );
    let kept = Vec::from_iter(relays[..10].iter().map(|relay| (relay.id(), 3000)));
    let old: Layout = (vec![], vec![], 0, None, kept.clone(), 0);
    checked::write(&file, &binary::encode(&old)).unwrap();
    let client = stage.client().state_dir(state.path());
    let client = client
        .holding(stage.list(100, &relays, 0..0))
        .build()
        .unwrap();
    assert_eq!(path_guards(&client), [0, 1, 2].map(|it| kept[it].0));
    let new: Layout = binary::decode(&checked::read(&file, 1 << 20).unwrap()).unwrap();
    assert_eq!((&new.4[..10], new.4.len()), (&kept[..], 16));
}

#[test]
fn guards_that_were_out_of_reach_take_no_place_when_they_leave() {
    let on_port = |port| {
        move |number| {
            let mut relay = guard(number);
            relay.profile.ipv4.as_mut().unwrap().set_port(port);
            relay
        }
    };
    let (old, new) = ((0..16).map(on_port(9001)), (16..22).map(on_port(443)));
    let (both, left) = (Vec::from_iter(old.chain(new.clone())), Vec::from_iter(new));
    // Release 0.3 stored no addresses.
    for (is_drawn_first, are_addresses_stored) in [(true, true), (false, true), (true, false)] {
        let (stage, state) = (Stage::new(HOUR, 0..0), tempfile::tempdir().unwrap());
        let guards_on = |port, list| {
            let client = stage.client().state_dir(state.path()).holding(list);
            path_guards(
                &client
                    .reach(Reach::default().ports([port]))
                    .build()
                    .unwrap(),
            )
        };
        guards_on(9001, stage.list(99, &both, 0..0));
        let before = is_drawn_first.then(|| guards_on(443, stage.list(99, &both, 0..0)));
        if !are_addresses_stored {
            fs::remove_file(state.path().join("guard-addresses")).unwrap();
        }
        let after = guards_on(443, stage.list(100, &left, 0..0));
        assert!(after.len() == 3 && before.is_none_or(|before| before == after));
    }
}

/// The last quarter of period 100. Servers give list 101 to a client that holds list 100.
async fn near_the_top() -> Stage {
    let stage = Stage::new(HOUR, 10..14);
    let in_use = stage.list(100, &[], 0..9);
    let next = stage.test.body(Period(101), Some(&in_use), vec![entry(0)]);
    let (ahead, cold) = (
        holding(&[&in_use, &stage.test.sign(next)]),
        holding(&[&in_use]),
    );
    let content: Content = Arc::new(move |held| if held < 100 { cold(held) } else { ahead(held) });
    stage.serve(10..14, &content, NO_QUEUE);
    stage.sleep_until(stage.top_of(101) - HOUR / 3).await;
    stage
}

async fn fetch_ahead(stage: &Stage, state: &Path) {
    let client = stage.client().state_dir(state).build().unwrap();
    let following = tokio::spawn(client.clone().follow());
    while client.newest_period() < Some(Period(101)) {
        sleep(SECOND).await;
    }
    following.abort();
}

#[tokio::test(start_paused = true)]
async fn a_client_that_holds_only_the_next_list_fetches_the_one_in_use() {
    for follows in [false, true] {
        let (stage, state) = (near_the_top().await, tempfile::tempdir().unwrap());
        fetch_ahead(&stage, state.path()).await;
        fs::write(state.path().join("document-100"), "damaged").unwrap();
        let client = stage.client().state_dir(state.path()).build().unwrap();
        let following = follows.then(|| tokio::spawn(client.clone().follow()));
        if !follows {
            client.refresh().await.unwrap();
        }
        assert_eq!(client.directory_after(None).await.period(), Period(100));
        assert_eq!(client.newest_period(), Some(Period(101)));
        following.inspect(|task| task.abort());
    }
}

#[tokio::test(start_paused = true)]
async fn a_list_that_had_expired_by_a_fast_clock_does_not_hide_the_one_in_use() {
    let (stage, state) = (near_the_top().await, tempfile::tempdir().unwrap());
    let start = |ahead| {
        let time = stage.clone();
        let client = stage.client().clock(move || time.now() + ahead);
        client.state_dir(state.path()).build().unwrap()
    };
    for _ in 0..2 {
        assert_eq!(refresh(&start(24 * HOUR)).await.0, None);
    }
    let client = start(Duration::ZERO);
    assert_eq!(client.newest_period(), Some(Period(101)));
    assert_eq!(refresh(&client).await.0, Some(100));
}

#[tokio::test(start_paused = true)]
async fn the_list_before_one_that_has_been_in_use_is_not_fetched_again() {
    let (stage, state) = (near_the_top().await, tempfile::tempdir().unwrap());
    fetch_ahead(&stage, state.path()).await;
    let top = stage.top_of(101);
    let early = stage.client().state_dir(state.path()).clock(move || top);
    assert_eq!(
        early.build().unwrap().directory().unwrap().period(),
        Period(101)
    );
    let client = stage.client().state_dir(state.path()).build().unwrap();
    let refusal = client.refresh().await.unwrap_err().to_string();
    // The servers agree with the clock, so it isn't blamed.
    assert!(
        refusal.contains("not valid yet") && !refusal.contains("behind"),
        "{refusal}"
    );
}

#[test]
fn a_list_that_is_kept_as_a_base_does_not_come_back_when_the_clock_is_set_back() {
    let (stage, state) = (Stage::new(HOUR, 0..0), tempfile::tempdir().unwrap());
    for period in [97, 99] {
        let file = state.path().join(format!("document-{period}"));
        fs::write(file, stage.list(period, &[], 0..9).text()).unwrap();
    }
    // No guards, and list 97 as the base.
    checked::write(&state.path().join("guards"), &[0, 0, 0, 0, 0, 1, 1, 97]).unwrap();
    let slow = stage.top_of(98);
    let client = stage.client().state_dir(state.path()).clock(move || slow);
    assert!(client.build().unwrap().directory().is_err());
}

/// Cache 0 gives the stale list 97 to a client that reaches no other. Returns whether the next run,
/// after `meanwhile`, names that period.
async fn names_the_stale_list(meanwhile: impl AsyncFnOnce(&Path, Builder)) -> bool {
    let (world, links) = (World::new((0..2).map(address)), Links::default());
    let state = tempfile::tempdir().unwrap();
    let start = || (world.client().transport(links.clone())).state_dir(state.path());
    links.put(0, Cache::new(&world.up_to(97), Conduct::Honest));
    assert_eq!(refresh(&start().build().unwrap()).await.0, Some(97));
    meanwhile(state.path(), start()).await;
    let caches = [0, 1].map(|it| links.put(it, Cache::new(&world.up_to(100), Conduct::Honest)));
    assert_eq!(refresh(&start().build().unwrap()).await.0, Some(100));
    (caches.iter()).any(|cache| cache.periods_named().contains(&97))
}

#[tokio::test(start_paused = true)]
async fn a_named_server_confirms_a_stale_list_only_if_it_answers() {
    for (server, confirms) in [(9, false), (0, true)] {
        let ask = async |_: &Path, client: Builder| {
            refresh(&client.only(address(server).into()).build().unwrap()).await;
        };
        assert_eq!(names_the_stale_list(ask).await, confirms);
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_guards_do_not_confirm_a_stale_list() {
    let damage = async |state: &Path, client: Builder| {
        fs::write(state.join("guards"), "damaged").unwrap();
        client.build().unwrap();
    };
    assert!(!names_the_stale_list(damage).await);
}

/// As the child of a host that forked during a save does, or a paused client.
#[test]
#[ignore = "long"]
fn whoever_keeps_the_folders_lock_holds_up_only_one_save() {
    let (world, state) = (
        World::new((0..2).map(address)),
        tempfile::tempdir().unwrap(),
    );
    let path = state.path().join("lock");
    let kept = fs::File::create(&path).unwrap();
    kept.lock().unwrap();
    world.client().state_dir(state.path()).build().unwrap();
    fs::File::open(&path).unwrap().try_lock().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_list_that_a_dormant_client_has_used_is_not_left_for_the_one_before() {
    let (stage, state) = (Stage::new(HOUR, 0..0), tempfile::tempdir().unwrap());
    let start = || stage.client().state_dir(state.path());
    let holding = |period| start().holding(stage.list(period, &[], 0..9)).build();
    stage.sleep_until(stage.top_of(101) - 6 * SECOND).await;
    let (before, _) = (stage.now(), holding(100).unwrap());
    let client = holding(101).unwrap();
    client.set_dormant(true);
    assert_eq!(client.directory().unwrap().period(), Period(100));
    stage.sleep_until(stage.top_of(101)).await;
    assert_eq!(client.directory().unwrap().period(), Period(101));

    let set_back = start().clock(move || before).build().unwrap();
    assert_eq!(set_back.directory().ok().map(|it| it.period()), None);
}

#[tokio::test(start_paused = true)]
async fn a_void_or_damaged_list_of_the_future_does_not_keep_an_old_period_named() {
    for is_void in [true, false] {
        let (mut stage, state) = (Stage::new(HOUR, 10..11), tempfile::tempdir().unwrap());
        let future = stage.list(900, &[], 0..9);
        if is_void {
            let (mut file, first) = (stage.test.network.file().clone(), Period(900));
            file.void.push(VoidPeriods { first, last: first });
            stage.test.network = Arc::new(Network::new(file).unwrap());
        }
        let text = &future.text()[usize::from(!is_void)..];
        fs::write(state.path().join("document-900"), text).unwrap();
        let fetch = async || {
            let client = stage.client().state_dir(state.path()).build().unwrap();
            client.refresh().await.unwrap().via
        };
        // The first is stale, on one server's word.
        let lists = [99, 100, 101].map(|period| stage.list(period, &[], 0..9));
        for list in &lists[..2] {
            stage.serve(10..11, &holding(&[list]), NO_QUEUE);
            assert_eq!(fetch().await, Via::Snapshot);
        }
        stage.sleep_until(stage.top_of(101)).await;
        stage.serve(10..11, &holding(&[&lists[1], &lists[2]]), NO_QUEUE);
        assert_eq!(fetch().await, Via::Delta, "{is_void}");
        assert_eq!(state.path().join("document-900").exists(), !is_void);
    }
}
