//! A state folder whose disk stalls, or whose lock another client keeps.

use std::fs;
use std::path::{Path, PathBuf};

use lanternway_client::Period;

use crate::scripted::*;
use crate::state::{guard, path_guards};

#[tokio::test(start_paused = true)]
async fn a_state_folder_that_stalls_does_not_keep_the_next_list_from_use() {
    let (stage, state) = (Stage::new(HOUR, 0..0), tempfile::tempdir().unwrap());
    let start = || stage.client().state_dir(state.path());
    let holding = |period| start().holding(stage.list(period, &[], 0..9)).build();
    stage.sleep_until(stage.top_of(101) - 6 * SECOND).await;
    let client = [100, 101].map(|period| holding(period).unwrap())[1].clone();
    let guards = stall(state.path());
    stage.sleep_until(stage.top_of(101)).await;
    assert_eq!(client.directory().unwrap().period(), Period(101));
    // This blocks unless the save is still waiting, and then lets it end.
    fs::write(guards, "").unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_state_folder_that_stalls_does_not_keep_a_later_list_from_use() {
    let (stage, state) = (Stage::new(HOUR, 10..11), tempfile::tempdir().unwrap());
    stage.serve(10..11, &holding(&[&stage.list(100, &[], 0..9)]), NO_QUEUE);
    let client = stage.client().state_dir(state.path());
    let client = client.holding(stage.list(99, &[], 0..9)).build().unwrap();
    let guards = stall(state.path());
    let following = tokio::spawn(client.clone().follow());
    pass_ten_minutes().await;
    let during_the_stall = client.directory().unwrap().period();
    fs::write(guards, "").unwrap();
    let afterwards = client.directory_after(Some(Period(99))).await.period();
    following.abort();
    assert_eq!(afterwards, Period(100));
    assert_eq!(
        during_the_stall, afterwards,
        "no list came into use during the stall"
    );
}

/// A known issue: to wait for the disk would fail the test above.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a kill would set the app back")]
async fn a_list_is_stored_before_the_app_gets_it_though_the_disk_stalls() {
    let (stage, state) = (Stage::new(HOUR, 10..11), tempfile::tempdir().unwrap());
    stage.serve(10..11, &holding(&[&stage.list(100, &[], 0..9)]), NO_QUEUE);
    let client = stage.client().state_dir(state.path());
    let client = client.holding(stage.list(99, &[], 0..9)).build().unwrap();
    let guards = stall(state.path());
    let following = tokio::spawn(client.clone().follow());
    pass_ten_minutes().await;
    let given = client.directory().unwrap().period();
    let after_a_kill = tempfile::tempdir().unwrap();
    for file in fs::read_dir(state.path()).unwrap().flatten() {
        if file.path().is_file() {
            fs::copy(file.path(), after_a_kill.path().join(file.file_name())).unwrap();
        }
    }
    fs::write(guards, "").unwrap();
    following.abort();
    let next = stage.client().state_dir(after_a_kill.path()).build();
    let stored = next.unwrap().newest_period().unwrap();
    assert_eq!(stored, given, "a kill would set the app back");
}

#[tokio::test(start_paused = true)]
async fn a_stall_brings_no_guard_into_use_that_is_not_stored_and_its_end_sets_nothing_back() {
    let (stage, state) = (Stage::new(HOUR, 10..11), tempfile::tempdir().unwrap());
    let relays = Vec::from_iter((0..300).map(guard));
    stage.serve(
        10..11,
        &holding(&[&stage.list(100, &relays, 0..0)]),
        NO_QUEUE,
    );
    let start = || stage.client().state_dir(state.path());
    let client = start().holding(stage.list(99, &relays[..1], 0..0));
    let client = client.build().unwrap();
    let guards = stall(state.path());
    let refresher = client.clone();
    let refresh = tokio::spawn(async move { refresher.refresh().await });
    pass_ten_minutes().await;
    let during_the_stall = (refresh.is_finished(), path_guards(&client));
    fs::write(guards, "").unwrap();
    assert_eq!(during_the_stall, (true, vec![relays[0].id()]));
    let refresh = refresh.await.unwrap().unwrap();
    assert_eq!(refresh.directory.period(), Period(100));
    assert_eq!(
        refresh.unsaved.unwrap().cause,
        "its disk has taken over 4 s"
    );

    client.flush().await.unwrap();
    let restarted = start().build().unwrap();
    assert_eq!(restarted.newest_period(), Some(Period(100)));
    assert_eq!(client.newest_period(), Some(Period(100)));
    assert_eq!(path_guards(&restarted), path_guards(&client));
    assert_eq!(path_guards(&client).len(), 3);
    assert!(client.refresh().await.unwrap().unsaved.is_none());
}

#[tokio::test(start_paused = true)]
async fn a_save_that_ends_late_does_not_bring_its_list_back() {
    let (stage, state) = (Stage::new(HOUR, 10..11), tempfile::tempdir().unwrap());
    let lists = [99, 100, 101].map(|period| stage.list(period, &[], 0..9));
    let client = stage.client().state_dir(state.path());
    let client = client.holding(lists[0].clone()).build().unwrap();
    let base = stall_at(state.path().join("document-99"));
    let refresh_to = async |index: usize| {
        let list = &lists[index];
        tokio::time::advance(stage.top_of(list.period().0).since(stage.now())).await;
        stage.serve(10..11, &holding(&[list]), NO_QUEUE);
        let refresher = client.clone();
        tokio::spawn(async move { refresher.refresh().await });
        pass_ten_minutes().await;
    };
    refresh_to(1).await;
    // Saves run in real time. This ends once that of list 100 has come to its base.
    let late_save = tokio::task::spawn_blocking(|| fs::File::create(base).unwrap());
    let late_save = late_save.await.unwrap();
    refresh_to(2).await;
    let guards = stall(state.path());
    drop(late_save);
    // This blocks until the save of list 100 has ended, and the next has begun.
    let next_save = fs::File::create(guards).unwrap();
    assert_eq!(client.newest_period(), Some(Period(101)));
    drop(next_save);
    client.flush().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_client_with_no_list_and_no_guard_waits_for_the_limit_and_then_draws_none() {
    let (stage, state) = (Stage::new(HOUR, 10..11), tempfile::tempdir().unwrap());
    let list = stage.list(100, &Vec::from_iter((0..300).map(guard)), 0..0);
    stage.serve(10..11, &holding(&[&list]), NO_QUEUE);
    let client = stage.client().state_dir(state.path()).build().unwrap();
    let guards = stall(state.path());
    let refresher = client.clone();
    let refresh = tokio::spawn(async move { refresher.refresh().await });
    pass(19).await;
    let has_waited = !refresh.is_finished();
    let flusher = client.clone();
    let flush = tokio::spawn(async move { flusher.flush().await });
    pass(21).await;
    let have_ended = refresh.is_finished() && flush.is_finished();
    fs::write(guards, "").unwrap();
    assert!(has_waited && have_ended);
    let refresh = refresh.await.unwrap().unwrap();
    assert!(refresh.unsaved.is_some() && refresh.directory.guards().unwrap().count() == 0);
    let stall = flush.await.unwrap().unwrap_err();
    assert_eq!(stall.cause, "its disk has taken over 20 s");
    client.flush().await.unwrap();
    assert!(client.unsaved().is_none() && path_guards(&client).len() == 3);
}

#[tokio::test(start_paused = true)]
async fn a_pause_of_the_program_fails_no_flush() {
    let (stage, state) = (Stage::new(HOUR, 0..0), tempfile::tempdir().unwrap());
    let client = stage.client().state_dir(state.path());
    let client = client.holding(stage.list(99, &[], 0..9)).build().unwrap();
    let guards = stall(state.path());
    let flush = tokio::spawn(async move { client.flush().await });
    pass(1).await;
    tokio::time::advance(60 * SECOND).await;
    pass(1).await;
    let gave_up = flush.is_finished();
    fs::write(guards, "").unwrap();
    assert!(!gave_up);
    flush.await.unwrap().unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_switch_is_stored_without_waiting_for_the_lock() {
    let (stage, state) = (Stage::new(HOUR, 0..0), tempfile::tempdir().unwrap());
    let start = || stage.client().state_dir(state.path());
    let holding = |period| start().holding(stage.list(period, &[], 0..9)).build();
    stage.sleep_until(stage.top_of(101) - 6 * SECOND).await;
    let client = [100, 101].map(|period| holding(period).unwrap())[1].clone();
    let lock = lanternway_files::Lock::take(&state.path().join("lock")).unwrap();
    stage.sleep_until(stage.top_of(101)).await;
    assert_eq!(client.directory().unwrap().period(), Period(101));
    assert!(lock.is_held() && !state.path().join("document-100").exists());
    drop(lock);
    client.flush().await.unwrap();
}

async fn pass_ten_minutes() {
    pass(600).await;
}

/// Virtual time doesn't pass by itself while a save is under way.
async fn pass(seconds: u32) {
    for _ in 0..10 * seconds {
        tokio::time::advance(SECOND / 10).await;
    }
}

pub fn stall(state: &Path) -> PathBuf {
    stall_at(state.join("guards"))
}

/// Puts a pipe in the place of a file, and returns its path. Without a writer it blocks whoever opens it.
fn stall_at(file: PathBuf) -> PathBuf {
    let _ = fs::remove_file(&file);
    let made = std::process::Command::new("mkfifo").arg(&file).status();
    assert!(made.unwrap().success());
    file
}
