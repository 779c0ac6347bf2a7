//! The import, on small made-up consensuses. Their addresses are only parsed.

use std::fs;

use base64_simd::STANDARD_NO_PAD as BASE64;
use lanternway_format::{Digest, Document, Entry, Flags, UnverifiedLean};
use lanternway_tor::{Addresses, Chain, Consensus, Importer, Microdescriptors, codec, refusals};

/// Relay `number`, whose microdescriptor has this digest.
fn router(number: u8, ip: &str, digest: &str) -> String {
    let identity = BASE64.encode_to_string([number; 20]);
    format!(
        "r relay{number} {identity} 2038-01-01 00:00:00 {ip} 9001 0\na [2a00::{number}]:443\nm {digest}\n\
         s Fast HSDir Running Valid\nv Tor 0.4.8.17\npr Cons=1-2\nw Bandwidth=9100 Unmeasured=1\n"
    )
}

fn plain(number: u8) -> String {
    router(number, &format!("11.0.0.{number}"), "first")
}

fn text(hour: u32, routers: &[String]) -> String {
    format!(
        "network-status-version 3 microdesc\nvalid-after 2025-08-{} {:02}:00:00\n{}directory-footer\n\
         bandwidth-weights Wed=7568 Wee=10000 Wgd=1216 Wgg=5655\n",
        10 + hour / 24,
        hour % 24,
        routers.concat()
    )
}

fn consensus(hour: u32, routers: &[String]) -> Consensus {
    Consensus::parse(&text(hour, routers)).unwrap()
}

fn find(document: &Document, number: u8) -> Option<&Entry> {
    document
        .body()
        .relays()
        .find(|entry| entry.profile.nickname.as_str() == format!("relay{number}"))
}

#[test]
fn a_relay_keeps_its_addresses_flags_version_and_weight() {
    let document = Chain::new(Microdescriptors::default()).push(&consensus(12, &[plain(1)]));
    let text = str::from_utf8(document.text()).unwrap();
    assert!(
        text.contains(
            " 11.0.0.1:9001 [2a00::1]:443 Fast,Running,Valid 9100 0.4.8.17 reject:1-65535 -\n"
        ),
        "{text}"
    );
    assert!(
        text.contains("\nvalid-after 2025-08-10T12:00:00Z\n"),
        "{text}"
    );
    assert_eq!(document.signatures().len(), 9);
}

#[test]
fn only_a_new_microdescriptor_brings_a_new_onion_key() {
    let mut chain = Chain::new(Microdescriptors::default());
    let old = chain.push(&consensus(1, &[plain(1), plain(2)]));
    let new = chain.push(&consensus(2, &[plain(1), router(2, "11.0.0.2", "second")]));
    let profiles =
        |number| [&old, &new].map(|document| find(document, number).unwrap().profile.clone());
    let ([kept_before, kept], [before, after]) = (profiles(1), profiles(2));
    assert_eq!(
        (kept.identity, kept.onion_key),
        (kept_before.identity, kept_before.onion_key)
    );
    assert_eq!(
        (after.identity, after.revision),
        (before.identity, before.revision + 1)
    );
    assert_ne!(after.onion_key, before.onion_key);
    assert_eq!(new.body().parent, Some(old.id()));
}

#[test]
fn a_relay_that_leaves_is_listed_without_running_for_24_documents() {
    let mut chain = Chain::new(Microdescriptors::default());
    let first = chain.push(&consensus(0, &[plain(1), plain(2)]));
    for hour in 1..=24 {
        let document = chain.push(&consensus(hour, &[plain(1)]));
        let idle = find(&document, 2).unwrap();
        assert_eq!(
            (idle.flags, idle.idle_since),
            (Flags::FAST | Flags::VALID, Some(first.body().height.next()))
        );
    }
    assert_eq!(find(&chain.push(&consensus(25, &[plain(1)])), 2), None);
    let back = chain.push(&consensus(26, &[plain(1), plain(2)]));
    assert_eq!(
        find(&back, 2).unwrap().profile.identity,
        find(&first, 2).unwrap().profile.identity
    );
}

#[test]
fn about_one_relay_in_18_uploads_each_hour() {
    let routers: Vec<_> = (1..=200).map(plain).collect();
    let mut importer = Importer::new(1, Addresses::Original, Microdescriptors::default());
    assert!(
        importer
            .import(&consensus(0, &routers))
            .iter()
            .all(|relay| relay.uploads)
    );
    let later = (1..=20).flat_map(|hour| importer.import(&consensus(hour, &routers)));
    let uploads = later.filter(|relay| relay.uploads).count();
    assert!(
        (180..260).contains(&uploads),
        "{uploads} uploads in 4000 relay-hours"
    );
}

#[test]
fn a_replay_has_only_local_addresses() {
    let mut importer = Importer::new(
        1,
        Addresses::Loopback { ports: vec![4000] },
        Microdescriptors::default(),
    );
    let relays = importer.import(&consensus(
        0,
        &[
            plain(1),
            router(2, "11.0.0.1", "first"),
            router(3, "12.0.0.1", "first"),
        ],
    ));
    let hosts: Vec<_> = relays
        .iter()
        .map(|relay| relay.entry.profile.ipv4.unwrap())
        .collect();
    assert!(
        hosts
            .iter()
            .all(|host| host.ip().is_loopback() && host.port() == 4000)
    );
    assert!(hosts[0] == hosts[1] && hosts[1] != hosts[2]);
    assert!(
        relays
            .iter()
            .all(|relay| relay.entry.profile.ipv6.unwrap().ip().is_unique_local())
    );
}

#[test]
fn only_relays_that_name_each_other_are_a_family() {
    let names = |number: u8| {
        format!(
            "onion-key\nfamily ${}\np accept 80,443-444\n",
            hex::encode([number; 20])
        )
    };
    let texts = [names(2), names(1), names(1) + "id ed25519 other\n"];
    let digest = |text: &String| BASE64.encode_to_string(Digest::of(text.as_bytes()).0);
    let routers: Vec<_> = (1..)
        .zip(&texts)
        .map(|(number, text)| router(number, "11.0.0.1", &digest(text)))
        .collect();
    let document =
        Chain::new(Microdescriptors::parse(&texts.concat()).unwrap()).push(&consensus(0, &routers));
    let [one, two, three] = [1, 2, 3].map(|number| &find(&document, number).unwrap().profile);
    assert!(one.family.is_some());
    assert_eq!((two.family, three.family), (one.family, None));
    assert_eq!(three.policy.as_str(), "accept:80,443-444");
}

#[test]
fn the_seventeenth_relay_on_an_address_and_a_private_one_are_refused() {
    let mut routers: Vec<_> = (1..=17)
        .map(|number| router(number, "11.0.0.1", "first"))
        .collect();
    routers.push(router(18, "10.0.0.1", "first"));
    let (mut chain, consensus) = (
        Chain::new(Microdescriptors::default()),
        consensus(0, &routers),
    );
    chain.push(&consensus);
    let refused = refusals(
        chain.relays(),
        &chain.network().network,
        consensus.valid_after,
    );
    assert_eq!(
        refused
            .iter()
            .map(|refusal| refusal.nickname.as_str())
            .collect::<Vec<_>>(),
        ["relay17", "relay18"]
    );
}

#[test]
fn a_bad_consensus_is_refused_with_its_cause() {
    let cause = |text: &str| format!("{:#}", Consensus::parse(text).unwrap_err());
    let good = text(0, &[plain(1)]);
    assert!(cause("").contains("doesn't start with"));
    assert!(cause(good.split("directory-footer").next().unwrap()).contains("cut short"));
    assert!(cause(&good.replace("11.0.0.1", "11.0.0")).starts_with("line 3: invalid IPv4"));
    assert!(cause(&text(0, &[plain(1), plain(1)])).contains("twice"));
}

#[test]
fn the_command_reports_the_files_that_it_writes() {
    let folder = tempfile::tempdir().unwrap();
    let path = |name: &str| folder.path().join(name);
    fs::write(
        path("old"),
        format!(
            "\u{feff}{}",
            text(0, &[plain(1), plain(2)]).replace('\n', "\r\n")
        ),
    )
    .unwrap();
    fs::write(path("new"), text(1, &[plain(2), plain(3)])).unwrap();
    let command = codec::Command {
        old: path("old"),
        new: path("new"),
        out: Some(path("out")),
        microdescriptors: None,
    };
    let report = codec::run(&command).unwrap();
    let [document, delta, snapshot] =
        ["out/document", "out/delta", "out/snapshot"].map(|name| fs::read(path(name)).unwrap());
    assert!(report.exact);
    assert_eq!((report.relays, report.running), (3, 2));
    assert_eq!(
        (report.delta_bytes, report.snapshot_bytes),
        (delta.len(), snapshot.len())
    );
    assert_eq!(
        lanternway_codec::decode_lean(None, &snapshot).unwrap(),
        UnverifiedLean::parse(&document).unwrap()
    );
}
