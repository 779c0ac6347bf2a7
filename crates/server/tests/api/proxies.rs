//! A server behind stock nginx, Varnish and Squid.

use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use http::StatusCode;
use lanternway_format::testing::TestNetwork;
use lanternway_format::{Period, Role};
use lanternway_net::http::get;
use lanternway_net::seal::AnswerKind;
use lanternway_net::{Clock, wire};
use lanternway_server::Limits;
use tempfile::TempDir;

use crate::sealed::over_a_stream;
use crate::support::*;

const PERIOD: Duration = Duration::from_secs(12);

/// `configure` gets a folder, the proxy's address and the server's, and gives the command to run.
async fn check(configure: impl FnOnce(&Path, SocketAddr, SocketAddr) -> Command) -> TempDir {
    let test = TestNetwork::new(Clock::system().now() - PERIOD, PERIOD);
    let mut entries = relays(1500);
    entries[0].profile.role = Role::Cache;
    let documents = chain(&test, 1..=3, entries);
    let host = Host::open(&test, &documents[..2], Limits::default());
    let (proxy, folder) = (free_address(), TempDir::new().unwrap());
    fs::set_permissions(folder.path(), fs::Permissions::from_mode(0o777)).unwrap();
    let mut command = configure(folder.path(), proxy, host.address);
    command.stdout(Stdio::null());
    let _proxy = lanternway_testnet::Process::spawn(command).unwrap();
    eventually("the proxy answers", async || {
        let reply = try_ask(proxy, get("/v1/update/2")).await;
        reply.is_some_and(|reply| reply.status() == StatusCode::NO_CONTENT)
    })
    .await;

    for _ in 0..3 {
        let delta = fetch(proxy, "/v1/update/1").await;
        assert_rebuilds(&delta, Some(&documents[0]), &documents[1]);
        let whole = fetch(proxy, "/v1/update/0").await;
        assert_rebuilds(&whole, None, &documents[1]);
        let first = fetch_range(proxy, "/v1/update/0", "bytes=0-12287").await;
        let total = whole.body().len() as u64;
        assert_eq!(
            wire::content_range(first.headers()),
            Some((0..12288, total))
        );
        assert_eq!(first.body(), &whole.body()[..12288]);
        assert_eq!(first.headers()["etag"], whole.headers()["etag"]);
        assert!(!whole.headers().contains_key(wire::CACHES));
        assert_eq!(
            fetch(proxy, wire::OUTLINE_PATH).await.status(),
            StatusCode::OK
        );
        assert_eq!(
            fetch(proxy, "/v1/update/2").await.status(),
            StatusCode::NO_CONTENT
        );
        assert_eq!(
            fetch(proxy, "/v1/document/3").await.status(),
            StatusCode::NOT_FOUND
        );
    }
    assert_eq!(host.metric("downloads_total{result=\"delta\"}"), 1);
    assert!(host.metric("downloads_total{result=\"snapshot\"}") <= 2);
    assert_eq!(host.metric("downloads_total{result=\"outline\"}"), 3);
    let (kind, body) = over_a_stream(proxy, 1).await;
    assert!(matches!(kind, AnswerKind::Body { period: 2, .. }));
    assert_eq!(body, fetch(proxy, "/v1/update/1").await.body());

    let publish = async {
        eventually("the follower waits", async || host.metric("followers") == 1).await;
        host.archive.insert(documents[2].clone()).unwrap();
    };
    let (followed, ()) = tokio::join!(fetch(proxy, "/v1/next/2"), publish);
    assert_rebuilds(&followed, Some(&documents[1]), &documents[2]);
    let ahead = fetch(proxy, "/v1/update/2").await;
    assert_rebuilds(&ahead, Some(&documents[1]), &documents[2]);
    assert_eq!(
        fetch(proxy, "/v1/document/3").await.body(),
        documents[2].text()
    );

    let turn = test.network.schedule().valid_after(Period(3));
    tokio::time::sleep(turn.since(Clock::system().now()) + Duration::from_millis(100)).await;
    assert_rebuilds(&fetch(proxy, "/v1/update/0").await, None, &documents[2]);
    // A download that began before the top goes on.
    let rest = fetch_range(proxy, &wire::snapshot_path(2), "bytes=100-199").await;
    assert_eq!(wire::number(rest.headers(), &wire::PERIOD), Some(2));
    assert_eq!(rest.body().len(), 100);

    // An error is what makes a proxy write a client's address to its log.
    let address = host.address;
    drop(host);
    eventually("the server is gone", async || {
        try_ask(address, get("/")).await.is_none()
    })
    .await;
    assert!(
        fetch(proxy, "/v1/update/3")
            .await
            .status()
            .is_server_error()
    );
    folder
}

/// Many CDNs leave the query out of their keys.
#[tokio::test]
async fn no_query_changes_a_reply_that_a_proxy_may_keep() {
    let hour = Duration::from_secs(3600);
    let test = TestNetwork::new(Clock::system().now() - hour * 5 / 2, hour);
    let documents = chain(&test, 1..=4, relays(20));
    let host = Host::open(&test, &documents, Limits::default());
    let paths = [
        "document",
        "document/2",
        "annex/2",
        "annex-update/4/3",
        "update/0",
        "update/2",
        "snapshot/2",
        "next/2",
        "before/3",
    ];
    let mut kept = 0;
    for path in paths {
        let bare = fetch(host.address, &format!("/v1/{path}")).await;
        assert_eq!(bare.status(), StatusCode::OK, "{path}");
        for query in ["now", "period=1", "period=2", "period=3", "period=4"] {
            let reply = fetch(host.address, &format!("/v1/{path}?{query}")).await;
            if reply.headers()["cache-control"] != "no-store" {
                kept += 1;
                for name in ["cache-control", "expires", "etag"] {
                    let values = [&reply, &bare].map(|it| it.headers().get(name));
                    assert_eq!(values[0], values[1], "{path}?{query}");
                }
            }
        }
    }
    assert!(kept > 30, "{kept}");
    // A client of release 0.4 still goes on past the top.
    let replaced = fetch(host.address, &wire::snapshot_query(2)).await;
    assert_rebuilds(&replaced, None, &documents[1]);
}

#[tokio::test]
#[ignore = "needs nginx"]
async fn nginx_as_the_manual_sets_it_up_keeps_only_what_it_may() {
    let folder = check(|folder, proxy, server| {
        let manual = include_str!("../../../../docs/caches.md");
        let (_, site) = manual.split_once("```nginx").unwrap();
        let site = site
            .split_once("```")
            .unwrap()
            .0
            .replace("/var/lib/nginx/", "")
            .replace("listen [::]:9030;", "")
            .replace("listen 9030", &format!("listen {proxy}"))
            .replace("127.0.0.1:9031", &server.to_string());
        let configuration = format!(
            "daemon off; master_process off; pid nginx.pid; error_log log; events {{}}
            http {{
                access_log log;
                client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp;
                uwsgi_temp_path temp; scgi_temp_path temp;
                {site}
            }}"
        );
        fs::write(folder.join("nginx.conf"), configuration).unwrap();
        let mut nginx = Command::new("nginx");
        nginx
            .arg("-p")
            .arg(folder)
            .args(["-c", "nginx.conf", "-e", "stderr"]);
        nginx
    })
    .await;
    let log = fs::read_to_string(folder.path().join("log")).unwrap();
    assert!(!log.contains("127.0.0.1"), "{log}");
}

#[tokio::test]
#[ignore = "needs Varnish"]
async fn varnish_keeps_only_what_it_may() {
    check(|folder, proxy, server| {
        let mut varnish = Command::new("varnishd");
        varnish.args(["-F", "-j", "none", "-T", "none", "-s", "malloc,16m"]);
        varnish.args(["-a", &proxy.to_string(), "-b", &server.to_string()]);
        varnish
            .arg("-n")
            .arg(folder.join("work"))
            .stderr(Stdio::null());
        varnish
    })
    .await;
}

#[tokio::test]
#[ignore = "needs Squid"]
async fn squid_keeps_only_what_it_may() {
    let name = format!("lanternway{}", std::process::id());
    check(|folder, proxy, server| {
        let configuration = format!(
            "http_port {proxy} accel no-vhost defaultsite={server}
            cache_peer {} parent {} 0 no-query no-digest no-netdb-exchange originserver
            http_access allow all
            never_direct allow all
            dns_nameservers 127.0.0.1
            visible_hostname localhost
            pinger_enable off
            pid_filename none
            access_log none
            cache_log /dev/null
            ",
            server.ip(),
            server.port(),
        );
        fs::write(folder.join("squid.conf"), configuration).unwrap();
        let mut squid = Command::new("squid");
        squid.args(["-N", "-n", &name, "-f"]);
        squid.arg(folder.join("squid.conf"));
        squid
    })
    .await;
    // Killed, it leaves its shared memory behind.
    for part in ["metadata", "queues", "readers"] {
        let _maybe_absent = fs::remove_file(format!("/dev/shm/{name}-cf__{part}.shm"));
    }
}
