//! Assembling a network file from its founders, and changing it.

use std::fs;
use std::path::Path;

use lanternway_files::keyring::{handover_text, read_handover};
use lanternway_files::{config, founding};
use tempfile::tempdir;

use crate::handover::{CURRENT, write_document};
use crate::support::{fail, run, succeed};

pub const NAMES: [&str; 9] = ["a", "b", "c", "d", "e", "f", "g", "h", "i"];
pub const ASSEMBLE: &str = "network assemble --name demo --genesis 2026-01-01T00:00:00Z";

pub fn init(name: &str) -> String {
    format!(
        "keys init --name {name} --url http://{name}.example.org:9030 --peer [2001:db8::1]:9031 \
         --identity {name}/offline/identity.key --keys {name}/keys"
    )
}

/// Nine operators' keys, and `network.toml`. Returns the fingerprint.
pub fn found(dir: &Path) -> String {
    for name in NAMES {
        succeed(dir, &init(name));
    }
    let files = NAMES.map(|name| format!("{name}.toml")).join(" ");
    succeed(dir, &format!("{ASSEMBLE} {files}"))["fingerprint"]
        .as_str()
        .unwrap()
        .to_owned()
}

#[test]
fn founders_get_one_fingerprint_whoever_assembles() {
    let dir = tempdir().unwrap();
    let fingerprint = found(dir.path());
    let network = lanternway_files::read_network(&dir.path().join("network.toml")).unwrap();
    assert_eq!(
        (network.founders().quorum(), network.founders().liars()),
        (6, 2)
    );
    assert!(!network.is_test());

    let reversed: Vec<_> = NAMES
        .iter()
        .rev()
        .map(|name| format!("{name}.toml"))
        .collect();
    let again = succeed(
        dir.path(),
        &format!("{ASSEMBLE} --out again.toml {}", reversed.join(" ")),
    );
    assert_eq!(again["fingerprint"], fingerprint);

    let text = fs::read_to_string(dir.path().join("network.toml")).unwrap();
    fs::write(
        dir.path().join("windows.toml"),
        format!("\u{feff}{}", text.replace('\n', "\r\n")),
    )
    .unwrap();
    assert_eq!(
        succeed(dir.path(), "network fingerprint windows.toml")["fingerprint"],
        fingerprint
    );
    fs::write(
        dir.path().join("moved.toml"),
        text.replace("c.example.org", "x.example.org"),
    )
    .unwrap();
    assert_ne!(
        succeed(dir.path(), "network fingerprint moved.toml")["fingerprint"],
        fingerprint
    );
}

#[test]
fn the_spelling_of_an_address_leaves_the_fingerprint_alone() {
    let dir = tempdir().unwrap();
    let fingerprint = found(dir.path());
    let text = fs::read_to_string(dir.path().join("network.toml")).unwrap();
    let with = |fallbacks: &str, text: &str| {
        let text = text.replace("fallbacks = []", &format!("fallbacks = [{fallbacks}]"));
        fs::write(dir.path().join("typed.toml"), text).unwrap();
        succeed(dir.path(), "network fingerprint typed.toml")["fingerprint"].clone()
    };
    for (plain, typed) in [
        ("org:9030", "org:9030/"),
        ("http://c.example", "HTTP://C.Example"),
        ("db8::1]", "DB8:0::01]"),
    ] {
        assert!(text.contains(plain));
        assert_eq!(
            with("", &text.replace(plain, typed)),
            fingerprint,
            "{typed}"
        );
    }
    let sorted = with("'http://a.example:80', 'http://b.example:81'", &text);
    assert_eq!(
        with("'http://b.example:81/', 'http://a.example'", &text),
        sorted
    );
    assert_ne!(sorted, fingerprint);
}

#[test]
fn a_private_address_in_a_real_network_is_named() {
    let dir = tempdir().unwrap();
    succeed(dir.path(), &init("a"));
    for host in [
        "10.1.2.3",
        "127.0.0.1",
        "100.64.0.1",
        "[fd00::1]",
        "localhost",
    ] {
        let assemble = format!("{ASSEMBLE} a.toml --fallback {host}:80");
        fail(dir.path(), &assemble, 1, &format!("{host}:80 is a private"));
    }
    succeed(
        dir.path(),
        &format!("{ASSEMBLE} a.toml --fallback 10.1.2.3:80 --test-network"),
    );
    // A network that runs already must go on running.
    let path = dir.path().join("network.toml");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(&path, text.replace("test_network = true", "")).unwrap();
    let outcome = run(dir.path(), "network fingerprint network.toml");
    assert!(outcome.code == Some(0) && outcome.stderr.contains("10.1.2.3:80 is a private"));
}

#[test]
fn the_usual_thresholds_are_safe_at_every_size() {
    for size in 1..=lanternway_format::Committee::MAX_MEMBERS {
        let (quorum, liars) = founding::usual_thresholds(size);
        assert!(
            2 * quorum - size > liars && quorum + liars <= size,
            "{size}"
        );
    }
}

#[test]
fn a_bad_founder_is_named() {
    let dir = tempdir().unwrap();
    succeed(dir.path(), &init("a"));
    fail(
        dir.path(),
        &format!("{ASSEMBLE} a.toml a.toml"),
        1,
        "authority a repeats",
    );
    let text = fs::read_to_string(dir.path().join("a.toml")).unwrap();
    fs::write(
        dir.path().join("b.toml"),
        text.replace("identity = \"", "identity = \"?"),
    )
    .unwrap();
    fail(
        dir.path(),
        &format!("{ASSEMBLE} b.toml"),
        1,
        "b.toml: line 5, key `authority.identity`",
    );
    fs::write(
        dir.path().join("b.toml"),
        text.replace("format = 1", "format = 2"),
    )
    .unwrap();
    fail(
        dir.path(),
        &format!("{ASSEMBLE} b.toml"),
        1,
        "b.toml: `format` is 2",
    );
}

#[test]
fn periods_are_voided_once_and_a_rival_chain_with_the_list_that_is_signed_in_the_last() {
    let folder = tempdir().unwrap();
    let dir = folder.path();
    found(dir);
    let void = |last: u64, more: &str| format!("network void --first 900000 --last {last} {more}");
    succeed(dir, &void(900_001, "--rival-chain --out once network.toml"));
    let network = lanternway_files::read_network(&dir.join("once")).unwrap();
    assert_eq!(network.file().void[0].last.0, 900_002);
    for again in [void(900_001, "--rival-chain"), void(900_000, "")] {
        fail(dir, &format!("{again} --out twice once"), 1, "void already");
    }
    succeed(dir, &void(900_003, "--out longer once"));
}

#[test]
fn a_second_try_at_founding_says_how_to_finish_the_first() {
    let folder = tempdir().unwrap();
    let dir = folder.path();
    let made = succeed(dir, &init("a"));
    fs::remove_file(dir.join(made["signing_file"].as_str().unwrap())).unwrap();
    fail(dir, &init("a"), 1, "`keys rotate`");
    succeed(
        dir,
        "keys rotate --identity a/offline/identity.key --keys a/keys",
    );
}

#[test]
fn the_network_file_gets_each_sealing_key_and_names_the_servers_without() {
    let dir = tempdir().unwrap();
    succeed(dir.path(), &init("a"));
    let key = |folder: &str| {
        let printed = succeed(dir.path(), &format!("keys sealing --keys {folder}"));
        printed["sealing_key"].as_str().unwrap().to_owned()
    };
    let (cache, with_key) = (key("cache-keys"), "http://c1.example.org:80");
    assert_eq!(key("cache-keys"), cache);
    let both = run(dir.path(), "keys fallback --keys cache-keys").stdout;
    let options = format!("--fallback {with_key}={both} --fallback c2.example.org:80");
    let printed = succeed(dir.path(), &format!("{ASSEMBLE} {options} a.toml"));
    let network = lanternway_files::read_network(&dir.path().join("network.toml")).unwrap();
    assert_eq!(network.sealing_key(with_key).unwrap().to_string(), cache);
    let identity = network.fallback_identity(with_key).unwrap();
    assert_eq!(both.trim(), format!("{cache},{identity}"));
    let of_founder = network.sealing_key("http://a.example.org:9030");
    assert_eq!(of_founder.unwrap().to_string(), key("a/keys"));
    let plain = printed["without_sealing_key"].as_array().unwrap();
    assert!(
        plain.contains(&"http://c2.example.org:80".into()) && !plain.contains(&with_key.into())
    );

    let mut keyless = network.file().clone();
    keyless.sealing_keys.clear();
    let keyless = lanternway_format::Network::new(keyless).unwrap();
    assert!(keyless.id() == network.id() && keyless.fingerprint() != network.fingerprint());
}

#[test]
fn assembling_says_what_would_make_another_network() {
    let dir = tempdir().unwrap();
    succeed(dir.path(), &init("a"));
    let line = format!("{ASSEMBLE} a.toml");
    let first = run(dir.path(), &line);
    assert!(first.stderr.contains("makes another network"), "{first:?}");
    fail(dir.path(), &line, 1, "makes another network");
}

#[test]
fn a_file_that_gives_one_server_two_sealing_keys_is_refused() {
    let dir = tempdir().unwrap();
    found(dir.path());
    let network = lanternway_files::read_network(&dir.path().join("network.toml")).unwrap();
    let [own, other] = [0, 1].map(|seat| &network.founders().members()[seat].url);
    let [own_key, other_key] = [own, other].map(|url| network.sealing_key(url).unwrap());
    for (suffix, key) in [("", own_key), ("", other_key), (" identity", other_key)] {
        let mut file = network.file().clone();
        file.sealing_keys.insert(format!("{own}{suffix}"), own_key);
        (file.sealing_keys).insert(format!("{}{suffix}", own.to_uppercase()), key);
        fs::write(dir.path().join("two.toml"), file.to_toml()).unwrap();
        let line = "network fingerprint two.toml";
        match key == own_key {
            true => drop(succeed(dir.path(), line)),
            false => fail(dir.path(), line, 1, "gives one server two keys"),
        }
    }
}

#[test]
fn a_misspelt_name_among_the_sealing_keys_is_named() {
    let folder = tempdir().unwrap();
    let (dir, line) = (folder.path(), "network fingerprint edited.toml");
    found(dir);
    let network = lanternway_files::read_network(&dir.join("network.toml")).unwrap();
    let add = |name: &str| {
        let mut file = network.file().clone();
        file.fallbacks = vec!["http://cache.example.org:9030".into()];
        (file.sealing_keys).insert(name.into(), file.authorities[0].identity);
        fs::write(dir.join("edited.toml"), file.to_toml()).unwrap();
    };
    for name in [
        "http://cache.example.org:9030 identiy",
        "http://cache.example.org:9030  identity",
        "cache.example.org:9030",
        "a",
    ] {
        add(name);
        fail(dir, line, 1, &format!("`sealing_keys` has {name:?}"));
    }
    // A newcomer's URL is only in the documents.
    for name in [
        "http://cahce.example.org:9030",
        "http://cahce.example.org:9030 identity",
        "http://a.example.org:9030 identity",
    ] {
        add(name);
        assert_eq!(succeed(dir, line)["unmatched_sealing_keys"][0], name);
        assert!(run(dir, line).stdout.contains(name));
    }
    for name in [
        "http://CACHE.example.org:9030/",
        "http://cache.example.org:9030 identity",
    ] {
        add(name);
        let unmatched = &succeed(dir, line)["unmatched_sealing_keys"];
        assert_eq!(unmatched, &serde_json::json!([]));
    }
}

#[test]
fn no_command_seats_an_identity_key_of_small_order() {
    let folder = tempdir().unwrap();
    let dir = folder.path();
    found(dir);
    write_document(dir, |_| {});
    succeed(dir, &init("j"));
    let draft = format!("handover draft {CURRENT} --replace c --from 30");
    succeed(dir, &format!("{draft} --with j.toml --out draft"));
    let network = lanternway_files::read_network(&dir.join("network.toml")).unwrap();
    let mut ranked = read_handover(&dir.join("draft"), &network).unwrap();
    ranked.handover.member.identity = Default::default();
    let public = founding::public_text(&ranked.handover.member, None);
    fs::write(dir.join("weak.toml"), public).unwrap();
    for (seat, name) in network.founders().seats().zip(NAMES) {
        let identity = config::read_key(&dir.join(name).join("offline/identity.key")).unwrap();
        ranked.approve(network.id(), seat, &identity);
    }
    fs::write(dir.join("weak"), handover_text(&network, &ranked)).unwrap();
    for line in [
        format!("{ASSEMBLE} --out new a.toml weak.toml"),
        format!("{draft} --with weak.toml --out new"),
        format!("handover approve {CURRENT} --identity a/offline/identity.key --out new weak"),
        format!("handover combine {CURRENT} --out new weak"),
        format!("handover install {CURRENT} --keys a/keys weak"),
    ] {
        fail(dir, &line, 1, "the identity key of j has small order");
    }
}
