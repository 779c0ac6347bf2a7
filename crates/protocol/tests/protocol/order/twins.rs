//! Two commands that overlap may sign the same revision, and both descriptors may get certificates.

use lanternway_protocol::Input;

use super::*;
use crate::admission::{NEWCOMER_BYTES, set};

#[test]
fn twins_that_different_authorities_stamp_give_one_list_and_cost_no_other_upload() {
    let (mut nine, rig) = (after_a_document(), Rig::new());
    let twins = ["one", "other"].map(|it| named(&nine, 0, it));
    let others = [2, 3].map(|relay| named(&nine, relay, "beside"));
    let newest = nine.newest(0);
    for (place, hosts) in [&ALL[..7], &ALL[3..]].into_iter().enumerate() {
        let mut batch = rig.batch(&[twins[place].clone(), others[place].clone()]);
        (batch.header.period, batch.header.height) = (newest.period().next(), newest.body().height);
        let (from, bytes) = (
            rig.identity(1),
            Message::Hold(rig.certify_signed(batch)).encode(),
        );
        for host in hosts {
            nine.give(
                *host,
                Input::Message {
                    from,
                    bytes: bytes.clone(),
                },
            );
        }
    }
    nine.wait(RESEND);
    assert!(nine.hosts[3..7].iter().all(|it| it.stamps == 2));
    let preferred = twins.iter().min_by_key(|it| it.digest()).unwrap();
    for _ in 0..3 {
        nine.wait_for_document();
        assert!((1..9).all(|host| nine.newest(host).id() == nine.newest(0).id()));
        assert!(
            others
                .iter()
                .chain([preferred])
                .all(|it| is_shown(&nine, it))
        );
    }
}

/// Either may be listed, so the second must not take the place of the first in our accounts.
#[test]
fn an_accepted_upload_keeps_its_room_when_its_twin_is_certified() {
    let mut rig = Rig::with(|body| {
        list(body, [0]);
        set(body, "narrow-burst-bytes", NEWCOMER_BYTES);
    });
    assert!(rig.accepts(&rig.relay(1)));
    let elsewhere = rig.profile(1, |it| it.ipv4 = testing::entry(1 << 16).profile.ipv4);
    let late = crate::renewals::certified(&rig, elsewhere);
    rig.pass(7);
    assert!(crate::renewals::renews(&mut rig, &late));
    rig.pass(1);
    assert!(!rig.accepts(&rig.relay(2)), "its room is forgotten");
}
