//! Reaching IPv4 addresses through NAT64. Nothing here opens a socket or asks a name server.

use std::cell::Cell;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::time::Duration;

use lanternway_net::{Endpoint, Nat64};

/// Where an attempt at `192.0.2.33:9` ends up, if IPv4 fails with `kind` and the name server gives `answer`.
async fn reach(
    nat64: &Nat64,
    kind: ErrorKind,
    answer: &str,
    lookups: &Cell<u32>,
) -> io::Result<String> {
    let look_up = async |name: Endpoint| {
        assert_eq!(name.to_string(), "ipv4only.arpa:0");
        lookups.set(lookups.get() + 1);
        if answer == "silence" {
            std::future::pending::<()>().await;
        }
        let found = ["192.0.0.170", answer].map(|it| SocketAddr::new(it.parse().unwrap(), 0));
        Ok(found.to_vec())
    };
    let attempt = async |to: SocketAddr| match to {
        SocketAddr::V4(_) => Err(kind.into()),
        SocketAddr::V6(_) => Ok(to.to_string()),
    };
    (nat64.reach("192.0.2.33:9".parse().unwrap(), look_up, attempt)).await
}

#[tokio::test]
async fn each_length_of_prefix_gives_the_address_of_rfc_6052() {
    for (answer, address) in [
        ("2001:db8:c000:aa::", "2001:db8:c000:221::"),
        ("2001:db8:1c0:0:aa::", "2001:db8:1c0:2:21::"),
        ("2001:db8:122:c000:0:aa00::", "2001:db8:122:c000:2:2100::"),
        ("2001:db8:122:3c0:0:aa::", "2001:db8:122:3c0:0:221::"),
        (
            "2001:db8:122:344:c0:0:aa00:0",
            "2001:db8:122:344:c0:2:2100:0",
        ),
        ("2001:db8:122:344::c000:aa", "2001:db8:122:344::c000:221"),
        ("64:ff9b::c000:ab", "64:ff9b::c000:221"),
    ] {
        let kind = ErrorKind::NetworkUnreachable;
        let reached = reach(&Nat64::new(), kind, answer, &0.into()).await;
        assert_eq!(reached.unwrap(), format!("[{address}]:9"));
    }
}

#[tokio::test(start_paused = true)]
async fn without_a_translator_the_first_error_stands() {
    for answer in [
        "192.0.0.171",
        "::ffff:192.0.0.170",
        "2001:db8::1",
        "silence",
    ] {
        let kind = ErrorKind::NetworkUnreachable;
        let reached = reach(&Nat64::new(), kind, answer, &0.into()).await;
        assert_eq!(reached.unwrap_err().kind(), kind);
    }
}

#[tokio::test(start_paused = true)]
async fn the_name_is_looked_up_only_without_a_route_and_then_once_in_ten_seconds() {
    let (nat64, lookups) = (Nat64::new(), Cell::new(0));
    for (kind, after_s, count) in [
        (ErrorKind::ConnectionRefused, 0, 0),
        (ErrorKind::NetworkUnreachable, 0, 1),
        (ErrorKind::AddrNotAvailable, 9, 1),
        (ErrorKind::NetworkUnreachable, 1, 2),
    ] {
        tokio::time::sleep(Duration::from_secs(after_s)).await;
        let reached = reach(&nat64, kind, "64:ff9b::c000:aa", &lookups).await;
        assert_eq!((reached.is_ok(), lookups.get()), (count > 0, count));
    }
}

#[tokio::test(start_paused = true)]
async fn an_ipv4_route_that_leads_nowhere_does_not_hide_the_translator() {
    let lookups = Cell::new(0);
    let reached = reach(
        &Nat64::new(),
        ErrorKind::HostUnreachable,
        "64:ff9b::c000:aa",
        &lookups,
    )
    .await;
    assert_eq!(reached.unwrap(), "[64:ff9b::c000:221]:9");
    // A long path is still waited for where there is no translator.
    for (answer, is_translated) in [("[64:ff9b::c000:aa]:0", true), ("192.0.0.170:0", false)] {
        let look_up = async |_| Ok(vec![answer.parse().unwrap()]);
        let attempt = async |to: SocketAddr| {
            tokio::time::sleep(Duration::from_secs(100) * u32::from(to.is_ipv4())).await;
            Ok(to.is_ipv6())
        };
        let reached = Nat64::new()
            .reach("192.0.2.33:9".parse().unwrap(), look_up, attempt)
            .await;
        assert_eq!(reached.unwrap(), is_translated);
    }
}

#[tokio::test(start_paused = true)]
async fn a_name_server_that_loses_a_question_does_not_hide_the_translator() {
    let look_up = async |_| {
        tokio::time::sleep(Duration::from_millis(5500)).await;
        Ok(vec!["[64:ff9b::c000:aa]:0".parse().unwrap()])
    };
    let attempt = async |to: SocketAddr| match to {
        SocketAddr::V4(_) => Err(ErrorKind::NetworkUnreachable.into()),
        SocketAddr::V6(_) => Ok(()),
    };
    let server = "192.0.2.33:9".parse().unwrap();
    Nat64::new().reach(server, look_up, attempt).await.unwrap();
}

/// A network of the test's own, with no route for IPv4. Its "name server" puts the translator on the loopback.
#[cfg(target_os = "linux")]
const SET_UP: &str = "set -e
    ip link set lo up
    ip -6 route add local fd00:64::/96 dev lo
    mount -t tmpfs none /mnt
    echo 'fd00:64::c000:aa ipv4only.arpa' > /mnt/hosts
    mount --bind /mnt/hosts /etc/hosts
    exec \"$0\" --include-ignored --nocapture a_proxy_is_not";

/// The name server would otherwise choose who is told the proxy's login, and the client's guards.
#[cfg(target_os = "linux")]
#[tokio::test]
#[ignore = "needs unshare and ip"]
async fn a_server_is_reached_through_the_translator_and_a_proxy_is_not() {
    use lanternway_net::{Socks5, Tcp, Transport};

    const INSIDE: &str = "LANTERNWAY_TEST_NAMESPACE";
    if std::env::var_os(INSIDE).is_none() {
        let mut again = std::process::Command::new("unshare");
        again.args(["--map-root-user", "--net", "--mount", "sh", "-c", SET_UP]);
        again.arg(std::env::current_exe().unwrap()).env(INSIDE, "1");
        return assert!(again.status().unwrap().success());
    }
    let translator = tokio::net::TcpListener::bind("[::]:0").await.unwrap();
    let address = format!("192.0.1.1:{}", translator.local_addr().unwrap().port());
    let server: Endpoint = address.parse().unwrap();
    Tcp.connect(&server).await.unwrap();
    translator.accept().await.unwrap();

    let proxy: Socks5 = format!("socks5h://app:secret@{address}").parse().unwrap();
    tokio::select! {
        biased;
        _ = translator.accept() => panic!("the proxy's address was translated"),
        connected = proxy.connect(&server) => assert!(connected.is_err()),
    }
}
