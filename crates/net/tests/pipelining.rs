//! Several requests on one connection.

use bytes::Bytes;
use lanternway_net::http::{self, HttpError, Pipeline};
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

fn connect() -> (Pipeline, DuplexStream) {
    let (near, far) = tokio::io::duplex(4096);
    let server = "127.0.0.1:9".parse::<std::net::SocketAddr>().unwrap();
    (Pipeline::new(Box::new(near), &server.into()), far)
}

async fn reply(pipeline: &mut Pipeline) -> Result<(u16, Vec<u8>), HttpError> {
    let (status, mut body) = (pipeline.head().await?.status.as_u16(), Vec::new());
    while let Some(chunk) = pipeline.chunk().await? {
        body.extend(chunk);
    }
    Ok((status, body))
}

#[tokio::test(start_paused = true)]
async fn requests_leave_before_any_reply_and_replies_are_told_apart_however_they_are_cut() {
    let requests = "GET /a HTTP/1.1\r\nhost: 127.0.0.1:9\r\n\r\n\
        POST /b HTTP/1.1\r\nhost: 127.0.0.1:9\r\ncontent-length: 2\r\n\r\nhi\
        GET /c HTTP/1.1\r\nhost: 127.0.0.1:9\r\n\r\n\
        GET /d HTTP/1.1\r\nhost: 127.0.0.1:9\r\nconnection: close\r\n\r\n";
    let replies = "HTTP/1.1 200 OK\r\ncontent-length: 3\r\n\r\none\
        HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 204 -\r\n\r\n\
        HTTP/1.1 206 -\r\ntransfer-encoding: chunked\r\n\r\n2\r\nth\r\n3\r\nree\r\n0\r\n\r\n\
        HTTP/1.1 200 OK\r\nconnection: close\r\n\r\nfour";
    for write_bytes in 1..=replies.len() {
        let (mut pipeline, mut far) = connect();
        pipeline.send(&http::get("/a"));
        pipeline.send(&http::post("/b", Bytes::from("hi")));
        pipeline.send(&http::get("/c"));
        pipeline.send_last(http::get("/d"));
        tokio::spawn(async move {
            let mut read = vec![0; requests.len()];
            far.read_exact(&mut read).await.unwrap();
            assert_eq!(String::from_utf8_lossy(&read), requests);
            for part in replies.as_bytes().chunks(write_bytes) {
                far.write_all(part).await.unwrap();
                tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            }
        });
        assert!(!pipeline.is_kept());
        for (status, body) in [(200, "one"), (204, ""), (206, "three"), (200, "four")] {
            assert_eq!(reply(&mut pipeline).await.unwrap(), (status, body.into()));
            assert_eq!(pipeline.is_kept(), body != "four");
        }
    }
}

#[tokio::test]
async fn a_reply_is_read_whole_though_the_server_closed_before_the_next_request() {
    let (mut pipeline, mut far) = connect();
    pipeline.send(&http::get("/a"));
    let whole = b"HTTP/1.1 200 OK\r\ncontent-length: 3\r\n\r\none";
    far.write_all(whole).await.unwrap();
    drop(far);
    pipeline.send(&http::get("/b"));
    assert_eq!(reply(&mut pipeline).await.unwrap(), (200, "one".into()));
    assert!(matches!(
        reply(&mut pipeline).await,
        Err(HttpError::Broken(_))
    ));
}
