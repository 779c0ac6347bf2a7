//! A disk that stalls, played by a pipe that nobody writes to.

use std::fs::{self, File};
use std::path::PathBuf;
use std::time::Duration;

use http::StatusCode;
use lanternway_format::Period;
use lanternway_server::Limits;
use rustix::fs::{CWD, Mode, mkfifoat};
use tokio::time::{sleep, timeout};

use crate::following::{authorities_at, follow};
use crate::support::*;

/// Every write looks at the header of each document's file, and so hangs until this is dropped.
struct Stall(PathBuf);

impl Stall {
    fn at(host: &Host, period: u64) -> Self {
        let path = file_of(host, period);
        mkfifoat(CWD, &path, Mode::RWXU).unwrap();
        Self(path)
    }
}

impl Drop for Stall {
    fn drop(&mut self) {
        let _other_end = File::options().read(true).write(true).open(&self.0);
        let _may_be_set_aside = fs::remove_file(&self.0);
    }
}

fn file_of(host: &Host, period: u64) -> PathBuf {
    host.folder.path().join(format!("{period}.snapshot"))
}

#[tokio::test]
#[ignore = "long"]
async fn a_cache_follows_and_serves_through_a_stall_and_then_stores_what_it_missed() {
    let address = free_address();
    let test = network_at(5, |file| authorities_at(address, file));
    let documents = chain(&test, 1..=5, relays(3));
    let source = Host::closed(address, &test, &documents[..1], Limits::default());
    source.gate.open();
    let cache = Host::open(&test, &documents[..1], Limits::default());
    cache.archive.build_ahead();
    let (stall, _follower) = (Stall::at(&cache, 999), follow(&test, &cache));
    for document in &documents[1..] {
        source.archive.insert(document.clone()).unwrap();
        let has_it = async || cache.archive.newest().as_ref() == Some(document);
        eventually("the cache follows", has_it).await;
    }
    let delta = fetch(cache.address, "/v1/update/4").await;
    assert_rebuilds(&delta, Some(&documents[3]), &documents[4]);
    let text = fetch(cache.address, "/v1/document").await;
    assert_eq!(text.status(), StatusCode::OK);
    let is_named = async || cache.archive.has_stalled();
    eventually("the disk is named", is_named).await;

    drop(stall);
    eventually("all is stored", async || {
        !cache.archive.has_stalled() && (1..=5).all(|it| file_of(&cache, it).exists())
    })
    .await;
}

#[tokio::test]
async fn an_authority_serves_no_document_while_its_write_lasts() {
    let test = network_at(2, |_| {});
    let documents = chain(&test, 1..=2, relays(3));
    let host = Host::open(&test, &documents[..1], Limits::default());
    let (stall, archive) = (Stall::at(&host, 999), host.archive.clone());
    let insert = std::thread::spawn(move || archive.insert(documents[1].clone()));
    eventually("the write begins", async || file_of(&host, 2).exists()).await;
    sleep(Duration::from_millis(100)).await;
    assert_eq!(host.archive.periods(), [Period(1)]);
    drop(stall);
    assert!(insert.join().unwrap().unwrap());
    assert_eq!(host.archive.periods(), [1, 2].map(Period));
}

#[tokio::test]
#[ignore = "long"]
async fn a_read_that_stalls_holds_up_no_other_reply() {
    let test = network_at(4, |_| {});
    let host = Host::open(&test, &chain(&test, 1..=4, relays(3)), Limits::default());
    fs::write(
        file_of(&host, 1),
        "damaged, so the other files are looked at",
    )
    .unwrap();
    let _stall = Stall::at(&host, 999);
    let _old = tokio::spawn(fetch(host.address, "/v1/document/1"));
    eventually("the read begins", async || !file_of(&host, 1).exists()).await;
    let newest = timeout(Duration::from_secs(7), fetch(host.address, "/v1/document"));
    newest.await.expect("a read holds up what is in memory");
}

#[tokio::test]
#[ignore = "long"]
async fn a_cache_whose_read_stalls_follows_names_the_disk_and_sends_snapshots_for_deltas() {
    let address = free_address();
    let test = network_at(6, |file| authorities_at(address, file));
    let documents = chain(&test, 1..=6, relays(3));
    let source = Host::closed(address, &test, &documents, Limits::default());
    source.gate.open();
    let cache = Host::open(&test, &documents[..5], Limits::default());
    fs::remove_file(file_of(&cache, 1)).unwrap();
    let stall = Stall::at(&cache, 1);
    let old = fetch(cache.address, "/v1/document/1").await;
    assert_eq!(old.status(), StatusCode::SERVICE_UNAVAILABLE);
    assert!(cache.archive.has_stalled());

    let _follower = follow(&test, &cache);
    let has_it = async || cache.archive.newest().as_ref() == documents.last();
    eventually("the cache follows", has_it).await;
    let update = async |held| fetch(cache.address, &format!("/v1/update/{held}")).await;
    assert_rebuilds(&update(5).await, Some(&documents[4]), &documents[5]);
    assert_rebuilds(&update(2).await, None, &documents[5]);

    drop(stall);
    eventually("the disk is back", async || !cache.archive.has_stalled()).await;
    assert_rebuilds(&update(2).await, Some(&documents[1]), &documents[5]);
}

#[tokio::test]
async fn a_panic_on_the_archives_thread_costs_only_the_work_that_met_it() {
    let test = network_at(2, |_| {});
    let documents = chain(&test, 1..=2, relays(3));
    let host = Host::open(&test, &documents, Limits::default());
    let archive = host.archive.clone();
    let caller = tokio::spawn(async move { archive.work(|_| -> () { panic!("a bug") }).await });
    let ended = timeout(PATIENCE, caller).await.expect("nothing noticed");
    assert!(ended.unwrap_err().is_panic());
    let delta = fetch(host.address, "/v1/update/1").await;
    assert_rebuilds(&delta, Some(&documents[0]), &documents[1]);
}

#[tokio::test]
#[ignore = "long"]
async fn a_list_whose_read_took_too_long_is_kept_for_the_next_client() {
    let test = network_at(5, |_| {});
    let documents = chain(&test, 1..=5, relays(3));
    let host = Host::open(&test, &documents, Limits::default());
    let bytes = fs::read(file_of(&host, 1)).unwrap();
    fs::remove_file(file_of(&host, 1)).unwrap();
    let _stall = Stall::at(&host, 1);
    let refusal = fetch(host.address, "/v1/update/1").await;
    assert_eq!(refusal.status(), StatusCode::SERVICE_UNAVAILABLE);

    // The read ends, and another would stall again.
    fs::write(file_of(&host, 1), bytes).unwrap();
    eventually("the read ends", async || !host.archive.has_stalled()).await;
    let delta = fetch(host.address, "/v1/update/1").await;
    assert_rebuilds(&delta, Some(&documents[0]), &documents[4]);
    assert!(!String::from_utf8_lossy(refusal.body()).contains("lost"));
}
