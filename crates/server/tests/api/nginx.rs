use std::fs;
use std::os::unix::fs::PermissionsExt;

use http::StatusCode;
use lanternway_net::http::get;
use lanternway_net::wire;
use lanternway_server::Limits;
use tempfile::TempDir;
use tokio::process::Command;

use crate::support::*;

#[tokio::test]
#[ignore = "needs nginx"]
async fn stock_nginx_caches_what_may_be_cached_and_nothing_else() {
    let test = network_at(2, |_| {});
    let documents = chain(&test, 1..=3, relays(1500));
    let host = Host::open(&test, &documents[..2], Limits::default());
    let (proxy, folder) = (free_address(), TempDir::new().unwrap());
    fs::set_permissions(folder.path(), fs::Permissions::from_mode(0o755)).unwrap();
    let configuration = format!(
        "daemon off; master_process off; pid nginx.pid; events {{}}
        http {{
            access_log off;
            client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp;
            uwsgi_temp_path temp; scgi_temp_path temp;
            proxy_cache_path cache keys_zone=lanternway:1m;
            server {{
                listen {proxy};
                location /v1/ {{ proxy_pass http://{}; proxy_cache lanternway; }}
            }}
        }}",
        host.address
    );
    fs::write(folder.path().join("nginx.conf"), configuration).unwrap();
    let mut nginx = Command::new("nginx");
    nginx
        .arg("-p")
        .arg(folder.path())
        .args(["-c", "nginx.conf", "-e", "stderr"]);
    let _nginx = nginx.kill_on_drop(true).spawn().unwrap();
    eventually("nginx listens", async || {
        try_ask(proxy, get("/")).await.is_some()
    })
    .await;

    for _ in 0..3 {
        assert_rebuilds(
            &fetch(proxy, "/v1/update/1").await,
            Some(&documents[0]),
            &documents[1],
        );
        let first = fetch_range(proxy, "/v1/update/0", "bytes=0-12287").await;
        let whole = fetch(proxy, "/v1/update/0").await;
        assert_rebuilds(&whole, None, &documents[1]);
        assert_eq!(
            wire::content_range(first.headers()),
            Some((0..12288, whole.body().len() as u64))
        );
        assert_eq!(first.body(), &whole.body()[..12288]);
        assert_eq!(first.headers()["etag"], whole.headers()["etag"]);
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

    let publish = async {
        eventually("the follower waits", async || host.metric("followers") == 1).await;
        host.archive.insert(documents[2].clone()).unwrap();
    };
    let (followed, ()) = tokio::join!(fetch(proxy, "/v1/next/2"), publish);
    assert_rebuilds(&followed, Some(&documents[1]), &documents[2]);
    assert_rebuilds(
        &fetch(proxy, "/v1/update/2").await,
        Some(&documents[1]),
        &documents[2],
    );
    assert_eq!(
        fetch(proxy, "/v1/document/3").await.body(),
        documents[2].text()
    );
}
