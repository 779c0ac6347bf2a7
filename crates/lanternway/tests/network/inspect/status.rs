use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;
use std::time::Duration;

use lanternway_files::config;
use lanternway_format::{KeyCertificate, Period, PublicKey, SecretKey, Signer};
use lanternway_net::seal::{Ask, Question};
use lanternway_net::{http, system_time, wire};
use lanternway_testnet::{Ports, Process};
use serde_json::{Value, json};

use super::{NETWORK, assert_has, await_alert, await_status, get, items, move_authority5};
use crate::net::{Net, await_some, request};
use crate::support::{command, fail, run, succeed};

/// Who was missing in a round, and at which step.
fn missing(round: &Value) -> Vec<(&str, &str)> {
    let absent = items(&round["seats"]).filter(|part| part["lapse"]["missing"] == true);
    absent
        .map(|part| {
            (
                part["name"].as_str().unwrap(),
                part["lapse"]["step"].as_str().unwrap(),
            )
        })
        .collect()
}

#[test]
#[ignore = "long"]
fn paused_authorities_are_named_with_their_step_and_for_how_long() {
    let mut net = Net::start(0);
    let all = net.authorities.clone();
    net.await_everyone(&all[0]);
    assert_eq!(get(&all[0], "/health").0, 200);
    check_names_of_metrics(&all[0]);

    net.cluster.process(&all[8]).unwrap().pause();
    await_status(&net, &all[0], "a whole round without it", |status| {
        (status["authorities"][8]["missed_rounds"].as_u64() >= Some(2)).then_some(())
    });
    let people = run(net.dir(), &format!("status {NETWORK}")).stdout;
    assert_has(&people, "authority9 gave no status");
    assert_has(&people, "authority9 was missing in the last");
    assert_has(&people, "authority9: no vote in ");

    for node in &all[5..8] {
        net.cluster.process(node).unwrap().pause();
    }
    let first_stalled = net.next_round();
    let round = await_status(&net, &all[0], "a missed period", |status| {
        let is_stalled = |round: &&Value| round["period"].as_u64() >= Some(first_stalled.0);
        let mut rounds = items(&status["rounds"]).filter(is_stalled);
        rounds
            .find(|round| round["outcome"] == "missed" && missing(round).len() == 4)
            .cloned()
    });
    let paused = ["authority6", "authority7", "authority8", "authority9"];
    assert_eq!(missing(&round), paused.map(|name| (name, "vote")));
    assert_eq!(round["stalled_at"], "vote");
    let first_vote = items(&round["seats"])
        .filter_map(|part| part["steps_ms"]["vote"].as_i64())
        .min();
    assert_eq!(
        round["seats"][5]["lapse"]["ms"],
        2000 - first_vote.unwrap().max(0)
    );
    await_alert(
        &net,
        &all[0],
        &format!("quorum of votes; missing: {}", paused.join(", ")),
    );
    let (code, cause) = get(&all[0], "/health");
    assert_eq!(code, 503);
    assert_has(&cause, "no document for period");
    let metrics = get(&all[0], "/metrics").1;
    assert_has(&metrics, "\nlanternway_healthy 0\n");
    assert_has(
        &metrics,
        "\nlanternway_peer_connected{authority=\"authority9\"} 0\n",
    );
    assert!(!metrics.contains("\nlanternway_rounds_overdue 0\n"));

    for node in &all[5..] {
        net.cluster.process(node).unwrap().resume();
    }
    net.await_everyone(&all[0]);
    await_some("health", || {
        (get(&all[0], "/health").0 == 200).then_some(())
    });
}

#[test]
#[ignore = "long"]
fn a_link_that_is_broken_one_way_is_named_everywhere_and_ends_the_leave_to_reboot() {
    let mut net = Net::start(0);
    let all = net.authorities.clone();
    let await_health = |parts: &[&str]| {
        await_some(parts[0], || {
            let text = get(&all[0], "/health").1;
            parts.iter().all(|part| text.contains(part)).then_some(())
        })
    };
    net.cluster.kill(&all[7..]);
    await_alert(&net, &all[0], "authority9 was missing");
    await_health(&["\nsafe to reboot"]);

    let broken = "authority5 can't reach authority6";
    all[4]
        .configure(toml::toml! { peer_addresses = { authority6 = "127.0.0.1:1" } })
        .unwrap();
    await_health(&["\nnot safe to reboot while a link is broken", broken]);
    assert_has(&get(&all[0], "/").1, broken);
    assert_has(&run(net.dir(), &format!("status {NETWORK}")).stdout, broken);
    assert_has(
        &get(&all[0], "/metrics").1,
        r#"link_broken{from="authority5",to="authority6"} 1"#,
    );

    all[4]
        .configure(toml::toml! { peer_addresses = {} })
        .unwrap();
    await_health(&["\nsafe to reboot"]);
}

#[test]
#[ignore = "long"]
fn an_authority_that_wakes_from_a_pause_calls_no_period_missed_and_no_port_closed() {
    let mut net = Net::start(0);
    let all = net.authorities.clone();
    net.await_everyone(&all[0]);
    net.cluster.process(&all[0]).unwrap().pause();
    let published = net.await_document(&all[1], "a document", |_| true).period();
    net.await_document(&all[1], "another", |_| true);
    // Nobody tells it what has happened meanwhile.
    for node in &all[1..] {
        net.cluster.process(node).unwrap().pause();
    }
    net.cluster.process(&all[0]).unwrap().resume();
    let text = get(&all[0], "/v1/status").1;
    let status: Value = serde_json::from_str(&text).unwrap();
    let round = items(&status["rounds"]).find(|round| round["period"] == published.0);
    assert_ne!(round.unwrap()["outcome"], "missed");
    assert!(!text.contains("none reaches it"), "{text}");
}

pub fn give_key_with_20_days_left(node: &lanternway_testnet::Node) {
    let identity = config::read_key(&node.identity_file()).unwrap();
    let (key, day) = (SecretKey::generate(), Duration::from_secs(86_400));
    let span = system_time() - day * 345..system_time() + day * 20;
    let serial = node.keyring().signer().unwrap().certificate.serial + 1;
    let certificate = KeyCertificate::issue(&identity, key.public(), serial, 0, span);
    let signer = Signer {
        identity: identity.public(),
        key,
        certificate,
    };
    node.keyring().add_signer(&signer).unwrap();
}

#[test]
#[ignore = "long"]
fn lagging_caches_expiring_keys_pending_handovers_and_bad_files_are_reported() {
    let mut net = Net::start(2);
    let (all, caches) = (net.authorities.clone(), net.testnet.caches().to_vec());
    let behind = |status: &Value| -> Vec<Value> {
        items(&status["caches"])
            .map(|cache| cache["periods_behind"].clone())
            .collect()
    };
    await_status(&net, &all[0], "two current caches", |status| {
        (behind(status) == [0, 0]).then_some(())
    });
    net.cluster.process(&caches[0]).unwrap().pause();
    await_alert(&net, &all[0], "1 of 2 caches lag");

    give_key_with_20_days_left(&all[1]);
    await_alert(
        &net,
        &all[0],
        "the signing key of authority2 expires in 20 days",
    );

    move_authority5(&net, "http://127.0.0.1:1", Period(9000));
    await_alert(
        &net,
        &all[0],
        "pending: seat 4, of authority5, to authority5 at http://127.0.0.1:1 from period 9000",
    );

    all[3]
        .configure(toml::toml! { bandwidth_file = "private-name" })
        .unwrap();
    await_alert(&net, &all[3], "it has no usable bandwidth file");
    assert!(!get(&all[3], "/v1/status").1.contains("private-name"));
    net.upload_once("heron", "");
    let foreign = net.dir().join("foreign");
    let (now, key) = (system_time().as_secs(), PublicKey([1; 32]));
    std::fs::write(&foreign, format!("{now}\nbw=7 master_key_ed25519={key}\n")).unwrap();
    let foreign = foreign.to_str().unwrap();
    all[1]
        .configure(toml::toml! { bandwidth_file = foreign })
        .unwrap();
    await_alert(&net, &all[1], "trouble with its bandwidth file");
    all[2]
        .configure(toml::toml! { peer_addresses = { authorty1 = "127.0.0.1:1" } })
        .unwrap();
    await_alert(&net, &all[2], "trouble with its peer addresses");
    let everyone = format!("status {NETWORK}");
    assert_has(
        &run(net.dir(), &everyone).stdout,
        "authority4 said: it has no usable bandwidth file",
    );

    net.cluster.kill(&all);
    fail(
        net.dir(),
        &format!("{everyone} --from {}", all[0].url),
        1,
        "no authority gave its status",
    );
}

/// The example alerts use only metrics that exist, and the manual has all that do.
fn check_names_of_metrics(node: &lanternway_testnet::Node) {
    let is_name = |c: char| c.is_ascii_alphanumeric() || c == '_';
    let names = |text: &str| -> BTreeSet<String> {
        let words = text.split(|c| !is_name(c));
        words
            .filter_map(|word| word.strip_prefix("lanternway_"))
            .map(String::from)
            .collect()
    };
    let served = names(&get(node, "/metrics").1);
    let read = |path| {
        std::fs::read_to_string(format!("{}/../../{path}", env!("CARGO_MANIFEST_DIR"))).unwrap()
    };
    let mut used = names(&read("packaging/alerts.yml"));
    // An authority has none of these. `.ci/monitoring` finds them at a relay's agent and a capped cache.
    used.retain(|name| !name.starts_with("relay_") && !name.starts_with("traffic_"));
    assert!(
        used.len() > 5 && used.is_subset(&served),
        "{used:?} {served:?}"
    );
    let manual = read("docs/monitoring.md") + &read("docs/caches.md");
    served
        .iter()
        .for_each(|name| assert_has(&manual, &format!("`{name}")));
}

#[test]
fn a_flood_of_one_route_is_refused_and_leaves_the_others_working() {
    let net = Net::alone();
    let node = &net.authorities[0];
    let is_refused = |_| get(node, "/?q=a") == (503, "busy\n".into());
    std::thread::scope(|scope| {
        let floods = [(); 4].map(|()| scope.spawn(|| (0..2000).any(is_refused)));
        assert!(floods.map(|flood| flood.join().unwrap()).contains(&true));
    });
    assert_eq!(get(node, "/metrics").0, 200);
    succeed(net.dir(), &format!("status {NETWORK} --from {}", node.url));
    for path in [
        "/v1/evidence/../keys",
        "/v1/evidence/0",
        "/v1/proof/zz",
        "/v1/relay/",
        "/v1/status/x",
    ] {
        assert_eq!(get(node, path).0, 404, "{path}");
    }
}

#[test]
fn a_servers_text_cannot_drive_the_terminal() {
    let net = Net::alone();
    let mut status: Value =
        serde_json::from_str(&get(&net.authorities[0], "/v1/status").1).unwrap();
    status["alerts"] =
        json!([{ "level": "warning", "own": false, "text": "a\u{1b}[2J\nb\u{202e}" }]);
    let body = status.to_string();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let line = format!("status {NETWORK} --from {}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        let (mut stream, _) = listener.accept().unwrap();
        BufReader::new(&stream)
            .lines()
            .find(|line| line.as_ref().unwrap().is_empty());
        write!(
            stream,
            "HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{body}",
            body.len()
        )
        .unwrap();
    });
    assert_has(
        &run(net.dir(), &line).stdout,
        r"warning: a\u{1b}[2J\nb\u{202e}",
    );
}

#[test]
#[ignore = "long"]
fn a_misconfigured_authority_says_so_on_its_page_in_its_health_and_in_its_log() {
    let mut net = Net::start(0);
    let all = net.authorities.clone();
    net.cluster.kill(&all[..2]);
    let mut ports = Ports::default();
    let elsewhere = ports.free().unwrap().to_string();
    all[0]
        .configure(toml::toml! { peer_listen = elsewhere })
        .unwrap();
    let init = "keys init --name stranger --url http://127.0.0.1:1 --peer 127.0.0.1:2";
    succeed(
        net.dir(),
        &format!("{init} --identity stranger.key --keys other-keys"),
    );
    let [keys, data] = ["other-keys", "other-data"].map(|name| net.dir().join(name));
    let (keys, data) = (keys.to_str().unwrap(), data.to_str().unwrap());
    all[1]
        .configure(toml::toml! { keys = keys  data_dir = data })
        .unwrap();
    net.cluster.start(&all[1..2]).unwrap();
    // The cluster would wait for its usual peer port to open.
    let mut moved = command(net.dir(), "authority --config");
    moved.arg(all[0].config_file());
    moved.stderr(std::fs::File::create(all[0].log_file()).unwrap());
    let _moved = Process::spawn(moved).unwrap();

    for (node, words) in all
        .iter()
        .zip(["none reaches it at", "has no seat in this network"])
    {
        await_some(words, || {
            let log = std::fs::read_to_string(node.log_file()).unwrap();
            let texts = [get(node, "/").1, get(node, "/health").1, log];
            texts.iter().all(|text| text.contains(words)).then_some(())
        });
        assert_eq!(get(node, "/health").0, 503);
    }
}

#[test]
#[ignore = "long"]
fn clients_that_all_come_over_tcp_raise_an_alert_and_checks_of_the_key_do_not() {
    let net = Net::alone();
    let node = &net.authorities[0];
    let key = net.testnet.network().sealing_key(&node.url).unwrap();
    // The first is what `status` asks, in release 0.4 too.
    for (held, is_alert) in [(u64::MAX, false), (1, true)] {
        for _ in 0..110 {
            let question = Question::new(&key, &Ask::update(held)).unwrap();
            let post = || http::post(wire::SEALED_PATH, question.bytes().to_vec().into());
            await_some("an answer", || {
                request(&node.url, post()).filter(|it| it.status().is_success())
            });
        }
        assert_eq!(get(node, "/health").1.contains("none over UDP"), is_alert);
    }
}
