//! The SOCKS5 transport, against a proxy that follows a script.

use std::io;

use lanternway_net::{ProxyError, Socks5, Transport};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;

/// What the client sent, and the first byte that it read after connecting.
async fn converse(login: &str, server: &str, replies: &[u8]) -> (Vec<u8>, io::Result<u8>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("socks5h://{login}{}", listener.local_addr().unwrap());
    let (socks, server) = (url.parse::<Socks5>().unwrap(), server.parse().unwrap());
    let proxy = async {
        let (mut stream, mut sent) = (listener.accept().await.unwrap().0, Vec::new());
        stream.write_all(replies).await.unwrap();
        stream.shutdown().await.unwrap();
        let _ = stream.read_to_end(&mut sent).await;
        sent
    };
    tokio::join!(proxy, async {
        socks.connect(&server).await?.read_u8().await
    })
}

#[tokio::test]
async fn the_login_and_the_name_reach_the_proxy() {
    let replies = b"\x05\x02\x01\x00\x05\x00\x00\x03\x01x\x00\x00!";
    let (sent, first) = converse("app:p%40s@s@", "a.invalid:80", replies).await;
    let expected = b"\x05\x01\x02\x01\x03app\x05p@s@s\x05\x01\x00\x03\x09a.invalid\x00\x50";
    assert_eq!((&sent[..], first.unwrap()), (&expected[..], b'!'));
}

#[tokio::test]
async fn no_field_of_a_login_is_empty() {
    for (login, expected) in [("a@", b"\x01a\x01\0"), (":a@", b"\x01\0\x01a")] {
        let (sent, _) = converse(login, "a.invalid:80", b"\x05\x02\x01\x01").await;
        assert_eq!(&sent[4..], expected);
    }
}

#[tokio::test]
async fn a_fault_of_the_proxy_is_not_blamed_on_the_server() {
    for (login, replies, cause, is_down) in [
        ("", &b"\x05\xff"[..], "wants a user name", true),
        ("a:secret@", b"\x05\x00", "takes no user name", true),
        (
            "a:secret@",
            b"\x05\x02\x01\x01",
            "refuses the user name",
            true,
        ),
        ("", b"HTTP/1.1 400", "doesn't speak SOCKS5", true),
        ("", b"\x05\x00\x05\x05\x00\x01", "the server refused", false),
        ("", b"\x05\x00\x05\x00\x00\x04\x00", "eof", false),
    ] {
        let error = converse(login, "[::1]:9", replies).await.1.unwrap_err();
        let message = error.to_string();
        assert!(
            message.contains(cause) && !message.contains("secret"),
            "{message}"
        );
        assert_eq!(error.kind() == io::ErrorKind::NotConnected, is_down);
    }
}

#[test]
fn a_proxy_is_written_as_curl_writes_it() {
    let plain = Socks5::new("localhost:1080".parse().unwrap());
    for text in [
        "localhost:1080",
        "socks5://localhost",
        "SOCKS5H://localhost:1080/",
    ] {
        assert_eq!(text.parse(), Ok(plain.clone()));
    }
    let long = |bytes| format!("{}:x@localhost:1", "u".repeat(bytes));
    assert!(long(255).parse::<Socks5>().is_ok());
    for (text, error) in [
        ("socks4://localhost:1", ProxyError::Scheme),
        ("localhost", ProxyError::Address),
        ("socks5h://localhost:99999", ProxyError::Address),
        ("a:100%@localhost:1", ProxyError::Escape),
        (&long(256), ProxyError::TooLong),
    ] {
        assert_eq!(text.parse::<Socks5>(), Err(error), "{text}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_proxy_that_never_greets_is_down() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let socks = Socks5::new(listener.local_addr().unwrap().into());
    let server = "a.invalid:80".parse().unwrap();
    let limit = std::time::Duration::from_secs(6);
    let connected = tokio::time::timeout(limit, socks.connect(&server)).await;
    let error = connected.unwrap().err().unwrap();
    assert_eq!(error.kind(), io::ErrorKind::NotConnected);
    assert!(error.to_string().contains("SOCKS5 proxy"), "{error}");
}
