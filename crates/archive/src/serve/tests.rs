use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{Document, Period, Timestamp};
use tempfile::TempDir;
use tokio::time::Instant;

use super::parts::PART_BYTES;
use super::*;

/// Counts how often replies are made, and how many are in memory.
#[derive(Default)]
struct Scene {
    service: Arc<Service>,
    made: Arc<AtomicUsize>,
    alive: Arc<()>,
}

struct Counted {
    bytes: Vec<u8>,
    _alive: Arc<()>,
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

fn list(bytes: usize) -> Vec<u8> {
    let mut list = vec![0; bytes];
    for (place, part) in list.chunks_mut(PART_BYTES).enumerate() {
        part[0] = place as u8 + 1;
    }
    list
}

impl Scene {
    /// `content` is told how many replies were made before.
    async fn ask(&self, range: u8, cost: Cost, content: fn(usize) -> Vec<u8>) -> Response<Body> {
        let (made, alive) = (self.made.clone(), Arc::downgrade(&self.alive));
        let work = move || {
            let (bytes, _alive) = (
                content(made.fetch_add(1, Relaxed)),
                alive.upgrade().unwrap(),
            );
            Response::new(Bytes::from_owner(Counted { bytes, _alive }))
        };
        let service = self.service.clone();
        service.answer([127, range, 0, 1].into(), cost, work).await
    }

    /// Each of these ranges asks for a long reply, and stops reading after its first part.
    async fn unread(&self, ranges: impl IntoIterator<Item = u8>) -> Vec<Response<Body>> {
        let mut unread = Vec::new();
        for range in ranges {
            let cost = [Cost::Query, Cost::Download][unread.len() % 2];
            let mut reply = self.ask(range, cost, |_| list(PART_BYTES + 1)).await;
            assert_eq!(reply.status(), StatusCode::OK);
            reply.body_mut().frame().await.unwrap().unwrap();
            unread.push(reply);
        }
        unread
    }
}

async fn read(reply: Response<Body>) -> io::Result<Bytes> {
    Ok(reply.into_body().collect().await?.to_bytes())
}

#[tokio::test(start_paused = true)]
async fn many_ranges_that_read_no_replies_keep_nobody_waiting() {
    let (scene, start) = (Scene::default(), Instant::now());
    let _unread = scene.unread([0; 4].into_iter().chain(1..100)).await;
    assert_eq!(Arc::strong_count(&scene.alive) - 1, 32);
    let before = scene.made.load(Relaxed);
    for cost in [Cost::Query, Cost::Download] {
        let long = scene.ask(0, cost, |_| list(3 * PART_BYTES)).await;
        assert!(read(long).await.unwrap() == list(3 * PART_BYTES));
        let short = scene.ask(0, cost, |_| list(PART_BYTES)).await;
        assert!(read(short).await.unwrap() == list(PART_BYTES));
    }
    assert_eq!(scene.made.load(Relaxed), before + 4);
    assert_eq!(start.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn a_slow_reader_among_them_gets_its_whole_reply() {
    let scene = Scene::default();
    let mut slow = (scene.ask(0, Cost::Download, |_| list(2 * PART_BYTES + 1))).await;
    let (mut got, mut unread) = (Vec::new(), Vec::new());
    while let Some(part) = slow.body_mut().frame().await {
        got.extend_from_slice(part.unwrap().data_ref().unwrap());
        unread.push(scene.unread(1..=32).await);
    }
    assert!(got == list(2 * PART_BYTES + 1));
    let length = &slow.headers()[header::CONTENT_LENGTH];
    assert_eq!(*length, got.len().to_string());
    assert_eq!(scene.made.load(Relaxed), 3 * 32 + 3);
}

#[tokio::test(start_paused = true)]
async fn one_range_that_reads_no_replies_breaks_off_no_table() {
    let scene = Scene::default();
    let table = |made| vec![made as u8; PART_BYTES + 1];
    let slow = scene.ask(0, Cost::Download, table).await;
    let _unread = scene.unread([1; 40]).await;
    assert!(read(slow).await.is_ok(), "it is broken off");
}

/// A real archive of a network that has ended.
struct Lists {
    net: TestNetwork,
    shared: Arc<Shared>,
    newest: Option<Document>,
    _folder: TempDir,
}

impl Lists {
    fn new() -> Self {
        let net = TestNetwork::new(Timestamp::from_secs(1_700_000_000), Duration::from_hours(1));
        let _folder = TempDir::new().unwrap();
        let shared = Shared::open(_folder.path(), net.network.clone(), Vec::new()).unwrap();
        let sources = shared.progress().sources();
        (sources.iter()).for_each(|it| shared.progress().news.note(it, None));
        Self {
            net,
            shared: shared.into(),
            newest: None,
            _folder,
        }
    }

    /// Each changes every relay's weight.
    fn add(&mut self, lists: usize, relays: u32) {
        let mut entries = Vec::from_iter((0..relays).map(testing::entry));
        for _ in 0..lists {
            let parent = self.newest.take();
            let period = parent.as_ref().map_or(Period(1), |it| it.period().next());
            (entries.iter_mut()).for_each(|it| it.weight = period.0 as u32);
            let list = (self.net).sign(self.net.body(period, parent.as_ref(), entries.clone()));
            self.shared.store.add(self.newest.insert(list)).unwrap();
        }
        while self.shared.index.advance().unwrap() {}
    }
}

#[tokio::test(start_paused = true)]
async fn many_ranges_that_read_no_replies_break_off_no_table() {
    for (path, count, relays) in [
        ("/v1/relays.csv", 1, 11_000),
        ("/v1/relays?limit=500&history=40", 20, 500),
    ] {
        let (scene, mut lists, uri) = (Scene::default(), Lists::new(), path.parse().unwrap());
        lists.add(count, relays);
        let (shared, asker) = (lists.shared.clone(), [127, 0, 0, 1].into());
        let get = || scene.service.clone().get(shared.clone(), &uri, asker);
        let (whole, slow) = (read(get().await).await.unwrap(), get().await);
        assert!(whole.len() > PART_BYTES, "{path}");
        let _unread = scene.unread(1..=40).await;
        lists.add(1, relays);
        assert!(read(slow).await.expect("it is broken off") == whole);
        assert!(read(get().await).await.unwrap() != whole);
    }
}

#[test]
fn totals_and_the_newest_list_are_made_again_as_they_were() {
    let mut lists = Lists::new();
    lists.add(2, 3);
    for path in ["/v1/totals.csv", "/v1/next/0", "/v1/next/1"] {
        let route = Route::of(&path.parse().unwrap()).unwrap();
        let work = again::repeatable(lists.shared.clone(), move |it| route.answer(it));
        let first = work.clone()();
        assert_eq!(first.status(), StatusCode::OK);
        lists.add(1, 3);
        assert_eq!(work().body(), first.body(), "{path}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_reply_that_has_changed_when_it_is_made_again_is_broken_off() {
    let scene = Scene::default();
    let table = |made| vec![made as u8; PART_BYTES + 1];
    let mut slow = scene.ask(0, Cost::Download, table).await;
    slow.body_mut().frame().await.unwrap().unwrap();
    let _unread = scene.unread(1..=32).await;
    let error = read(slow).await.unwrap_err();
    assert_eq!(error.to_string(), "the reply has changed");
}

#[tokio::test(start_paused = true)]
async fn while_the_disk_hangs_what_needs_it_is_refused_and_the_rest_is_answered() {
    let scene = Scene::default();
    let (service, asker, mut stuck) = (&scene.service, [127, 0, 0, 1].into(), Vec::new());
    for cost in [Cost::Query, Cost::Download].repeat(2) {
        stuck.push(service.turns[cost as usize].wait(asker).await);
    }
    let read_of_file = service.stalls.begin();
    let short = |_| b"list".into();
    let busy = scene.ask(1, Cost::Query, short);
    assert!(timeout(Duration::from_secs(9), busy).await.is_err());
    sleep(Duration::from_secs(1)).await;

    let start = Instant::now();
    for cost in [Cost::Query, Cost::Download] {
        let reply = scene.ask(1, cost, short).await;
        assert_eq!(reply.status(), StatusCode::SERVICE_UNAVAILABLE);
        let cause = read(reply).await.unwrap();
        assert!(cause.starts_with(b"this archive's disk doesn't answer"));
    }
    assert_eq!(scene.ask(1, Cost::Memory, short).await.status(), 200);
    assert_eq!(start.elapsed(), 2 * HANG_CHECK);

    drop((read_of_file, stuck));
    assert_eq!(scene.ask(1, Cost::Download, short).await.status(), 200);
}
