//! An honest mirror, from every list that a client can hold.

use std::net::{Ipv4Addr, SocketAddrV4};

use super::*;

/// With regular addresses a map is so small that no deltas are worth sending.
fn scattered(number: u32) -> lanternway_format::Entry {
    let mut entry = entry(number);
    let [a, b, c, d, e, ..] = lanternway_format::Digest::of_value(&number).0;
    let port = u16::from_be_bytes([d, e]).max(1);
    entry.profile.ipv4 = Some(SocketAddrV4::new(Ipv4Addr::new(10, a, b, c), port));
    entry
}

/// It begins inside a bucket, and has gaps at two buckets' edges. The signing keys change on the way.
fn rough_history(scene: &Scene, without_proofs: &[u32]) -> Vec<Document> {
    let (mut test, mut history) = (scene.world.test.clone(), Vec::<Document>::new());
    for period in [90, 91, 92, 93, 95, 96, 98, 99, 100] {
        let signer = |identity| testing::signer(identity, period / 6, period / 6);
        test.signers = test.identities.iter().map(signer).collect();
        let entries = (period..period + 6000).map(scattered).collect();
        let mut body = test.body(Period(period.into()), history.last(), entries);
        if !without_proofs.contains(&period) {
            testing::prove_keys(&mut body);
        }
        history.push(test.sign(body));
    }
    history
}

#[tokio::test(start_paused = true)]
#[ignore = "long"]
async fn every_list_leads_to_the_signed_one() {
    for without_proofs in [&[][..], &[90, 92, 95]] {
        let scene = Scene::new(&[]);
        let history = rough_history(&scene, without_proofs);
        let (newest, earlier) = history.split_last().unwrap();
        scene.net.a.publish(&history, 90, 100);
        for held in earlier {
            for (client, form) in [
                (scene.from(&[A]), Form::Map),
                (scene.from(&[A]).whole_lists(), Form::List),
            ] {
                let got = refresh(client.holding(held.clone())).await;
                let list = got.directory.document().unwrap();
                let case = format!("{form:?} from {}", held.period());
                assert_eq!((list.id(), list.form()), (newest.id(), form), "{case}");
                assert!(got.report.faults.is_empty(), "{case}");
                // A delta from a map to a whole list has every key, so it saves nothing.
                if without_proofs.is_empty() || form == Form::List {
                    assert_eq!(got.via, Via::Delta, "{case}");
                }
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_is_up_to_date_asks_for_one_delta_and_no_list_twice() {
    let scene = Scene::new(&[]);
    let client = scene.from(&[A]).holding(scene.list(100)).build().unwrap();
    for (newest, asked) in [
        (100, &["v1/list/101/list-1.bin", "v1/newest.txt"][..]),
        (101, &["v1/list/101/list-1.bin"]),
        (101, &["v1/list/102/list-1.bin", "v1/newest.txt"]),
    ] {
        scene.publish(newest);
        client.refresh().await.unwrap();
        assert_eq!(scene.net.a.take_paths(), asked);
    }
}
