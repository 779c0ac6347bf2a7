//! The checker fails a test that asserts nothing of an invariant.

use lanternway_format::{Body, Period};
use lanternway_protocol::{Input, StoragePlace::Journal};

use crate::rig::*;

#[test]
#[should_panic(expected = "OneDocument fails")]
fn a_second_document_of_one_period_fails_a_test_of_nine() {
    let mut nine = Nine::with(|_| {});
    nine.split(&[&[0, 1, 2, 3, 4, 5]]);
    nine.wait_for_document();
    let mut rival = Body::clone(nine.newest(0).body());
    list(&mut rival, [1]);
    nine.give_now(8, Input::Document((*nine.net.sign(rival)).clone()));
}

#[test]
#[should_panic(expected = "NoContradiction fails")]
fn a_second_vote_fails_a_test_of_one() {
    let mut rig = Rig::new();
    // No real journal is ever old.
    let mut old = rig.stored.clone();
    old.retain(|(place, _), _| *place == Journal);
    rig.wait_for_cut();
    rig.stored.retain(|(place, _), _| *place != Journal);
    rig.stored.append(&mut old);
    rig.operator.desk().settings.params = [("x".parse().unwrap(), 1)].into();
    rig.restart();
    rig.wait_until(rig.schedule().deadline(Period(START + 1)));
}
