//! Two commands that overlap may sign the same revision, and both descriptors may get certificates.

use super::*;
use crate::admission::{NEWCOMER_BYTES, set};

#[test]
fn twins_that_different_authorities_stamp_give_one_list_and_cost_no_other_upload() {
    let mut nine = after_a_document();
    let twins = ["one", "other"].map(|it| named(&nine, 0, it));
    let others = [2, 3].map(|relay| named(&nine, relay, "beside"));
    for (place, hosts) in [&ALL[..7], &[3, 4, 5, 6, 8]].into_iter().enumerate() {
        let batch = batch_of_a_liar(&nine, &[twins[place].clone(), others[place].clone()]);
        have_stamped(&mut nine, hosts, batch);
    }
    assert!((3..7).all(|host| nine.stamps(host) == 2));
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
