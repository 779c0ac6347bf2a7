use std::{
    net::SocketAddr,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use lanternway_format::{
    Epoch, Height, KeyCertificate, Period, Timestamp,
    testing::{self, TestNetwork},
};
use lanternway_net::{Clock, Connecting, Transport};
use lanternway_protocol::{Input, MAX_MESSAGE_BYTES};
use tokio::{
    io::{AsyncBufReadExt as _, AsyncReadExt as _, AsyncWriteExt as _, BufReader},
    net::TcpStream,
    time::{sleep, timeout},
};

use super::{shared::INBOUND_BUDGET_BYTES, *};

mod thin;
mod versions;

/// Long enough for a busy machine. A test that passes never waits it out.
const PATIENCE: Duration = Duration::from_secs(30);

fn network() -> TestNetwork {
    TestNetwork::new(Timestamp::from_secs(1_000_000), Duration::from_secs(60))
}

struct End {
    links: Links,
    identity: PublicKey,
    address: SocketAddr,
}

impl End {
    fn start(net: &TestNetwork, signer: &Signer) -> Self {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let key = watch::Sender::new(signer.clone()).subscribe();
        let links = Links::start(
            Handle::current(),
            listener,
            net.network.clone(),
            key,
            Arc::default(),
            Clock::system(),
        )
        .unwrap();
        links.set_members(net.trust(), Epoch(0));
        Self {
            links,
            identity: signer.identity,
            address,
        }
    }

    fn dial(&self, seat: u8, address: SocketAddr) {
        let name = format!("authority{seat}").parse().unwrap();
        self.links.set_addresses([(name, address.into())].into());
    }

    fn try_receive(&self) -> Option<(PublicKey, Bytes)> {
        let items = std::iter::from_fn(|| self.links.shared.inbox.pop(Duration::ZERO).unwrap());
        items
            .flat_map(|item| item.inputs)
            .find_map(|input| match input {
                Input::Message { from, bytes } => Some((from, bytes)),
                _ => None,
            })
    }

    async fn receive(&self) -> (PublicKey, Bytes) {
        until(|| self.try_receive()).await
    }

    fn traffic(&self, peer: &End, lane: Lane) -> Arc<Traffic> {
        self.links.shared.channels()[&(peer.identity, lane)]
            .traffic
            .clone()
    }

    /// A connection that has named the round lane, for a test to write frames on.
    async fn raw_connection(
        &self,
        to: &End,
        lane: u8,
    ) -> tokio_rustls::client::TlsStream<TcpStream> {
        let socket = TcpStream::connect(to.address).await.unwrap();
        let connecting = self
            .links
            .shared
            .connector
            .connect(to.address.ip().into(), socket);
        let mut connection = connecting.await.unwrap();
        let number = *self.links.shared.number.lock().unwrap();
        let _ = connection.write_u8(lane).await;
        let _ = connection.write_u128(number).await;
        connection
    }

    /// Whether `to` acknowledges a frame from this end.
    async fn is_heard_by(&self, to: &End) -> bool {
        let mut connection = self.raw_connection(to, 0).await;
        let _ = connection.write_u32(0).await;
        timeout(PATIENCE, connection.read_u64())
            .await
            .unwrap()
            .is_ok_and(|read| read != frame::OUTRANKED)
    }
}

async fn until<T>(mut check: impl FnMut() -> Option<T>) -> T {
    let poll = async {
        loop {
            match check() {
                Some(found) => return found,
                None => sleep(Duration::from_millis(2)).await,
            }
        }
    };
    timeout(PATIENCE, poll).await.expect("it never happened")
}

fn pair(net: &TestNetwork) -> (End, End) {
    (
        End::start(net, &net.signers[0]),
        End::start(net, &net.signers[1]),
    )
}

/// Forwards to `target`, 4 KiB at a time with `pause` between. Raising the returned counter
/// silences every open connection for good, as TCP's back-off would for a long while.
async fn proxy(target: SocketAddr, pause: Duration) -> (SocketAddr, watch::Sender<u32>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, cuts) = (listener.local_addr().unwrap(), watch::Sender::new(0));
    let counter = cuts.clone();
    tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            let mut cut = counter.subscribe();
            tokio::spawn(async move {
                let mut far = TcpStream::connect(target).await.unwrap();
                let ((mut near_in, mut near_out), (mut far_in, mut far_out)) =
                    (near.split(), far.split());
                let forward = async {
                    let mut chunk = [0; 4096];
                    while let Ok(length @ 1..) = near_in.read(&mut chunk).await
                        && far_out.write_all(&chunk[..length]).await.is_ok()
                    {
                        sleep(pause).await;
                    }
                };
                tokio::select! {
                    () = forward => {}
                    _ = tokio::io::copy(&mut far_in, &mut near_out) => {}
                    _ = cut.changed() => std::future::pending().await,
                }
            });
        }
    });
    (address, cuts)
}

#[tokio::test]
async fn a_message_arrives_with_its_senders_identity() {
    let (a, b) = pair(&network());
    a.dial(1, b.address);
    for lane in LANES {
        let message = Bytes::from(format!("{lane:?}").repeat(lane.max_bytes().min(1 << 21) / 8));
        a.links.send(b.identity, lane, message.clone());
        assert_eq!(b.receive().await, (a.identity, message));
    }
}

#[tokio::test]
async fn only_a_members_certified_and_current_key_is_heard() {
    let net = network();
    let (honest, b) = pair(&net);
    assert!(honest.is_heard_by(&b).await);

    let (own, stranger) = (
        net.signers[0].clone(),
        testing::signer(&testing::key("stranger", 0), 1, 0),
    );
    let past = Timestamp(0)..Clock::system().now() - Duration::from_secs(120);
    let expired = KeyCertificate::issue(&net.identities[0], own.key.public(), 1, 0, past);
    let impostors = [
        ("a stranger", stranger.clone()),
        (
            "an uncertified key",
            Signer {
                identity: own.identity,
                ..stranger.clone()
            },
        ),
        (
            "a copied certificate",
            Signer {
                key: stranger.key,
                ..own.clone()
            },
        ),
        (
            "an expired key",
            Signer {
                certificate: expired,
                ..own
            },
        ),
    ];
    for (who, signer) in impostors {
        assert!(
            !End::start(&net, &signer).is_heard_by(&b).await,
            "{who} was heard"
        );
    }
}

/// Seat 0's next key, and what a document says that revokes its first.
fn revoke_first_key(net: &TestNetwork) -> (Signer, Trust) {
    let successor = testing::signer(&net.identities[0], 2, 2);
    let mut body = net.body(Period(1), None, Vec::new());
    (
        body.keys[0].revoked_below,
        body.keys[0].revoked_since,
        body.keys[0].certificate,
    ) = (2, Height::FIRST, successor.certificate);
    let mut trust = net.trust();
    trust.learn(&trust.verify(net.sign_by(body, 1..9)).unwrap());
    (successor, trust)
}

#[tokio::test]
async fn an_authority_learns_from_three_peers_that_its_key_is_revoked_and_not_from_two() {
    let net = network();
    let (restored, (_, trust)) = (End::start(&net, &net.signers[0]), revoke_first_key(&net));
    let peers = [1, 2, 3].map(|seat| End::start(&net, &net.signers[seat]));
    let mut addresses = BTreeMap::new();
    for (seat, peer) in (1..).zip(&peers) {
        assert!(!restored.links.is_refused_as_revoked());
        peer.links.set_members(trust.clone(), Epoch(0));
        addresses.insert(
            format!("authority{seat}").parse().unwrap(),
            peer.address.into(),
        );
        restored.links.set_addresses(addresses.clone());
        let refusing = || (restored.links).peers_where(|it| it.calls_us_revoked.load(Relaxed));
        until(|| (refusing().len() == seat).then_some(())).await;
    }
    assert!(restored.links.is_refused_as_revoked());
    peers[0].links.set_members(net.trust(), Epoch(0));
    (restored.links).send(peers[0].identity, Lane::Round, Bytes::from_static(b"ping"));
    until(|| (!restored.links.is_refused_as_revoked()).then_some(())).await;
}

fn host(net: &TestNetwork, signer: &Signer, taken: u64) -> End {
    let (end, taken) = (End::start(net, signer), Timestamp(taken));
    end.links.set_number(Number {
        taken,
        ..Number::default()
    });
    end
}

#[tokio::test]
async fn an_old_host_that_no_peer_dials_is_refused_and_told_until_the_newer_one_ends() {
    let net = network();
    let [old, new] = [1, 2].map(|taken| host(&net, &net.signers[0], taken));
    let peers = [1, 2, 3].map(|seat| End::start(&net, &net.signers[seat]));
    let named = |(seat, peer): (u8, &End)| {
        (
            format!("authority{seat}").parse().unwrap(),
            peer.address.into(),
        )
    };
    let addresses = BTreeMap::from_iter((1..).zip(&peers).map(named));
    new.links.set_addresses(addresses.clone());
    for peer in &peers {
        (new.links).send(peer.identity, Lane::Round, Bytes::from_static(b"new"));
        assert_eq!(peer.receive().await.1, "new");
    }
    old.links.set_addresses(addresses);
    until(|| old.links.is_outranked().then_some(())).await;
    (old.links).send(peers[0].identity, Lane::Round, Bytes::from_static(b"old"));
    (new.links).send(peers[0].identity, Lane::Round, Bytes::from_static(b"new"));
    assert_eq!(peers[0].receive().await.1, "new");
    assert_eq!(
        new.traffic(&peers[0], Lane::Round)
            .connections
            .load(Relaxed),
        1
    );

    drop(new);
    assert_eq!(peers[0].receive().await.1, "old");
    until(|| (!old.links.is_outranked()).then_some(())).await;
}

#[tokio::test]
async fn a_clone_that_has_booted_keeps_the_lane_from_its_original() {
    let net = network();
    let [original, clone] = [0, 1].map(|boots| {
        let end = End::start(&net, &net.signers[0]);
        let (taken, draw) = (Timestamp(1), u64::MAX);
        end.links.set_number(Number {
            taken,
            draw,
            boots,
            ..Number::default()
        });
        end
    });
    let peer = End::start(&net, &net.signers[1]);
    let mut held = clone.raw_connection(&peer, 0).await;
    held.write_u32(0).await.unwrap();
    held.read_u64().await.unwrap();
    assert!(!original.is_heard_by(&peer).await);
}

#[tokio::test]
async fn a_higher_number_keeps_no_lane_once_its_host_is_silent_or_its_key_is_revoked() {
    let net = network();
    let (peer, (successor, _)) = (End::start(&net, &net.signers[1]), revoke_first_key(&net));
    let [old, new] = [1, 2].map(|taken| host(&net, &net.signers[0], taken));
    for is_revoked in [false, true] {
        let mut held = new.raw_connection(&peer, 0).await;
        held.write_u32(0).await.unwrap();
        held.read_u64().await.unwrap();
        assert!(!old.is_heard_by(&peer).await);
        if is_revoked {
            assert!(host(&net, &successor, 1).is_heard_by(&peer).await);
        } else {
            tokio::time::pause();
            tokio::time::advance(2 * frame::KEEPALIVE_INTERVAL).await;
            tokio::time::resume();
            assert!(old.is_heard_by(&peer).await);
        }
    }
}

#[tokio::test]
async fn a_peer_that_is_renamed_keeps_its_link_under_its_new_name() {
    let net = network();
    let (a, b) = pair(&net);
    a.dial(1, b.address);
    until(|| (a.links.linked() == [b.identity]).then_some(())).await;
    let renamed = TestNetwork::with(
        Timestamp::from_secs(1_000_000),
        Duration::from_secs(60),
        |file| file.authorities[1].name = "kappa".parse().unwrap(),
    );
    a.links.change_roster(|roster| {
        roster.trust = renamed.trust();
        roster.addresses = [("kappa".parse().unwrap(), b.address.into())].into();
    });
    let rows = a.links.traffic();
    assert_eq!(
        rows.iter().filter(|row| row.0.as_str() == "kappa").count(),
        LANES.len()
    );
    assert_eq!(a.links.linked(), [b.identity]);
}

#[tokio::test]
async fn a_revocation_closes_the_keys_links_and_lets_its_successor_in() {
    let net = network();
    let (a, b) = pair(&net);
    let mut open = a.raw_connection(&b, 0).await;
    open.write_u32(0).await.unwrap();
    assert_eq!(open.read_u64().await.unwrap(), 4);

    let (successor, trust) = revoke_first_key(&net);
    b.links.set_members(trust, Epoch(0));

    assert!(timeout(PATIENCE, open.read_u64()).await.unwrap().is_err());
    assert!(!a.is_heard_by(&b).await);
    assert!(End::start(&net, &successor).is_heard_by(&b).await);
}

#[tokio::test]
async fn a_thief_cannot_displace_the_link_of_the_key_that_revokes_his() {
    let net = network();
    let (thief, b) = pair(&net);
    let owner = End::start(&net, &testing::signer(&net.identities[0], 2, 2));
    assert!(thief.is_heard_by(&b).await);
    assert!(owner.is_heard_by(&b).await);
    assert!(!thief.is_heard_by(&b).await);
}

#[tokio::test]
async fn a_message_past_the_limit_closes_the_link_before_it_is_read() {
    let (a, b) = pair(&network());
    let limits = (0..).zip([97 << 18, 256 << 10, MAX_MESSAGE_BYTES]);
    let cases = limits.flat_map(|(lane, limit)| [(lane, limit, true), (lane, limit + 1, false)]);
    for (lane, length, accepted) in cases {
        let mut connection = a.raw_connection(&b, lane).await;
        connection.write_u32(length as u32).await.unwrap();
        assert_eq!(
            timeout(PATIENCE, connection.read_u64())
                .await
                .unwrap()
                .is_ok(),
            accepted
        );
    }
}

#[tokio::test]
async fn a_flood_waits_in_the_network_and_holds_up_no_other_lane() {
    let (a, b) = pair(&network());
    a.dial(1, b.address);
    for number in 0..32 {
        a.links
            .send(b.identity, Lane::Uploads, vec![number; 100_000].into());
    }
    let flood = b.traffic(&a, Lane::Uploads);
    until(|| (flood.received_bytes.load(Relaxed) >= 500_000).then_some(())).await;
    a.links.send(b.identity, Lane::Round, "vote".into());
    let round = b.traffic(&a, Lane::Round);
    until(|| (round.received_bytes.load(Relaxed) == 8).then_some(())).await;
    assert!(flood.received_bytes.load(Relaxed) <= INBOUND_BUDGET_BYTES as u64);
}

#[tokio::test]
async fn a_connection_that_falls_silent_is_replaced_and_its_message_delivered() {
    let (a, b) = pair(&network());
    let (address, cuts) = proxy(b.address, Duration::ZERO).await;
    a.dial(1, address);
    a.links.send(b.identity, Lane::Round, "before".into());
    assert_eq!(b.receive().await.1, "before");
    cuts.send_replace(1);
    tokio::task::yield_now().await;
    until(|| {
        a.links.send(b.identity, Lane::Round, "after".into());
        b.try_receive().filter(|(_, message)| message == "after")
    })
    .await;
    assert!(a.traffic(&b, Lane::Round).connections.load(Relaxed) >= 2);
}

#[tokio::test]
#[ignore = "long"]
async fn a_long_message_crosses_a_slow_link_behind_a_short_one() {
    let (a, b) = pair(&network());
    let (address, _cuts) = proxy(b.address, Duration::from_millis(100)).await;
    a.dial(1, address);
    let long = Bytes::from(vec![7; 160_000]);
    a.links.send(b.identity, Lane::Bulk, long.clone());
    a.links.send(b.identity, Lane::Round, "vote".into());
    assert_eq!(b.receive().await.1, "vote");
    assert_eq!(b.receive().await.1, long);
}

#[tokio::test]
async fn idle_strangers_keep_no_peer_out() {
    let (a, b) = pair(&network());
    let mut idle = Vec::new();
    for _ in 0..300 {
        idle.push(TcpStream::connect(b.address).await.unwrap());
    }
    assert!(a.is_heard_by(&b).await);
    assert!(
        timeout(Duration::from_secs(10), idle[0].read_u8())
            .await
            .unwrap()
            .is_err()
    );
}

#[tokio::test]
#[ignore = "long"]
async fn a_peer_too_busy_to_answer_is_sent_one_handshake_a_lane_at_a_time() {
    let net = network();
    let (a, busy) = (
        End::start(&net, &net.signers[0]),
        TcpListener::bind("127.0.0.1:0").await.unwrap(),
    );
    let started = Instant::now();
    a.dial(1, busy.local_addr().unwrap());
    let mut open = Vec::new();
    while open.len() <= LANES.len() {
        open.push(timeout(PATIENCE, busy.accept()).await.unwrap().unwrap());
    }
    assert!(started.elapsed() >= Duration::from_secs(2));
}

#[tokio::test]
async fn a_near_program_at_a_peers_old_address_does_not_hide_its_far_new_one() {
    struct Far(Endpoint);
    impl Transport for Far {
        fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
            Box::pin(async {
                if *server == self.0 {
                    sleep(Duration::from_millis(400)).await;
                }
                Tcp.connect(server).await
            })
        }
    }
    let net = network();
    let ((a, b), other) = (pair(&net), End::start(&net, &net.signers[2]));
    let channel = Channel::new(b.identity, &"moved".parse().unwrap(), Lane::Round);
    let route = (
        Far(b.address.into()),
        vec![b.address.into(), other.address.into()],
    );
    let dialling = dial::maintain(channel.clone(), route, a.links.shared.clone());
    let _dialling = AbortOnDropHandle::new(tokio::spawn(dialling));
    until(|| channel.traffic.up.load(Relaxed).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "long"]
async fn a_peer_with_two_addresses_is_linked_though_its_handshake_is_slow() {
    let net = network();
    let ((a, b), other) = (pair(&net), End::start(&net, &net.signers[2]));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (slow, target) = (listener.local_addr().unwrap(), b.address);
    let _forwarding = AbortOnDropHandle::new(tokio::spawn(async move {
        while let Ok((mut near, _)) = listener.accept().await {
            tokio::spawn(async move {
                sleep(Duration::from_millis(2200)).await;
                let mut far = TcpStream::connect(target).await.unwrap();
                let _ = tokio::io::copy_bidirectional(&mut near, &mut far).await;
            });
        }
    }));
    let unused = tokio::net::TcpSocket::new_v4().unwrap();
    unused.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    // Nothing answers at its second address, or another program does.
    for second in [unused.local_addr().unwrap(), other.address] {
        let channel = Channel::new(b.identity, &"slow".parse().unwrap(), Lane::Round);
        let route = (Tcp, vec![slow.into(), second.into()]);
        let dialling = dial::maintain(channel.clone(), route, a.links.shared.clone());
        let _dialling = AbortOnDropHandle::new(tokio::spawn(dialling));
        until(|| channel.traffic.up.load(Relaxed).then_some(())).await;
    }
}

/// A proxy in virtual time, which holds for good each connection that it accepts before it heals.
struct Holding {
    heals: Instant,
    peer: Arc<Shared>,
    /// How many connections began with a TLS handshake.
    handshakes: Arc<AtomicU32>,
}

impl Transport for Holding {
    fn connect<'a>(&'a self, _: &'a Endpoint) -> Connecting<'a> {
        let (near, far) = tokio::io::duplex(1 << 16);
        let (is_held, peer) = (Instant::now() < self.heals, self.peer.clone());
        let handshakes = self.handshakes.clone();
        tokio::spawn(async move {
            let mut far = BufReader::new(far);
            let is_handshake = far.fill_buf().await.is_ok_and(|it| it.starts_with(&[22]));
            handshakes.fetch_add(is_handshake.into(), Relaxed);
            let _open = match is_held {
                true => None,
                false => Some(peer.acceptor.accept(&mut far).await.ok()?),
            };
            std::future::pending::<Option<()>>().await
        });
        Box::pin(async { Ok(Box::new(near) as _) })
    }
}

#[tokio::test(start_paused = true)]
async fn a_proxy_that_holds_connections_through_a_partition_delays_the_heal_by_two_seconds() {
    let (a, b) = pair(&network());
    [&a, &b]
        .iter()
        .for_each(|it| it.links.diallers.lock().unwrap().clear());
    // Handshakes begin after 0, 2, 6, 14 and 30 s.
    for (partition_ms, handshakes) in [(100, 2), (6100, 4), (30_100, 6), (40_100, 6)] {
        let proxy = Holding {
            heals: Instant::now() + Duration::from_millis(partition_ms),
            peer: b.links.shared.clone(),
            handshakes: Arc::default(),
        };
        let (heals, begun) = (proxy.heals, proxy.handshakes.clone());
        let channel = Channel::new(b.identity, &"held".parse().unwrap(), Lane::Round);
        let route = (proxy, vec![b.address.into()]);
        let dialling = dial::maintain(channel.clone(), route, a.links.shared.clone());
        let _dialling = AbortOnDropHandle::new(tokio::spawn(dialling));
        tokio::time::sleep_until(heals + Duration::from_secs(2)).await;
        assert!(channel.traffic.up.load(Relaxed), "{partition_ms}");
        assert_eq!(begun.load(Relaxed), handshakes);
    }
}
