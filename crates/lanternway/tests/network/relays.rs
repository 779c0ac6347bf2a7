use std::fs;

use bytes::Bytes;
use lanternway_files::config;
use lanternway_format::{Network, NetworkFile, Timestamp, testing};
use lanternway_net::http::{self, StatusCode};
use lanternway_net::system_time;
use lanternway_testnet::{Listener, Plan, Ports};

use crate::net::{Net, PERIOD, relay_command, request, sleep_until};
use crate::support::{fail, succeed};

#[test]
fn an_upload_reaches_a_client_through_a_cache() {
    let net = Net::start(2);
    let (authority, cache) = (&net.authorities[0], &net.testnet.caches()[0]);
    let fetch = format!(
        "fetch --network network.toml --state client --from {} --out list",
        cache.url
    );
    let cold = succeed(net.dir(), &fetch);
    assert_eq!(cold["via"], "snapshot");

    let (relay, _) = net.upload_once(
        "newcomer",
        "--exit-policy accept:80,443 --family-key family.key",
    );
    let listing = net.await_document(cache, "both caches", |document| {
        document.body().caches().count() == 2
    });
    let profile = &listing.body().entry(&relay).unwrap().profile;
    assert!(
        profile.nickname.as_str() == "newcomer"
            && profile.policy.allows(443)
            && profile.family.is_some()
    );

    sleep_until(listing.body().valid_after);
    let warm = succeed(net.dir(), &fetch);
    assert_eq!(warm["via"], "delta");
    let file = fs::read(net.dir().join("list")).unwrap();
    let path = format!("/v1/document/{}", warm["period"]);
    assert_eq!(request(&cache.url, http::get(&path)).unwrap().body(), &file);
    assert!(
        String::from_utf8(file)
            .unwrap()
            .lines()
            .any(|line| line.starts_with("relay ") && line.contains(&relay.id().to_string()))
    );
    succeed(net.dir(), "verify --network network.toml list");

    // With only its keys left, it learns from the authorities which revision it had reached.
    fs::remove_file(net.dir().join("newcomer/descriptor")).unwrap();
    fs::remove_dir_all(net.dir().join("newcomer/documents")).unwrap();
    assert_eq!(net.upload_once("newcomer", "").0, relay);
    let later = net.await_document(authority, "the second upload", |_| true);
    let again = &later.body().entry(&relay).unwrap().profile;
    assert!(again.revision > profile.revision && !again.policy.allows(443));
}

#[test]
#[ignore = "long"]
fn host_names_and_ipv6_work() {
    let mut ports = Ports::default();
    let mut plan = Plan::loopback(PERIOD, 1, &mut ports).unwrap();
    // Some machines have no IPv6 at all. There this is a test of host names only.
    let has_ipv6 = std::net::TcpListener::bind("[::1]:0").is_ok();
    let listeners = plan
        .authorities
        .iter_mut()
        .flat_map(|authority| [&mut authority.public, &mut authority.peer]);
    for (index, listener) in listeners.chain([&mut plan.caches[0].public]).enumerate() {
        let port = listener.listen.port();
        if has_ipv6 && index % 3 == 0 {
            *listener = Listener::from(std::net::SocketAddr::from((
                std::net::Ipv6Addr::LOCALHOST,
                port,
            )));
        } else {
            listener.announced = format!("localhost:{port}");
        }
    }
    let net = Net::start_as(&plan, ports);
    let listen = if has_ipv6 { "[::1]:0" } else { "localhost:0" };
    succeed(
        net.dir(),
        &format!(
            "{} --once",
            relay_command("relay").replace("127.0.0.1:0", listen)
        ),
    );
    let document = net.await_everyone(&net.testnet.caches()[0]);
    assert_eq!(
        document
            .body()
            .relays()
            .next()
            .unwrap()
            .profile
            .ipv6
            .is_some(),
        has_ipv6
    );
    succeed(net.dir(), "fetch --network network.toml --state client");
}

#[test]
#[ignore = "long"]
fn bad_input_is_refused_with_its_cause_and_harms_nothing() {
    let net = Net::start(1);
    let (dir, authority, network) = (net.dir(), &net.authorities[0], net.testnet.network());
    let refusal = |body: Bytes| {
        let reply = request(&authority.url, http::post("/v1/upload", body)).unwrap();
        assert!(!reply.status().is_success());
        String::from_utf8(reply.body().to_vec()).unwrap()
    };
    // It names a port that this test has claimed, and where nothing listens.
    let mut ports = Ports::default();
    let std::net::SocketAddr::V4(silent) = ports.free().unwrap() else {
        panic!("loopback is IPv4")
    };
    let signed = |network: &Network, published| {
        let mut descriptor = testing::upload(1, published);
        descriptor.profile.ipv4 = Some(silent);
        descriptor
            .sign(network, &testing::key("relay", 1))
            .bytes()
            .clone()
    };
    let other = Network::new(NetworkFile {
        name: "other".parse().unwrap(),
        ..network.file().clone()
    })
    .unwrap();
    for (body, cause) in [
        (Bytes::new(), "too few"),
        (vec![1; 200].into(), "can't be read"),
        (vec![1; 5000].into(), "limit"),
        (signed(&other, system_time()), "signature"),
        (signed(network, Timestamp(0)), "dated 1970"),
        (signed(network, system_time()), "answer"),
    ] {
        let text = refusal(body);
        assert!(text.contains(cause), "{cause}: {text}");
    }
    for node in [authority, &net.testnet.caches()[0]] {
        let status = |path| request(&node.url, http::get(path)).unwrap().status();
        assert_eq!(status("/v1/document/999999"), StatusCode::NOT_FOUND);
        assert!(
            ["/v1/document/x", "/v1/update/-1", "/v1/document/../../keys"]
                .map(status)
                .iter()
                .all(StatusCode::is_client_error)
        );
    }

    let relay = format!("{} --once", relay_command("relay"));
    fail(
        dir,
        &format!("{relay} --authority nobody"),
        1,
        "there is no authority nobody",
    );
    fail(
        dir,
        &relay.replace("127.0.0.1:0", "9001"),
        2,
        "expected HOST:PORT",
    );
    fail(
        dir,
        &relay.replace("--nickname relay", "--nickname <b>"),
        2,
        "1 to 19 letters and digits",
    );
    fail(
        dir,
        &relay.replace("network.toml", "missing.toml"),
        1,
        "missing.toml",
    );
    let public = NetworkFile {
        test_network: false,
        ..network.file().clone()
    };
    fs::write(dir.join("public.toml"), public.to_toml()).unwrap();
    fail(
        dir,
        &relay.replace("network.toml", "public.toml"),
        1,
        "is not a public address",
    );
    for role in ["authority", "cache"] {
        let good = config::read_text(&dir.join(format!("{role}1/config.toml")), 1 << 20).unwrap();
        fs::write(
            dir.join(format!("{role}1/bad.toml")),
            format!("\ndata_dir = 7\n{}", good.replace("data_dir", "#")),
        )
        .unwrap();
        fail(
            dir,
            &format!("{role} --config {role}1/bad.toml"),
            1,
            "bad.toml: line 2, key `data_dir`",
        );
    }

    assert_eq!(net.await_everyone(authority).body().relays().count(), 0);
    net.upload_once("relay", "");
}
