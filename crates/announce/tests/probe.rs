//! The probe server on a real socket.

use std::time::Duration;

use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{Digest, Signature};
use lanternway_net::http::{self, StatusCode};
use lanternway_net::probe;
use lanternway_net::{Tcp, system_time};
use tokio::net::TcpListener;

#[tokio::test]
async fn a_relay_signs_for_its_own_key_and_address_only() {
    let network = TestNetwork::new(system_time(), Duration::from_secs(60)).network;
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (key, address, nonce) = (
        testing::key("relay", 0),
        listener.local_addr().unwrap(),
        Digest([7; 32]),
    );
    let identity = key.public();
    tokio::spawn(lanternway_announce::probe::serve(
        listener,
        network.clone(),
        move |_, _| Some((key.clone(), address)),
    ));
    let get = async |path: String| {
        http::exchange(
            &Tcp,
            &address.into(),
            http::get(&path),
            1000,
            Duration::from_secs(30),
        )
        .await
        .unwrap()
    };

    let signature = Signature(
        get(probe::path(&identity, &nonce)).await.body()[..]
            .try_into()
            .unwrap(),
    );
    assert!(identity.verify(&probe::statement(&network, address, &nonce), &signature));
    assert!(!identity.verify(
        &probe::statement(&network, "127.0.0.2:1".parse().unwrap(), &nonce),
        &signature
    ));

    let another = testing::key("relay", 1).public();
    for path in [
        probe::path(&another, &nonce),
        "/v1/probe/zz/zz".to_owned(),
        "/".to_owned(),
    ] {
        assert_eq!(get(path).await.status(), StatusCode::NOT_FOUND);
    }
}
