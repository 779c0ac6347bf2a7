//! What keeps a slow link from passing for a dead one.

use super::*;

#[tokio::test]
async fn each_record_of_a_long_message_fits_a_packet() {
    let (a, b) = pair(&network());
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let socket = TcpStream::connect(listener.local_addr().unwrap());
    let (socket, (mut near, _)) = (socket.await.unwrap(), listener.accept().await.unwrap());
    let mut far = TcpStream::connect(b.address).await.unwrap();
    let mut connection = tokio::select! {
        it = a.links.shared.connector.connect(b.address.ip().into(), socket) => it.unwrap(),
        ended = tokio::io::copy_bidirectional(&mut near, &mut far) => panic!("{ended:?}"),
    };
    let (mut records, tls) = (Vec::new(), connection.get_mut().1);
    std::io::Write::write_all(&mut tls.writer(), &[0; 8000]).unwrap();
    tls.write_tls(&mut records).unwrap();
    assert!(u16::from_be_bytes([records[3], records[4]]) <= 1400);
}

#[tokio::test]
#[ignore = "long"]
async fn a_silence_is_excused_for_as_long_as_other_connections_have_queued() {
    let (a, b) = pair(&network());
    let (address, cuts) = proxy(b.address, Duration::ZERO).await;
    a.dial(1, address);
    let traffic = a.traffic(&b, Lane::Round);
    let connected_after = |count| Some(traffic.connections.load(Relaxed)).filter(|it| *it > count);
    let before = until(|| connected_after(0)).await;
    let other = a
        .links
        .shared
        .channel(network().signers[2].identity, Lane::Bulk)
        .unwrap();
    // Dated ahead, so that a slow machine can't outlast the gauge's memory.
    for (read, took) in [(4, Duration::ZERO), (8, Duration::from_secs(2))] {
        let mut outbox = other.outbox();
        outbox.push(Bytes::new(), PATIENCE);
        outbox.start_next(PATIENCE, 0).unwrap();
        outbox.acknowledge(read, PATIENCE + took, Duration::ZERO);
    }
    let cut = Instant::now();
    cuts.send_replace(1);
    until(|| {
        a.links.send(b.identity, Lane::Round, "vote".into());
        connected_after(before)
    })
    .await;
    assert!(cut.elapsed() > Duration::from_millis(2900));
}
