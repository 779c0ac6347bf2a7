//! What an address that may be forged can draw.

use std::time::Duration;

use lanternway_net::datagram::{DATAGRAM_BYTES, Exchange, MAX_PARTS};
use lanternway_net::seal::{Ask, Extent, Question};
use lanternway_server::Limits;
use rand::rngs::StdRng;
use rand::{Rng as _, SeedableRng as _};
use tokio::time::timeout;

use crate::sealed::{connect, host, receive};
use crate::support::server_key;

#[tokio::test]
#[ignore = "long"]
async fn no_mix_of_unproved_datagrams_draws_over_three_times_its_length() {
    let ((host, _), random) = (host(Limits::default()), &mut StdRng::seed_from_u64(1));
    let mut most_drawn = 0;
    for _ in 0..100 {
        let ask = Ask::update(1).padded(4, MAX_PARTS, Extent::ALL);
        let exchange = Exchange::new(Question::new(&server_key().public(), &ask).unwrap());
        let (socket, mut sent, mut drawn) = (connect(host.address).await, 0, 0);
        for count in [1, 2, 5] {
            let any = |_| match random.random_range(0..MAX_PARTS + 3) {
                part @ ..MAX_PARTS => {
                    let length = random.random_range(300..1500).min(DATAGRAM_BYTES);
                    exchange.request(part)[..length].to_vec()
                }
                MAX_PARTS => exchange.join(0..MAX_PARTS).concat(),
                _ => exchange.watch(),
            };
            for datagram in (0..count).map(any) {
                sent += socket.send(&datagram).await.unwrap();
            }
            // A reply that comes later counts in the next round, so a slow machine can't fail this.
            while let Ok(reply) = timeout(Duration::from_millis(5), receive(&socket)).await {
                drawn += reply.len();
            }
            assert!(drawn <= 3 * sent, "{drawn} bytes for {sent}");
        }
        most_drawn = most_drawn.max(drawn);
    }
    assert!(most_drawn > 6 * DATAGRAM_BYTES, "{most_drawn}");
}
