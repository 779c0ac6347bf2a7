//! `mirror` and `import`, and `fetch` through stock web servers.

use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt as _;
use std::path::Path;
use std::process::Command;
use std::time::Instant;

use lanternway_client::{Client, RefreshError, Roots, Socks5};
use lanternway_testnet::Process;
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _, copy_bidirectional};

use super::*;

const MIRROR: &str = "mirror --network network.toml --out www/lists";

/// Lists that name their parents.
fn publish(site: &Site, periods: impl IntoIterator<Item = u32>) -> Document {
    for period in periods {
        let (entries, parent) = ((period..period + 300).map(entry), site.archive.newest());
        let body = (site.test).body(Period(period.into()), parent.as_ref(), entries.collect());
        site.archive.insert(site.test.sign(body)).unwrap();
    }
    site.archive.newest().unwrap()
}

fn names_in(folder: &Path) -> Vec<String> {
    let names = fs::read_dir(folder)
        .unwrap()
        .map(|it| it.unwrap().file_name().into_string().unwrap());
    let mut names = Vec::from_iter(names);
    names.sort();
    names
}

fn eventually(what: &str, is_so: impl Fn() -> bool) {
    let began = Instant::now();
    while !is_so() {
        assert!(
            began.elapsed() < Duration::from_secs(60),
            "waited for {what}"
        );
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
#[ignore = "long"]
fn a_snapshot_stays_for_24_periods_and_the_folder_is_bounded_and_repaired() {
    let site = Site::in_period(61, HOUR);
    let (folder, root) = (site.folder.path(), site.folder.path().join("www/lists/v1"));
    publish(&site, [1]);
    let mut mirror = command(folder, &format!("{MIRROR} --log-level error"));
    mirror.stdout(Stdio::null());
    let mirror = Process::spawn(mirror).unwrap();
    let snapshots = || {
        Vec::from_iter(
            names_in(&root.join("base"))
                .iter()
                .map(|it| it.split('-').next().unwrap().to_owned()),
        )
    };
    for (period, expected) in [
        (1, "1"),
        (24, "1"),
        (25, "1 25"),
        (48, "1 25"),
        (49, "1 25 49"),
    ] {
        publish(&site, [period]);
        let index = || fs::read_to_string(root.join("newest.txt")).unwrap_or_default();
        eventually("the list", || {
            index().ends_with(&format!(" {period} end\n"))
        });
        assert_eq!(snapshots().join(" "), expected);
    }
    fail(
        folder,
        &format!("{MIRROR} --once"),
        1,
        "another `lanternway mirror`",
    );
    drop(mirror);

    publish(&site, 50..=60);
    fs::write(root.join("newest.txt"), "lanternway-mi").unwrap();
    assert_eq!(
        succeed(folder, &format!("{MIRROR} --once"))["snapshot_period"],
        49
    );
    assert_eq!(
        (snapshots(), names_in(&root.join("list"))),
        (vec!["49".into()], vec!["60".into()])
    );

    let (file, draft) = (
        root.join("list/60/list-3.bin"),
        root.join("list/60/.list-3.bin.0123abcd.draft"),
    );
    let whole = fs::read(&file).unwrap();
    for path in [&file, &draft] {
        fs::write(path, &whole[..100]).unwrap();
    }
    succeed(folder, &format!("{MIRROR} --once"));
    assert_eq!((fs::read(&file).unwrap(), draft.exists()), (whole, false));
}

#[test]
#[ignore = "long"]
fn a_single_run_fetches_the_history_that_its_longest_deltas_need() {
    let site = Site::in_period(101, HOUR);
    publish(&site, 1..=100);
    succeed(site.folder.path(), &format!("{MIRROR} --once"));
    let history = site.folder.path().join("www/lists/.lanternway/history");
    let held = lanternway_server::Archive::parents_in(&history, &site.test.network);
    assert_eq!(held.len(), 100);
}

#[test]
#[ignore = "long"]
fn a_running_mirror_makes_anew_what_is_deleted_under_it() {
    for deleted in [
        "",
        ".lanternway",
        "v1",
        "v1/list",
        "v1/base",
        "v1/list/8/list-new.bin",
    ] {
        let site = Site::new(HOUR);
        let (folder, root) = (site.folder.path(), site.folder.path().join("www/lists"));
        publish(&site, 5..=8);
        let mut mirror = command(folder, &format!("{MIRROR} --log-level error"));
        mirror.stdout(Stdio::null());
        let _mirror = Process::spawn(mirror).unwrap();
        let has = |path: &str| root.join(path).exists();
        let has_history =
            |last| (5..=last).all(|it| has(&format!(".lanternway/history/{it}.snapshot")));
        eventually("the files", || has("v1/newest.txt") && has_history(8));
        fs::rename(root.join(deleted), folder.join("gone")).unwrap();
        eventually("the repair", || {
            has("v1/list/8/list-new.bin") && has("v1/base") && has(".lanternway/history")
        });
        fail(
            folder,
            &format!("{MIRROR} --once"),
            1,
            "another `lanternway mirror`",
        );
        publish(&site, 9..=10);
        eventually("the history", || has_history(10));
    }
}

#[test]
#[ignore = "long"]
fn the_files_of_a_void_list_go_as_the_mirror_starts() {
    let site = Site::new(HOUR);
    let (folder, root) = (site.folder.path(), site.folder.path().join("www/lists/v1"));
    for period in [9, 10] {
        publish(&site, [period]);
        succeed(folder, &format!("{MIRROR} --once"));
    }
    let void = "network void --rival-chain --first 10 --last 11 --out new.toml network.toml";
    succeed(folder, void);
    let mut mirror = command(folder, &MIRROR.replace("network.toml", "new.toml"));
    mirror.stdout(Stdio::null());
    let _mirror = Process::spawn(mirror).unwrap();
    let index = || fs::read_to_string(root.join("newest.txt")).unwrap();
    eventually("the last true list", || index().ends_with(" 9 end\n"));
    assert_eq!(names_in(&root.join("list")), ["9"]);
}

#[test]
#[ignore = "long"]
fn new_clients_start_from_no_list_that_the_network_has_left_out() {
    let site = Site::new(HOUR);
    let start =
        || succeed(site.folder.path(), &format!("{MIRROR} --once"))["snapshot_period"].clone();
    let last_true = publish(&site, [7]);
    publish(&site, [8]);
    assert_eq!(start(), 8);
    let body = (site.test).body(Period(10), Some(&last_true), (0..300).map(entry).collect());
    site.archive.insert(site.test.sign(body)).unwrap();
    assert_eq!(start(), 10);
}

#[test]
fn a_list_that_is_imported_is_the_base_of_the_next_fetch() {
    let site = Site::new(HOUR);
    let (folder, list) = (site.folder.path(), publish(&site, [9]));
    let import = "import --network network.toml --state state --out list.txt carried.txt";
    fs::write(folder.join("carried.txt"), list.text()).unwrap();
    assert_eq!(
        succeed(folder, import),
        json!({"period": 9, "imported": true, "in_use": 9})
    );
    assert_eq!(site.list(), *list.text());
    let later = publish(&site, [10]);
    assert_eq!(succeed(folder, FETCH)["via"], "delta");
    assert_eq!(
        succeed(folder, import),
        json!({"period": 9, "imported": false, "in_use": 10})
    );
    fs::write(folder.join("carried.txt"), "<html>").unwrap();
    fail(folder, import, 1, "can't import carried.txt");
    assert_eq!(site.list(), *later.text());
}

fn make_certificates(folder: &Path) {
    let leaf = "-CA root.pem -CAkey root.key -addext subjectAltName=DNS:localhost -addext basicConstraints=CA:FALSE";
    let root = "-addext subjectAltName=DNS:localhost";
    for (name, more) in [("root", root), ("other", root), ("leaf", leaf)] {
        let line = format!(
            "req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256 -subj /CN={name} -keyout {name}.key -out {name}.pem {more}"
        );
        let made = Command::new("openssl")
            .current_dir(folder)
            .args(line.split_whitespace())
            .output()
            .unwrap();
        assert!(made.status.success(), "{made:?}");
    }
}

/// Nginx serves the folder by TLS and in plain. It also ends TLS for Varnish, which is in front of the plain site.
/// There it shows the root itself, as people do who have made one self-signed certificate.
fn start_web_servers(folder: &Path) -> ([SocketAddr; 4], [Process; 2]) {
    let listeners = [(); 4].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let addresses @ [direct, edge, proxy, plain] = listeners.map(|it| it.local_addr().unwrap());
    let (_, manual) = include_str!("../../../../docs/mirrors.md")
        .split_once("```nginx")
        .unwrap();
    let (manual, _) = manual.split_once("```").unwrap();
    // This server needs its log of resumed sessions.
    let (_, manual) = (manual.split_once("access_log off;")).expect("it logs no client");
    let configuration = format!(
        "daemon off; master_process off; pid nginx.pid; error_log errors; events {{}}
        http {{
            access_log off; root www; ssl_certificate leaf.pem; ssl_certificate_key leaf.key;
            client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp;
            uwsgi_temp_path temp; scgi_temp_path temp;
            log_format resumed $ssl_session_reused;
            server {{ listen {direct} ssl; access_log resumed.log resumed; {manual} }}
            server {{ listen {plain}; access_log origin.log; }}
            server {{
                listen {edge} ssl; ssl_certificate root.pem; ssl_certificate_key root.key;
                location / {{ proxy_pass http://{proxy}; }}
            }}
        }}"
    );
    fs::write(folder.join("nginx.conf"), configuration).unwrap();
    fs::set_permissions(folder, fs::Permissions::from_mode(0o777)).unwrap();
    let (mut nginx, mut varnish) = (Command::new("nginx"), Command::new("varnishd"));
    nginx
        .args(["-c", "nginx.conf", "-e", "stderr", "-p"])
        .arg(folder);
    varnish.args(format!("-F -j none -T none -s malloc,16m -a {proxy} -b {plain} -n").split(' '));
    varnish
        .arg(folder.join("work"))
        .stdout(Stdio::null())
        .stderr(Stdio::null());
    let processes = [nginx, varnish].map(|it| Process::spawn(it).unwrap());
    eventually("the web servers", || {
        addresses.iter().all(|it| TcpStream::connect(it).is_ok())
    });
    (addresses, processes)
}

/// Only the proxy knows where the mirror is.
fn check_through_socks(site: &Site, mirror: SocketAddr) {
    Runtime::new().unwrap().block_on(async {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let proxy: Socks5 = listener.local_addr().unwrap().to_string().parse().unwrap();
        tokio::spawn(async move {
            let (mut near, _) = listener.accept().await?;
            for (expected, reply) in [
                (&b"\x05\x01\0"[..], &[5, 0][..]),
                (
                    b"\x05\x01\0\x03\x09localhost\0\x01",
                    &[5, 0, 0, 1, 0, 0, 0, 0, 0, 0],
                ),
            ] {
                let mut said = vec![0; expected.len()];
                near.read_exact(&mut said).await?;
                assert_eq!(said, expected);
                near.write_all(reply).await?;
            }
            copy_bidirectional(
                &mut near,
                &mut tokio::net::TcpStream::connect(mirror).await?,
            )
            .await
        });
        let roots = Roots::from_pem(&fs::read(site.folder.path().join("root.pem")).unwrap());
        let client = Client::builder(site.test.network.clone())
            .in_memory()
            .transport(proxy)
            .tls_roots(roots.unwrap());
        let client = client
            .only_from(["https://localhost:1/lists/".parse().unwrap()])
            .build()
            .unwrap();
        assert_eq!(
            client.refresh().await.unwrap().directory.period(),
            Period(10)
        );
    });
}

#[test]
#[ignore = "needs nginx, Varnish and OpenSSL"]
fn with_no_server_left_a_client_follows_through_nginx_and_a_caching_proxy() {
    let mut site = Site::new(HOUR);
    let folder = &site.folder.path().to_owned();
    make_certificates(folder);
    let ([direct, edge, proxy, plain], _running) = start_web_servers(folder);
    let https = |address: SocketAddr| format!("https://localhost:{}/lists", address.port());
    let fetch = |state: usize, url: &str, roots: &str| {
        let line = format!(
            "fetch --network network.toml --state state{state} --from {url} --out {state}.txt --annex --json"
        );
        let output = command(folder, &line)
            .env("SSL_CERT_FILE", roots)
            .env_remove("SSL_CERT_DIR")
            .output()
            .unwrap();
        serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap()
    };
    let urls = [https(direct), https(edge), format!("http://{proxy}/lists/")];
    for (period, via) in [(9, "snapshot"), (10, "delta")] {
        let list = publish(&site, [period]);
        succeed(folder, &format!("{MIRROR} --once"));
        if period == 10 {
            drop(site.servers.take());
            // The proxy remembers that this list was missing.
            let second = system_time().as_secs();
            eventually("the next second", || system_time().as_secs() > second + 1);
        }
        for (state, url) in urls.iter().enumerate() {
            let got = fetch(state, url, "root.pem");
            assert_eq!(
                (&got["via"], &got["annex"]),
                (&json!(via), &json!(true)),
                "{got}"
            );
            assert_eq!(
                fs::read(folder.join(format!("{state}.txt"))).unwrap(),
                *list.text()
            );
        }
    }
    check_through_socks(&site, direct);
    let log = |name| fs::read_to_string(folder.join(name)).unwrap();
    assert!(log("resumed.log").lines().count() > 4 && !log("resumed.log").contains('r'));
    assert_eq!(log("origin.log").matches("/v1/base/").count(), 1);

    for (url, roots, cause) in [
        (https(direct), "other.pem", "certificate is refused"),
        (
            format!("https://{direct}/lists/"),
            "root.pem",
            "not valid for name",
        ),
        (https(edge), "other.pem", "UnknownIssuer"),
        (
            format!("https://{edge}/lists/"),
            "root.pem",
            "not valid for name",
        ),
        (https(direct), "absent.pem", "absent.pem"),
        (https(plain), "root.pem", "doesn't speak TLS"),
        (
            https(direct) + "/wrong",
            "root.pem",
            "not that of a mirror's folder",
        ),
    ] {
        let (cold, warm) = (fetch(9, &url, roots), fetch(0, &url, roots));
        assert!(cold["error"].as_str().unwrap().contains(cause), "{cold}");
        assert!(
            warm["period"] == 10 && warm["faults"].to_string().contains(cause),
            "{warm}"
        );
    }
}

#[test]
#[ignore = "needs nginx, Varnish and OpenSSL"]
fn a_certificate_is_judged_by_the_clients_clock_and_by_roots_as_they_were_saved() {
    let site = Site::new(HOUR);
    let folder = site.folder.path();
    make_certificates(folder);
    let ([direct, ..], _running) = start_web_servers(folder);
    publish(&site, [10]);
    succeed(folder, &format!("{MIRROR} --once"));
    let url = format!("https://localhost:{}/lists", direct.port());
    let pem = format!(
        "\u{feff}{}",
        fs::read_to_string(folder.join("root.pem")).unwrap()
    );
    fs::write(folder.join("saved.pem"), &pem).unwrap();
    let line = format!("fetch --network network.toml --state state --from {url}");
    let mut fetch = command(folder, &line);
    let fetched = fetch.env("SSL_CERT_FILE", "saved.pem").output().unwrap();

    let client = Client::builder(site.test.network.clone())
        .in_memory()
        .only_from([url.parse().unwrap()])
        .tls_roots(Roots::from_pem(pem.as_bytes()).unwrap())
        .clock(|| system_time() + HOUR * 24 * 365);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let error = runtime
        .block_on(client.build().unwrap().refresh())
        .unwrap_err();
    assert_eq!(
        (
            fetched.status.success(),
            error.to_string().contains("certificate is refused")
        ),
        (true, true),
        "{fetched:?}, {error}"
    );
}

#[test]
#[ignore = "needs nginx, Varnish and OpenSSL"]
fn a_slow_clock_takes_a_new_certificate_with_or_without_a_list() {
    let site = Site::new(HOUR);
    let folder = site.folder.path();
    make_certificates(folder);
    let ([direct, ..], _running) = start_web_servers(folder);
    publish(&site, [10]);
    succeed(folder, &format!("{MIRROR} --once"));
    let url = format!("https://localhost:{}/lists", direct.port());
    let client = || {
        let roots = Roots::from_pem(&fs::read(folder.join("root.pem")).unwrap());
        let client = Client::builder(site.test.network.clone()).in_memory();
        (client.only_from([url.parse().unwrap()]))
            .tls_roots(roots.unwrap())
            .clock(|| system_time() - HOUR * 2)
    };
    let runtime = Runtime::new().unwrap();
    let cold = client().build().unwrap();
    let refreshed = runtime.block_on(cold.refresh());
    assert_eq!(cold.newest_period(), Some(Period(10)), "{refreshed:?}");
    let later = site.test.body(Period(12), None, vec![entry(0)]);
    let client = client().holding(site.test.sign(later)).build().unwrap();
    // That list isn't valid yet, but the mirror has been heard.
    let RefreshError::NoList(warm) = runtime.block_on(client.refresh()).unwrap_err();
    assert!(warm.clock_checked && warm.faults.is_empty(), "{warm}");
}
