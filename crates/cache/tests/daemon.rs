use std::fs;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use http::StatusCode;
use lanternway_cache::{CacheError, Config};
use lanternway_files::config::read_key;
use lanternway_format::testing::TestNetwork;
use lanternway_format::{Document, Period};
use lanternway_net::http::{get, post};
use lanternway_net::seal::{Ask, Question};
use lanternway_net::wire;
use lanternway_net::{Clock, probe};
use lanternway_server::{Archive, Limits};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::task::JoinSet;

#[allow(dead_code, reason = "the server's own tests use the rest")]
#[path = "../../server/tests/api/support.rs"]
mod support;

#[path = "../../relay/tests/support/seats.rs"]
mod seats;

#[path = "daemon/cap.rs"]
mod cap;

use support::*;

/// A network whose authorities are all at one address.
fn network(current: u32, authority: SocketAddr, fallbacks: &[SocketAddr]) -> TestNetwork {
    network_at(current, |file| {
        file.fallbacks = fallbacks
            .iter()
            .map(|address| format!("http://{address}"))
            .collect();
        for member in &mut file.authorities {
            member.url = format!("http://{authority}");
        }
    })
}

fn authority(address: SocketAddr, test: &TestNetwork, documents: &[Document]) -> Host {
    let host = Host::closed(address, test, documents, Limits::default());
    host.gate.open();
    host
}

struct Cache {
    address: SocketAddr,
    folder: TempDir,
    _task: JoinSet<()>,
}

impl Cache {
    fn start(test: &TestNetwork, on_disk: &[Document]) -> Self {
        Self::start_at(free_address(), test, on_disk, |_| {})
    }

    fn start_at(
        address: SocketAddr,
        test: &TestNetwork,
        on_disk: &[Document],
        edit: impl FnOnce(&mut Config),
    ) -> Self {
        let folder = TempDir::new().unwrap();
        let mut config = configure(&folder, test, address);
        edit(&mut config);
        let archive = Archive::open(&config.data_dir, &test.network, Clock::system()).unwrap();
        for document in on_disk {
            archive.insert(document.clone()).unwrap();
        }
        let mut task = JoinSet::new();
        task.spawn(async { panic!("{}", lanternway_cache::run(config).await.unwrap_err()) });
        Self {
            address,
            folder,
            _task: task,
        }
    }

    /// Waits until `/health` has a line that starts so, and gives the page.
    async fn says(&self, start: &str) -> String {
        self.first_answer("/").await;
        eventually(start, async || {
            let health = text(self.address, "/health").await;
            health.lines().any(|line| line.starts_with(start))
        })
        .await;
        text(self.address, "/").await
    }

    /// An entry that lists it as a usable cache.
    async fn entry(&self) -> lanternway_format::Entry {
        self.first_answer("/metrics").await;
        let key = read_key(&self.folder.path().join("keys/identity.key")).unwrap();
        let mut entry = relays(1).remove(0);
        (entry.profile.role, entry.profile.identity) =
            (lanternway_format::Role::Cache, key.public());
        entry
    }

    /// The first reply to `path` that isn't a refusal.
    async fn first_answer(&self, path: &str) -> http::Response<bytes::Bytes> {
        let mut answer = None;
        eventually(path, async || {
            answer = try_ask(self.address, get(path))
                .await
                .filter(|reply| reply.status().is_success());
            answer.is_some()
        })
        .await;
        answer.unwrap()
    }
}

async fn text(address: SocketAddr, path: &str) -> String {
    String::from_utf8(fetch(address, path).await.into_body().into()).unwrap()
}

fn configure(folder: &TempDir, test: &TestNetwork, address: SocketAddr) -> Config {
    fs::write(
        folder.path().join("network.toml"),
        test.network.file().to_toml(),
    )
    .unwrap();
    let text = format!(
        "\u{feff}network = 'network.toml'\r\nkeys = 'keys'\r\ndata_dir = 'data'\r\nlisten = '{address}'\r\n"
    );
    fs::write(folder.path().join("cache.toml"), text).unwrap();
    Config::load(&folder.path().join("cache.toml")).unwrap()
}

/// A source that gives every request this body; also counts the requests.
fn canned(tasks: &mut JoinSet<()>, listener: TcpListener, body: Vec<u8>) -> Arc<AtomicUsize> {
    let asked = Arc::new(AtomicUsize::new(0));
    let count = asked.clone();
    tasks.spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let head = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n", body.len());
            let _ = stream.read(&mut [0; 4096]).await;
            let _ = stream.write_all(&[head.as_bytes(), &body].concat()).await;
            count.fetch_add(1, Ordering::Relaxed);
        }
    });
    asked
}

#[tokio::test]
async fn an_empty_cache_fetches_the_history_and_then_follows() {
    let address = free_address();
    let test = network(40, address, &[]);
    let documents = chain(&test, (1..=20).chain(25..=41), relays(20));
    let [.., older, in_use, next] = &documents[..] else {
        panic!()
    };
    let authority = authority(address, &test, &documents[..documents.len() - 1]);
    let cache = Cache::start(&test, &[]);
    assert_rebuilds(
        &cache.first_answer("/v1/update/39").await,
        Some(older),
        in_use,
    );
    assert_eq!(
        cache.first_answer("/v1/document/1").await.body(),
        documents[0].text()
    );

    authority.archive.insert(next.clone()).unwrap();
    assert_eq!(
        cache.first_answer("/v1/document/41").await.body(),
        next.text()
    );
    assert_eq!(
        fetch(cache.address, "/v1/document").await.body(),
        in_use.text()
    );
}

#[tokio::test]
#[ignore = "long"]
async fn a_cache_with_an_old_disk_answers_no_client_until_it_has_caught_up() {
    let address = free_address();
    let test = network(10, address, &[]);
    let documents = chain(&test, 1..=11, relays(20));
    let cache = Cache::start(&test, &documents[..8]);
    cache.first_answer("/metrics").await;
    tokio::time::sleep(Duration::from_millis(1500)).await;
    for path in ["/v1/document", "/v1/update/7", "/health"] {
        assert_eq!(
            fetch(cache.address, path).await.status(),
            StatusCode::SERVICE_UNAVAILABLE
        );
    }
    let health = text(cache.address, "/health").await;
    assert!(health.contains("; 0 turned away as busy"), "{health}");
    let _authority = authority(address, &test, &documents);
    assert_eq!(
        cache.first_answer("/v1/document").await.body(),
        documents[9].text()
    );
    assert_eq!(
        text(cache.address, "/health").await.lines().next(),
        Some("serving period 10")
    );
}

#[tokio::test]
#[ignore = "long"]
async fn with_the_authorities_down_a_cache_serves_the_last_document_that_any_cache_has() {
    let (ahead, behind) = (free_address(), free_address());
    let test = network(10, "127.0.0.1:1".parse().unwrap(), &[ahead, behind]);
    let documents = chain(&test, 1..=8, relays(20));
    let _others = [
        authority(ahead, &test, &documents),
        authority(behind, &test, &documents[..5]),
    ];
    let cache = Cache::start(&test, &documents[..2]);
    assert_eq!(
        cache.first_answer("/v1/document").await.body(),
        documents[7].text()
    );
    assert_eq!(
        text(cache.address, "/health").await.lines().next(),
        Some("serving period 8, stale in period 10")
    );
}

#[tokio::test]
async fn bad_sources_are_passed_over() {
    let mut listeners = Vec::new();
    for _ in 0..4 {
        listeners.push(TcpListener::bind("127.0.0.1:0").await.unwrap());
    }
    let fallbacks: Vec<_> = listeners
        .iter()
        .map(|listener| listener.local_addr().unwrap())
        .collect();
    let address = free_address();
    let test = network(3, address, &fallbacks);
    let documents = chain(&test, 1..=3, relays(20));
    let forged = test.sign_by(test.body(Period(3), Some(&documents[1]), relays(1)), 0..5);
    let good = lanternway_codec::encode(None, &documents[2]);
    let bodies = [
        lanternway_codec::encode(None, &forged),
        lanternway_codec::encode(None, &documents[0]),
        good[..good.len() / 2].to_vec(),
        b"junk".to_vec(),
    ];
    let (mut tasks, mut counts) = (JoinSet::new(), Vec::new());
    for (listener, body) in listeners.into_iter().zip(bodies) {
        counts.push(canned(&mut tasks, listener, body));
    }
    let cache = Cache::start(&test, &documents[..2]);
    eventually("each is asked", async || {
        counts.iter().all(|count| count.load(Ordering::Relaxed) > 0)
    })
    .await;
    assert_eq!(
        fetch(cache.address, "/v1/document").await.status(),
        StatusCode::SERVICE_UNAVAILABLE
    );
    let _authority = authority(address, &test, &documents);
    assert_eq!(
        cache.first_answer("/v1/document").await.body(),
        documents[2].text()
    );
}

#[tokio::test]
async fn a_cache_proves_that_it_is_at_its_address() {
    let test = network(1, "127.0.0.1:1".parse().unwrap(), &[]);
    let cache = Cache::start(&test, &[]);
    cache.first_answer("/metrics").await;
    let identity = read_key(&cache.folder.path().join("keys/identity.key"))
        .unwrap()
        .public();
    let nonce = Default::default();
    let reply = fetch(cache.address, &probe::path(&identity, &nonce)).await;
    let signature = lanternway_format::Signature(reply.body()[..].try_into().unwrap());
    assert!(identity.verify(
        &probe::statement(&test.network, cache.address, &nonce),
        &signature
    ));
}

#[tokio::test]
async fn a_cache_announces_both_addresses_and_a_key_that_it_answers_to_on_each() {
    let authorities = seats::Seats::bind().await;
    let test = network_at(1, |file| authorities.put_in(file));
    let (port, folder) = (free_address().port(), TempDir::new().unwrap());
    let both = ["127.0.0.1", "[::1]"].map(|host| format!("{host}:{port}"));
    configure(&folder, &test, format!("[::]:{port}").parse().unwrap());
    let file = folder.path().join("cache.toml");
    let start = fs::read_to_string(&file).unwrap();
    fs::write(&file, format!("{start}address = {both:?}\n")).unwrap();
    let check = async {
        let profile = authorities.first_upload(&test).await.profile().clone();
        assert!(profile.addresses().map(|each| each.to_string()).eq(both));
        for address in profile.addresses() {
            let question = Question::new(&profile.onion_key, &Ask::update(0)).unwrap();
            let request = post(wire::SEALED_PATH, question.bytes().to_vec().into());
            let mut reader = question.reader();
            reader.push(ask(address, request).await.body()).unwrap();
            assert!(reader.is_complete());
            let page = text(address, "/").await;
            assert!(page.contains(&profile.onion_key.to_string()), "{page}");
        }
    };
    tokio::select! {
        Err(error) = lanternway_cache::run(Config::load(&file).unwrap()) => panic!("{error}"),
        () = check => {}
    }
}

#[tokio::test]
#[ignore = "long"]
async fn a_second_cache_is_refused_the_folder_and_cancels_no_write() {
    let (folder, test) = (TempDir::new().unwrap(), network(1, free_address(), &[]));
    let start = || lanternway_cache::run(configure(&folder, &test, free_address()));
    let mut first = Box::pin(start());
    assert!(
        tokio::time::timeout(Duration::ZERO, &mut first)
            .await
            .is_err()
    );
    let draft = lanternway_files::Draft::write(&folder.path().join("data/1.snapshot"), b"half");
    let second = tokio::time::timeout(PATIENCE, start())
        .await
        .expect("both run");
    let refusal = second.unwrap_err().to_string();
    assert!(refusal.contains("another server is using"), "{refusal}");
    assert!(!draft.unwrap().is_cancelled());
}

#[tokio::test]
#[ignore = "long"]
async fn a_port_in_use_is_named() {
    let taken = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (folder, address) = (TempDir::new().unwrap(), taken.local_addr().unwrap());
    let refused = lanternway_cache::run(configure(&folder, &network_at(1, |_| {}), address)).await;
    assert!(matches!(refused, Err(CacheError::Listen { address: named, .. }) if named == address));
}

#[test]
fn a_mistake_in_the_configuration_names_its_line_and_key() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("cache.toml");
    for (line, key) in [
        ("capacity = 0", "capacity"),
        ("address = 'nowhere'", "address"),
        ("capcity = 1", "capcity"),
    ] {
        fs::write(
            &path,
            format!("network = 'n'\nkeys = 'k'\ndata_dir = 'd'\nlisten = '[::]:80'\n{line}\n"),
        )
        .unwrap();
        let error = Config::load(&path).unwrap_err().to_string();
        assert!(
            error.contains("cache.toml: line 5") && error.contains(key),
            "{error}"
        );
    }
}

#[tokio::test]
#[ignore = "long"]
async fn a_cache_passes_over_a_document_from_the_far_future() {
    let (honest, misled) = (
        free_address(),
        TcpListener::bind("127.0.0.1:0").await.unwrap(),
    );
    let test = network(10, honest, &[misled.local_addr().unwrap()]);
    let future = chain(&test, [14], relays(20)).remove(0);
    let mut tasks = JoinSet::new();
    let asked = canned(&mut tasks, misled, lanternway_codec::encode(None, &future));
    let cache = Cache::start(&test, &[]);
    eventually("a second request", async || {
        asked.load(Ordering::Relaxed) > 1
    })
    .await;

    let documents = chain(&test, 10..=13, relays(20));
    let _authority = authority(honest, &test, &documents);
    assert_eq!(
        cache.first_answer("/v1/document/13").await.body(),
        documents[3].text()
    );
    assert_eq!(
        fetch(cache.address, "/v1/document/14").await.status(),
        StatusCode::NOT_FOUND
    );
}

#[tokio::test]
async fn a_cache_that_the_authorities_refuse_says_why_and_their_words_stay_text() {
    let authorities = seats::Seats::bind().await;
    let test = network_at(2, |file| authorities.put_in(file));
    let (mut tasks, net) = (JoinSet::new(), test.clone());
    tasks.spawn(async move {
        loop {
            let request = authorities.next().await;
            match request.time(&net, None) {
                Some(time) => request.answer(200, "", &time).await,
                None => request.answer(403, "", b"<b>the range is full").await,
            }
        }
    });
    let cache = Cache::start(&test, &chain(&test, 1..=2, relays(20)));
    cache.first_answer("/v1/update/1").await;
    for protocol in ["TCP", "UDP"] {
        let way = format!("ok: {} answers over {protocol}", cache.address);
        cache.says(&way).await;
    }
    let page = cache.says("ok: 1 download and").await;
    assert!(page.contains(", tests included;"), "{page}");
    let page = cache.says("problem: the authorities refuse").await;
    for part in [
        "1 thing needs attention",
        "serving period 2",
        "&lt;b&gt;the range is full",
        r#"name="viewport""#,
    ] {
        assert!(page.contains(part), "{part}: {page}");
    }
}

#[tokio::test]
async fn a_cache_reports_a_false_parts_line_and_serves_the_signed_list_all_the_same() {
    let test = network(1, "127.0.0.1:1".parse().unwrap(), &[]);
    let mut body = test.body(Period(1), None, relays(20));
    body.commit_to_parts();
    body.entries[0].weight += 1;
    let documents = [test.sign(body)];
    let cache = Cache::start(&test, &documents);
    let page = cache.says("problem: period 1 is signed").await;
    assert!(page.contains("`parts` line is false"), "{page}");
    let served = cache.first_answer("/v1/document/1").await;
    assert_eq!(served.body(), documents[0].text());
}

#[tokio::test]
async fn a_cache_says_which_of_its_ways_in_fail() {
    let test = network(1, "127.0.0.1:1".parse().unwrap(), &[]);
    // Nothing listens there, and no other test's server can take the port.
    let closed = tokio::net::TcpSocket::new_v4().unwrap();
    closed.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    let wrong = closed.local_addr().unwrap();
    let announce = |config: &mut Config| config.address = Some(vec![wrong.into()]);
    let cache = Cache::start_at(free_address(), &test, &[], announce);
    for protocol in ["TCP", "UDP"] {
        let way = format!("problem: {wrong} fails over {protocol}");
        cache.says(&way).await;
    }
    let metrics = text(cache.address, "/metrics").await;
    assert!(metrics.contains("lanternway_unreachable_ways 2\n"));
}

#[tokio::test]
async fn a_cache_behind_a_proxy_misses_no_datagrams() {
    let test = network(1, "127.0.0.1:1".parse().unwrap(), &[]);
    let proxy = tokio::net::TcpListener::bind(free_address()).await.unwrap();
    let (public, own) = (proxy.local_addr().unwrap(), free_address());
    tokio::spawn(async move {
        while let Ok((mut near, _)) = proxy.accept().await {
            let mut far = tokio::net::TcpStream::connect(own).await.unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut near, &mut far).await });
        }
    });
    let announce = |config: &mut Config| config.address = Some(vec![public.into()]);
    let cache = Cache::start_at(own, &test, &[], announce);
    let page = cache.says(&format!("ok: {public} answers over TCP")).await;
    assert!(!page.contains("UDP"), "{page}");
}

#[tokio::test]
async fn a_fallback_says_if_it_lacks_the_key_that_the_network_file_gives_for_it() {
    let (address, key) = (free_address(), server_key().public());
    let test = network_at(1, |file| {
        file.fallbacks = vec![format!("http://{address}")];
        file.sealing_keys.insert(format!("http://{address}"), key);
    });
    let cache = Cache::start_at(address, &test, &[], |_| {});
    let page = cache.says(&format!("problem: {address} fails")).await;
    assert!(page.contains(&format!("sealed to {key}")), "{page}");
}

#[tokio::test]
async fn a_cache_that_clients_reach_only_by_stream_suspects_its_firewall() {
    let test = network(1, "127.0.0.1:1".parse().unwrap(), &[]);
    let cache = Cache::start(&test, &[]);
    let own_check = format!("ok: {} answers over UDP", cache.address);
    assert!(!cache.says(&own_check).await.contains("firewall"));
    for _ in 0..100 {
        ask(cache.address, post(wire::SEALED_PATH, "a question".into())).await;
    }
    cache.says("problem: clients come over TCP").await;
}

#[tokio::test]
async fn a_cache_with_no_address_says_that_it_is_not_listed() {
    let test = network(1, "127.0.0.1:1".parse().unwrap(), &[]);
    let wildcard = |config: &mut Config| config.address = Some(vec!["0.0.0.0:9".parse().unwrap()]);
    let cache = Cache::start_at(free_address(), &test, &[], wildcard);
    cache.says("problem: not asking to be listed").await;
}

#[tokio::test]
async fn a_listed_cache_says_if_it_fails_its_test_downloads() {
    let address = free_address();
    let test = network(2, address, &[]);
    let cache = Cache::start(&test, &[]);
    let mut entries = relays(20);
    entries[0] = cache.entry().await;
    entries[0].weight = 0;
    let _authority = authority(address, &test, &chain(&test, 1..=2, entries));
    cache.says("problem: no clients are sent to it").await;
}

#[tokio::test]
#[ignore = "long"]
async fn a_cache_says_how_old_its_word_of_the_probes_is() {
    let reached = "it is listed in period 2, and the authorities' probes reached it";
    for (current, line) in [
        (2, format!("ok: {reached} (as of 35 minutes ago)")),
        (
            4,
            format!("problem: {reached} (as of 2.6 hours ago), but no later list has come"),
        ),
    ] {
        let address = free_address();
        let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let test = network(current, silent.local_addr().unwrap(), &[address]);
        let cache = Cache::start(&test, &[]);
        let _fallback = authority(
            address,
            &test,
            &chain(&test, 1..=2, vec![cache.entry().await]),
        );
        let page = cache.says(&line).await;
        assert!(page.contains(" kB/s (as of "), "{page}");
        cache
            .says(&format!("ok: {} answers over TCP (as of ", cache.address))
            .await;
    }
}

#[tokio::test]
#[ignore = "long"]
async fn a_cache_is_not_well_while_the_list_in_use_keeps_clients_away() {
    use lanternway_format::Flags;
    for (flags, lack) in [(Flags::VALID, "Running"), (Flags::RUNNING, "Valid")] {
        let address = free_address();
        // Nothing answers its uploads, so its agent has nothing to tell.
        let silent = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let test = network(2, silent.local_addr().unwrap(), &[address]);
        let cache = Cache::start(&test, &[]);
        let mut entries = vec![cache.entry().await];
        let next = test.body(Period(3), None, entries.clone());
        entries[0].flags = flags;
        let mut documents = chain(&test, 1..=2, entries);
        documents.push(test.sign(test.body(next.period, documents.last(), next.entries)));
        let _fallback = authority(address, &test, &documents);
        let problem = "problem: clients don't pick it now: the list in use, of period 2";
        let page = cache
            .says(&format!("{problem}, doesn't give it {lack}"))
            .await;
        assert!(!page.contains("Nothing needs attention"), "{page}");
    }
}

#[tokio::test]
async fn a_cache_that_cannot_store_documents_says_so() {
    let address = free_address();
    let test = network(10, address, &[]);
    let documents = chain(&test, 9..=10, relays(20));
    let mut data_dir = None;
    let note = |config: &mut Config| data_dir = Some(config.data_dir.clone());
    let cache = Cache::start_at(free_address(), &test, &documents[..1], note);
    cache.first_answer("/metrics").await;
    fs::remove_dir_all(data_dir.unwrap()).unwrap();
    let _authority = authority(address, &test, &documents);
    cache.says("problem: it can't store documents").await;
    eventually("the metric", async || {
        text(cache.address, "/metrics")
            .await
            .contains("archive_write_failed 1")
    })
    .await;
}

#[tokio::test]
async fn a_cache_that_holds_a_list_of_the_future_says_so_and_counts_as_behind() {
    let address = free_address();
    let test = network(10, address, &[]);
    let documents = chain(&test, [8, 100], relays(20));
    let _authority = authority(address, &test, &documents[..1]);
    let cache = Cache::start(&test, &documents);
    cache
        .says("it holds period 100, which is in the future")
        .await;
    eventually("the metric", async || {
        text(cache.address, "/metrics")
            .await
            .contains("archive_periods_behind 2")
    })
    .await;
}

#[test]
fn keys_inside_the_data_folder_are_refused() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("cache.toml");
    for (keys, is_inside) in [("d", true), ("./k/../d/keys", true), ("d-keys", false)] {
        let text = format!("network = 'n'\nkeys = '{keys}'\ndata_dir = 'd'\nlisten = '[::]:80'\n");
        fs::write(&path, text).unwrap();
        let refusal = Config::load(&path).err().map(|error| error.cause);
        let is_refused = refusal.is_some_and(|it| it.contains("must be outside `data_dir`"));
        assert_eq!(is_refused, is_inside, "{keys}");
    }
}

#[tokio::test]
async fn a_cache_whose_clock_is_far_behind_the_signed_lists_is_not_healthy() {
    let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let test = network(10, server.local_addr().unwrap(), &[]);
    let (documents, mut tasks) = (chain(&test, [10, 15], relays(20)), JoinSet::new());
    canned(
        &mut tasks,
        server,
        lanternway_codec::encode(None, &documents[1]),
    );
    let cache = Cache::start(&test, &documents[..1]);
    cache.says("the authorities have signed period 15").await;
    assert_eq!(
        fetch(cache.address, "/health").await.status(),
        StatusCode::SERVICE_UNAVAILABLE
    );
    eventually("the metric", async || {
        (text(cache.address, "/metrics").await).contains("archive_periods_behind 4")
    })
    .await;
}

#[tokio::test]
async fn a_cache_can_share_the_folder_that_a_relays_agent_has_locked() {
    let mut agents_lock = None;
    let share = |config: &mut Config| {
        fs::create_dir(&config.data_dir).unwrap();
        agents_lock = Some(lanternway_files::FolderLock::take(&config.data_dir, "").unwrap());
    };
    let cache = Cache::start_at(free_address(), &network(1, free_address(), &[]), &[], share);
    cache.first_answer("/metrics").await;
}

#[tokio::test]
async fn the_key_folder_is_private_though_the_data_folder_is_inside_it() {
    use std::os::unix::fs::PermissionsExt as _;
    let (folder, test) = (TempDir::new().unwrap(), network(1, free_address(), &[]));
    let mut config = configure(&folder, &test, free_address());
    let keys = config.keys.clone();
    config.data_dir = keys.join("data");
    let started = tokio::time::timeout(Duration::ZERO, lanternway_cache::run(config)).await;
    assert!(started.is_err());
    assert_eq!(keys.metadata().unwrap().permissions().mode() & 0o777, 0o700);
}

#[tokio::test]
async fn a_question_for_a_member_is_passed_on_with_its_nonce_alone_and_only_so_often() {
    let authority = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let test = network(3, authority.local_addr().unwrap(), &[]);
    let nonce = lanternway_format::Digest([7; 32]);
    let (heads, mut heard) = tokio::sync::mpsc::unbounded_channel();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = authority.accept().await {
            let mut head = [0; 1024];
            let length = stream.read(&mut head).await.unwrap_or(0);
            let head = String::from_utf8_lossy(&head[..length]).into_owned();
            // The cache's own agent asks the time too.
            if head.contains(&nonce.to_string()) {
                heads.send(head).unwrap();
                let reply = b"HTTP/1.1 200 OK\r\ncontent-length: 6\r\n\r\nsigned";
                stream.write_all(reply).await.unwrap();
            }
        }
    });
    let cache = Cache::start(&test, &[]);
    cache.first_answer("/metrics").await;
    let [member, stranger] = [test.identities[0].public(), Default::default()];
    for named in [None, Some(&stranger)] {
        let reply = fetch(cache.address, &wire::testimony_path(&nonce, named)).await;
        assert_eq!(reply.status(), StatusCode::NOT_FOUND);
    }
    let path = wire::testimony_path(&nonce, Some(&member));
    let mut request = get(&path);
    (request.headers_mut()).insert("user-agent", "a rare app".parse().unwrap());
    assert_eq!(ask(cache.address, request).await.body(), "signed");
    let head = heard.recv().await.unwrap();
    let line = format!("GET {} ", wire::testimony_path(&nonce, None));
    assert!(head.starts_with(&line) && !head.contains("rare"), "{head}");
    eventually("a refusal", async || {
        let replies = [(); 10].map(|()| tokio::spawn(try_ask(cache.address, get(&path))));
        let mut is_refused = false;
        for reply in replies {
            let status = reply.await.unwrap().unwrap().status();
            is_refused |= status == StatusCode::SERVICE_UNAVAILABLE;
        }
        is_refused
    })
    .await;
    assert!(heard.len() < 20, "{} were passed on", heard.len());
}

/// The test holds the thread of the public port, as a flood would.
#[tokio::test]
async fn the_private_port_answers_while_the_public_one_has_no_time_and_serves_no_download() {
    let (test, private) = (network(1, free_address(), &[]), free_address());
    let cache = Cache::start_at(free_address(), &test, &[], |config| {
        config.private_listen = Some(private.into());
    });
    cache.first_answer("/metrics").await;
    for (path, status) in [("/metrics", 200), ("/health", 503), ("/v1/update/0", 404)] {
        let mut stream = std::net::TcpStream::connect(private).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        let request = format!("GET {path} HTTP/1.0\r\n\r\n");
        std::io::Write::write_all(&mut stream, request.as_bytes()).unwrap();
        let reply = std::io::read_to_string(stream).unwrap();
        assert!(reply.starts_with(&format!("HTTP/1.0 {status}")), "{reply}");
    }
}

#[tokio::test]
async fn an_empty_cache_asks_to_be_listed_only_once_it_has_a_list_to_judge_the_receipt_by() {
    let authorities = seats::Seats::bind().await;
    let test = network_at(1, |file| authorities.put_in(file));
    let _cache = Cache::start(&test, &[]);
    let poll = authorities.next().await;
    assert_eq!(poll.path, wire::next_path(0));
    let more = tokio::time::timeout(Duration::from_secs(1), authorities.next()).await;
    assert_eq!(more.ok().map(|it| it.path), None);
    let snapshot = lanternway_codec::encode(None, &chain(&test, [1], relays(3))[0]);
    poll.answer(200, "", &snapshot).await;
    let upload = tokio::time::timeout(PATIENCE, authorities.first_upload(&test));
    upload.await.expect("it never asks");
}
