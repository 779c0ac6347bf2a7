//! How an archive fills its gaps, from servers with fixed replies.

use std::fs;
use std::net::TcpListener;
use std::time::Duration;

use lanternway_archive::Store;
use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{Document, Fallback, Flags, Period, Timestamp, binary};
use lanternway_net::{http, system_time};
use serde_json::json;
use tempfile::TempDir;

use super::Running;
use crate::net::{await_some, request};
use crate::stand_in::StandIn;
use crate::support::succeed;
use crate::votes::votes;

const PERIOD: Duration = Duration::from_secs(20);

struct Scene {
    net: TestNetwork,
    authorities: [StandIn; 9],
    folder: TempDir,
}

impl Scene {
    fn new(genesis: Timestamp, fallbacks: Vec<String>) -> Self {
        let authorities = [(); 9].map(|()| StandIn::start(1, 404));
        let net = TestNetwork::with(genesis, PERIOD, |file| {
            file.fallbacks = fallbacks;
            for (member, server) in file.authorities.iter_mut().zip(&authorities) {
                member.url = server.url.clone();
            }
        });
        let folder = tempfile::tempdir().unwrap();
        fs::write(
            folder.path().join("network.toml"),
            net.network.file().to_toml(),
        )
        .unwrap();
        Self {
            net,
            authorities,
            folder,
        }
    }

    /// The authorities serve only the last of these lists.
    fn publish(&self, periods: impl Iterator<Item = u64>) -> Vec<Document> {
        let mut chain = Vec::new();
        for period in periods {
            chain.push(
                self.net
                    .sign(self.net.body(Period(period), chain.last(), Vec::new())),
            );
        }
        for server in &self.authorities {
            server.serve_newest(chain.last().unwrap());
        }
        chain
    }

    fn serve_as_parent(&self, list: &Document) {
        let path = format!("/v1/before/{}", list.period().next());
        self.authorities[4].serve(&path, lanternway_codec::encode(None, list));
    }

    fn start(&self, options: &str) -> Running {
        Running::start(self.folder.path(), &format!("--dir archive {options}"))
    }
}

/// It takes connections, and says nothing.
fn silent_server() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    (listener, url)
}

#[test]
fn silent_fallbacks_hold_up_no_list_and_lists_that_come_backwards_get_no_snapshots() {
    let (_listeners, silent): (Vec<_>, _) = (0..60).map(|_| silent_server()).unzip();
    let scene = Scene::new(system_time() - PERIOD * 30, silent);
    (scene.publish(1..=30).iter()).for_each(|list| scene.serve_as_parent(list));
    let archive = scene.start("");
    archive.await_json("/v1/archive", |it| it["lists"] == 30);
    let files = fs::read_dir(scene.folder.path().join("archive/lists/0")).unwrap();
    let is_snapshot = |file: &fs::DirEntry| file.path().extension().unwrap() == "snapshot";
    assert!(files.flatten().filter(is_snapshot).count() <= 3);
}

#[test]
fn answers_are_incomplete_and_health_fails_until_the_search_for_older_lists_has_ended() {
    let scene = Scene::new(system_time() - PERIOD * 3, Vec::new());
    scene.publish(1..=3);
    let (_listener, silent) = silent_server();
    let archive = scene.start(&format!("--also-from {silent}"));
    assert_eq!(
        archive.await_json("/v1/relays", |it| it["period"] == 3)["complete"],
        false
    );
    assert!(
        archive
            .get("/health")
            .1
            .contains("lacks the lists before period 3")
    );
    drop(archive);

    let archive = scene.start("");
    archive.await_json("/v1/relays", |it| it["complete"] == true);
    assert_eq!(archive.get("/health").0, 200);
}

#[test]
fn an_archive_whose_clock_is_a_month_behind_keeps_lists_and_fails_health() {
    let scene = Scene::new(system_time() + Duration::from_hours(30 * 24), Vec::new());
    (scene.publish(1..=5).iter()).for_each(|list| scene.serve_as_parent(list));
    let archive = scene.start("");
    archive.await_json("/v1/archive", |it| it["lists"] == 5);
    let (status, text) = archive.get("/health");
    assert!(
        status == 503 && text.contains("ahead of this machine's clock"),
        "{text}"
    );
}

#[test]
fn a_final_list_that_a_new_chain_leaves_out_fails_health() {
    let scene = Scene::new(system_time() - PERIOD * 3, Vec::new());
    scene.serve_as_parent(&scene.publish(1..=2)[0]);
    scene.start("").await_json("/v1/archive", |it| {
        it["lists"] == 2 && it["problems"] == json!([])
    });
    let anew = lanternway_codec::encode(None, &scene.publish(3..=3)[0]);
    scene.authorities[0].serve("/v1/next/1", anew);
    let archive = scene.start("");
    await_some("its complaint", || {
        archive
            .get("/health")
            .1
            .contains("period 1 was final")
            .then_some(())
    });
}

#[test]
fn a_page_of_another_origin_may_read_a_refusal_and_its_headers() {
    let scene = Scene::new(system_time(), Vec::new());
    let archive = scene.start("");
    let reply = request(&archive.url, http::get("/v1/document/9")).unwrap();
    for name in [
        "access-control-allow-origin",
        "access-control-expose-headers",
    ] {
        assert_eq!(reply.headers()[name], "*");
    }
}

#[test]
#[ignore = "long"]
fn a_twin_from_while_the_archive_was_stopped_is_found() {
    let scene = Scene::new(system_time() - PERIOD * 3, Vec::new());
    (scene.publish(1..=3).iter()).for_each(|list| scene.serve_as_parent(list));
    let twin = scene.net.sign(scene.net.body(Period(2), None, Vec::new()));
    scene.authorities[0].serve("/v1/document/2", twin.to_text());
    scene.authorities[0].serve("/v1/annex/2", twin.annex_text());
    scene
        .start("")
        .await_json("/v1/archive", |it| it["splits"] == json!([2]));
}

/// Only one source has a snapshot of the true list. The others show which they have by the end of its text.
#[test]
fn a_source_whose_signatures_show_the_list_held_is_asked_for_no_snapshot_and_one_with_a_twin_is() {
    let scene = Scene::new(system_time() - PERIOD * 3, Vec::new());
    let (net, [first, same, apart, ..]) = (&scene.net, &scene.authorities);
    let body = |relay| net.body(Period(2), None, vec![testing::entry(relay)]);
    let sign = |relay, seats| net.trust().verify(net.sign_by(body(relay), seats)).unwrap();
    let (list, resigned, twin) = (sign(1, 0..6), sign(1, 3..9), sign(2, 0..6));
    let next = net.sign(net.body(Period(3), Some(&list), Vec::new()));
    for (server, list) in [(same, &resigned), (apart, &twin)] {
        let text = list.to_text();
        server.serve("/v1/document/2", &text[text.len().saturating_sub(4096)..]);
    }
    first.serve_newest(&list);
    let archive = scene.start("");
    archive.await_json("/v1/archive", |it| it["lists"] == 1);
    apart.serve_newest(&twin);
    same.serve(
        "/v1/next/2",
        lanternway_codec::encode_from(Some(&list), &next),
    );
    archive.await_json("/v1/archive", |it| {
        it["newest"] == 3 && it["splits"] == json!([2])
    });
}

#[test]
fn a_source_that_has_the_second_list_of_a_split_is_asked_for_no_snapshot_either() {
    let scene = Scene::new(system_time() - PERIOD * 3, Vec::new());
    let (net, source) = (&scene.net, &scene.authorities[0]);
    let twins = [1, 2].map(|it| net.sign(net.body(Period(2), None, vec![testing::entry(it)])));
    let store = Store::open(&scene.folder.path().join("archive"), net.network.clone()).unwrap();
    twins.iter().for_each(|it| store.add(it).unwrap());
    let second = store.list(store.catalog().of_period(Period(2))[1]).unwrap();
    drop(store);
    let next = net.sign(net.body(Period(3), Some(&second), Vec::new()));
    let text = second.to_text();
    source.serve("/v1/document/2", &text[text.len().saturating_sub(4096)..]);
    source.serve(
        "/v1/next/2",
        lanternway_codec::encode_from(Some(&second), &next),
    );
    (scene.start("")).await_json("/v1/archive", |it| it["newest"] == 3);
}

#[test]
fn an_archive_and_an_audit_ask_a_fallback_that_only_the_list_names() {
    let (scene, fallback) = (
        Scene::new(system_time() - PERIOD * 3, Vec::new()),
        StandIn::start(2, 404),
    );
    let first = scene.publish(1..=1).remove(0);
    let mut body = scene.net.body(Period(2), Some(&first), Vec::new());
    let Fallback { url, keys } = fallback.url.clone().try_into().unwrap();
    body.fallbacks.insert(url, keys);
    let second = scene.net.sign(body);
    (scene.authorities.iter()).for_each(|it| it.serve_newest(&second));
    fallback.serve("/v1/before/2", lanternway_codec::encode(None, &first));
    scene
        .start("")
        .await_json("/v1/archive", |it| it["lists"] == 2);
    succeed(
        scene.folder.path(),
        "audit chain --network network.toml --to 1",
    );
}

#[test]
fn stored_votes_that_are_of_no_use_are_not_served_and_are_fetched_again() {
    let scene = Scene::new(system_time() - PERIOD * 3, Vec::new());
    let (net, folder) = (&scene.net, scene.folder.path().join("archive"));
    let mut evidence = votes(net, Period(1), None, Flags::VALID, |_, _| {});
    let mut body = net.body(Period(1), None, Vec::new());
    body.votes = evidence.votes_digest();
    let (list, whole) = (net.sign(body), binary::seal(&evidence));
    evidence.votes[0].content = "other".into();
    let store = Store::open(&folder, net.network.clone()).unwrap();
    store.add(&list).unwrap();
    store
        .add_votes(list.id(), &binary::seal(&evidence))
        .unwrap();
    drop(store);

    let archive = scene.start("");
    archive.await_json("/v1/archive", |it| it["with_votes"] == 0);
    assert_eq!(archive.get("/v1/evidence/1").0, 404);
    scene.authorities[3].serve("/v1/evidence/1", whole.clone());
    archive.await_json("/v1/archive", |it| it["with_votes"] == 1);
    let store = Store::read(&folder, net.network.clone()).unwrap();
    assert_eq!(store.votes(list.id()), Some(whole));
}

#[test]
fn a_twin_that_its_server_has_replaced_since_is_found() {
    let scene = Scene::new(system_time() - PERIOD * 3, Vec::new());
    (scene.publish(1..=3).iter()).for_each(|list| scene.serve_as_parent(list));
    let twin = scene.net.sign(scene.net.body(Period(2), None, Vec::new()));
    scene.authorities[0].serve("/v1/split", lanternway_codec::encode_from(None, &twin));
    scene
        .start("")
        .await_json("/v1/archive", |it| it["splits"] == json!([2]));
}
