//! Starting again with something wrong in the key folder or the archive.

use lanternway_format::Seat;
use lanternway_monitor::Status;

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
#[ignore = "long"]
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
        assert_eq!(status(&network, 0).await.void.len(), runs.len());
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

/// Flips a bit in each of its last two documents, so one is that on which it last voted. Returns the newest's period.
fn damage_documents(network: &Network, seat: usize, at: fn(usize) -> usize) -> u64 {
    let folder = network.node(seat).data_dir().join("documents");
    let names = fs::read_dir(&folder)
        .unwrap()
        .map(|it| it.unwrap().file_name());
    let period = |name: std::ffi::OsString| name.to_str()?.strip_suffix(".snapshot")?.parse().ok();
    let mut periods: Vec<u64> = names.filter_map(period).collect();
    periods.sort();
    for period in periods.iter().rev().take(2) {
        let path = folder.join(format!("{period}.snapshot"));
        let mut bytes = fs::read(&path).unwrap();
        let at = at(bytes.len());
        bytes[at] ^= 1;
        fs::write(path, bytes).unwrap();
    }
    *periods.last().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "long"]
async fn a_damaged_document_is_fetched_again_and_the_last_six_go_on() {
    let mut network = Network::start(0..6);
    let mut lost = 0;
    // In the snapshot, and in the header.
    for at in [|length| length - 1, |_| 0] {
        let is_later = |body: &Body| body.period.0 > lost + 2;
        network.document_where(0, "documents", is_later).await;
        network.stop_seat(0).await;
        lost = damage_documents(&network, 0, at);
        network.start_seat(0);
        // One may have been under way.
        let is_new = |body: &Body| body.period.0 > lost + 1;
        network.document_where(1, "a new document", is_new).await;
    }
}

/// Six stop, and the first one's documents are damaged. It starts first.
async fn restart_six_with_damage(is_first_awaited: bool) {
    let mut network = Network::start(0..6);
    let has_history = |body: &Body| body.height.0 >= 3;
    network.document_where(0, "documents", has_history).await;
    for seat in 0..6 {
        network.stop_seat(seat).await;
    }
    damage_documents(&network, 0, |length| length - 1);
    network.start_seat(0);
    match is_first_awaited {
        true => drop(status(&network, 0).await),
        false => sleep(Duration::from_secs(1)).await,
    }
    (1..6).for_each(|seat| network.start_seat(seat));
    until("its verdict", async || {
        let reply = network.request(0, http::get(wire::HEALTH_PATH)).await;
        let text = String::from_utf8_lossy(reply.body());
        assert!(!text.contains("A lost disk"), "it counts as lost");
        let reply = network.request(0, http::get(wire::DOCUMENT_PATH)).await;
        (reply.status() == StatusCode::OK).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "long"]
async fn a_damaged_document_is_no_loss_if_its_peers_start_a_second_later() {
    restart_six_with_damage(false).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "long"]
async fn a_damaged_document_is_no_loss_if_its_peers_return_only_after_its_start() {
    restart_six_with_damage(true).await;
}

async fn with_history(seats: std::ops::Range<usize>) -> Network {
    let network = Network::start(seats);
    let has_history = |body: &Body| body.height.0 >= 3 && body.voters.contains(&Seat(0));
    network.document_where(0, "documents", has_history).await;
    network
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "long"]
async fn a_deleted_archive_is_no_loss_among_the_last_six() {
    let mut network = with_history(0..6).await;
    network.stop_seat(0).await;
    let last = network.document_where(1, "any", |_| true).await.period().0;
    fs::remove_dir_all(network.node(0).data_dir().join("documents")).unwrap();
    network.start_seat(0);
    let is_new = |body: &Body| body.period.0 > last + 2;
    network.document_where(1, "a new document", is_new).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "long"]
async fn one_that_lacks_its_document_says_so_until_its_peers_return() {
    let mut network = with_history(0..6).await;
    for seat in 0..6 {
        network.stop_seat(seat).await;
    }
    fs::remove_dir_all(network.node(0).data_dir().join("documents")).unwrap();
    network.start_seat(0);
    let is_waiting = async |network: &Network| {
        let alerts = status(network, 0).await.alerts;
        (alerts.iter()).any(|it| it.text.contains("its newest document"))
    };
    until("its alert", async || {
        is_waiting(&network).await.then_some(())
    })
    .await;
    (1..6).for_each(|seat| network.start_seat(seat));
    until("its start", async || {
        (!is_waiting(&network).await).then_some(())
    })
    .await;
}

/// Its six peers are enough for it only after 10 s, and one of them stops before.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "long"]
async fn a_lost_authority_serves_new_documents_while_it_waits_for_its_stamps() {
    let mut network = with_history(0..7).await;
    network.stop_seat(0).await;
    fs::remove_dir_all(network.node(0).data_dir()).unwrap();
    network.start_seat(0);
    status(&network, 0).await;
    let schedule = *network.trust().network().schedule();
    let started = schedule.round_at(Clock::system().now() + schedule.skew());
    let is_new = |body: &Body| body.period > started;
    network.document_where(1, "a new document", is_new).await;
    network.stop_seat(6).await;
    network.document_where(0, "the same", is_new).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_busy_reader_behind_a_proxy_costs_no_other_its_metrics_and_the_private_port_has_no_limit()
{
    let (mut network, mut ports) = (Network::start(0..0), lanternway_testnet::Ports::default());
    let (private, file) = (ports.free().unwrap(), network.node(0).config_file());
    let keys = format!("proxies = ['127.0.0.1']\nprivate_listen = '{private}'\n");
    fs::write(&file, keys + &fs::read_to_string(&file).unwrap()).unwrap();
    network.start_seat(0);
    let scrape = async |asker: &str| {
        let mut request = http::get(wire::METRICS_PATH);
        (request.headers_mut()).insert("x-forwarded-for", asker.parse().unwrap());
        network.request(0, request).await.status()
    };
    for _ in 0..5 {
        while scrape("10.1.0.1").await == StatusCode::OK {}
        for _ in 0..3 {
            assert_eq!(scrape("10.2.0.1").await, StatusCode::OK);
        }
    }
    for _ in 0..200 {
        let (request, patience) = (http::get(wire::METRICS_PATH), Duration::from_secs(30));
        let reply = http::exchange(&Tcp, &private.into(), request, 1 << 20, patience).await;
        assert_eq!(reply.unwrap().status(), StatusCode::OK);
    }
}
