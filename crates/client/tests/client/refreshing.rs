//! The real client on real sockets: verification, and the state folder.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use lanternway_client::{Client, NoList, RefreshError, Unusable, Via};
use lanternway_download::Offence;
use lanternway_format::testing::{TestNetwork, entry};
use lanternway_format::{AgeError, Body, Period, RequiredVersion, Role, VerifyError};

use crate::mock::Conduct::{self, *};
use crate::mock::{Cache, Content, Links, address};
use crate::world::{PERIOD, World};

async fn serve(content: Content, conduct: Conduct) -> SocketAddr {
    Cache::new(&content, conduct).listen("127.0.0.1:0").await
}

fn stored(world: &World, state: &Path, cache: SocketAddr) -> Client {
    world
        .client()
        .state_dir(state)
        .only(cache.into())
        .build()
        .unwrap()
}

fn no_list(error: RefreshError) -> NoList {
    match error {
        RefreshError::NoList(no_list) => *no_list,
    }
}

fn files(folder: &Path) -> Vec<String> {
    let names = fs::read_dir(folder)
        .unwrap()
        .map(|entry| entry.unwrap().file_name().into_string().unwrap());
    (names.filter(|name| !["guards", "lock"].contains(&name.as_str()))).collect()
}

#[tokio::test]
async fn a_snapshot_then_a_delta_give_the_exact_signed_bytes_across_restarts() {
    let (world, state) = (World::new([]), tempfile::tempdir().unwrap());
    for (newest, via) in [
        (98, Via::Snapshot),
        (100, Via::Delta),
        (100, Via::Unchanged),
    ] {
        let cache = serve(world.up_to(newest), Honest).await;
        let client = stored(&world, state.path(), cache);
        let refresh = client.refresh().await.unwrap();
        assert_eq!(
            refresh.directory.document().unwrap().text(),
            world.document(newest).text()
        );
        assert_eq!(
            (refresh.via, refresh.directory.is_stale()),
            (via, newest < 100)
        );
        assert_eq!(files(state.path()), [format!("document-{newest}")]);
    }
}

#[tokio::test]
async fn five_signatures_are_refused_and_six_accepted() {
    let world = World::new([]);
    let body = || Body::clone(world.document(100).body());
    let five = serve(world.only(&world.test.sign_by(body(), 0..5)), Honest).await;
    let refusal = no_list(
        world
            .client()
            .only(five.into())
            .build()
            .unwrap()
            .refresh()
            .await
            .unwrap_err(),
    );
    let [fault] = &refusal.faults[..] else {
        panic!("{refusal}")
    };
    let Offence::Wrong(cause) = &fault.offence else {
        panic!("{fault}")
    };
    assert!(matches!(
        cause.downcast_ref(),
        Some(VerifyError::TooFewSignatures { got: 5, .. })
    ));

    let six = serve(world.only(&world.test.sign_by(body(), 0..6)), Honest).await;
    let refresh = world
        .client()
        .only(six.into())
        .build()
        .unwrap()
        .refresh()
        .await
        .unwrap();
    assert_eq!(refresh.directory.document().unwrap().signatures().len(), 6);
}

#[tokio::test]
async fn a_bad_cache_is_left_for_one_that_the_document_lists() {
    let world = World::new([]);
    let mut listed = entry(1);
    listed.profile.role = Role::Cache;
    listed.profile.onion_key = lanternway_format::PublicKey([0; 32]);
    let weak = world
        .test
        .sign_by(Body::clone(world.document(100).body()), 0..5);
    let bad = [
        Busy, Silent, Corrupt, Truncated, Trickling, Stalling, Endless,
    ]
    .map(|conduct| (world.up_to(100), conduct));
    for (content, conduct) in bad.into_iter().chain([
        (world.only(&weak), Honest),
        (world.only(&world.document(97)), Honest),
    ]) {
        let good = serve(world.only(&world.document(100)), Honest).await;
        listed.profile.ipv4 = Some(good.to_string().parse().unwrap());
        let held = world
            .test
            .sign(world.test.body(Period(99), None, vec![listed.clone()]));
        let client = world
            .client()
            .holding(held)
            .first_choice(serve(content, conduct).await.into());
        let refresh = client.build().unwrap().refresh().await.unwrap();
        assert_eq!(
            (refresh.directory.period(), refresh.report.source),
            (Period(100), Some(good.into())),
            "{conduct:?}"
        );
    }
}

#[tokio::test]
async fn an_older_document_never_replaces_a_newer_one() {
    let world = World::new([]);
    let older = lanternway_codec::encode_lean(None, &world.document(98));
    let claims_to_be_new: Content = std::sync::Arc::new(move |_| (100, Some(older.clone().into())));
    let cache = serve(claims_to_be_new, Honest).await;
    let client = world
        .client()
        .holding(world.document(99))
        .only(cache.into())
        .build()
        .unwrap();
    let refresh = client.refresh().await.unwrap();
    assert_eq!(
        (refresh.directory.period(), refresh.via),
        (Period(99), Via::Unchanged)
    );
}

#[tokio::test]
async fn an_expired_document_is_refused_but_kept_as_a_base() {
    let (world, state) = (World::new([]), tempfile::tempdir().unwrap());
    let client = |cache| stored(&world, state.path(), cache);
    let refusal = no_list(
        client(serve(world.up_to(90), Honest).await)
            .refresh()
            .await
            .unwrap_err(),
    );
    assert!(matches!(
        refusal.held,
        Unusable::Age(AgeError::Expired {
            period: Period(90),
            ..
        })
    ));

    let restarted = client(serve(world.up_to(100), Honest).await);
    assert!(matches!(
        restarted.directory(),
        Err(Unusable::Age(AgeError::Expired { .. }))
    ));
    assert_eq!(restarted.refresh().await.unwrap().via, Via::Delta);
}

#[tokio::test]
async fn what_a_kill_or_a_bad_disk_leaves_is_passed_over_and_cleared() {
    let (world, state) = (World::new([]), tempfile::tempdir().unwrap());
    let text = |period| world.document(period).text().to_vec();
    let forged = String::from_utf8(text(99))
        .unwrap()
        .replace(" 1000 ", " 9000 ");
    fs::write(state.path().join("document-97"), text(97)).unwrap();
    fs::write(state.path().join(".document-98.Xa3b9c"), &text(98)[..500]).unwrap();
    fs::write(state.path().join("document-99"), forged).unwrap();
    fs::write(state.path().join("document-100"), &text(100)[..500]).unwrap();

    let cache = serve(world.up_to(100), Honest).await;
    let client = stored(&world, state.path(), cache);
    assert_eq!(client.directory().unwrap().period(), Period(97));
    assert_eq!(client.refresh().await.unwrap().via, Via::Delta);
    assert_eq!(files(state.path()), ["document-100"]);
    let restarted = stored(&world, state.path(), cache).directory().unwrap();
    assert_eq!(*restarted.document().unwrap().text(), text(100));
}

#[tokio::test]
async fn a_second_client_in_the_folder_cannot_set_it_back() {
    let (world, state) = (World::new([]), tempfile::tempdir().unwrap());
    let client = |cache| stored(&world, state.path(), cache);
    let lagging = serve(world.up_to(98), Honest).await;
    let (ahead, behind) = (
        client(serve(world.up_to(100), Honest).await),
        client(lagging),
    );
    ahead.refresh().await.unwrap();
    behind.refresh().await.unwrap();
    assert_eq!(client(lagging).directory().unwrap().period(), Period(100));
}

#[test]
#[ignore = "long"]
fn no_flipped_bit_in_a_stored_documents_header_keeps_a_client_from_starting() {
    let (world, state) = (World::new([]), tempfile::tempdir().unwrap());
    let text = world.document(100).text().to_vec();
    let header_bytes = String::from_utf8_lossy(&text)
        .find("\nvalid-until")
        .unwrap();
    for bit in 0..header_bytes * 8 {
        let mut damaged = text.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        fs::write(state.path().join("document-100"), damaged).unwrap();
        let client = world.client().state_dir(state.path()).build().unwrap();
        assert_eq!(client.newest_period(), None);
    }
}

#[tokio::test]
async fn another_networks_state_is_refused_and_left_alone() {
    let (world, state) = (World::new([]), tempfile::tempdir().unwrap());
    let other = TestNetwork::new(world.now(), PERIOD);
    fs::write(
        state.path().join("document-1"),
        other.sign(other.body(Period(1), None, Vec::new())).text(),
    )
    .unwrap();
    let error = world
        .client()
        .state_dir(state.path())
        .build()
        .err()
        .unwrap();
    assert!(
        error.to_string().contains("its own state folder"),
        "{error}"
    );
    assert_eq!(files(state.path()), ["document-1"]);
}

#[tokio::test(start_paused = true)]
async fn a_false_range_is_pinned_on_its_sender() {
    let (world, links) = (World::new([0, 1].map(address)), Links::default());
    let large = world.test.sign(
        world
            .test
            .body(Period(100), None, (0..400).map(entry).collect()),
    );
    links.put(
        0,
        Cache::new(&world.only(&large), Honest).hinting([address(1)]),
    );
    let liar = links.put(1, Cache::new(&world.only(&large), Corrupt));
    let client = world
        .client()
        .transport(links)
        .first_choice(address(0).into())
        .build()
        .unwrap();
    let refresh = client.refresh().await.unwrap();
    assert_eq!(refresh.directory.document().unwrap().text(), large.text());
    let [fault] = &refresh.report.faults[..] else {
        panic!("{:?}", refresh.report)
    };
    assert!(matches!(fault.offence, Offence::FalseRange) && fault.cache == address(1).into());
    assert_eq!(liar.request_count(), 1);
}

#[tokio::test]
async fn a_proxy_that_is_down_is_blamed_and_not_the_network_file() {
    let unheard = tokio::net::TcpSocket::new_v4().unwrap();
    unheard.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let proxy = lanternway_net::Socks5::new(unheard.local_addr().unwrap().into());
    let client = World::new([address(0)])
        .client()
        .transport(proxy)
        .build()
        .unwrap();
    let message = client.refresh().await.unwrap_err().to_string();
    assert!(
        message.contains("SOCKS5 proxy") && !message.contains("outdated"),
        "{message}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_network_that_has_not_started_is_named_as_the_cause() {
    let (world, links) = (World::new([address(0)]), Links::default());
    links.put(0, Cache::new(&world.up_to(0), Honest));
    let genesis = world.top_of(1);
    let client = world
        .client()
        .transport(links)
        .clock(move || genesis - PERIOD)
        .build()
        .unwrap();
    let message = client.refresh().await.unwrap_err().to_string();
    assert!(
        message.contains(&format!("starts only at {genesis}")),
        "{message}"
    );
}

#[tokio::test(start_paused = true)]
async fn an_outdated_network_file_is_named_as_the_likely_cause() {
    let (world, links) = (World::new([0, 1].map(address)), Links::default());
    let client = world.client().transport(links.clone()).build().unwrap();
    let outdated = async || {
        no_list(client.refresh().await.unwrap_err())
            .to_string()
            .contains("network file is outdated")
    };
    assert!(outdated().await, "nothing answers");

    let other = TestNetwork::new(world.now() - Duration::from_secs(1000), PERIOD);
    links.put(
        0,
        Cache::new(
            &world.only(&other.sign(other.body(Period(17), None, Vec::new()))),
            Honest,
        ),
    );
    assert!(outdated().await, "another network answers");

    links.put(1, Cache::new(&world.up_to(0), Honest));
    assert!(
        !outdated().await,
        "a cache that has no document yet says nothing about the file"
    );
}

#[tokio::test]
async fn a_release_that_is_too_old_is_told_so_ahead_and_when_it_can_read_nothing() {
    let world = World::new([]);
    let mut body = Body::clone(world.document(100).body());
    body.required_version = Some(RequiredVersion {
        version: "99.0".parse().unwrap(),
        from: world.top_of(200),
    });
    let client = world
        .client()
        .holding(world.test.sign(body))
        .build()
        .unwrap();
    let advice = client
        .directory()
        .unwrap()
        .upgrade_advice()
        .unwrap()
        .to_string();
    assert!(advice.contains("upgrade to 99.0"), "{advice}");

    let (_, snapshot) = world.up_to(100)(0);
    let mut newer = snapshot.unwrap().to_vec();
    newer[0] = 4;
    let content: Content = std::sync::Arc::new(move |_| (100, Some(newer.clone().into())));
    let client = world.client().only(serve(content, Honest).await.into());
    let message = client
        .build()
        .unwrap()
        .refresh()
        .await
        .unwrap_err()
        .to_string();
    assert!(message.contains("too old"), "{message}");
}
