//! Ways to block a range's budget, or to get round it.

use std::net::{IpAddr, Ipv4Addr, SocketAddrV4};

use lanternway_format::{Entry, ExitPolicy, SignedDescriptor, revision, testing};
use lanternway_protocol::{
    Message,
    StoragePlace::{self, Disk, Journal},
    UploadError,
};

use crate::{
    admission::{NEWCOMER_BYTES, set},
    relays::{ALL, descriptor},
    rig::*,
    senders::address,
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
fn uploads_that_each_cost_most_of_a_burst_do_not_block_their_range() {
    three_at_once(NEWCOMER_BYTES * 3 / 2);
}

#[test]
fn control_uploads_that_each_cost_a_ninth_of_it_do_not() {
    three_at_once(NEWCOMER_BYTES * 9);
}

/// Whether an accepted upload's room is free after these documents, if so many peers then say that they never
/// accepted it. They are `behind` by so many documents.
fn is_freed(documents: u64, peers: u8, behind: u64) -> bool {
    let mut rig = Rig::with(|body| {
        list(body, [0]);
        set(body, "narrow-burst-bytes", NEWCOMER_BYTES);
    });
    let upload = rig.relay(1);
    assert!(rig.accepts(&upload));
    rig.pass(documents);
    for seat in 1..=peers {
        let (height, uploads) = (rig.height().before(behind), vec![upload.digest()]);
        rig.hear(seat, Message::Unaccepted { height, uploads })
            .unwrap();
    }
    rig.accepts(&rig.relay(2))
}

#[test]
fn room_is_freed_only_by_six_for_whom_it_is_too_late_to_accept() {
    assert!(is_freed(4, 6, 0));
    assert!(!is_freed(4, 5, 0) && !is_freed(3, 6, 0) && !is_freed(4, 6, 1));
}

#[test]
fn it_denies_no_acceptance_of_its_own_even_after_a_restart() {
    let mut rig = Rig::with(|body| list(body, [0]));
    let [accepted, other] = [1, 2].map(|relay| rig.relay(relay));
    assert!(rig.accepts(&accepted));
    rig.restart();
    rig.pass(4);
    let key = |it: &SignedDescriptor| {
        (
            it.profile().identity.id(),
            it.profile().revision,
            it.digest(),
        )
    };
    rig.hear(1, Message::AskUnaccepted(vec![key(&accepted), key(&other)]))
        .unwrap();
    let (height, uploads) = (rig.height(), vec![other.digest()]);
    assert!(
        rig.sent(1)
            .contains(&Message::Unaccepted { height, uploads })
    );
}

/// After each document a neighbour uploads new keys until it is refused. A newcomer at this address then tries.
fn beside_a_busy_neighbour(address: Ipv4Addr, sender: Option<IpAddr>) {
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
        let neighbour = std::mem::replace(&mut rig.sender, sender);
        let reply = rig.upload(&newcomer);
        rig.sender = neighbour;
        match reply {
            Ok(_) => return,
            Err(refusal) => refusals.push(refusal),
        }
        rig.publish(|body| list(body, first..next));
    }
    panic!("the newcomer is always refused: {refusals:?}");
}

#[test]
fn a_neighbour_that_always_comes_first_keeps_no_newcomer_out() {
    beside_a_busy_neighbour(Ipv4Addr::new(127, 1, 0, 255), None);
}

#[test]
fn a_neighbour_keeps_out_no_newcomer_whose_uploads_must_come_from_another_address() {
    beside_a_busy_neighbour(Ipv4Addr::new(127, 1, 0, 255), crate::senders::address(0, 1));
}

/// Such a change needs no probe, and the list shows that its relay runs in the range.
#[test]
fn a_neighbour_keeps_out_no_change_whose_uploads_must_come_from_another_address() {
    for sender in [None, crate::senders::address(0, 1)] {
        let mut rig = Rig::with(|body| {
            list(body, [0]);
            set(body, "production-rules", 1);
        });
        let ports = Vec::from_iter((1..=60).map(|it| (it * 1000).to_string()));
        let change = rig.profile(0, |it| {
            it.revision += 1;
            it.policy = format!("accept:{}", ports.join(",")).parse().unwrap();
        });
        let mut next = 1;
        let gets_in = (0..5).any(|_| {
            let first = next;
            while rig.upload(&rig.relay(next)).is_ok() {
                next += 1;
            }
            let neighbour = std::mem::replace(&mut rig.sender, sender);
            let reply = rig.upload(&change);
            rig.sender = neighbour;
            rig.publish(|body| list(body, first..next));
            reply.is_ok()
        });
        assert!(
            gets_in,
            "always refused, from elsewhere: {}",
            sender.is_some()
        );
    }
}

#[test]
fn control_it_keeps_out_none_of_another_range() {
    beside_a_busy_neighbour(Ipv4Addr::new(127, 1, 1, 255), None);
}

/// A range's budget has room for three newcomers, and each document brings two. Returns how many get in, so
/// many documents after it was spent and three more were refused, who never return.
fn room_beside_turns(documents: u64, is_stranger: bool, policy: &str) -> usize {
    // A stranger can't answer at an address of the range.
    room_beside_refused(documents, is_stranger, !is_stranger, policy)
}

fn room_beside_refused(documents: u64, is_stranger: bool, answers: bool, policy: &str) -> usize {
    let mut rig = Rig::with(|body| {
        list(body, [0]);
        set(body, "narrow-burst-bytes", 4 * NEWCOMER_BYTES);
        set(body, "narrow-rate-bytes", 2 * NEWCOMER_BYTES);
    });
    (1..4).for_each(|relay| _ = rig.upload(&rig.relay(relay)).unwrap());
    for relay in 4..7 {
        let refused = rig.profile(relay, |it| it.policy = policy.parse().unwrap());
        let own = refused.profile().address().map(|it| it.ip());
        rig.sender = if is_stranger { address(0, 1) } else { own };
        rig.world.are_relays_up = Some(answers);
        match rig.upload(&refused).unwrap_err() {
            UploadError::Budget { .. } if answers => {}
            UploadError::Unreachable { .. } if !answers => {}
            other => panic!("{other}"),
        }
    }
    rig.world.are_relays_up = Some(true);
    rig.publish(|body| list(body, 1..4));
    rig.pass(documents - 1);
    rig.sender = None;
    (7..12)
        .take_while(|relay| rig.upload(&rig.relay(*relay)).is_ok())
        .count()
}

#[test]
fn turns_last_two_documents_and_always_leave_room_for_a_refill() {
    let room = [1, 2, 3].map(|documents| room_beside_turns(documents, false, "accept:80"));
    assert_eq!(room, [1, 2, 3]);
}

#[test]
fn no_turn_is_kept_for_a_stranger_or_for_a_price_that_never_fits() {
    let ports = Vec::from_iter((0..60).map(|at| (1000 + 7 * at).to_string()));
    let long = format!("accept:{}", ports.join(","));
    assert_eq!(room_beside_turns(1, true, "accept:80"), 2);
    assert_eq!(room_beside_turns(1, false, &long), 2);
}

/// Nothing tells it from those relays' NAT.
#[test]
fn a_stranger_who_posts_for_relays_that_answer_holds_no_more_room_than_they_could() {
    let room = [1, 2, 3].map(|documents| room_beside_refused(documents, true, true, "accept:80"));
    assert_eq!(room, [1, 2, 3]);
}

fn with_room_for_one() -> Rig {
    Rig::with(|body| {
        list(body, [0]);
        set(body, "narrow-burst-bytes", NEWCOMER_BYTES);
        set(body, "narrow-rate-bytes", 1);
    })
}

/// A range spends its whole budget on a relay that is then listed, and the authority restarts.
fn spent_budget_outlasts(lost: &[StoragePlace]) {
    let mut rig = with_room_for_one();
    assert!(rig.accepts(&rig.relay(1)));
    rig.publish(|body| {
        list(body, [1]);
        let at = body.index_of(&testing::entry(1).profile.identity).unwrap();
        body.entries[at].listed_since = body.height;
    });
    rig.restart_without(lost);
    rig.pass(1);
    assert!(!rig.accepts(&rig.relay(2)), "the budget is whole again");
    assert!(rig.accepts(&rig.relay(256)));
}

#[test]
fn a_lost_disk_refills_no_budget() {
    spent_budget_outlasts(&[Disk, Journal]);
}

/// The same, but the relay isn't listed yet.
fn budget_for_a_waiting_upload_outlasts(lost: &[StoragePlace]) {
    let mut rig = with_room_for_one();
    assert!(rig.accepts(&rig.relay(1)));
    rig.restart_without(lost);
    rig.pass(1);
    assert!(rig.accepts(&rig.relay(256)));
    assert!(!rig.accepts(&rig.relay(2)), "the budget is whole again");
}

#[test]
#[should_panic(expected = "the budget is whole again")]
fn a_lost_disk_refills_no_budget_that_an_unlisted_upload_has_spent() {
    budget_for_a_waiting_upload_outlasts(&[Disk, Journal]);
}

#[test]
fn control_nor_does_a_reboot() {
    budget_for_a_waiting_upload_outlasts(&[Journal]);
}

#[test]
fn control_a_reboot_refills_none() {
    spent_budget_outlasts(&[Journal]);
}

/// An upload has a long policy, which its range can afford only while a listed relay has it too. Its origin
/// passes it on, and may show the certificate only once that relay has gone. A liar needs no stamp for that,
/// as its own vote can name the upload. Returns whether the range can afford a newcomer once it is listed.
fn has_room_after_a_borrowed_policy(is_gone: bool, restarts: bool) -> bool {
    let (mut rig, upload) = beside_a_long_policy();
    assert!(rig.accepts(&upload));
    rig.publish(|body| {
        body.entries
            .retain(|it| !is_gone || it.id() != testing::entry(256).id())
    });
    rig.publish(|body| {
        body.entries.push(Entry::new(upload.profile().clone()));
        body.entries.sort_by_key(Entry::id);
    });
    if restarts {
        rig.restart();
    }
    rig.accepts(&rig.relay(2))
}

fn long_policy(first_port: u16) -> ExitPolicy {
    let ports = Vec::from_iter((0..40).map(|at| (first_port + 7 * at).to_string()));
    format!("accept:{}", ports.join(",")).parse().unwrap()
}

fn beside_a_long_policy() -> (Rig, SignedDescriptor) {
    let policy = long_policy(1000);
    let rig = Rig::with(|body| {
        list(body, [256]);
        body.entries[0].profile.policy = policy.clone();
        list(body, [0]);
        set(body, "narrow-burst-bytes", NEWCOMER_BYTES + 10);
        set(body, "narrow-rate-bytes", NEWCOMER_BYTES);
    });
    let upload = rig.profile(1, |it| it.policy = policy);
    (rig, upload)
}

#[test]
fn a_certificate_that_a_liar_holds_back_brings_back_no_policy_unpaid() {
    for restarts in [false, true] {
        assert!(
            !has_room_after_a_borrowed_policy(true, restarts),
            "nobody has paid for the policy"
        );
        assert!(has_room_after_a_borrowed_policy(false, restarts));
    }
}

#[test]
fn control_an_upload_that_comes_later_brings_back_none() {
    let (mut rig, upload) = beside_a_long_policy();
    rig.publish(|body| {
        body.entries
            .retain(|it| it.id() != testing::entry(256).id())
    });
    assert!(!rig.accepts(&upload));
}

/// A relay has a waiting revision for each of these, which name three listed policies. Returns how many newcomers its range
/// can afford less, if the first two then leave the list.
fn arrears_in_newcomers(policies: &[usize]) -> usize {
    let both = [1000, 2000].map(long_policy);
    let room = |is_gone: bool| {
        let mut rig = Rig::with(|body| {
            list(body, [256, 257]);
            for (entry, policy) in body.entries.iter_mut().zip(&both) {
                entry.profile.policy = policy.clone();
            }
            list(body, [0]);
            set(body, "narrow-burst-bytes", 60 * NEWCOMER_BYTES);
            set(body, "narrow-rate-bytes", 1);
        });
        for (policy, revision) in policies
            .iter()
            .zip((revision::at(rig.time()) - 60..).step_by(7))
        {
            let policy = both
                .get(*policy)
                .cloned()
                .unwrap_or(testing::entry(0).profile.policy);
            let upload = rig.profile(1, |it| (it.revision, it.policy) = (revision, policy));
            assert!(rig.accepts(&upload));
        }
        let stays = |it: &Entry| !is_gone || !both.contains(&it.profile.policy);
        rig.publish(|body| body.entries.retain(stays));
        rig.pass(1);
        (2..100)
            .take_while(|it| rig.upload(&rig.relay(*it)).is_ok())
            .count()
    };
    room(false) - room(true)
}

#[test]
fn waiting_revisions_pay_arrears_once_for_each_time_that_a_policy_could_come_back() {
    let all = [&[0][..], &[0, 0, 0], &[0, 1, 0], &[0, 2, 0]].map(arrears_in_newcomers);
    let [once, repeated, in_turn, twice] = all;
    assert!(
        once > 1 && repeated <= once + 1 && in_turn > 2 * once && twice >= 2 * once - 1,
        "{all:?}"
    );
}
