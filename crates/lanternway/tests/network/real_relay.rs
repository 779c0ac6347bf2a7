//! The agent beside software that isn't ours, and what happens to a relay in its life.

use std::fs;
use std::net::TcpListener;
use std::path::Path;

use lanternway_announce::upload_order;
use lanternway_format::{Entry, Period, PublicKey, Standing, Trust};
use lanternway_testnet::{Plan, Ports, Process};

use crate::net::{Net, PERIOD, await_some, relay_command};
use crate::support::{command, fail, run, succeed};

const KEYS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../relay/tests/fixtures");

/// A running agent, and its log.
struct Agent<'a> {
    net: &'a Net,
    name: &'static str,
    _process: Process,
}

impl<'a> Agent<'a> {
    fn start(net: &'a Net, name: &'static str, options: &str) -> Self {
        let mut relay = command(net.dir(), &format!("{} {options}", relay_command(name)));
        let log = fs::File::create(net.dir().join(format!("{name}.log"))).unwrap();
        relay.stdout(log.try_clone().unwrap()).stderr(log);
        let _process = Process::spawn(relay).unwrap();
        Self {
            net,
            name,
            _process,
        }
    }

    #[track_caller]
    fn await_log(&self, words: &str) {
        await_some(words, || self.log().contains(words).then_some(()));
    }

    fn log(&self) -> String {
        fs::read_to_string(self.net.dir().join(format!("{}.log", self.name))).unwrap()
    }
}

#[track_caller]
fn await_entry(net: &Net, what: &str, accept: impl Fn(&Entry) -> bool) -> Entry {
    let document = net.await_document(&net.authorities[0], what, |document| {
        document.body().relays().any(&accept)
    });
    document
        .body()
        .relays()
        .find(|entry| accept(entry))
        .unwrap()
        .clone()
}

#[test]
#[ignore = "long"]
fn it_runs_beside_a_server_that_owns_the_relays_port() {
    let net = Net::start(0);
    for name in ["ed25519_master_id_secret_key", "onion.pub.pem"] {
        fs::copy(Path::new(KEYS).join(name), net.dir().join(name)).unwrap();
    }
    for authority in &net.authorities {
        authority
            .configure(toml::toml! { recommended_versions = ["0.4.9.11"] })
            .unwrap();
    }
    // It knows nothing of the directory, and never says a word.
    let mut ports = Ports::default();
    let address = ports.free().unwrap();
    let server = TcpListener::bind(address).unwrap();
    let taken = relay_command("other").replace("127.0.0.1:0", &address.to_string());
    fail(net.dir(), &taken, 1, "add --probe-port");

    let closed = ports.free().unwrap().port();
    let shut_out = format!(
        "{} --once --address {address} --probe-port {closed}",
        relay_command("other")
    );
    fail(net.dir(), &shut_out, 1, &format!("at its port, {closed}"));

    let options = format!(
        "--address {address} --probe-port --identity-key ed25519_master_id_secret_key \
         --onion-key onion.pub.pem --relay-version 0.4.8.1 --contact <admin@example.org>"
    );
    let agent = Agent::start(&net, "tor", &options);
    let profile = await_entry(&net, "Running", Entry::is_usable).profile;
    let public = fs::read(Path::new(KEYS).join("ed25519_master_id_public_key")).unwrap();
    assert!(public.ends_with(&profile.identity.0));
    assert_eq!(
        (profile.address(), profile.version.as_str()),
        (Some(address), "0.4.8.1")
    );
    assert_eq!(profile.contact.unwrap().as_str(), "<admin@example.org>");
    assert!(
        !net.dir().join("tor/identity.key").exists() && !net.dir().join("tor/onion.key").exists()
    );
    agent.await_log("version 0.4.8.1 is not recommended; move to 0.4.9.11");
    let fetched = run(net.dir(), "fetch --network network.toml --state client");
    assert!(fetched.code == Some(0) && !format!("{fetched:?}").contains("recommended"));
    assert_eq!(agent.log().matches("not recommended").count(), 1);

    // Whatever key the relay has now, the agent can't know it.
    fs::remove_file(net.dir().join("onion.pub.pem")).unwrap();
    await_entry(&net, "the loss of Running", |entry| !entry.is_usable());
    agent.await_log("since this agent answers no probes: onion.pub.pem");

    let rotated = PublicKey([9; 32]);
    fs::write(net.dir().join("onion.pub.pem"), rotated.to_string()).unwrap();
    await_entry(&net, "the new onion key", |entry| {
        entry.profile.onion_key == rotated && entry.is_usable()
    });

    drop(server);
    await_entry(&net, "the loss of Running", |entry| !entry.is_usable());
    agent.await_log(&format!(
        "the relay's own port, {address}, takes no connection"
    ));
    let _server = TcpListener::bind(address).unwrap();
    await_entry(&net, "Running again", Entry::is_usable);

    for authority in &net.authorities {
        authority
            .configure(toml::toml! { reject = ["127.0.0.1"] })
            .unwrap();
    }
    agent.await_log("it lacks Valid, since most authorities have its key or address");

    for authority in &net.authorities {
        let settings =
            toml::toml! { required_version = { version = "99", from = "2020-01-01T00:00:00Z" } };
        authority.configure(settings).unwrap();
    }
    agent.await_log("has been too old since 2020");

    let identity = net.dir().join("ed25519_master_id_secret_key");
    fs::copy(Path::new(KEYS).join("identity.pem"), identity).unwrap();
    agent.await_log("now holds another identity key");
}

#[test]
#[ignore = "long"]
fn the_folders_own_keys_are_watched_too() {
    let net = Net::start(0);
    let agent = Agent::start(&net, "mine", "");
    let old = await_entry(&net, "Running", Entry::is_usable).profile;
    let replace = |name: &str| {
        let new = net.dir().join("new.key");
        lanternway_files::config::read_or_create_key(&new).unwrap();
        fs::rename(new, net.dir().join("mine").join(name)).unwrap();
    };
    replace("onion.key");
    await_entry(&net, "the new onion key", |it| {
        it.profile.onion_key != old.onion_key
    });
    replace("identity.key");
    agent.await_log("now holds another identity key");
}

#[test]
#[ignore = "long"]
fn a_stopped_cache_leaves_as_a_cache() {
    let mut net = Net::start(1);
    let cache = net.testnet.caches()[0].clone();
    let listed = net.await_document(&net.authorities[0], "the cache", |it| {
        it.body().caches().any(Entry::is_usable)
    });
    net.cluster.kill(&[cache]);
    net.await_document(&net.authorities[0], "its stop", |it| {
        !it.body().entries[0].is_usable()
    });
    let key = format!(
        "cache1/keys/{}",
        lanternway_files::keyring::CACHE_IDENTITY_FILE
    );
    succeed(
        net.dir(),
        &format!("relay --network network.toml --dir copy --identity-key {key} --leave"),
    );
    let left = net.await_document(&net.authorities[0], "its farewell", |it| {
        it.body().entries[0].profile.standing == Standing::Leaving
    });
    let [before, after] = [listed, left].map(|it| it.body().entries[0].clone());
    assert_eq!(
        (after.profile.role, after.listed_since),
        (before.profile.role, before.listed_since)
    );
}

#[test]
#[ignore = "long"]
fn a_relay_leaves_returns_and_is_retired() {
    let net = Net::start(0);
    let agent = Agent::start(&net, "mine", "");
    let entry = await_entry(&net, "Running", Entry::is_usable);
    let withdraw = |options: &str| {
        let line = format!("relay --network network.toml {options}");
        let from = Period(succeed(net.dir(), &line)["listed_from"].as_u64().unwrap());
        let first = await_some("that document", || net.document(&net.authorities[0], from));
        assert!(!first.body().relays().any(Entry::is_usable));
    };
    // One who has only the key finds the address in the list, once that is in use.
    agent.await_log("listed period=");
    withdraw("--dir elsewhere --identity-key mine/identity.key --leave");
    agent.await_log("it was taken out of use with --leave");
    assert_eq!(agent.log().matches("gave a receipt").count(), 1);
    drop(agent);
    let agent = Agent::start(&net, "mine", "");
    await_entry(&net, "its return", Entry::is_usable);
    drop(agent);
    withdraw("--dir mine --leave");
    let thief = Agent::start(&net, "mine", "");
    await_entry(&net, "its return", Entry::is_usable);

    // The owner has only a copy of the key.
    let retire = "--dir rescue --identity-key mine/identity.key --retire";
    let wrong = format!(
        "relay --network network.toml {retire} {}",
        PublicKey([1; 32]).id()
    );
    fail(net.dir(), &wrong, 1, "nothing was retired");
    withdraw(&format!("{retire} {}", entry.id()));
    thief.await_log("retired for good");
    drop(thief);
    // Only the authorities can tell one that starts from an empty folder.
    let late = Agent::start(&net, "late", "--identity-key mine/identity.key");
    late.await_log("error: the key of relay");
    assert!(net.dir().join("late/retired").exists());
    fail(
        net.dir(),
        &format!("{} --once", relay_command("mine")),
        1,
        "retired",
    );
    fail(
        net.dir(),
        "relay --network network.toml --dir typo --leave",
        1,
        "identity.key",
    );
}

#[test]
#[ignore = "long"]
fn a_relay_notices_its_copy_and_takes_its_entry_back_when_that_stops() {
    let net = Net::start(0);
    let original = Agent::start(&net, "original", "");
    let home = await_entry(&net, "Running", Entry::is_usable)
        .profile
        .address();
    let copy = Agent::start(&net, "copy", "--identity-key original/identity.key");
    let away = await_entry(&net, "the copy", |entry| entry.profile.address() != home);
    original.await_log(&format!(
        "another copy of this key is listed at {}",
        away.profile.address().unwrap()
    ));
    drop(copy);
    await_entry(&net, "its return", |entry| {
        entry.is_usable() && entry.profile.address() == home
    });
}

#[test]
#[ignore = "long"]
fn neighbours_that_race_for_a_budget_are_listed_while_their_first_authority_is_down() {
    let mut net = Net::start(0);
    for authority in &net.authorities {
        let settings = toml::toml! { params = { founding-documents = 1, narrow-burst-bytes = 120, narrow-rate-bytes = 30 } };
        authority.configure(settings).unwrap();
    }
    let receipt = succeed(net.dir(), &format!("{} --once", relay_command("founder")));
    let (first, others): (Vec<_>, Vec<_>) =
        (net.authorities.iter().cloned()).partition(|node| receipt["authority"] == *node.name);
    net.await_document(&others[0], "the budget", |document| {
        document.body().param("narrow-rate-bytes").is_some()
            && document.body().relays().count() == 1
    });
    net.cluster.kill(&first);
    let agents = ["a", "b", "c"].map(|name| Agent::start(&net, name, ""));
    net.await_document(&others[0], "all four", |document| {
        document.body().relays().count() == 4
    });
    // The burst holds one newcomer, so the others were told when to return.
    let logs = agents.map(|agent| agent.log()).concat();
    let is_wait = |line: &&str| line.contains("postponed") && line.contains("trying again at 2");
    assert!(
        (1..=12).contains(&logs.lines().filter(is_wait).count()),
        "{logs}"
    );
}

#[test]
#[ignore = "long"]
fn a_relay_that_uploads_long_before_genesis_is_usable_in_the_first_list() {
    let mut ports = Ports::default();
    let mut plan = Plan::loopback(PERIOD, 0, &mut ports).unwrap();
    plan.genesis = plan.genesis + PERIOD * 6;
    let mut net = Net::found(&plan, ports);
    net.cluster.start(net.testnet.nodes()).unwrap();
    let agent = Agent::start(&net, "early", "");
    agent.await_log("is listed from period 1,");
    let first = await_some("the first list", || {
        net.document(&net.authorities[0], Period(1))
    });
    assert!(first.body().relays().any(Entry::is_usable));
}

#[test]
#[ignore = "long"]
fn a_postponed_relay_asks_only_once_a_period() {
    let net = Net::start(0);
    for authority in &net.authorities {
        let settings = toml::toml! { params = { founding-documents = 1, narrow-burst-bytes = 120, narrow-rate-bytes = 10 } };
        authority.configure(settings).unwrap();
    }
    net.upload_once("founder", "");
    net.await_document(&net.authorities[0], "the budget", |document| {
        document.body().param("narrow-rate-bytes").is_some()
            && document.body().relays().count() == 1
    });
    // The burst holds one newcomer, so the second must wait.
    let [_first, second] = [("a", 2), ("b", 3)].map(|(name, relays)| {
        let agent = Agent::start(&net, name, "");
        net.await_document(&net.authorities[0], "one more relay", |document| {
            document.body().relays().count() == relays
        });
        agent
    });
    let log = second.log();
    let is_wait = |line: &&str| line.contains("postponed") && line.contains("trying again at 2");
    // The budget has room again after three periods. Without the wait, it would ask four times in each.
    assert!(
        (1..=4).contains(&log.lines().filter(is_wait).count()),
        "{log}"
    );
}

#[test]
#[ignore = "long"]
fn each_leave_takes_effect_whatever_has_come_before_it() {
    let net = Net::start(0);
    let (identity, _) = net.upload_once("relay", "");
    let address = await_entry(&net, "its stop", |it| !it.is_usable())
        .profile
        .address();
    let comes_back = relay_command("relay").replace("127.0.0.1:0", &address.unwrap().to_string());
    let leave = || {
        let options = "--dir copy --identity-key relay/identity.key --leave";
        succeed(
            net.dir(),
            &format!("relay --network network.toml {options}"),
        )
    };
    let await_receipt = |receipt: serde_json::Value| {
        let document = net.await_document(&net.authorities[0], "the receipt's", |it| {
            Some(it.period().0) >= receipt["listed_from"].as_u64()
        });
        let Entry { profile, .. } = document.body().entry(&identity).unwrap();
        assert_eq!(profile.standing, Standing::Leaving);
        assert_eq!(receipt["revision"], profile.revision);
    };
    leave();
    leave();
    succeed(net.dir(), &format!("{comes_back} --once"));
    leave();
    await_receipt(leave());
    await_receipt(leave());
}

/// The four that miss the return are those that the agent asks first, and each keeps it waiting for 2 s. A farewell
/// is free for only 8 documents, so at the usual period those waits alone would use up half of that.
#[test]
#[ignore = "long"]
fn a_relay_may_leave_again_after_a_return_that_found_no_quorum() {
    let mut ports = Ports::default();
    let plan = Plan::loopback(2 * PERIOD, 0, &mut ports).unwrap();
    let mut net = Net::start_as(&plan, ports);
    let (identity, _) = net.upload_once("relay", "");
    let leave = "relay --network network.toml --dir relay --leave";
    succeed(net.dir(), leave);
    let left = await_entry(&net, "its farewell", |it| {
        it.profile.standing == Standing::Leaving
    });
    let address = left.profile.address().unwrap().to_string();
    let comes_back = relay_command("relay").replace("127.0.0.1:0", &address);
    let trust = Trust::new(net.testnet.network().clone());
    let first = &upload_order(&trust, &left.profile)[..4];
    let (down, up): (Vec<_>, Vec<_>) = (net.authorities.iter().cloned())
        .partition(|node| first.iter().any(|it| it.name.as_str() == &*node.name));
    assert_eq!(down.len(), 4);
    net.cluster.kill(&down);
    let failed = run(net.dir(), &format!("{comes_back} --once --timeout 1s"));
    assert_eq!(failed.code, Some(1));
    assert!(failed.stderr.contains("has given a receipt"), "{failed:?}");
    // An origin gives its batch 10 s to find a quorum.
    std::thread::sleep(std::time::Duration::from_secs(11));
    net.cluster.start(&down).unwrap();
    net.await_everyone(&up[0]);
    let receipt = succeed(net.dir(), leave);
    let document = net.await_document(&up[0], "the receipt's", |it| {
        Some(it.period().0) >= receipt["listed_from"].as_u64()
    });
    let Entry { profile, .. } = document.body().entry(&identity).unwrap();
    assert_eq!(profile.standing, Standing::Leaving);
    assert_eq!(receipt["revision"], profile.revision);
}
