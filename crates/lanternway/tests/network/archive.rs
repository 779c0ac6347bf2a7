//! `lanternway archive`.

mod audits;
mod following;
mod released;

use std::fs::{self, File};
use std::path::Path;

use lanternway_archive::Store;
use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{Document, Flags, Period, binary};
use lanternway_net::{http, system_time, wire};
use lanternway_testnet::Process;
use serde_json::{Value, json};

use crate::checks::not_checked;
use crate::net::{Net, PERIOD, await_some, document, request};
use crate::stand_in::{GONE, StandIn};
use crate::support::{command, succeed};
use crate::votes::votes;

/// It is killed when it is dropped.
struct Running {
    url: String,
    _process: Process,
}

impl Running {
    fn start(dir: &Path, options: &str) -> Self {
        let line = format!(
            "archive --network network.toml --listen 127.0.0.1:0 --json --log-level off {options}"
        );
        let (mut archive, printed) = (command(dir, &line), dir.join("printed"));
        archive.stdout(File::create(&printed).unwrap());
        let _process = Process::spawn(archive).unwrap();
        let read = || serde_json::from_slice::<Value>(&fs::read(&printed).ok()?).ok();
        let url = await_some("the archive's URL", read)["url"]
            .as_str()
            .unwrap()
            .into();
        Self { url, _process }
    }

    fn get(&self, path: &str) -> (u16, String) {
        let reply = request(&self.url, http::get(path)).unwrap();
        (
            reply.status().as_u16(),
            String::from_utf8_lossy(reply.body()).into(),
        )
    }

    #[track_caller]
    fn await_json(&self, path: &str, is_it: impl Fn(&Value) -> bool) -> Value {
        await_some(path, || {
            serde_json::from_str(&self.get(path).1).ok().filter(&is_it)
        })
    }

    #[track_caller]
    fn await_all_through(&self, period: Period) {
        self.await_json(&format!("/v1/period/{period}"), |it| {
            it["lists"][0]["votes"] == true
        });
        self.await_json("/v1/archive", |it| it["missing"] == json!([]));
    }
}

#[test]
#[ignore = "long"]
fn an_archive_fills_in_what_a_kill_damage_and_refused_writes_cost_and_outlasts_its_network() {
    let mut net = Net::start(0);
    let (dir, node) = (&net.dir().to_owned(), &net.authorities[0].clone());
    let (relay, _) = net.upload_once("heron", "--contact <b>heron</b>");
    let listing = net.await_document(node, "the relay", |it| it.body().entry(&relay).is_some());
    let period = listing.period();
    Running::start(dir, "--dir first").await_all_through(period);

    let shelf = dir.join("first/lists/0");
    for file in fs::read_dir(&shelf).unwrap().flatten() {
        if file
            .file_name()
            .to_str()
            .unwrap()
            .starts_with(&format!("{period}-"))
        {
            fs::write(file.path(), "damaged").unwrap();
        }
    }
    let missed = net.await_document(node, "a later list", |_| true);
    // No file can take the place of a folder.
    let obstacle = shelf.join(format!("{}-{}.votes", missed.period(), missed.digest()));
    fs::create_dir(&obstacle).unwrap();
    let first = Running::start(dir, "--dir first");
    await_some("its complaint", || {
        let (status, text) = first.get("/health");
        (status == 503 && text.contains("can't store votes")).then_some(())
    });
    fs::remove_dir(obstacle).unwrap();
    first.await_all_through(missed.period());
    first.await_all_through(period);
    net.cluster.kill(&net.authorities.clone());

    let second = Running::start(dir, &format!("--dir second --also-from {}", first.url));
    second.await_all_through(period);
    let served = document(net.testnet.network(), &second.url, period).unwrap();
    assert_eq!(served.id(), listing.id());
    for source in ["--saved second".into(), format!("--from {}", second.url)] {
        let run = |words: &str| succeed(dir, &format!("{words} --network network.toml {source}"));
        assert_eq!(
            run(&format!("audit merge --period {period}"))["repeated"],
            true
        );
        assert_eq!(
            run(&format!("explain heron --period {period}"))["listed"],
            true
        );
        assert_eq!(run("audit chain")["reaches_first"], true);
    }
    let logged = not_checked(
        dir,
        "audit log --network network.toml --saved second",
        "no authority's checkpoint",
    );
    assert_eq!(
        logged["from"],
        second.await_json("/v1/archive", |_| true)["oldest"]
    );
    let found = second.await_json("/v1/relays?contact=heron", |it| {
        it["relays"][0]["history"][0]["listed"] == true
    });
    assert_eq!(found["relays"][0]["id"], relay.id().to_string());
    for path in [
        "/".into(),
        format!("/?id={}", relay.id()),
        "/?flag=%3Cb%3Eheron".into(),
    ] {
        let (_, page) = second.get(&path);
        assert!(
            page.contains("&lt;b&gt;heron") && !page.contains("<b>heron"),
            "{page}"
        );
    }
    let (_, table) = second.get(&format!("/v1/relays.csv?at={period}&nickname=heron"));
    assert!(
        table.contains(&format!("\n{period},{},heron,", relay.id())),
        "{table}"
    );
    let votes = second.await_json(&format!("/v1/votes/{period}"), |_| true);
    let votes = votes["votes"].as_array().unwrap();
    assert_eq!(votes.len(), listing.body().voters.len());
    let names_it = |vote: &serde_json::Value| {
        let path = format!(
            "/v1/votes/{period}?authority={}",
            vote["authority"].as_str().unwrap()
        );
        let vote = second.await_json(&path, |_| true);
        (vote["relays"].as_array().unwrap().iter()).any(|it| it["id"] == relay.id().to_string())
    };
    assert!(votes.iter().any(names_it));
    assert_eq!(
        second
            .get(&format!("/v1/votes/{period}?authority=nobody"))
            .0,
        404
    );
    assert_eq!(second.get("/v1/relays?limit=501").0, 400);
    assert_eq!(second.get("/v1/document/99999").0, 404);
}

#[test]
fn an_archive_keeps_a_twin_and_a_passed_over_list_that_one_server_has_and_no_forgery() {
    let servers = [(); 3].map(|()| StandIn::start(3, 404));
    let net = TestNetwork::with(system_time() - PERIOD * 10, PERIOD, |file| {
        file.fallbacks = servers.iter().map(|it| it.url.clone()).collect();
    });
    let body = |period, parent: Option<&Document>, relay| {
        net.body(Period(period), parent, vec![testing::entry(relay)])
    };
    let first = net.sign(body(1, None, 1));
    let [passed_over, newest, twin] =
        [(2, 2), (3, 3), (3, 4)].map(|(period, relay)| net.sign(body(period, Some(&first), relay)));
    let [honest, apart, forger] = &servers;
    honest.serve_newest(&newest);
    honest.serve("/v1/before/3", lanternway_codec::encode(None, &first));
    honest.serve(&wire::next_path(1), lanternway_codec::encode(None, &newest));
    apart.serve_newest(&twin);
    apart.serve(&wire::next_path(1), lanternway_codec::encode(None, &twin));
    apart.serve(&wire::document_path(2), passed_over.to_text());
    apart.serve(&wire::annex_path(2), passed_over.annex_text());
    for (path, period) in [("/v1/next/0", 4), ("/v1/before/3", 1)] {
        forger.serve(
            path,
            lanternway_codec::encode(None, &net.sign_by(body(period, None, 5), 0..5)),
        );
    }
    let folder = tempfile::tempdir().unwrap();
    fs::write(
        folder.path().join("network.toml"),
        net.network.file().to_toml(),
    )
    .unwrap();

    let archive = Running::start(folder.path(), &format!("--dir archive --also-from {GONE}"));
    let summary = archive.await_json("/v1/archive", |it| it["lists"].as_u64() >= Some(4));
    assert_eq!(
        (&summary["lists"], &summary["splits"]),
        (&json!(4), &json!([3]))
    );
    for list in [first, passed_over, newest, twin] {
        let (_, text) = archive.get(&format!("/v1/document/{}/{}", list.period(), list.digest()));
        assert_eq!(text.as_bytes(), list.to_text());
    }
    assert!(
        archive
            .get("/health")
            .1
            .contains("two lists were signed for period 3")
    );
}

#[test]
fn an_archive_gets_what_another_has_from_before_a_hole() {
    let net = TestNetwork::new(system_time() - PERIOD * 20, PERIOD);
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    fs::write(dir.join("network.toml"), net.network.file().to_toml()).unwrap();
    let store = Store::open(&dir.join("old"), net.network.clone()).unwrap();
    let mut parent = None;
    for period in 1..=9 {
        let list = net.sign(net.body(Period(period), parent.as_ref(), Vec::new()));
        if ![3, 6, 7].contains(&period) {
            store.add(&list).unwrap();
        }
        parent = Some(list);
    }
    drop(store);
    let old = Running::start(dir, "--dir old");
    let new = Running::start(dir, &format!("--dir new --also-from {}", old.url));
    let summary = new.await_json("/v1/archive", |it| it["lists"] == 6);
    assert_eq!(summary["missing"], json!([[3, 3], [6, 7]]));
}

#[test]
fn an_archive_copies_both_sides_of_a_split_from_another() {
    let net = TestNetwork::new(system_time() - PERIOD * 20, PERIOD);
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    fs::write(dir.join("network.toml"), net.network.file().to_toml()).unwrap();
    let store = Store::open(&dir.join("old"), net.network.clone()).unwrap();
    let mut lists = Vec::new();
    // By period and the parent's place. The second of period 2 has a child of its own.
    for (period, parent) in [(1, 9), (2, 0), (2, 0), (3, 1), (3, 2), (4, 3)] {
        let flags = Flags::from_bits_retain(lists.len() as u8);
        let evidence = votes(&net, Period(period), lists.get(parent), flags, |_, _| {});
        let mut body = net.body(Period(period), lists.get(parent), vec![testing::entry(1)]);
        body.votes = evidence.votes_digest();
        let list = net.sign(body);
        store.add(&list).unwrap();
        store
            .add_votes(list.id(), &binary::seal(&evidence))
            .unwrap();
        lists.push(list);
    }
    drop(store);
    let old = Running::start(dir, "--dir old");
    let new = Running::start(dir, &format!("--dir new --also-from {}", old.url));
    let summary = new.await_json("/v1/archive", |it| it["with_votes"] == 6);
    assert_eq!(summary["splits"], json!([2, 3]));
}
