//! The rules that wait for all peers wait for no vacant seat, and still for every other.

use lanternway_format::{Member, Period, Seat, testing, testing::TestNetwork};
use lanternway_protocol::UploadError;

use crate::{founders::start_on_a_new_host, relays::*, rig::*};

/// Seat 8 is vacant, and these founders have met before genesis.
fn founded_by(hosts: &[usize]) -> Nine {
    let vacate = |file: &mut lanternway_format::NetworkFile| {
        file.authorities[8] = Member::vacancy(Seat(8));
    };
    let mut nine = Nine::before_genesis_of(TestNetwork::with(GENESIS, PERIOD, vacate));
    nine.stop(8);
    nine.split(&[hosts]);
    nine.wait(millis(5000));
    nine
}

#[test]
fn a_receipt_before_genesis_needs_every_member() {
    let mut nine = founded_by(&ALL[..7]);
    let refusal = nine.upload_to(&[3], &retirement(&nine, 1)).remove(0).err();
    assert_eq!(refusal, Some(UploadError::Founding));
}

#[test]
fn a_receipt_of_all_members_before_genesis_outlasts_five_new_hosts() {
    let mut nine = founded_by(&ALL[..8]);
    assert_eq!(nine.receipt(7, &retirement(&nine, 1)), Some(Period(1)));
    assert!(nine.time() < GENESIS);
    nine.split(&[&ALL[..6]]);
    (1..6).for_each(|host| start_on_a_new_host(&mut nine, host));
    nine.wait_for_document();
    let first = nine.newest(5);
    assert_eq!(first.period(), Period(1));
    assert!(first.body().retired.contains_key(&testing::entry(1).id()));
}

/// Only seat 7 is left with the upload, and no lost authority has six peers that remember.
#[test]
fn lost_authorities_wait_for_the_last_member_and_then_go_on() {
    let mut nine = founded_by(&ALL[..8]);
    nine.wait_for_document();
    nine.split(&[&ALL[2..8]]);
    nine.receipt(7, &retirement(&nine, 1)).unwrap();
    nine.split(&[&ALL[..7]]);
    (2..7).for_each(|host| nine.wipe(host));
    nine.pass(2);
    assert!((2..7).all(|host| nine.hosts[host].awaited.is_some()));
    assert_eq!(nine.newest(0).period(), Period(1));

    nine.split(&[&ALL[..8]]);
    nine.pass(2);
    assert!((0..8).all(|host| nine.hosts[host].awaited.is_none()));
    assert!(is_retired(&nine, 0, 1));
}
