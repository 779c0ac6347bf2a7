//! The bytes that a client writes to a public port, sent over loopback to a real server.

#![no_main]

use std::{net::SocketAddr, sync::LazyLock, time::Duration};

use http::StatusCode;
use lanternway_fuzz::{DOCUMENTS, OPEN, RUNTIME, exchange, scratch_file};
use lanternway_net::Clock;
use lanternway_server::{Archive, Limits, Server, text_reply};
use tokio::{net::TcpStream, time::timeout};

static SERVER: LazyLock<SocketAddr> = LazyLock::new(|| {
    let folder = scratch_file("archive/unused", b"");
    let archive = Archive::open(folder.parent().unwrap(), &OPEN.network, Clock::system()).unwrap();
    for document in DOCUMENTS.iter() {
        archive.insert(document.clone()).unwrap();
    }
    let _entered = RUNTIME.enter();
    let limits = Limits {
        capacity_kb_s: 1_000_000,
        ..Limits::default()
    };
    let server = Server::bind("127.0.0.1:0".parse().unwrap(), archive, limits).unwrap();
    let address = server.local_addr();
    server.gate().open();
    RUNTIME.spawn(server.serve(async |_| text_reply(StatusCode::NOT_FOUND, "no such path")));
    address
});

fn run(input: &[u8]) {
    let address = *SERVER;
    RUNTIME.block_on(async {
        let socket = TcpStream::connect(address).await.unwrap();
        socket.set_zero_linger().unwrap();
        // A long poll is rightly held for longer.
        let reply = timeout(Duration::from_millis(50), exchange(socket, input))
            .await
            .unwrap_or_default();
        assert!(reply.is_empty() || reply.starts_with(b"HTTP/1."));
    });
}

fn seeds() -> Vec<String> {
    let paths = [
        "document",
        "document/1",
        "update/0",
        "update/1",
        "snapshot/2",
        "next/2?now",
        "before/2",
    ];
    let headers = [
        "",
        "Range: bytes=5-99\r\nIf-Range: \"a\"\r\n",
        "Range: bytes=-9\r\n",
        "If-None-Match: \"a\"\r\nAccept-Encoding: zstd\r\n",
    ];
    let get = |path| headers.map(|headers| format!("GET /v1/{path} HTTP/1.1\r\n{headers}\r\n"));
    let post = "POST /v1/upload HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n";
    paths
        .into_iter()
        .flat_map(get)
        .chain([post.into()])
        .collect()
}

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("request", seeds()), |input: &[u8]| run(input));
