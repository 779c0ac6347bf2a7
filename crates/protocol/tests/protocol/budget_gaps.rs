//! What the budgets of address ranges don't stop. Each marked test is a known issue, which `docs/admission.md` states.

use std::net::{Ipv4Addr, SocketAddrV4};

use lanternway_format::{ExitPolicy, testing};
use lanternway_protocol::StoragePlace::{self, Disk, Journal};

use crate::{
    admission::{NEWCOMER_BYTES, set},
    relays::{ALL, descriptor},
    rig::{twins::Nine, *},
};

/// Three newcomers of one range upload at once, and each reaches three authorities before the rest.
/// Ten documents later a fourth asks each authority in turn.
fn three_at_once(burst_bytes: u32) {
    let mut nine = Nine::with(|body| {
        list(body, [0]);
        set(body, "narrow-burst-bytes", burst_bytes);
    });
    let all = [1, 2, 3].map(|relay| descriptor(&nine, relay, |_| {}));
    nine.split(&[&ALL[..3], &ALL[3..6], &ALL[6..]]);
    for (origin, upload) in [0, 3, 6].into_iter().zip(&all) {
        nine.post(origin, upload);
    }
    nine.wait(GRACE);
    nine.split(&[ALL]);
    nine.pass(10);
    assert_eq!(nine.newest(0).period().0, START + 10);
    let replies = nine.upload_to(ALL, &descriptor(&nine, 4, |_| {}));
    assert!(
        replies.iter().any(Result::is_ok),
        "the range has {} new entries, and is still blocked: {replies:?}",
        nine.newest(0).body().entries.len() - 1
    );
}

#[test]
#[should_panic(expected = "the range has 0 new entries, and is still blocked")]
fn uploads_that_each_cost_most_of_a_burst_do_not_block_their_range() {
    three_at_once(NEWCOMER_BYTES * 3 / 2);
}

#[test]
fn control_uploads_that_each_cost_a_ninth_of_it_do_not() {
    three_at_once(NEWCOMER_BYTES * 9);
}

/// After each document a neighbour uploads new keys until it is refused. A newcomer at this address then tries.
fn beside_a_busy_neighbour(address: Ipv4Addr) {
    let mut rig = Rig::with(|body| {
        list(body, [0]);
        set(body, "production-rules", 1);
    });
    let newcomer = rig.profile(255, |it| it.ipv4 = Some(SocketAddrV4::new(address, 9001)));
    let (mut next, mut refusals) = (1, Vec::new());
    for _ in 0..5 {
        let first = next;
        while rig.upload(&rig.relay(next)).is_ok() {
            next += 1;
        }
        assert!(next > first);
        match rig.upload(&newcomer) {
            Ok(_) => return,
            Err(refusal) => refusals.push(refusal),
        }
        rig.publish(|body| list(body, first..next));
    }
    panic!("the newcomer is always refused: {refusals:?}");
}

#[test]
#[should_panic(expected = "the newcomer is always refused: [Budget")]
fn a_neighbour_that_always_comes_first_keeps_no_newcomer_out() {
    beside_a_busy_neighbour(Ipv4Addr::new(127, 1, 0, 255));
}

#[test]
fn control_it_keeps_out_none_of_another_range() {
    beside_a_busy_neighbour(Ipv4Addr::new(127, 1, 1, 255));
}

/// A range spends its whole budget on a relay that is then listed, and the authority restarts.
fn spent_budget_outlasts(lost: &[StoragePlace]) {
    let mut rig = Rig::with(|body| {
        list(body, [0]);
        set(body, "narrow-burst-bytes", NEWCOMER_BYTES);
        set(body, "narrow-rate-bytes", 1);
    });
    assert!(rig.accepts(&rig.relay(1)));
    rig.publish(|body| list(body, [1]));
    rig.restart_without(lost);
    rig.pass(1);
    assert!(!rig.accepts(&rig.relay(2)), "the budget is whole again");
    assert!(rig.accepts(&rig.relay(256)));
}

#[test]
#[should_panic(expected = "the budget is whole again")]
fn a_lost_disk_refills_no_budget() {
    spent_budget_outlasts(&[Disk, Journal]);
}

#[test]
fn control_a_reboot_refills_none() {
    spent_budget_outlasts(&[Journal]);
}

/// An upload has a long policy, which its range can afford only while a listed relay has it too. Its origin
/// passes it on before or after that relay goes, and shows the certificate only afterwards.
fn policy_that_is_gone(is_accepted_before: bool) {
    let ports = Vec::from_iter((0..40).map(|at| (1000 + 7 * at).to_string()));
    let policy: ExitPolicy = format!("accept:{}", ports.join(",")).parse().unwrap();
    let mut rig = Rig::with(|body| {
        list(body, [256]);
        body.entries[0].profile.policy = policy.clone();
        list(body, [0]);
        set(body, "narrow-burst-bytes", NEWCOMER_BYTES + 10);
    });
    let upload = rig.profile(1, |it| it.policy = policy);
    let certify = |rig: &mut Rig| (rig.accepts(&upload)).then(|| rig.certificate(upload.clone()));
    let early = is_accepted_before.then(|| certify(&mut rig).unwrap());
    rig.publish(|body| {
        body.entries
            .retain(|it| it.id() != testing::entry(256).id())
    });
    if let Some(certificate) = early.or_else(|| certify(&mut rig)) {
        rig.hold(&certificate).unwrap();
    }
    rig.wait_for_cut();
    let named = rig.opened_vote().uploads.len();
    assert_eq!(named, 0, "it votes for a policy that nobody has paid for");
}

#[test]
#[should_panic(expected = "it votes for a policy that nobody has paid for")]
fn a_certificate_that_a_liar_holds_back_brings_back_no_policy_unpaid() {
    policy_that_is_gone(true);
}

#[test]
fn control_an_upload_that_comes_later_brings_back_none() {
    policy_that_is_gone(false);
}
