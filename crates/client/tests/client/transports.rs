//! Addresses, SOCKS5, and the limits of the HTTP client.

use std::io::ErrorKind;
use std::net::SocketAddr;
use std::time::Duration;

use lanternway_format::Period;
use lanternway_net::http::{self, HttpError};
use lanternway_net::{Endpoint, Socks5, Tcp, Transport as _, wire};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::mock::{Cache, Conduct::*, Links, address};
use crate::world::World;

#[test]
fn an_endpoint_is_a_host_and_a_port() {
    for (text, spelled) in [
        ("http://a.example", "a.example:80"),
        ("a.example:9/", ""),
        ("[::1]:9", "[::1]:9"),
        ("http://127.0.0.1:9/", "127.0.0.1:9"),
    ] {
        assert_eq!(
            text.parse::<Endpoint>()
                .map(String::from)
                .unwrap_or_default(),
            spelled
        );
    }
    for text in [
        "",
        "a.example",
        "https://a.example",
        "http://a.example/v1",
        "http://u@a.example",
        "a:0",
        "http://a:65536",
        "http://[x]:9",
        "a b:9",
    ] {
        assert!(text.parse::<Endpoint>().is_err(), "{text}");
    }
}

#[tokio::test]
async fn host_names_and_ipv6_work() {
    let world = World::new([]);
    let cache = Cache::new(&world.up_to(100), Honest);
    let named = format!("localhost:{}", cache.listen("127.0.0.1:0").await.port());
    for server in [named.parse().unwrap(), cache.listen("[::1]:0").await.into()] {
        let refresh = world
            .client()
            .only(server)
            .build()
            .unwrap()
            .refresh()
            .await
            .unwrap();
        assert_eq!(refresh.directory.period(), Period(100));
    }
}

#[tokio::test]
async fn a_socks5_proxy_gets_the_name_and_carries_the_refresh() {
    let world = World::new([]);
    let cache = Cache::new(&world.up_to(100), Honest)
        .listen("127.0.0.1:0")
        .await;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let socks = Socks5::new(listener.local_addr().unwrap().into());
    let (tell, asked) = std::sync::mpsc::channel();
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            tokio::spawn(proxy_once(client, cache, tell.clone()));
        }
    });
    let client = world
        .client()
        .transport(socks)
        .only("cache.invalid:80".parse().unwrap());
    assert_eq!(
        client
            .build()
            .unwrap()
            .refresh()
            .await
            .unwrap()
            .directory
            .period(),
        Period(100)
    );
    let mut asked = Vec::from_iter(asked.try_iter());
    asked.dedup();
    assert_eq!(asked, [b"\x05\x01\x00\x03\x0dcache.invalid\x00\x50"]);
}

/// Connects one client to `cache`, whatever it asks for, and tells what it asked.
async fn proxy_once(
    mut client: TcpStream,
    cache: SocketAddr,
    tell: std::sync::mpsc::Sender<Vec<u8>>,
) {
    let mut request = [0; 20];
    client.read_exact(&mut request[..3]).await.unwrap();
    client.write_all(&[5, 0]).await.unwrap();
    client.read_exact(&mut request).await.unwrap();
    tell.send(request.to_vec()).unwrap();
    client
        .write_all(&[5, 0, 0, 1, 0, 0, 0, 0, 0, 0])
        .await
        .unwrap();
    let _ =
        tokio::io::copy_bidirectional(&mut client, &mut TcpStream::connect(cache).await.unwrap())
            .await;
}

#[tokio::test(start_paused = true)]
async fn an_exchange_keeps_to_its_limits() {
    let (world, links) = (World::new([]), Links::default());
    let length = lanternway_codec::encode_lean(None, &world.document(100)).len();
    let exchange = async |conduct, limit_bytes| {
        links.put(0, Cache::new(&world.up_to(100), conduct));
        http::exchange(
            &links,
            &address(0).into(),
            http::get(&wire::update_path(0)),
            limit_bytes,
            Duration::from_secs(1),
        )
        .await
    };
    assert_eq!(exchange(Honest, length).await.unwrap().body().len(), length);
    assert!(matches!(
        exchange(Honest, length - 1).await,
        Err(HttpError::TooLarge { .. })
    ));
    assert!(matches!(
        exchange(Endless, length).await,
        Err(HttpError::TooLarge { .. })
    ));
    assert!(matches!(
        exchange(Truncated, length).await,
        Err(HttpError::Broken(_))
    ));
    assert!(matches!(
        exchange(Trickling, length).await,
        Err(HttpError::Timeout(_))
    ));
}

/// How the rest of what a peer sends ends.
async fn ending(mut stream: TcpStream) -> Result<(), ErrorKind> {
    let read = stream.read_to_end(&mut Vec::new()).await;
    read.map(drop).map_err(|error| error.kind())
}

#[tokio::test]
async fn a_download_resets_a_stream_that_it_leaves_unanswered() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = World::new([])
        .client()
        .only(listener.local_addr().unwrap().into());
    let client = client.build().unwrap();
    let stream = tokio::select! {
        refresh = client.refresh() => panic!("nothing was served: {refresh:?}"),
        stream = async {
            let mut stream = listener.accept().await.unwrap().0;
            stream.read_u8().await.unwrap();
            stream
        } => stream,
    };
    drop(client);
    assert_eq!(ending(stream).await, Err(ErrorKind::ConnectionReset));
}

#[tokio::test]
async fn a_stream_that_was_answered_is_closed_and_so_is_any_that_is_not_a_downloads() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let server = listener.local_addr().unwrap().into();
    let mut answered = Tcp.connect_tentatively(&server).await.unwrap();
    answered.write_u8(1).await.unwrap();
    let mut far = listener.accept().await.unwrap().0;
    far.write_u8(2).await.unwrap();
    answered.read_u8().await.unwrap();
    drop(answered);
    assert_eq!(ending(far).await, Ok(()));

    let mut upload = Tcp.connect(&server).await.unwrap();
    upload.write_u8(1).await.unwrap();
    drop(upload);
    assert_eq!(ending(listener.accept().await.unwrap().0).await, Ok(()));
}
