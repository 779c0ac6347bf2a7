//! Fetches one server's snapshot at a steady rate, for benchmarks.
//!
//! `pullers ADDRESS datagram|stream RATE SECONDS` checks each copy. By datagram it pulls eight
//! ranges, as a cold client does of eight caches. By stream it asks for three.

use std::error::Error;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join_all, select_all};
use lanternway_net::datagram::DATAGRAM_BYTES;
use lanternway_net::http::{exchange, get};
use lanternway_net::pull::{News, Puller};
use lanternway_net::seal::Outline;
use lanternway_net::{Tcp, wire};
use tokio::task::JoinSet;
use tokio::time::{Instant, interval, timeout_at};

const PATIENCE: Duration = Duration::from_secs(10);

#[tokio::main]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [server, transport, rate, seconds] = &arguments[..] else {
        return Err("usage: pullers ADDRESS datagram|stream RATE SECONDS".into());
    };
    let (server, rate) = (server.parse::<SocketAddr>()?, rate.parse::<u32>()?);
    let outline = Outline::from_bytes(&fetch(server, wire::OUTLINE_PATH, None).await)?;
    let (mut ticks, mut fetching) = (interval(Duration::from_secs(1) / rate), JoinSet::new());
    for _ in 0..rate * seconds.parse::<u32>()? {
        ticks.tick().await;
        let (outline, by_datagram) = (outline.clone(), transport == "datagram");
        fetching.spawn(async move {
            let range = async |range| fetch(server, &wire::update_path(0), Some(range)).await;
            let copy = match by_datagram {
                true => pull(server, &outline).await.expect("the server answers"),
                false => join_all(ranges(&outline, 3).map(range)).await.concat(),
            };
            assert!(outline.check(0, &copy), "another snapshot came");
        });
    }
    println!("snapshots={}", fetching.join_all().await.len());
    Ok(())
}

fn ranges(outline: &Outline, count: u32) -> impl Iterator<Item = Range<u32>> {
    let (length, each) = (outline.length, outline.length.div_ceil(count));
    (0..count).map(move |index| index * each..length.min((index + 1) * each))
}

async fn fetch(server: SocketAddr, path: &str, range: Option<Range<u32>>) -> Bytes {
    let mut request = get(path);
    if let Some(Range { start, end }) = range {
        let value = format!("bytes={start}-{}", end - 1);
        (request.headers_mut()).insert("range", value.parse().expect("plain ASCII"));
    }
    let reply = exchange(&Tcp, &server.into(), request, 1 << 26, PATIENCE).await;
    reply.expect("the server answers").into_body()
}

async fn pull(server: SocketAddr, outline: &Outline) -> std::io::Result<Vec<u8>> {
    let (mut puller, mut sockets) = (Puller::default(), Vec::new());
    for (link, range) in ranges(outline, 8).enumerate() {
        sockets.push(Tcp::datagram_socket_from(None, server).await?);
        puller.open(link, rand::random(), outline.period);
        puller.want(link, range);
    }
    let (start, mut buffer) = (Instant::now(), [0; DATAGRAM_BYTES]);
    let (mut copy, mut left_bytes) = (vec![0; outline.length as usize], outline.length as usize);
    while left_bytes > 0 {
        assert!(start.elapsed() < PATIENCE, "the server is too slow");
        for (link, pull) in puller.poll_transmit(start.elapsed()) {
            sockets[link].send(&pull).await?;
        }
        let readable = select_all(sockets.iter().map(|socket| Box::pin(socket.readable())));
        let _ = timeout_at(start + puller.poll_timeout().unwrap_or(PATIENCE), readable).await;
        for (link, socket) in sockets.iter().enumerate() {
            while let Ok(length) = socket.try_recv(&mut buffer) {
                let news = puller.handle_datagram(start.elapsed(), link, &buffer[..length]);
                if let Some(News::Bytes { offset, bytes }) = news {
                    copy[offset as usize..][..bytes.len()].copy_from_slice(&bytes);
                    left_bytes -= bytes.len();
                }
            }
        }
    }
    Ok(copy)
}
