//! `fetch`, `follow` and `show` as processes, against the real cache server.

mod mirrors;
mod on_the_path;
mod out;
#[path = "../support/mod.rs"]
mod support;
mod tap;

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::Duration;

use lanternway_format::testing::{TestNetwork, entry};
use lanternway_format::{Document, Entry, Period, Role, UnknownLine};
use lanternway_net::http::StatusCode;
use lanternway_net::seal::SealingKey;
use lanternway_net::{Clock, system_time};
use lanternway_server::{Archive, Limits, Server, text_reply};
use serde_json::json;
use support::{command, fail, succeed};
use tap::{OnDatagrams, OnStreams, Seen, Tap};
use tempfile::TempDir;
use tokio::runtime::Runtime;

const HOUR: Duration = Duration::from_secs(3600);
const FETCH: &str = "fetch --network network.toml --state state --out list.txt";

/// A network in period 10, with three caches that share an archive, each behind a middlebox. The
/// first two are fallbacks.
struct Site {
    test: TestNetwork,
    archive: Archive,
    caches: Vec<Entry>,
    taps: [Tap; 3],
    folder: TempDir,
    servers: Option<Runtime>,
}

impl Site {
    fn new(period: Duration) -> Self {
        Self::in_period(10, period)
    }

    fn in_period(present: u32, period: Duration) -> Self {
        let (folder, servers) = (tempfile::tempdir().unwrap(), Runtime::new().unwrap());
        let test = TestNetwork::new(system_time() - period * (present - 1), period);
        let archive = Archive::open(
            &folder.path().join("archive"),
            &test.network,
            Clock::system(),
        )
        .unwrap();
        let taps = <[Tap; 3]>::default();
        let start = |number: u32| {
            let _runtime = servers.enter();
            let server = Server::bind(
                ([127, 0, 0, 1], 0).into(),
                archive.clone(),
                Limits::default(),
            )
            .unwrap();
            let (key, mut cache) = (SealingKey::generate(), entry(1_000_000 + number));
            cache.profile.onion_key = key.public();
            let server = server.with_key(key);
            cache.profile.role = Role::Cache;
            let address = servers.block_on(taps[number as usize].start(server.local_addr()));
            cache.profile.ipv4 = Some(address.to_string().parse().unwrap());
            server.gate().open();
            servers.spawn(
                server.serve(|_| async { text_reply(StatusCode::NOT_FOUND, "no such path") }),
            );
            cache
        };
        let caches: Vec<_> = (0..3).map(start).collect();
        let mut file = test.network.file().clone();
        let url = |cache: &Entry| format!("http://{}", cache.profile.ipv4.unwrap());
        file.fallbacks = caches[..2].iter().map(url).collect();
        file.sealing_keys = caches[..2]
            .iter()
            .map(|cache| (url(cache), cache.profile.onion_key))
            .collect();
        fs::write(folder.path().join("network.toml"), file.to_toml()).unwrap();
        Self {
            test,
            archive,
            caches,
            taps,
            folder,
            servers: Some(servers),
        }
    }

    fn publish(&self, period: u32, relays: u32) -> Document {
        let entries = (period..period + relays)
            .map(entry)
            .chain(self.caches.clone())
            .collect();
        let document = self
            .test
            .sign(self.test.body(Period(period.into()), None, entries));
        self.archive.insert(document.clone()).unwrap();
        document
    }

    /// Leaves the client with this list, and the guards that it has.
    fn hold(&self, document: &Document) {
        let state = self.folder.path().join("state");
        fs::create_dir_all(&state).unwrap();
        let _ = fs::remove_file(state.join(format!("document-{}", document.period().next())));
        fs::write(
            state.join(format!("document-{}", document.period())),
            document.text(),
        )
        .unwrap();
    }

    fn meddle(&self, datagrams: OnDatagrams, streams: OnStreams) {
        self.taps.iter().for_each(|tap| tap.set(datagrams, streams));
    }

    fn seen(&self) -> Vec<Seen> {
        self.taps.iter().flat_map(Tap::take).collect()
    }

    fn list(&self) -> Vec<u8> {
        fs::read(self.folder.path().join("list.txt")).unwrap()
    }
}

#[test]
fn fetch_takes_a_snapshot_in_ranges_then_a_delta_then_nothing() {
    let site = Site::new(HOUR);
    let fetch = || succeed(site.folder.path(), FETCH);
    let stale = site.publish(9, 4000);
    let first = fetch();
    assert_eq!(
        (&first["via"], &first["stale"]),
        (&json!("snapshot"), &json!(true))
    );
    assert!(site.list() == stale.text()[..]);

    let current = site.publish(10, 4000);
    // If the cache is held up for a moment the client opens a stream too, and either could win.
    site.meddle(OnDatagrams::Pass, OnStreams::Hold);
    let second = fetch();
    assert_eq!(
        (&second["via"], &second["period"], &second["signatures"]),
        (&json!("delta"), &json!(10), &json!(9))
    );
    assert_eq!(
        (&second["digest"], &second["stale"]),
        (&json!(current.digest()), &json!(false))
    );
    assert!(
        (1..2000).contains(&second["wire_bytes"].as_u64().unwrap()),
        "{second}"
    );

    assert_eq!(second["transport"], "datagram");

    site.publish(11, 4000);
    assert_eq!(fetch()["via"], "unchanged");
    assert!(site.list() == current.text()[..]);
}

#[test]
fn the_bytes_that_fetch_reports_include_the_signatures_of_a_sealed_delta() {
    for (datagrams, streams, way) in [
        (OnDatagrams::Pass, OnStreams::Hold, "datagram"),
        (OnDatagrams::Drop, OnStreams::Pass, "stream"),
    ] {
        let site = Site::new(HOUR);
        // Only a delta over two or more periods has its signatures in the answer.
        site.hold(&[7, 8, 9, 10].map(|period| site.publish(period, 0))[1]);
        site.meddle(datagrams, streams);
        let fetched = succeed(site.folder.path(), FETCH);
        assert_eq!(fetched["transport"], way);
        let signature_bytes = 64 * fetched["signatures"].as_u64().unwrap();
        assert!(
            fetched["wire_bytes"].as_u64() > Some(signature_bytes),
            "{fetched}"
        );
    }
}

#[test]
fn a_twin_that_the_delta_fits_is_found_by_datagram_and_on_a_stream() {
    for datagrams in [OnDatagrams::Pass, OnDatagrams::Drop] {
        let site = Site::new(HOUR);
        let lists = [7, 8, 9, 10].map(|period| site.publish(period, 5));
        let mut twin = lanternway_format::Body::clone(lists[1].body());
        twin.votes.0[0] ^= 1;
        site.hold(&site.test.sign(twin));
        site.meddle(datagrams, OnStreams::Pass);
        let server = site.caches[0].profile.ipv4.unwrap();
        let fetched = succeed(
            site.folder.path(),
            &format!("{FETCH} --from http://{server}"),
        );
        assert_eq!(fetched["splits"][0]["period"], 8, "{fetched}");
        assert!(site.list() == lists[3].text()[..]);
    }
}

#[test]
fn fetch_keeps_its_list_when_every_server_is_gone_and_says_why_it_has_none() {
    let mut site = Site::new(HOUR);
    site.publish(10, 5);
    succeed(site.folder.path(), FETCH);
    drop(site.servers.take());
    let offline = succeed(site.folder.path(), FETCH);
    assert_eq!(
        (&offline["period"], &offline["via"]),
        (&json!(10), &json!("unchanged"))
    );
    fail(
        site.folder.path(),
        "fetch --network network.toml --state new",
        1,
        "network file is outdated",
    );
}

#[test]
fn fetch_writes_no_expired_list_and_names_bad_options() {
    let site = Site::new(HOUR);
    site.publish(6, 5);
    let dir = site.folder.path();
    fail(dir, FETCH, 1, "period 6 has expired");
    assert!(!dir.join("list.txt").exists());
    fail(
        dir,
        &format!("{FETCH} --from ftp://cache.invalid"),
        2,
        "plain http",
    );
    fail(
        dir,
        "fetch --network network.toml --state network.toml",
        1,
        "state folder",
    );
    fail(
        dir,
        "fetch --network missing.toml --state state",
        1,
        "missing.toml",
    );
}

#[test]
#[ignore = "long"]
fn an_expired_list_is_taken_out_of_the_file_by_fetch_and_by_follow() {
    let site = Site::new(Duration::from_secs(1));
    let (dir, list) = (site.folder.path(), site.folder.path().join("list.txt"));
    fs::write(&list, "not a list").unwrap();
    let old = site.publish(2, 5);
    fail(dir, FETCH, 1, "period 2 has expired");
    assert_eq!(site.list(), b"not a list");
    fs::write(&list, old.text()).unwrap();
    fail(dir, FETCH, 1, "period 2 has expired");
    assert!(!list.exists());

    let schedule = site.test.network.schedule();
    // A list signed before its cut would prove the client's clock slow, and so expire sooner.
    let last = site.publish(schedule.round_at(system_time()).0 as u32, 5);
    let mut follow = command(dir, &FETCH.replace("fetch", "follow"));
    let mut child = follow.stdout(Stdio::null()).spawn().unwrap();
    let turns_to = |exists| {
        (0..1000).any(|_| {
            std::thread::sleep(Duration::from_millis(10));
            list.exists() == exists
        })
    };
    let (came, went) = (turns_to(true), turns_to(false));
    let (went_at, was_running) = (system_time(), child.try_wait().unwrap().is_none());
    child.kill().unwrap();
    child.wait().unwrap();
    assert_eq!((came, went, was_running), (true, true, true));
    assert!(went_at >= schedule.usable_until(last.period()));
}

#[test]
#[ignore = "long"]
fn a_kill_at_any_moment_leaves_a_whole_list_and_a_usable_state() {
    let site = Site::new(HOUR);
    let (dir, old) = (site.folder.path(), site.publish(9, 4000));
    let new = site.publish(10, 4000);
    for delay_ms in (0..80).step_by(3) {
        let _ = fs::remove_dir_all(dir.join("state"));
        fs::create_dir(dir.join("state")).unwrap();
        for file in ["state/document-9", "list.txt"] {
            fs::write(dir.join(file), old.text()).unwrap();
        }
        let mut child = command(dir, FETCH).stdout(Stdio::null()).spawn().unwrap();
        std::thread::sleep(Duration::from_millis(delay_ms));
        child.kill().unwrap();
        child.wait().unwrap();
        assert!([old.text(), new.text()].contains(&&site.list().into()));
        let next = succeed(dir, FETCH);
        assert!(next["via"] != "snapshot" && next["period"] == 10, "{next}");
    }
}

#[test]
#[ignore = "long"]
fn follow_prints_and_writes_each_list_as_it_comes_into_use() {
    let site = Site::new(Duration::from_secs(1));
    let documents: Vec<_> = (1..60).map(|period| site.publish(period, 5)).collect();
    let follow = FETCH.replace("fetch", "follow");
    let mut child = command(site.folder.path(), &follow)
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let mut periods = Vec::new();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    for line in lines.by_ref().take(3) {
        let period = line
            .unwrap()
            .split([' ', ':'])
            .nth(1)
            .unwrap()
            .parse()
            .unwrap();
        periods.push((Period(period), system_time()));
    }
    child.kill().unwrap();
    child.wait().unwrap();
    assert!(
        periods.len() == 3 && periods.is_sorted_by(|a, b| a.0 < b.0),
        "{periods:?}"
    );
    let schedule = site.test.network.schedule();
    assert!(
        periods
            .iter()
            .all(|(period, seen)| schedule.valid_after(*period) <= *seen)
    );
    let written = documents
        .iter()
        .find(|document| site.list() == document.text()[..]);
    assert!(written.unwrap().period() >= periods[2].0);
}

#[test]
fn show_lists_a_document_and_compares_two() {
    let site = Site::new(HOUR);
    let dir = site.folder.path();
    let heavier = Entry {
        weight: 2000,
        ..entry(2)
    };
    for (file, period, entries) in [
        ("old", 1, vec![entry(1), entry(2), entry(3)]),
        ("new", 2, vec![heavier, entry(3), entry(4)]),
    ] {
        let mut body = site.test.body(Period(period), None, entries);
        body.keys[8].revoked_below = period as u32 - 1;
        let document = site.test.sign_by(body, 0..4 + period as u8);
        fs::write(dir.join(file), document.text()).unwrap();
        fs::write(dir.join(format!("{file}.annex")), document.annex_text()).unwrap();
    }
    let listing = succeed(dir, "show --network network.toml new");
    assert_eq!(
        (&listing["verified"], &listing["relays"]),
        (&json!(true), &json!(3))
    );
    assert_eq!(listing["entries"].as_array().unwrap().len(), 3);
    fail(dir, "show --network network.toml old", 1, "5 signatures");
    fail(dir, "show network.toml", 1, "not a document");

    let difference = succeed(dir, "show old new");
    assert_eq!(difference["header"]["period"], json!({"old": 1, "new": 2}));
    assert_eq!(
        difference["header"]["signing_keys"],
        json!({"old": ["seat 8 serial 1"], "new": ["seat 8 serial 1 (revoked below 1)"]})
    );
    assert_eq!(
        (
            &difference["added"][0]["nickname"],
            &difference["removed"][0]["nickname"]
        ),
        (&json!("relay4"), &json!("relay1"))
    );
    assert_eq!(
        difference["changed"][0]["fields"],
        json!({"weight": {"old": 1000, "new": 2000}})
    );
    let text = support::run(dir, "show old new").stdout;
    assert!(
        text.contains("1 added, 1 removed, 1 changed") && text.contains("weight 1000 -> 2000"),
        "{text}"
    );
}

#[test]
fn fetch_adds_the_annex_when_asked_and_show_then_has_nicknames() {
    let site = Site::new(HOUR);
    let (dir, document) = (site.folder.path(), site.publish(10, 50));
    succeed(dir, FETCH);
    let first = || succeed(dir, "show list.txt")["entries"][0].clone();
    let entry = &document.body().entries[0];
    assert_eq!(
        (&first()["id"], &first()["nickname"]),
        (&json!(entry.id()), &json!(null))
    );

    succeed(dir, &format!("{FETCH} --annex"));
    assert!(fs::read(dir.join("list.txt.annex")).unwrap() == document.annex_text());
    assert_eq!(first()["nickname"], json!(entry.profile.nickname));
    assert_eq!(first()["identity"], json!(entry.profile.identity));
}

#[test]
#[ignore = "long"]
fn a_cache_and_a_client_follow_what_they_do_not_know_by_deltas_to_the_exact_bytes() {
    let site = Site::new(HOUR);
    let dir = site.folder.path();
    let mut ports = lanternway_testnet::Ports::default();
    let listen = ports.free().unwrap();
    let settings = format!(
        "network = 'network.toml'\nkeys = 'keys'\ndata_dir = 'data'\nlisten = '{listen}'\n"
    );
    fs::write(dir.join("cache.toml"), settings).unwrap();
    site.publish(7, 200);
    let mut cache = command(dir, "cache --config cache.toml");
    let _cache = Running(cache.stderr(Stdio::null()).spawn().unwrap());

    let mut vias = Vec::new();
    for period in 8..=10 {
        let mut body = site
            .test
            .body(Period(period), None, (0..200).map(entry).collect());
        let text = format!("weather {period}");
        body.unknown_annex_lines.push(text.clone());
        body.unknown_lines.push(UnknownLine {
            after: period as usize,
            text,
        });
        for entry in body.entries.iter_mut().step_by(period as usize) {
            entry.extension = format!("Running,Shiny,Valid pq={period}").parse().unwrap();
            entry.annex_extension = format!(" note={period}").parse().unwrap();
        }
        let document = site.test.sign(body);
        site.archive.insert(document.clone()).unwrap();
        let line = format!("{FETCH} --json --annex --from http://{listen}");
        let fetch = || {
            std::thread::sleep(Duration::from_millis(50));
            let output = command(dir, &line).output().unwrap();
            let json: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
            (json["period"] == period).then(|| json["via"].clone())
        };
        vias.push((0..400).find_map(|_| fetch()).expect("the cache follows"));
        assert!(site.list() == document.text()[..]);
        assert!(fs::read(dir.join("list.txt.annex")).unwrap() == document.annex_text());
    }
    assert_eq!(vias[1..], ["delta", "delta"]);
}

/// A process that ends with its test.
struct Running(std::process::Child);

impl Drop for Running {
    fn drop(&mut self) {
        let _already_gone = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// A synced file is still lost in a power cut if its folder's name wasn't synced.
#[test]
#[ignore = "needs strace"]
fn a_new_state_folder_is_synced_in_its_parent_before_any_guard_is_stored() {
    for is_made_by_user in [false, true] {
        let site = Site::new(HOUR);
        site.publish(10, 5);
        let top = site.folder.path().canonicalize().unwrap();
        if is_made_by_user {
            fs::create_dir_all(top.join("app/state")).unwrap();
        }
        let traced = std::process::Command::new("strace")
            .args(["-fy", "--trace=fsync", support::PROGRAM])
            .args("fetch --network network.toml --state app/state".split(' '))
            .current_dir(&top)
            .output();
        let calls = String::from_utf8(traced.unwrap().stderr).unwrap();
        let (before, _) = calls.split_once("guard").expect("guards are stored");
        for parent in [top.join("app"), top]
            .iter()
            .take(2 - usize::from(is_made_by_user))
        {
            let name = format!("<{}>", parent.display());
            assert!(before.contains(&name), "{calls}");
        }
    }
}
