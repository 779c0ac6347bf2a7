//! One agent for many relays.

use std::fs;
use std::path::PathBuf;

use lanternway_files::config::write_atomically;
use lanternway_format::parts::KeyProof;
use lanternway_format::{Document, Entry};
use lanternway_net::{http, system_time};
use lanternway_testnet::{Ports, Process};

use crate::net::{Net, await_some, request};
use crate::support::{command, fail, succeed};

struct Host<'a> {
    net: &'a Net,
    head: String,
    url: String,
    _process: Process,
    _ports: Ports,
}

impl<'a> Host<'a> {
    fn start(net: &'a Net, relays: &str) -> Self {
        let mut ports = Ports::default();
        let status = ports.free().unwrap();
        let head = format!(
            "network = 'network.toml'\ndata_dir = 'host'\nstatus = '{status}'\n[defaults]\nlisten = '127.0.0.1:0'\n"
        );
        fs::write(net.dir().join("relays.toml"), format!("{head}{relays}")).unwrap();
        let mut agent = command(net.dir(), "relay --config relays.toml");
        let log = fs::File::create(net.dir().join("host.log")).unwrap();
        agent.stdout(log.try_clone().unwrap()).stderr(log);
        Self {
            net,
            head,
            url: format!("http://{status}"),
            _process: Process::spawn(agent).unwrap(),
            _ports: ports,
        }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.net.dir().join(name)
    }

    fn rewrite(&self, relays: &str) {
        let text = format!("{}{relays}", self.head);
        write_atomically(&self.path("relays.toml"), text.as_bytes()).unwrap();
    }

    #[track_caller]
    fn await_page(&self, path: &str, status: u16, words: &str) {
        await_some(&format!("{words} at {path}"), || {
            let reply = request(&self.url, http::get(path)).filter(|it| it.status() == status)?;
            String::from_utf8_lossy(reply.body())
                .contains(words)
                .then_some(())
        });
    }

    #[track_caller]
    fn await_entry(&self, nickname: &str, accept: impl Fn(&Entry) -> bool) -> Entry {
        let find = |list: &Document| named(list, nickname).filter(|it| accept(it)).cloned();
        find(
            &self
                .net
                .await_document(&self.net.authorities[0], nickname, |it| find(it).is_some()),
        )
        .unwrap()
    }
}

impl Drop for Host<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!(
                "{}",
                fs::read_to_string(self.path("host.log")).unwrap_or_default()
            );
        }
    }
}

fn named<'a>(list: &'a Document, nickname: &str) -> Option<&'a Entry> {
    (list.body().relays()).find(|it| it.profile.nickname.as_str() == nickname)
}

#[test]
#[ignore = "long"]
fn a_hosts_relays_come_go_and_fail_without_harm_to_each_other() {
    let net = Net::start(0);
    for authority in &net.authorities {
        authority
            .configure(toml::toml! {
                params = { key-proofs = 1 }
                required_version = { version = "0.5.0", from = "2020-01-01T00:00:00Z" }
            })
            .unwrap();
    }
    let (old, _) = net.upload_once("old", "");
    let mut ports = Ports::default();
    let shared = ports.free().unwrap();
    let routers = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let [a, b] = routers.map(|router| {
        let address = router.local_addr().unwrap();
        std::thread::spawn(move || router.incoming().count());
        format!("address = '{address}'\nlisten = '{shared}'\nprobe_port = 0\n")
    });
    let made = std::process::Command::new("mkfifo")
        .arg(net.dir().join("pipe"))
        .status();
    assert!(made.unwrap().success());
    let kept = format!("[relay.old]\ndir = 'old'\n[relay.b]\n{b}");
    let bad = "[relay.hung]\nonion_key = 'pipe'\n[relay.keyless]\nonion_key = 'later'\n";
    let host = Host::start(
        &net,
        &format!("{kept}[relay.a]\n{a}{bad}[relay.typo]\nbandwith = 1"),
    );
    for name in ["a", "b", "old"] {
        host.await_page(&format!("/health/{name}"), 200, "ok");
    }
    host.await_page(
        "/health",
        503,
        "typo: relays.toml: [relay.typo]: unknown field",
    );
    host.await_page("/health/keyless", 503, "later: No such file");
    host.await_page(
        "/metrics",
        200,
        "lanternway_relay_healthy{relay=\"hung\"} 0",
    );

    let list = net.await_document(&net.authorities[0], "key proofs", |it| {
        it.body().proves_keys()
    });
    assert_eq!(named(&list, "old").unwrap().profile.identity, old);
    let tree = list.lean().body().key_tree();
    for (name, dir) in [("a", "host/a"), ("b", "host/b"), ("old", "old")] {
        let file = host.path(&format!("{dir}/proofs/{}", list.period()));
        let proof = KeyProof::from_bytes(&await_some("a proof", || fs::read(&file).ok()));
        assert_eq!(proof.ok(), tree.prove(named(&list, name).unwrap().id()));
    }

    host.rewrite("[relay.");
    host.await_page("/health", 503, "the relays run as before");
    host.rewrite(&format!("{kept}bandwidth = 'much'\n{bad}[relay.new]\n[relay.twin]\n{b}[relay.copy]\nidentity_key = 'old/identity.key'"));
    fs::write(host.path("later"), "09".repeat(32)).unwrap();
    host.await_page("/health/a", 404, "");
    host.await_page("/health/b", 503, "bandwidth");
    host.await_page("/health/twin", 503, "the relay in host/b has the address");
    host.await_page("/health/copy", 503, "the relay in old has the identity");
    host.await_entry("a", |it| !it.is_usable());
    for name in ["b", "new", "keyless"] {
        host.await_page("/metrics", 200, &format!("usable{{relay=\"{name}\"}} 1"));
    }

    host.rewrite(&format!("{kept}[relay.new]\nbandwidth = 77"));
    host.await_entry("new", |it| it.bandwidth == 77);
    host.await_page("/health", 200, "ok");
    for name in ["b", "old"] {
        host.await_page(
            "/metrics",
            200,
            &format!("receipts_total{{relay=\"{name}\"}} 1\n"),
        );
    }
}

#[test]
#[ignore = "long"]
fn the_offline_identity_key_takes_a_relay_back_from_a_thief_of_its_host() {
    let net = Net::start(0);
    let dir = net.dir();
    let renew = |options: &str| {
        succeed(
            dir,
            &format!("relay-keys renew --network network.toml --family-key family {options}"),
        )
    };
    succeed(
        dir,
        "relay-keys init --family-key family offline/a offline/b",
    );
    let first = renew("--out host offline/a offline/b");
    let host = Host::start(&net, "[relay.a]\n[relay.b]");
    host.await_page("/health", 200, "ok");
    let [a, b] = ["a", "b"].map(|name| host.await_entry(name, Entry::is_usable));
    assert!(a.profile.family.is_some() && a.profile.family == b.profile.family);

    let stolen = fs::read(host.path("host/a/signing.key")).unwrap();
    fs::create_dir(host.path("thief")).unwrap();
    fs::write(host.path("thief/signing.key"), &stolen).unwrap();
    let last_but_one = first["relays"][0]["last_revision"].as_u64().unwrap() as u32 - 1;
    assert!(
        u64::from(a.profile.revision) <= system_time().as_secs() + 60,
        "it signs the time"
    );
    fs::write(
        host.path("thief/revision"),
        format!("{} {last_but_one}", a.id()),
    )
    .unwrap();
    assert_eq!(net.upload_once("thief", "").0, a.profile.identity);
    renew("--out host offline/a");
    host.await_entry("a", |it| {
        it.profile.revision > last_but_one + 1 && it.is_usable()
    });
    fs::remove_file(host.path("thief/revision")).unwrap();
    fs::remove_file(host.path("thief/descriptor")).unwrap();
    let thiefs = format!("{} --once", crate::net::relay_command("thief"));
    fail(
        dir,
        &thiefs,
        1,
        "signing.key: a later signing key has replaced this one",
    );

    for (name, cause) in [("a", "a later signing key"), ("b", "this is the folder of")] {
        fs::write(host.path(&format!("host/{name}/signing.key")), &stolen).unwrap();
        host.await_page(&format!("/health/{name}"), 503, cause);
    }
    // The agent warns in the last third of a key's life, and nothing signs its beginning.
    renew("--out short offline/b --lifetime 1h");
    let short = fs::read_to_string(host.path("short/b/signing.key")).unwrap();
    let issued = short.lines().find(|it| it.starts_with("issued")).unwrap();
    fs::write(
        host.path("host/b/signing.key"),
        short.replace(issued, "issued = 2020-01-01T00:00:00Z"),
    )
    .unwrap();
    host.await_page("/health/b", 503, "the signing key expires in");
    let log = || fs::read_to_string(host.path("host.log")).ok();
    await_some("a reminder", || {
        log()?.find("WARN relay{name=b}: the signing key expires in")
    });
    drop(host);

    fs::remove_file(dir.join("host/b/signing.key")).unwrap();
    let alone = "relay --network network.toml --dir host/b --listen 127.0.0.1:0 --once";
    fail(
        dir,
        alone,
        1,
        "it is missing, and this relay's identity key is offline",
    );
    let last = renew("--revoke --out clean offline/a")["relays"][0]["last_revision"].as_u64();
    let farewell = succeed(dir, "relay --network network.toml --dir clean/a --leave");
    // The key's first revision has a receipt, and then the one that no earlier command can have reached.
    assert_eq!(
        farewell["revision"].as_u64(),
        last.map(|it| it - 0xffff + 64)
    );
    let retire = format!(
        "relay --network network.toml --dir offline/a --retire {}",
        a.id()
    );
    assert_eq!(succeed(dir, &retire)["standing"], "retired");
}

/// Each of these once made a new agent, which knew nothing of the farewell.
#[test]
#[ignore = "long"]
fn a_farewell_outlasts_renewals_and_reloads() {
    let net = Net::start(0);
    let renew = "relay-keys renew --network network.toml --out host offline/a offline/b";
    succeed(net.dir(), "relay-keys init offline/a offline/b");
    succeed(net.dir(), renew);
    let host = Host::start(&net, "[relay.a]\n[relay.b]");
    host.await_page("/health", 200, "ok");
    let leave = "relay --network network.toml --dir offline/a --leave";
    let farewell = succeed(net.dir(), leave);
    // The first round comes before any list shows the farewell.
    for (bandwidth, listen) in [(71, "127.0.0.1:0"), (72, "localhost:0")] {
        succeed(net.dir(), renew);
        let changes = format!("bandwidth = {bandwidth}\nlisten = '{listen}'\n");
        // That one's folder is opened anew, under another name.
        let link = format!("link{bandwidth}");
        std::os::unix::fs::symlink("host/a", host.path(&link)).unwrap();
        host.rewrite(&format!(
            "[relay.a]\ndir = '{link}'\n{changes}[relay.b]\n{changes}"
        ));
        host.await_entry("b", |it| it.bandwidth == bandwidth && it.is_usable());
        host.await_page("/health/a", 503, "taken out of use with --leave");
    }
    net.await_everyone(&net.authorities[0]);
    let left = host.await_entry("a", |_| true).profile;
    assert_eq!(farewell["revision"], left.revision);
    host.await_page("/metrics", 200, "receipts_total{relay=\"b\"} 3\n");
}

#[test]
#[ignore = "long"]
fn a_farewell_lasts_until_the_file_has_been_without_its_relay() {
    let net = Net::start(0);
    let renew = "relay-keys renew --network network.toml --out host offline/a offline/b";
    succeed(net.dir(), "relay-keys init offline/a offline/b");
    succeed(net.dir(), renew);
    let host = Host::start(&net, "[relay.a]\n[relay.b]");
    host.await_page("/health", 200, "ok");
    let leave = "relay --network network.toml --dir offline/a --leave";
    let farewell = succeed(net.dir(), leave);
    let stays_out = |name, relays: &str| {
        host.rewrite(relays);
        let page = format!("/health/{name}");
        host.await_page(&page, 503, "taken out of use with --leave");
    };
    stays_out("a", "[relay.a]\n[relay.b]");
    stays_out("c", "[relay.c]\ndir = 'host/a'\n[relay.b]");
    // Neither the name nor the folder's path tells that it is the same relay.
    std::os::unix::fs::symlink("a", host.path("host/d")).unwrap();
    stays_out("d", "[relay.d]\n[relay.b]");
    // Two sections swap their folders.
    let other = "[relay.d]\ndir = 'host/b'\n";
    stays_out("b", &format!("{other}[relay.b]\ndir = 'host/a'"));
    // The new section comes before the old one goes.
    host.rewrite(&format!("{other}[relay.b]\ndir = 'host/a'\n[relay.a]"));
    host.await_page("/health/a", 503, "");
    stays_out("a", &format!("{other}[relay.a]"));
    // A rename goes wrong, and is mended by another. First the name is no nickname, and then `dir` is forgotten.
    host.rewrite(&format!("{other}[relay.e-e]"));
    host.await_page("/health/e-e", 503, "");
    stays_out("a", &format!("{other}[relay.a]"));
    host.rewrite(&format!("{other}[relay.f]"));
    await_some("a new key", || {
        host.path("host/f/identity.key").exists().then_some(())
    });
    host.await_page("/health/a", 404, "");
    stays_out("a", &format!("{other}[relay.a]"));
    let left = host.await_entry("a", |_| true).profile;
    assert_eq!(farewell["revision"], left.revision);

    host.rewrite(other);
    host.await_page("/health/a", 404, "");
    host.rewrite(&format!("{other}[relay.a]"));
    host.await_entry("a", Entry::is_usable);
}

#[test]
#[ignore = "long"]
fn a_renewal_that_goes_wrong_costs_a_relay_neither_its_use_nor_its_family() {
    let net = Net::start(0);
    let dir = net.dir();
    succeed(dir, "relay-keys init --family-key family offline/a");
    succeed(
        dir,
        "relay-keys renew --network network.toml --family-key family --out host offline/a",
    );
    let host = Host::start(&net, "[relay.a]");
    let family = host.await_entry("a", Entry::is_usable).profile.family;
    await_some("a spare", || {
        fs::metadata(dir.join("host/a/signing.key.spare")).ok()
    });
    for name in ["signing.key", "family.cert"] {
        fs::rename(dir.join("host/a").join(name), dir.join(name)).unwrap();
    }
    host.await_page("/health/a", 503, "it is missing");
    host.rewrite("[relay.a]\nbandwidth = 70");
    assert_eq!(
        host.await_entry("a", |it| it.bandwidth == 70)
            .profile
            .family,
        family
    );
    drop(host);
    let day = std::time::Duration::from_secs(86_400);
    let clocks = [
        (system_time() - 2 * day, "expired at"),
        (system_time() + 999 * day, "check the clock"),
    ];
    for (bandwidth, (clock, cause)) in (71..).zip(clocks) {
        let mut master = lanternway_relay::Master::open(&dir.join("offline/a")).unwrap();
        (master.renew(
            net.testnet.network(),
            clock,
            day,
            false,
            &dir.join("host/a"),
        ))
        .unwrap();
        fs::remove_file(dir.join("host/a/family.cert")).unwrap();
        let host = Host::start(&net, &format!("[relay.a]\nbandwidth = {bandwidth}"));
        let entry = host.await_entry("a", |it| it.bandwidth == bandwidth && it.is_usable());
        assert!(family.is_some() && entry.profile.family == family);
        host.await_page("/health/a", 503, cause);
    }
}
