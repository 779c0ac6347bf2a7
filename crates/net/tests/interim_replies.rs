//! Replies with a status of 1xx, which come before the real one.

use lanternway_net::http::{self, HttpError, StatusCode};
use tokio::io::{AsyncReadExt as _, AsyncWriteExt as _};

async fn status_after(interim_replies: usize) -> Result<StatusCode, HttpError> {
    let (near, mut far) = tokio::io::duplex(4096);
    tokio::spawn(async move {
        far.read_u8().await?;
        let replies = "HTTP/1.1 103 -\r\n\r\n".repeat(interim_replies) + "HTTP/1.1 200 -\r\n\r\n";
        far.write_all(replies.as_bytes()).await
    });
    let server = "a.test:80".parse().unwrap();
    let reply = http::send_on(Box::new(near), &server, http::get("/")).await?;
    Ok(reply.status())
}

#[tokio::test]
async fn a_few_are_passed_over_and_a_flood_is_refused() {
    assert_eq!(status_after(2).await.unwrap(), 200);
    let error = status_after(10_000).await.unwrap_err().to_string();
    assert!(error.contains("interim replies"), "{error}");
}
