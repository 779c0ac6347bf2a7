//! Starting again with something wrong in the key folder.

use lanternway_authority::monitoring::Status;
use lanternway_format::Seat;

use super::*;

async fn status(network: &Network, seat: usize) -> Status {
    let reply = network.request(seat, http::get(wire::STATUS_PATH)).await;
    serde_json::from_slice(reply.body()).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_successors_signing_key_does_not_change_who_starts() {
    let mut network = Network::start(0..1);
    let identity = status(&network, 0).await.identity;
    network.stop_seat(0).await;
    let successor = testing::signer(&testing::key("successor", 0), 4_000_000_000, 0);
    network.node(0).keyring().add_signer(&successor).unwrap();
    network.start_seat(0);
    assert_eq!(status(&network, 0).await.identity, identity);
    network.stop_seat(0).await;

    fs::remove_dir_all(network.node(0).data_dir()).unwrap();
    let (config, stop) = (network.node(0).config_file(), CancellationToken::new());
    let refusal = lanternway_authority::run(&config, lanternway_authority::honest, stop).await;
    let cause = refusal.unwrap_err().to_string();
    assert!(
        cause.contains("signing-4000000000.key belong to different"),
        "{cause}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_sealing_key_raises_an_alert_and_documents_name_one_that_works() {
    let mut network = Network::start(1..9);
    fs::write(network.node(0).keys_dir().join("sealing.key"), "").unwrap();
    network.start_seat(0);
    let has_voted = |body: &Body| body.voters.contains(&Seat(0));
    let document = network.document_where(1, "its vote", has_voted).await;
    let key = document.body().sealing_keys[&Seat(0)];
    let question = lanternway_net::seal::Question::new(&key, &lanternway_net::seal::Ask::update(0));
    let request = http::post(wire::SEALED_PATH, question.unwrap().bytes().to_vec().into());
    assert_eq!(network.request(0, request).await.status(), StatusCode::OK);
    let alerts = status(&network, 0).await.alerts;
    assert!(
        alerts
            .iter()
            .any(|it| it.own && it.text.contains("its sealing key")),
        "{alerts:?}"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn it_does_not_start_on_a_network_file_that_lacks_an_earlier_voiding() {
    let mut network = Network::start(0..0);
    let config = network.node(0).config_file();
    let path = lanternway_authority::Config::load(&config).unwrap().network;
    let founding = fs::read_to_string(&path).unwrap();
    let void = |runs: &[(u64, u64)]| {
        let table =
            |(first, last): &(u64, u64)| format!("\n[[void]]\nfirst = {first}\nlast = {last}\n");
        fs::write(
            &path,
            founding.clone() + &String::from_iter(runs.iter().map(table)),
        )
        .unwrap();
    };
    for runs in [&[(900, 902)][..], &[(899, 900), (901, 903)]] {
        void(runs);
        network.start_seat(0);
        assert_eq!(status(&network, 0).await.void.unwrap().len(), runs.len());
        network.stop_seat(0).await;
    }
    void(&[(899, 902), (950, 950)]);
    let stop = CancellationToken::new();
    let refusal = lanternway_authority::run(&config, lanternway_authority::honest, stop).await;
    let cause = refusal.unwrap_err().to_string();
    assert!(
        cause.contains("lacks the void periods 901 to 903"),
        "{cause}"
    );
}
