//! An authority stamps from each origin only what can spread before the cut.

use crate::rig::*;

/// One origin's share of each second, in a list of up to 8,000 entries.
const RATE: usize = 24_000;

#[test]
fn a_restart_gives_an_origin_no_new_share() {
    let mut rig = Rig::new();
    rig.script([8], |peer| peer.tells = false);
    rig.wait_until(rig.next_cut() - PING);
    for run in 0..3 {
        for relay in 150 * run..150 * run + 150 {
            rig.hold(&rig.certificate(rig.relay(relay))).unwrap();
        }
        rig.stop_for(RESEND);
        rig.restart();
    }
    rig.wait_for_cut();
    let one = bytes_of(&[rig.certificate(rig.relay(0))]);
    let named = rig.opened_vote().uploads.len() * one;
    assert!(named.abs_diff(6 * RATE) < 2 * one, "{named}");
}
