//! What needs no network of relays' offline keys.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::time::Duration;

use lanternway_net::system_time;
use lanternway_relay::Master;

use crate::support::{fail, succeed};

const ROOT: &str = env!("CARGO_MANIFEST_DIR");
const RENEW: &str = "relay-keys renew --network network.toml --out host";
const RUN: &str = "relay --network network.toml --dir host/a --listen 127.0.0.1:0 --once";

/// With a network whose authorities are at a port that the test holds.
fn folder() -> (tempfile::TempDir, std::net::TcpListener) {
    let (dir, silent) = (
        tempfile::tempdir().unwrap(),
        std::net::TcpListener::bind("127.0.0.1:0").unwrap(),
    );
    let fixture = Path::new(ROOT).join("tests/fixtures/up-v1/network.toml");
    let mut file = lanternway_files::read_network(&fixture)
        .unwrap()
        .file()
        .clone();
    file.fallbacks.clear();
    for member in &mut file.authorities {
        member.url = format!("http://{}", silent.local_addr().unwrap());
    }
    for name in ["network", "other"] {
        file.name = name.parse().unwrap();
        fs::write(
            dir.path().join(format!("{name}.toml")),
            toml::to_string(&file).unwrap(),
        )
        .unwrap();
    }
    (dir, silent)
}

#[test]
fn renewing_never_harms_an_identity_and_each_key_outranks_the_last() {
    let (folder, _port) = folder();
    let dir = folder.path();
    succeed(dir, "relay-keys init a x/a");
    fail(
        dir,
        "relay-keys init b a",
        1,
        "a/identity.key exists already",
    );
    fail(
        dir,
        &format!("{RENEW} a b"),
        1,
        "b: not a folder with identity.key",
    );
    fail(
        dir,
        &format!("{RENEW} a x/a"),
        1,
        "two folders are called a",
    );
    fail(
        dir,
        &format!("{RENEW} a --family-key typo"),
        1,
        "typo: No such file",
    );
    fail(dir, &format!("{RENEW} a --lifetime 367d"), 2, "to a year");
    assert!(!dir.join("host").exists() && !dir.join("b").exists());

    let last = |()| succeed(dir, &format!("{RENEW} a"))["relays"][0]["last_revision"].as_u64();
    let [first, second] = [(); 2].map(last);
    assert!(first < second && first > Some(system_time().as_secs()));
    let written = fs::metadata(dir.join("host/a/signing.key")).unwrap();
    assert_eq!(written.permissions().mode() & 0o777, 0o600);
    assert_eq!(fs::read_dir(dir.join("host/a")).unwrap().count(), 1);
}

/// The first and last revision of relay `a`'s signing key.
fn revisions(dir: &Path) -> [i64; 2] {
    let text = fs::read_to_string(dir.join("host/a/signing.key")).unwrap();
    let file: toml::Table = text.parse().unwrap();
    ["first_revision", "last_revision"].map(|name| file[name].as_integer().unwrap())
}

#[test]
fn a_renewal_keeps_up_an_earlier_revocation() {
    let (folder, _port) = folder();
    let dir = folder.path();
    succeed(dir, "relay-keys init a");
    let [stolen, revoking, later] = ["", " --revoke", ""].map(|option| {
        succeed(dir, &format!("{RENEW} a{option}"));
        revisions(dir)
    });
    assert_eq!(stolen[0], 0);
    assert!(revoking[0] > stolen[1]);
    assert_eq!(later[0], revoking[0]);
}

#[test]
fn a_clock_beyond_the_last_revision_makes_no_key_and_spoils_no_later_one() {
    let (folder, _port) = folder();
    let dir = folder.path();
    let network = lanternway_files::read_network(&dir.join("network.toml")).unwrap();
    let (clock, day) = ("2165-01-01T00:00:00Z".parse(), Duration::from_secs(86_400));
    let mut master = Master::create(&dir.join("a")).unwrap();
    let refused = master.renew(&network, clock.unwrap(), day, false, &dir.join("host/a"));
    assert!(refused.unwrap_err().to_string().contains("check the clock"));
    succeed(dir, &format!("{RENEW} a --revoke"));
    let [first, last] = revisions(dir);
    assert!(first < last && last < u32::MAX.into());
}

#[test]
fn a_check_of_a_hosts_file_names_what_two_relays_cannot_share() {
    let (folder, _port) = folder();
    let (dir, check) = (folder.path(), "relay --config relays.toml --check");
    let write = |second: &str| {
        let text = format!(
            "network = 'network.toml'\ndata_dir = 'host'\n[defaults]\nlisten = '127.0.0.1:2'\n\
             [relay.a]\naddress = '127.0.0.1:1'\nidentity_key = 'key'\n[relay.b]\n{second}"
        );
        fs::write(dir.join("relays.toml"), text).unwrap();
    };
    lanternway_files::config::read_or_create_key(&dir.join("key")).unwrap();
    write("");
    assert_eq!(succeed(dir, check)["check"], "passed");
    for (second, shared) in [
        ("dir = './host/a/'", "a and b both have the folder"),
        (
            "identity_key = 'key'",
            "b: the relay in host/a has the identity",
        ),
        (
            "address = '127.0.0.1:1'",
            "host/a has the address 127.0.0.1:1",
        ),
        (
            "listen = '127.0.0.1:1'",
            "host/a has the address 127.0.0.1:1",
        ),
        ("onion_key = 'typo'", "b: typo: No such file"),
        ("listen = '192.0.2.9:9'", "can't listen on 192.0.2.9:9"),
    ] {
        write(second);
        fail(dir, check, 1, shared);
    }
    assert!(!dir.join("host").exists());
}

#[test]
fn a_renewal_without_the_family_key_leaves_no_relay_without_its_family() {
    let (folder, _port) = folder();
    let dir = folder.path();
    succeed(dir, "relay-keys init --family-key family a");
    let certificates = ["a --family-key family", "a"].map(|options| {
        succeed(dir, &format!("{RENEW} {options}"));
        let made = fs::read(dir.join("host/a/family.cert")).unwrap();
        fs::remove_dir_all(dir.join("host")).unwrap();
        made
    });
    assert_eq!(certificates[0], certificates[1]);
}

#[test]
fn no_family_is_founded_beside_a_relay_whose_family_key_is_offline() {
    let (folder, _port) = folder();
    let (dir, check) = (folder.path(), "relay --config relays.toml --check");
    let text = "network = 'network.toml'\ndata_dir = 'host'\n[defaults]\nlisten = '127.0.0.1:0'\n\
                family_key = 'host/family'\n[relay.a]\n[relay.b]";
    fs::write(dir.join("relays.toml"), text).unwrap();
    succeed(dir, check);
    succeed(dir, "relay-keys init --family-key family a");
    succeed(dir, &format!("{RENEW} --family-key family a"));
    fail(
        dir,
        check,
        1,
        "b: host/family is missing, and the relay in host/a has a family",
    );
}

#[test]
fn an_unfit_signing_key_or_family_certificate_is_refused_by_name() {
    let (folder, _port) = folder();
    let dir = folder.path();
    let id = &succeed(dir, "relay-keys init --family-key family a b")["relays"][0]["id"];
    succeed(dir, &format!("{RENEW} --family-key family a b"));
    let retire = format!(
        "relay --network network.toml --dir host/a --retire {}",
        id.as_str().unwrap()
    );
    fail(dir, &retire, 1, "only the identity key can retire");
    fail(
        dir,
        &RUN.replace("network.toml", "other.toml"),
        1,
        "signing.key: it was made for another network",
    );

    fs::copy(
        dir.join("host/b/family.cert"),
        dir.join("host/a/family.cert"),
    )
    .unwrap();
    fail(dir, RUN, 1, "family.cert: it is for relay");
    fs::remove_file(dir.join("host/a/family.cert")).unwrap();
    fail(
        dir,
        &format!("{RUN} --identity-key b/identity.key"),
        1,
        "remove one of the two",
    );

    let file = dir.join("host/a/signing.key");
    let whole = fs::read_to_string(&file).unwrap();
    fs::write(&file, whole.replace("expires = \"2", "expires = \"3")).unwrap();
    fail(dir, RUN, 1, "damaged or edited");
    fs::write(&file, &whole[..whole.len() - 9]).unwrap();
    fail(dir, RUN, 1, "not a whole signing key");

    let network = lanternway_files::read_network(&dir.join("network.toml")).unwrap();
    let (mut master, day) = (
        Master::open(&dir.join("a")).unwrap(),
        Duration::from_secs(86_400),
    );
    for (clock, cause) in [
        (system_time() - 2 * day, "expired at"),
        (system_time() + 999 * day, "check the clock"),
    ] {
        master
            .renew(&network, clock, day, false, &dir.join("host/a"))
            .unwrap();
        fail(dir, &format!("{RUN} --timeout 100ms"), 1, cause);
    }
}

#[test]
fn no_command_founds_a_family_in_place_of_a_key_that_only_relay_keys_has_used() {
    let (folder, _port) = folder();
    let dir = folder.path();
    let assert_none_is_founded = || {
        fs::rename(dir.join("family"), dir.join("offline")).unwrap();
        for command in [RUN, "relay-keys init b"] {
            let command = format!("{command} --family-key family");
            fail(dir, &command, 1, "other relays may be in its family");
        }
        fs::rename(dir.join("offline"), dir.join("family")).unwrap();
    };
    succeed(dir, "relay-keys init --family-key family c");
    assert_none_is_founded();
    // Release 0.6 left no such file.
    fs::remove_file(dir.join("family.id")).unwrap();
    succeed(dir, &format!("{RENEW} --family-key family c"));
    assert_none_is_founded();
}
