//! What goes ahead of a herd that fills a thin link, in virtual time.

use std::net::{IpAddr, Ipv6Addr, SocketAddr};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use http::{Request, Response, StatusCode};
use lanternway_format::testing::TestNetwork;
use lanternway_format::{Flags, Pass, PublicKey, Role};
use lanternway_net::http::{get, post, send_on};
use lanternway_net::seal::{Ask, Question};
use lanternway_net::{Clock, Stream, wire};
use lanternway_server::{Archive, Carrier, Limits, Odds, ProberHosts, Probers, Server};
use socket2::{Domain, Socket, Type};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt as _, AsyncReadExt as _, AsyncWriteExt as _, BufReader};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, timeout};

use crate::support::*;

const NOW: u64 = 3;
const AUTHORITY: [u8; 4] = [127, 0, 0, 1];
/// Where eight more are.
const SHARED_HOST: [u8; 4] = [127, 1, 0, 1];
const CACHE: [u8; 4] = [127, 2, 0, 1];
const STRANGER: [u8; 4] = [127, 3, 0, 1];
const PROXY: Ipv6Addr = Ipv6Addr::LOCALHOST;
const IDENTITY: PublicKey = PublicKey([1; 32]);
const SECOND: Duration = Duration::from_secs(1);
/// A record of a snapshot may just have left, and takes a third of a second of what handshakes leave of the link.
const ONE_TURN: Duration = Duration::from_millis(500);

type Connection = (Box<dyn Stream>, SocketAddr);

struct Arrivals(Mutex<mpsc::UnboundedReceiver<Connection>>, Arc<Mutex<Odds>>);

impl Carrier for Arrivals {
    fn poll_accept(&self, context: &mut Context<'_>) -> Poll<Connection> {
        self.0
            .lock()
            .unwrap()
            .poll_recv(context)
            .map(Option::unwrap)
    }

    fn poll_receive(&self, _: &mut Context<'_>, _: &mut [u8]) -> Poll<(usize, SocketAddr)> {
        Poll::Pending
    }

    fn answer_by(&self, odds: Odds) {
        *self.1.lock().unwrap() = odds;
    }

    fn send(&self, _: SocketAddr, _: &[u8]) {}
}

#[derive(Clone)]
struct Port(
    mpsc::UnboundedSender<Connection>,
    Arc<Mutex<Odds>>,
    Arc<TestNetwork>,
);

impl Port {
    async fn in_a_herd() -> Self {
        let port = Self::idle();
        port.start_herd();
        sleep(10 * SECOND).await;
        port
    }

    /// A server of 100 kB/s.
    fn idle() -> Self {
        Self::behind(&[])
    }

    fn behind(proxies: &[IpAddr]) -> Self {
        Self::with(|server| server.behind(proxies))
    }

    fn with(configure: impl FnOnce(Server) -> Server) -> Self {
        let test = network_at(NOW as u32, |file| {
            for (port, member) in (1..).zip(&mut file.authorities[1..]) {
                member.url = format!("http://{}:{port}", IpAddr::from(SHARED_HOST));
            }
        });
        let (folder, mut entries) = (TempDir::new().unwrap(), relays(600));
        let cache = &mut entries[100];
        (cache.profile.role, cache.flags) = (Role::Cache, Flags::RUNNING | Flags::VALID);
        cache.profile.ipv4 = Some(std::net::SocketAddrV4::new(CACHE.into(), 1));
        let (archive, worker) =
            Archive::open_stepped(folder.path(), &test.network, Clock::system()).unwrap();
        for document in chain(&test, 1..=NOW, entries) {
            archive.insert(document).unwrap();
        }
        let limits = Limits {
            capacity_kb_s: 100,
            ..Limits::default()
        };
        let (port, arrivals) = mpsc::unbounded_channel();
        let carrier = Arc::new(Arrivals(arrivals.into(), Arc::default()));
        let odds = carrier.1.clone();
        let server = configure(Server::carried(
            carrier,
            (AUTHORITY, 9).into(),
            archive,
            limits,
            1,
        ));
        server.gate().open();
        tokio::spawn(server.serve(|_| async { Response::new(vec![0; 1500].into()) }));
        tokio::spawn(async move {
            let _kept = folder;
            loop {
                worker.catch_up();
                sleep(SECOND / 100).await;
            }
        });
        Self(port, odds, test.into())
    }

    /// A test download with the pass of this seat for that cache.
    fn test_with_pass(&self, seat: usize, cache: PublicKey) -> Request<Bytes> {
        let (mut request, now) = (test_download(), Clock::system().now());
        let pass = Pass::issue(&self.2.network, &self.2.signers[seat], &cache, now);
        (request.headers_mut()).insert(wire::PASS, pass.try_into().unwrap());
        request
    }

    /// 500 clients a second, from 128 ranges. One in fifty is cold.
    fn start_herd(&self) {
        let herd = self.clone();
        tokio::spawn(async move {
            for number in 0_u32.. {
                let (herd, [low, high, ..]) = (herd.clone(), number.to_le_bytes());
                let held = if number % 50 == 0 { 0 } else { NOW - 1 };
                let request = get(&wire::update_path(held));
                tokio::spawn(async move { herd.ask([127, 128 | low, high, 1], request).await });
                sleep(SECOND / 500).await;
            }
        });
    }

    async fn ask(&self, from: impl Into<IpAddr>, request: Request<Bytes>) -> Option<StatusCode> {
        let (stream, peer) = self.connect(from);
        let reply = send_on(stream, &peer.into(), request).await.ok()?;
        let (head, body) = reply.into_parts();
        body.collect(usize::MAX).await.ok().map(|_| head.status)
    }

    fn connect(&self, from: impl Into<IpAddr>) -> Connection {
        let ((near, far), peer) = (tokio::io::duplex(1 << 16), SocketAddr::from((from, 1)));
        self.0.send((Box::new(far), peer)).unwrap();
        (Box::new(near), peer)
    }

    async fn serves_within(
        &self,
        time: Duration,
        from: impl Into<IpAddr>,
        request: Request<Bytes>,
    ) -> bool {
        let status = timeout(time, self.ask(from, request)).await;
        status.ok().flatten().is_some_and(|it| it.is_success())
    }
}

fn test_download() -> Request<Bytes> {
    let mut request = get(&wire::update_path(NOW - 1));
    let name = "authority0".try_into().unwrap();
    request.headers_mut().insert(wire::PROBER, name);
    request
}

#[tokio::test(start_paused = true)]
async fn the_hosts_replies_and_word_of_its_newest_list_pass_the_herds_refusals() {
    let port = Port::in_a_herd().await;
    let newest = format!("{}?{}", wire::next_path(u64::MAX), wire::NOW_QUERY);
    for path in [wire::STATUS_PATH, &newest] {
        assert!(
            port.serves_within(ONE_TURN, STRANGER, get(path)).await,
            "{path}"
        );
    }
    let as_client = get(&wire::update_path(NOW));
    assert!(
        !port.serves_within(SECOND, STRANGER, as_client).await,
        "the herd is too small"
    );
}

#[tokio::test(start_paused = true)]
async fn a_new_list_goes_to_servers_first_even_if_they_hold_none() {
    let port = Port::in_a_herd().await;
    for server in [AUTHORITY, CACHE] {
        let [delta, snapshot] = [NOW - 1, 0].map(|held| get(&wire::next_path(held)));
        assert!(
            port.serves_within(ONE_TURN, server, delta).await,
            "{server:?}"
        );
        assert!(port.serves_within(4 * SECOND, server, snapshot).await);
    }
    assert!(
        !port
            .serves_within(4 * SECOND, STRANGER, get(&wire::next_path(0)))
            .await
    );
}

#[tokio::test(start_paused = true)]
async fn a_test_download_is_served_while_clients_are_refused_but_not_to_one_who_only_claims_it() {
    let port = Port::in_a_herd().await;
    for _ in 0..10 {
        assert!(port.serves_within(SECOND, AUTHORITY, test_download()).await);
        assert!(!port.serves_within(SECOND, STRANGER, test_download()).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_server_that_also_reads_as_a_client_gets_its_next_list_no_later() {
    let port = Port::idle();
    let text = get(&wire::document_path(NOW));
    assert_eq!(port.ask(AUTHORITY, text).await, Some(StatusCode::OK));
    port.start_herd();
    sleep(2 * SECOND).await;
    assert!(
        port.serves_within(ONE_TURN, AUTHORITY, get(&wire::next_path(NOW - 1)))
            .await
    );
}

#[tokio::test(start_paused = true)]
async fn eight_servers_at_one_address_have_up_to_eight_shares() {
    let (port, mut counts) = (Port::in_a_herd().await, [0_u32; 2]);
    for (count, host) in counts.iter_mut().zip([AUTHORITY, SHARED_HOST]) {
        let greedy = async {
            while port.ask(host, get(wire::STATUS_PATH)).await.is_some() {
                *count += 1;
            }
        };
        timeout(10 * SECOND, greedy).await.unwrap_err();
    }
    assert!(
        (5 * counts[0]..=8 * counts[0]).contains(&counts[1]),
        "{counts:?}"
    );
}

/// Whether each of these ranges of a snapshot came at once, on one connection to a server with a long line.
/// Each is asked for so many seconds after the last has come.
async fn ranges_come_at_once(ranges: &[(u32, &str)]) -> Vec<bool> {
    let (port, snapshot) = (Port::idle(), || get(&wire::update_path(0)));
    for range in 128..148 {
        let port = port.clone();
        tokio::spawn(
            async move { while port.ask([127, range, 0, 1], snapshot()).await.is_some() {} },
        );
    }
    let (mut stream, mut at_once) = (BufReader::new(port.connect(STRANGER).0), Vec::new());
    for (pause_s, range) in ranges {
        sleep(SECOND * *pause_s).await;
        let request = format!("GET /v1/update/0 HTTP/1.1\r\nrange: bytes={range}\r\n\r\n");
        stream.write_all(request.as_bytes()).await.unwrap();
        let (mut head, asked) = (String::new(), Instant::now());
        while stream.read_line(&mut head).await.unwrap() > 2 {}
        assert!(head.starts_with("HTTP/1.1 206"), "{head}");
        let length = head
            .lines()
            .find_map(|it| it.strip_prefix("content-length: "));
        let mut body = vec![0; length.unwrap().parse().unwrap()];
        stream.read_exact(&mut body).await.unwrap();
        at_once.push(asked.elapsed() < 2 * SECOND);
    }
    at_once
}

#[tokio::test(start_paused = true)]
async fn a_connection_keeps_its_place_from_range_to_range_unless_it_pauses_or_has_had_two_bodies() {
    let paused = [(1, "0-14999"), (1, "15000-"), (2, "15000-")];
    assert_eq!(ranges_come_at_once(&paused).await, [false, true, false]);
    let greedy = [(1, "0-"), (0, "0-"), (0, "0-"), (0, "0-")];
    assert_eq!(
        ranges_come_at_once(&greedy).await,
        [false, true, true, false]
    );
}

async fn passes_tests_behind_a_proxy_beside(
    request: fn(&Port) -> Request<Bytes>,
    test: fn(&Port) -> Request<Bytes>,
) {
    let port = Port::with(|it| it.tested_by(Probers::new(IDENTITY, ProberHosts::new())));
    for _ in 0..200 {
        let port = port.clone();
        tokio::spawn(async move {
            loop {
                port.ask(PROXY, request(&port)).await;
                sleep(SECOND / 2).await;
            }
        });
    }
    sleep(10 * SECOND).await;
    for _ in 0..10 {
        assert!(
            port.serves_within(2 * SECOND, PROXY, test(&port)).await,
            "a test download failed"
        );
        sleep(SECOND).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_busy_cache_behind_a_proxy_passes_its_test_downloads() {
    passes_tests_behind_a_proxy_beside(|_| get(&wire::update_path(NOW - 1)), |_| test_download())
        .await;
}

#[tokio::test(start_paused = true)]
async fn a_cache_behind_a_proxy_passes_its_test_downloads_though_strangers_claim_them() {
    let imitations: [fn(&Port) -> _; 3] = [
        |_| test_download(),
        |port| port.test_with_pass(0, PublicKey([2; 32])),
        // An authority that lies.
        |port| port.test_with_pass(1, IDENTITY),
    ];
    for imitation in imitations {
        passes_tests_behind_a_proxy_beside(imitation, |it| it.test_with_pass(0, IDENTITY)).await;
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "a test download failed")]
async fn it_passes_those_of_an_authority_that_shows_no_pass_too() {
    passes_tests_behind_a_proxy_beside(|_| test_download(), |_| test_download()).await;
}

#[tokio::test(start_paused = true)]
async fn strangers_cost_a_cache_no_test_download_if_its_proxy_says_who_asks() {
    fn forwarded(hosts: &str) -> Request<Bytes> {
        let mut request = test_download();
        (request.headers_mut()).insert("x-forwarded-for", hosts.parse().unwrap());
        request
    }
    let forged = |_: &Port| forwarded("127.0.0.1, 127.3.0.1");
    passes_tests_behind_a_proxy_beside(forged, |_| forwarded("127.0.0.1")).await;
}

#[tokio::test(start_paused = true)]
async fn each_range_behind_a_proxy_has_its_own_share_if_the_proxy_is_named() {
    let snapshot_for = |asker: &str| {
        let mut request = get(&wire::update_path(0));
        (request.headers_mut()).insert("x-forwarded-for", asker.parse().unwrap());
        request
    };
    for proxies in [&[PROXY.into()][..], &[]] {
        let port = Port::behind(proxies);
        for _ in 0..50 {
            let port = port.clone();
            tokio::spawn(async move { port.ask(PROXY, snapshot_for("10.1.0.1")).await });
        }
        sleep(SECOND).await;
        let is_served = port.serves_within(3 * SECOND, PROXY, snapshot_for("10.2.0.1"));
        assert_eq!(is_served.await, !proxies.is_empty());
    }
}

/// On real sockets and threads. Each stranger's request holds its thread for a while.
#[tokio::test]
async fn an_authoritys_request_does_not_wait_for_the_work_that_a_crowd_has_ready() {
    const CROWD: usize = 400;
    let (test, folder) = (network_at(1, |_| {}), TempDir::new().unwrap());
    let archive = Archive::open(folder.path(), &test.network, Clock::system()).unwrap();
    let mut apart = tokio::runtime::Builder::new_multi_thread();
    let apart = apart.worker_threads(1).enable_all().build().unwrap();
    let server = Server::bind(free_address(), archive, Limits::default()).unwrap();
    let (address, (note, mut served)) = (server.local_addr(), mpsc::unbounded_channel());
    let all_have_come = Arc::new(tokio::sync::Barrier::new(CROWD + 1));
    let barrier = all_have_come.clone();
    let routes = move |request: Request<Bytes>| {
        let (note, barrier) = (note.clone(), barrier.clone());
        async move {
            let asker = request.extensions().get::<SocketAddr>().unwrap().ip();
            if asker == IpAddr::from(STRANGER) {
                barrier.wait().await;
                std::thread::sleep(SECOND / 200);
            }
            note.send(asker).unwrap();
            Response::new(Bytes::new())
        }
    };
    tokio::spawn(server.with_servers_on(apart.handle().clone()).serve(routes));
    fetch(address, "/").await;
    served.recv().await;

    let _crowd = [STRANGER; CROWD].map(|host| ask_from(host, address));
    all_have_come.wait().await;
    let (_socket, mut ahead) = (ask_from(AUTHORITY, address), 0);
    while served.recv().await.unwrap() != IpAddr::from(AUTHORITY) {
        ahead += 1;
    }
    apart.shutdown_background();
    assert!(ahead < CROWD * 3 / 4, "{ahead} went first");
}

fn ask_from(host: [u8; 4], server: SocketAddr) -> Socket {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from((host, 0)).into()).unwrap();
    socket.connect(&server.into()).unwrap();
    socket.send(b"GET / HTTP/1.0\r\n\r\n").unwrap();
    socket
}

/// On real sockets, since the queue is the kernel's. The server can't run until all have connected.
#[tokio::test]
async fn an_authoritys_connection_passes_those_that_wait_to_be_accepted() {
    let (test, folder) = (network_at(1, |_| {}), TempDir::new().unwrap());
    let archive = Archive::open(folder.path(), &test.network, Clock::system()).unwrap();
    let server = Server::bind(free_address(), archive, Limits::default()).unwrap();
    let address = server.local_addr();
    let (note, mut askers) = mpsc::unbounded_channel();
    tokio::spawn(server.serve(move |request: Request<Bytes>| {
        note.send(request.extensions().get::<SocketAddr>().unwrap().ip())
            .unwrap();
        async { Response::new(Bytes::new()) }
    }));
    fetch(address, "/").await;
    askers.recv().await;

    let ask = |host| ask_from(host, address);
    let _sockets = ([STRANGER; 120].map(ask), ask(AUTHORITY));
    let mut ahead = 0;
    while askers.recv().await.unwrap() != IpAddr::from(AUTHORITY) {
        ahead += 1;
    }
    assert!(ahead < 100, "{ahead} went first");
}

/// For ten seconds, 500 streams a second ask for a place in line, each from the address that `from` gives for its number.
async fn queue_on_streams(port: &Port, from: fn(u16) -> [u8; 4]) {
    let question = Question::new(&server_key().public(), &Ask::update(NOW - 1)).unwrap();
    for number in 0..5000 {
        let mut request = post(wire::SEALED_PATH, question.bytes().to_vec().into());
        request.headers_mut().insert(wire::WAIT, 30_000.into());
        let port = port.clone();
        tokio::spawn(async move { port.ask(from(number), request).await });
        sleep(SECOND / 500).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_herd_narrows_the_door_but_not_for_proxies_or_probers_nor_at_a_host_that_takes_uploads() {
    let [proxy, prober] = [[192, 0, 2, 1], [198, 51, 100, 1]].map(IpAddr::from);
    let herd = |number: u16| [127, 128 | number as u8, (number >> 8) as u8, 1];
    let cache = Port::with(|it| it.with_key(server_key()).behind(&[proxy]));
    let mut probe = get("/");
    (probe.headers_mut()).insert(wire::PROBER, "one".try_into().unwrap());
    cache.ask(prober, probe).await;
    queue_on_streams(&cache, herd).await;
    let odds = cache.1.lock().unwrap().clone();
    assert!(odds.of(STRANGER.into()) < 0.5, "{odds:?}");
    assert_eq!(
        [proxy, PROXY.into(), prober].map(|it| odds.of(it)),
        [1.0; 3]
    );

    let authority = Port::with(|it| it.with_key(server_key()).answering_all());
    queue_on_streams(&authority, herd).await;
    assert_eq!(*authority.1.lock().unwrap(), Odds::default());
}

#[tokio::test(start_paused = true)]
async fn a_proved_prober_is_spared_beside_any_number_of_false_ones_and_from_the_next_start_on() {
    let (prober, probers) = (
        [198, 51, 100, 1],
        Probers::new(IDENTITY, ProberHosts::new()),
    );
    let start = |probers| Port::with(|it| it.with_key(server_key()).tested_by(probers));
    let first = start(probers.clone());
    for forger in 0..100 {
        let imitation = first.test_with_pass(0, PublicKey([2; 32]));
        first.ask([203, 0, 113, forger], imitation).await;
    }
    first.ask(prober, first.test_with_pass(0, IDENTITY)).await;
    let stored = probers.hosts().borrow().clone();
    for cache in [first, start(Probers::new(IDENTITY, stored))] {
        queue_on_streams(&cache, |it| [127, 128 | it as u8, (it >> 8) as u8, 1]).await;
        let odds = cache.1.lock().unwrap().clone();
        assert!(odds.of([203, 0, 113, 99].into()) < 0.5, "{odds:?}");
        assert_eq!(odds.of(prober.into()), 1.0);
    }
}

/// It knows as little of an authority that has just begun to probe from a new address.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the first probe may be dropped")]
async fn a_prober_is_spared_by_a_cache_that_starts_in_a_crowd_with_an_empty_folder() {
    let (prober, probers) = (
        [198, 51, 100, 1],
        Probers::new(IDENTITY, ProberHosts::new()),
    );
    let cache = Port::with(|it| it.with_key(server_key()).tested_by(probers));
    let odds_in_a_crowd = async || {
        queue_on_streams(&cache, |it| [127, 128 | it as u8, (it >> 8) as u8, 1]).await;
        cache.1.lock().unwrap().of(prober.into())
    };
    let at_first = odds_in_a_crowd().await;
    cache.ask(prober, cache.test_with_pass(0, IDENTITY)).await;
    assert_eq!(odds_in_a_crowd().await, 1.0);
    assert_eq!(at_first, 1.0, "the first probe may be dropped");
}

#[tokio::test(start_paused = true)]
async fn a_flood_of_connections_narrows_only_its_own_door_and_that_opens_once_it_ends() {
    const NEIGHBOUR: [u8; 4] = [127, 3, 0, 2];
    let port = Port::with(|it| it.with_key(server_key()));
    queue_on_streams(&port, |_| NEIGHBOUR).await;
    let odds_of = |from: [u8; 4]| port.1.lock().unwrap().of(from.into());
    assert!(odds_of(NEIGHBOUR) < 0.5 && odds_of(STRANGER) == 1.0);
    sleep(10 * SECOND).await;
    assert_eq!(odds_of(NEIGHBOUR), 1.0);
}

#[tokio::test(start_paused = true)]
async fn a_first_question_that_passed_a_narrow_door_gets_a_place_in_place_of_a_refusal() {
    let question = Question::new(&server_key().public(), &Ask::update(NOW - 1)).unwrap();
    let port = Port::with(|it| it.with_key(server_key()));
    let crowd = queue_on_streams(&port, |it| [127, 128 | it as u8, (it >> 8) as u8, 1]);
    let is_let_in = async |from: IpAddr| {
        let (stream, peer) = port.connect(from);
        let request = post(wire::SEALED_PATH, question.bytes().to_vec().into());
        let reply = send_on(stream, &peer.into(), request).await;
        reply.unwrap().status().is_success()
    };
    let ask = async {
        while port.1.lock().unwrap().of(STRANGER.into()) >= 0.5 {
            sleep(SECOND / 10).await;
        }
        tokio::join!(is_let_in(STRANGER.into()), is_let_in(PROXY.into()))
    };
    let ((), answers) = tokio::join!(crowd, timeout(60 * SECOND, ask));
    assert_eq!(answers, Ok((true, false)));
}
