//! When the parameter `key-proofs` is in force.

use std::time::Duration;

use lanternway_format::testing::{self, TestNetwork};
use lanternway_format::{Body, KeyProofsHindrance, Period, Timestamp};

fn requiring() -> Body {
    let test = TestNetwork::new(Timestamp::from_secs(60), Duration::from_secs(60));
    let mut body = test.body(Period(1), None, Vec::new());
    testing::prove_keys(&mut body);
    body
}

fn state(change: impl FnOnce(&mut Body)) -> (bool, Option<KeyProofsHindrance>) {
    let mut body = requiring();
    change(&mut body);
    (body.proves_keys(), body.key_proofs_hindrance())
}

#[test]
fn a_required_version_alone_requires_no_proofs() {
    assert_eq!(state(|body| body.params.clear()), (false, None));
}

#[test]
fn the_parameter_needs_a_required_version_that_checks_proofs() {
    let lacking = (false, Some(KeyProofsHindrance::NoRequiredVersion));
    assert_eq!(state(|body| body.required_version = None), lacking);
    for (version, expected) in [
        ("0.4.99", lacking),
        ("0.5", (true, None)),
        ("0.10.0", (true, None)),
    ] {
        let version = version.parse().unwrap();
        let set = |body: &mut Body| body.required_version.as_mut().unwrap().version = version;
        assert_eq!(state(set), expected);
    }
}

#[test]
fn the_parameter_waits_for_the_first_period_that_starts_after_the_notice() {
    let start = requiring().valid_after;
    let from = |time| state(|body| body.required_version.as_mut().unwrap().from = time);
    assert_eq!(from(start), (true, None));
    let later = start + Duration::from_secs(1);
    assert_eq!(
        from(later),
        (false, Some(KeyProofsHindrance::NotBefore(later)))
    );
}

#[test]
fn an_order_back_to_merge_version_4_ends_the_proofs() {
    assert_eq!(
        state(|body| (body.merge_version, body.log) = (4, None)),
        (false, Some(KeyProofsHindrance::MergeVersion(4)))
    );
}
