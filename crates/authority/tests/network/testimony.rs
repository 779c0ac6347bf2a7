//! What an authority tells agents of its lists, and the questions that it passes on.

use futures_util::future::join_all;
use lanternway_format::{Digest, Period, Seat, Testimony, ToldTime};

use super::*;

const NONCE: Digest = Digest([7; 32]);

/// The reply of seat 0, for itself or `about` another.
async fn ask(network: &Network, about: Option<usize>) -> Response<Bytes> {
    let members = network.testnet.network().founders().members();
    let path = wire::testimony_path(&NONCE, about.map(|seat| &members[seat].identity));
    network.request(0, http::get(&path)).await
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "long"]
async fn it_names_its_newest_list_and_fetches_the_word_of_each_member_that_runs() {
    let network = Network::start(0..8);
    for (seat, about) in [(0, None), (3, Some(3))] {
        let first = network.document_where(seat, "a list", |_| true).await;
        let answer = ask(&network, about).await.into_body();
        let said = Testimony::verify(
            &answer,
            &network.trust(),
            Seat(seat as u8),
            &NONCE,
            Period(1),
        );
        let Testimony { newest, in_use, .. } = said.unwrap();
        assert!(Some(first.id()) <= in_use && in_use <= newest);
        let request = http::get(&wire::document_path(newest.unwrap().period.0));
        let served = UnverifiedLean::parse(network.request(seat, request).await.body());
        assert_eq!(served.unwrap().digest(), newest.unwrap().digest);
    }
    assert_eq!(
        ask(&network, Some(8)).await.status(),
        StatusCode::BAD_GATEWAY
    );
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "long"]
async fn a_marked_nonce_gets_the_time_also_from_another_member() {
    let (network, nonce) = (Network::start(0..6), ToldTime::nonce([7; 32]));
    let members = network.testnet.network().founders().members();
    for (seat, about) in [(0, None), (3, Some(&members[3].identity))] {
        let first = network.document_where(seat, "a list", |_| true).await;
        let request = http::get(&wire::testimony_path(&nonce, about));
        let before = lanternway_net::Clock::system().now() - Duration::from_millis(5);
        let answer = network.request(0, request).await.into_body();
        let after = lanternway_net::Clock::system().now() + Duration::from_millis(5);
        let (trust, seat) = (network.trust(), Seat(seat as u8));
        assert!(Testimony::verify(&answer, &trust, seat, &nonce, Period(1)).is_none());
        let told = ToldTime::verify(&answer, &trust, seat, &nonce, Period(1)).unwrap();
        assert!((before..=after).contains(&told.time), "{told:?}");
        assert!(told.lead_s == 0 && told.in_use >= first.period());
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "long"]
async fn it_says_nothing_until_it_has_caught_up() {
    let mut network = Network::start(0..9);
    network.document_where(0, "a list", |_| true).await;
    for seat in 0..9 {
        network.stop_seat(seat).await;
    }
    fs::remove_dir_all(network.node(0).data_dir()).unwrap();
    network.start_seat(0);
    let reply = ask(&network, None).await;
    assert_eq!(reply.status(), StatusCode::SERVICE_UNAVAILABLE);
    assert_eq!(reply.body(), "catching up\n");
}

#[tokio::test(flavor = "multi_thread")]
async fn questions_go_on_only_to_members_and_only_so_many_to_each() {
    let network = Network::start(0..1);
    let stranger = testing::key("stranger", 0).public();
    let own = wire::testimony_path(&NONCE, None);
    for (path, status) in [
        (wire::testimony_path(&NONCE, Some(&stranger)), 404),
        (format!("{own}/{}", network.node(1).listens[0]), 400),
        (format!("{own}0"), 400),
    ] {
        assert_eq!(network.request(0, http::get(&path)).await.status(), status);
    }
    until("a refusal", async || {
        let replies = join_all((0..100).map(|_| ask(&network, Some(1)))).await;
        (replies.into_iter()).find(|it| it.status() == StatusCode::SERVICE_UNAVAILABLE)
    })
    .await;
    assert_eq!(
        ask(&network, Some(2)).await.status(),
        StatusCode::BAD_GATEWAY
    );
}
