//! What an authority says of the founding, and of a sanction that a relay has tried to shed.

use lanternway_format::{Hit, Selectors};

use super::*;

#[test]
fn a_real_network_is_told_of_its_founding_window_while_that_is_open() {
    let (genesis, hour) = (
        Timestamp::from_secs(1_800_000_000),
        Duration::from_secs(3600),
    );
    let net = TestNetwork::with(genesis, hour, |file| file.test_network = false);
    let scene = Scene::of(net, |signer| signer);
    let said = |founding: Option<u64>| {
        scene.state.list.send_modify(|list| {
            let body = Arc::make_mut(list.as_mut().unwrap());
            (body.height, body.founding_height) = (Height(10), founding.map(Height));
            body.founding_waits_since = (founding == Some(11)).then_some(Height::FIRST);
            body.entries.clear();
        });
        let mut alerts = scene.status().alerts.into_iter().map(|alert| alert.text);
        alerts.find(|text| text.starts_with("the founding window is open"))
    };
    assert!(
        said(None)
            .unwrap()
            .ends_with("no relay has been listed yet")
    );
    assert!(
        said(Some(11))
            .unwrap()
            .contains("at most 186 more documents")
    );
    assert!(said(Some(8)).unwrap().ends_with("with the next document"));
    assert_eq!(said(Some(7)), None);
    assert!(said(Some(11)).unwrap().contains("`founding-documents`"));
}

#[test]
fn the_cause_of_a_sanction_is_the_pattern_that_hit_the_relay() {
    let (scene, mut entry) = (Scene::new(), testing::entry(0));
    entry.flags -= Flags::VALID;
    let mut earlier = entry.profile.clone();
    earlier.ipv4 = "127.222.0.1:1".parse().ok();
    entry.add_hits(&[Hit::new(Selectors::of(&earlier), 0)]);
    (scene.state.list)
        .send_modify(|list| Arc::make_mut(list.as_mut().unwrap()).entries = vec![entry.clone()]);
    let range = "127.222.0.0/16".parse().unwrap();
    (scene.state.knowledge.policy)
        .send_modify(|policy| Arc::make_mut(policy).reject = vec![range].into());
    assert_eq!(
        causes::of(&scene.state, &entry, Flags::VALID, scene.now).unwrap(),
        "its `reject` list has 127.222.0.0/16, which named it when it was sanctioned"
    );
}
