//! Maps from a running server, fetched by the real download.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use bytes::Bytes;
use http::StatusCode;
use lanternway_codec::{decode_held_within, peek};
use lanternway_download::{Caches, Fault, Guards, Job, Policy, Receiver, Rejection, Report, Way};
use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{Body, Document, Form, Period, Role, Trust, UnverifiedLean};
use lanternway_net::http::post;
use lanternway_net::pull::Pull;
use lanternway_net::seal::{Ask, Extent, Outline, Question};
use lanternway_net::{Clock, Tcp, wire};
use lanternway_server::{Archive, Limits, Server, text_reply};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::{TcpListener, TcpStream};

use crate::support::*;

const NOW: u64 = 8;

/// One server, which every document lists as its only cache.
struct World {
    test: TestNetwork,
    host: Host,
    documents: Vec<Document>,
}

impl World {
    /// A seventh of the weights change in each period, so that long lags need pulls and ranges.
    fn new(last: u64, finish: impl Fn(&mut Body)) -> Self {
        let test = network_at(NOW as u32, |_| {});
        let host = Host::open(&test, &[], Limits::default());
        let (mut entries, mut documents) = (relays(7000), Vec::new());
        let cache = &mut entries[0].profile;
        (cache.role, cache.onion_key) = (Role::Cache, server_key().public());
        cache.ipv4 = host.address.to_string().parse().ok();
        for period in 1..=last {
            for entry in entries.iter_mut().skip(period as usize).step_by(7) {
                entry.weight = u32::from_be_bytes(entry.id().0.as_chunks().0[1]) >> period;
            }
            let mut body = test.body(Period(period), documents.last(), entries.clone());
            finish(&mut body);
            let document = test.sign(body);
            host.archive.insert(document.clone()).unwrap();
            documents.push(document);
        }
        Self {
            test,
            host,
            documents,
        }
    }

    fn listed(&self) -> Caches {
        Caches::new(&self.test.network, Some(self.documents[0].lean().body()))
    }

    fn keyless(&self, server: SocketAddr) -> Caches {
        Caches::new(&self.test.network, None).only(&server.into())
    }

    /// Downloads as a client that holds the map of `held`, or nothing if that is 0.
    ///
    /// A server whose machine stalls rightly says that it is busy. It must still give the list, and must not stay busy.
    async fn download(&self, caches: &Caches, held: u64, policy: &Policy) -> (Report, Taker) {
        for _ in 0..10 {
            let (report, taker) = self.download_once(caches, held, policy).await;
            if !report.faults.iter().any(is_busy) {
                return (report, taker);
            }
        }
        panic!("the server stays busy");
    }

    async fn download_once(&self, caches: &Caches, held: u64, policy: &Policy) -> (Report, Taker) {
        let base = held.checked_sub(1).map(|at| &self.documents[at as usize]);
        let mut taker = Taker {
            trust: self.test.trust(),
            base: base.map(|base| base.to_map().unwrap()),
            taken: None,
        };
        let wanted = Period(NOW.max(held + 1));
        let job = Job {
            form: Form::Map,
            policy,
            ..Job::new(caches, base.map(|base| base.period()), wanted)
        };
        let report = lanternway_download::run(job, &mut Guards::default(), &Tcp, &mut taker).await;
        assert_eq!(report.held, Some(wanted), "{report:?}");
        // A long update is worth a second opinion, and these authorities don't run.
        let is_authority = |fault: &Fault| {
            taker
                .trust
                .committee()
                .members()
                .iter()
                .any(|it| it.url.parse().ok().as_ref() == Some(&fault.cache))
        };
        assert!(
            report
                .faults
                .iter()
                .all(|it| is_authority(it) || is_busy(it)),
            "{report:?}"
        );
        (report, taker)
    }
}

fn is_busy(fault: &Fault) -> bool {
    matches!(fault.offence, lanternway_download::Offence::Busy)
}

struct Taker {
    trust: Trust,
    base: Option<UnverifiedLean>,
    /// The form of the update that was verified, and its base or 0.
    taken: Option<(Form, u64)>,
}

impl Receiver for Taker {
    fn check(&mut self, update: &Bytes, limit_bytes: usize) -> Result<Period, Rejection> {
        let document = decode_held_within(self.base.as_ref(), update, limit_bytes)?;
        let document = self.trust.verify(document)?;
        self.taken = Some((document.form(), peek(update)?.base.unwrap_or_default().0));
        Ok(document.period())
    }
}

#[tokio::test]
async fn a_map_comes_by_datagram_by_stream_and_as_plain_http() {
    let world = World::new(NOW, testing::prove_keys);
    for (way, caches) in [
        (Way::Datagram, world.listed()),
        (Way::Stream, world.listed()),
        (Way::Plain, world.keyless(world.host.address)),
    ] {
        let policy = Policy {
            datagrams: way == Way::Datagram,
            ..Policy::DIRECT
        };
        for held in [0, 1, NOW - 1] {
            let (report, taker) = world.download(&caches, held, &policy).await;
            assert_eq!(
                (report.way, taker.taken),
                (Some(way), Some((Form::Map, held)))
            );
            assert_eq!(report.wire_bytes > 20_000, held < 2);
        }
    }
}

#[tokio::test]
async fn a_client_that_asks_for_no_map_gets_the_list() {
    let world = World::new(NOW, testing::prove_keys);
    let reply = fetch(world.host.address, &wire::update_path(1)).await;
    assert_rebuilds(&reply, world.documents.first(), &world.documents[7]);
}

#[tokio::test]
async fn a_maps_length_shows_only_the_bucket_of_lags() {
    let world = World::new(NOW, testing::prove_keys);
    let mut lengths = BTreeSet::new();
    for lag in 2..=6 {
        let padded = Ask {
            form: Form::Map,
            ..Ask::update(NOW - lag).padded(NOW, 0, Extent::ALL)
        };
        let question = Question::new(&server_key().public(), &padded).unwrap();
        let request = post(wire::SEALED_PATH, question.bytes().to_vec().into());
        lengths.insert((lag > 3, ask(world.host.address, request).await.body().len()));
    }
    assert_eq!(lengths.len(), 2, "{lengths:?}");
}

#[tokio::test]
async fn a_maps_snapshot_may_be_kept_for_ever_and_its_update_may_not() {
    let world = World::new(NOW, testing::prove_keys);
    let get = async |path: &str| fetch(world.host.address, &wire::in_form(path, Form::Map)).await;
    for (path, period, lasts) in [
        (wire::snapshot_path(NOW - 1), NOW - 1, true),
        (wire::update_path(0), NOW, false),
    ] {
        let reply = get(&path).await;
        let summary = peek(reply.body()).unwrap();
        assert_eq!((summary.form, summary.period.0), (Form::Map, period));
        let control = reply.headers()["cache-control"].to_str().unwrap();
        assert_eq!(control.contains("immutable"), lasts);
    }
    assert_eq!(
        get(wire::DOCUMENT_PATH).await.status(),
        StatusCode::NOT_FOUND
    );
}

#[tokio::test]
async fn without_the_parameter_one_who_asks_for_a_map_gets_the_list_and_no_range_of_it() {
    let world = World::new(NOW, Body::commit_to_parts);
    let (_, taker) = world.download(&world.listed(), 0, &Policy::DIRECT).await;
    assert_eq!(taker.taken, Some((Form::List, 0)));
    let get = async |path: &str| fetch(world.host.address, &wire::in_form(path, Form::Map)).await;
    let outline = Outline::from_bytes(get(wire::OUTLINE_PATH).await.body());
    assert_eq!(outline.unwrap().form, Form::List);
    assert_eq!(
        get(&wire::snapshot_path(NOW)).await.status(),
        StatusCode::NO_CONTENT
    );
}

#[tokio::test]
async fn where_maps_end_a_client_gets_the_lists_snapshot_even_ahead_of_its_period() {
    for last in [NOW, NOW + 1] {
        let world = World::new(last, |body| {
            if body.period.0 < last {
                testing::prove_keys(body);
            }
        });
        let (_, taker) = world
            .download(&world.listed(), last - 1, &Policy::DIRECT)
            .await;
        assert_eq!(taker.taken, Some((Form::List, 0)));
    }
}

/// Stands before `host` as release 0.4 does, which has no paths of maps.
async fn hide_maps(listener: TcpListener, host: SocketAddr) {
    while let Ok((mut client, _)) = listener.accept().await {
        tokio::spawn(async move {
            let mut head = Vec::with_capacity(1024);
            client.read_buf(&mut head).await?;
            if head.starts_with(b"GET /v1/map/") {
                return client
                    .write_all(b"HTTP/1.1 404 Not Found\r\ncontent-length: 0\r\n\r\n")
                    .await;
            }
            let mut server = TcpStream::connect(host).await?;
            server.write_all(&head).await?;
            copy_bidirectional(&mut client, &mut server).await.map(drop)
        });
    }
}

#[tokio::test]
async fn a_server_that_knows_no_maps_gives_its_list_and_is_not_blamed() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let old = listener.local_addr().unwrap();
    let world = World::new(NOW, testing::prove_keys);
    tokio::spawn(hide_maps(listener, world.host.address));
    for held in [0, NOW - 1] {
        let (_, taker) = world
            .download(&world.keyless(old), held, &Policy::DIRECT)
            .await;
        assert_eq!(taker.taken, Some((Form::List, 0)));
    }
}

#[test]
fn release_0_4_reads_a_maps_pull_as_one_for_a_period_that_it_lacks() {
    let pull = Pull {
        period: NOW,
        form: Form::Map,
        ..Pull::default()
    };
    let datagram = [pull.to_bytes(), vec![0; 9]].concat();
    let as_before: Pull = lanternway_format::binary::peek(&datagram).unwrap();
    assert_eq!((as_before.period, Pull::parse(&datagram)), (0, Some(pull)));
}

#[tokio::test]
async fn a_restarted_server_has_the_map_of_each_list_that_it_serves() {
    let world = World::new(NOW, testing::prove_keys);
    let archive = Archive::open(
        world.host.folder.path(),
        &world.test.network,
        Clock::system(),
    );
    let server = Server::bind(free_address(), archive.unwrap(), Limits::default()).unwrap();
    let address = server.local_addr();
    server.gate().open();
    tokio::spawn(server.serve(async |_| text_reply(StatusCode::NOT_FOUND, "no such path")));
    for period in NOW - 3..=NOW {
        for path in ["snapshot", "map/snapshot"] {
            let reply = fetch(address, &format!("/v1/{path}/{period}")).await;
            assert_eq!(reply.status(), StatusCode::OK, "{path} of {period}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_last_period_that_can_be_named_is_only_lacking() {
    let world = World::new(NOW, testing::prove_keys);
    for form in [Form::List, Form::Map] {
        let path = wire::in_form(&wire::snapshot_path(u64::MAX), form);
        let reply = fetch(world.host.address, &path).await;
        assert_eq!(reply.status(), StatusCode::NO_CONTENT);
    }
}
