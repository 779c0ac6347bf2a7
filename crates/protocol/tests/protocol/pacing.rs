//! An origin passes on only what its links and its share will soon have dealt with. The rest waits in its
//! queues, where ranges take turns.

use std::{collections::VecDeque, mem, ops::Range, time::Duration};

use lanternway_format::SignedDescriptor;
use lanternway_protocol::{Action, Message, UploadError, message::Batch};

use crate::{
    rig::*,
    senders::{address, new_key, unanswered},
};

/// The bytes of the descriptors that it has passed on, each counted once.
fn passed_on(rig: &Rig) -> usize {
    let mut all: Vec<_> = (rig.batches().into_iter().flat_map(|it| it.descriptors)).collect();
    all.sort();
    all.dedup();
    all.iter().map(|descriptor| descriptor.len()).sum()
}

#[track_caller]
fn assert_passed_on(rig: &Rig, window: usize) {
    let bytes = passed_on(rig);
    assert!((window - 12_000..window + 300).contains(&bytes), "{bytes}");
}

fn revisions(rig: &Rig, relays: Range<u32>) -> Vec<SignedDescriptor> {
    relays.map(|relay| rig.revision(relay, 2)).collect()
}

/// Revisions of these relays that are as long as can be.
fn longest(rig: &Rig, relays: Range<u32>) -> Vec<SignedDescriptor> {
    let ports = Vec::from_iter((0..169).map(|at| (10_000 + 2 * at).to_string()));
    let policy = format!("accept:{}", ports.join(","));
    let long = |relay| {
        rig.profile(relay, |it| {
            (it.revision, it.policy) = (2, policy.parse().unwrap())
        })
    };
    relays.map(long).collect()
}

#[test]
fn an_origin_has_48_kb_under_way_and_the_rest_wait_ten_seconds() {
    let mut rig = unanswered(1000);
    rig.post(&revisions(&rig, 0..1000));
    rig.assert_after(millis(10_000), |rig| !rig.world.replies.is_empty());
    assert_passed_on(&rig, 48_000);
    assert_eq!(
        count!(rig.world.replies.values(), Err(UploadError::NoQuorum)),
        1000
    );
}

#[test]
fn the_ten_seconds_of_an_upload_cover_both_its_queue_and_its_batch() {
    let mut rig = unanswered(1001);
    rig.post(&revisions(&rig, 0..1000));
    rig.wait(millis(5000));
    let last = rig.revision(1000, 2);
    rig.post([&last]);
    rig.assert_after(millis(10_000), |rig| rig.world.replies.len() == 1001);
    let has_last = |batch: &Batch| batch.descriptors.contains(last.bytes());
    assert!(rig.batches().iter().any(has_last));
}

#[test]
fn uploads_that_wait_for_probes_have_a_window_of_their_own() {
    let mut rig = unanswered(1);
    rig.post(&rig.relays(1..1000));
    rig.forget();
    rig.post([&rig.revision(0, 2)]);
    assert_eq!(rig.batches().len(), 1);
}

#[test]
fn from_the_cut_to_the_document_or_the_deadline_it_has_24_kb_under_way() {
    for is_published in [true, false] {
        let mut rig = unanswered(1000);
        rig.wait_for_cut();
        let deadline = rig.schedule().deadline(rig.round());
        rig.wait_until(deadline - RESEND);
        rig.post(&revisions(&rig, 0..1000));
        rig.wait(GRACE);
        assert_passed_on(&rig, 24_000);
        match is_published {
            true => rig.pass(1),
            false => rig.wait(RESEND),
        }
        assert_passed_on(&rig, 48_000);
    }
}

/// How long 8,000 uploads take at one origin, if each exchange with its peers takes this long.
fn time_for_8000(round_trip: Duration) -> Duration {
    let mut rig = unanswered(8000);
    rig.script(1..=8, |peer| peer.stamps = false);
    let (start, mut answers) = (rig.time(), VecDeque::new());
    rig.post(&revisions(&rig, 0..8000));
    while rig.world.replies.len() < 8000 {
        for action in mem::take(&mut rig.actions) {
            let Action::Send { to, bytes, .. } = action else {
                continue;
            };
            let seat = (1..9).find(|seat| rig.identity(*seat) == to).unwrap();
            let answer = match Message::decode(&bytes).unwrap() {
                Message::Admit(batch) => rig.accept(seat, &batch, whole(&batch)),
                Message::Hold(it) => rig.stamp(seat, id_of(&it), rig.round().next()),
                _ => continue,
            };
            answers.push_back((rig.time() + round_trip, rig.message(seat, &answer)));
        }
        rig.wait(millis(5));
        let due = answers.partition_point(|(at, _)| *at <= rig.time());
        rig.give_all(answers.drain(..due).map(|(_, answer)| answer));
    }
    assert!(rig.world.replies.values().all(Result::is_ok));
    rig.time().since(start)
}

#[test]
#[ignore = "long"]
fn the_window_grows_while_peers_keep_up() {
    // A fixed window would take over thirty exchanges of each kind.
    let time = time_for_8000(millis(100));
    assert!(time < millis(12 * 2 * 100), "{time:?}");
}

#[test]
fn batches_that_are_answered_late_and_all_at_once_do_not_widen_the_window() {
    let mut rig = unanswered(2000);
    rig.post(&revisions(&rig, 0..2000));
    for turn in 1..=2 {
        rig.wait(millis(if turn == 1 { 1500 } else { 100 }));
        let batches = rig.batches();
        rig.forget();
        for (batch, seat) in batches
            .iter()
            .flat_map(|it| (1..=5).map(move |seat| (it, seat)))
        {
            rig.hear(seat, rig.accept(seat, batch, whole(batch)))
                .unwrap();
        }
        let under_way =
            Vec::from_iter(rig.batches().into_iter().filter(|it| !batches.contains(it)));
        assert!(under_way.len() <= 5, "{}", under_way.len());
    }
}

#[test]
fn the_two_windows_together_stay_within_one_batch_of_the_share() {
    let mut rig = unanswered(1000);
    rig.wait_for_cut();
    rig.post(&revisions(&rig, 0..1000));
    rig.post(&rig.relays(1000..2000));
    rig.wait(RESEND);
    assert_passed_on(&rig, 24_000 + 12_000);
}

#[test]
fn a_batch_that_peers_have_turned_down_takes_no_room() {
    let mut rig = unanswered(1000);
    rig.post(&revisions(&rig, 0..1000));
    let (before, batch) = (rig.batches().len(), rig.batches().remove(0));
    for seat in 1..=5 {
        rig.hear(seat, rig.accept(seat, &batch, 0)).unwrap();
    }
    assert_eq!(rig.batches().len(), before + 1);
}

#[test]
fn uploads_that_peers_may_still_be_probing_keep_their_room() {
    let mut rig = unanswered(0);
    rig.post(&rig.relays(0..1000));
    let (before, batch) = (passed_on(&rig), rig.batches().remove(0));
    for seat in 1..=5 {
        rig.hear(seat, rig.accept(seat, &batch, 1)).unwrap();
    }
    rig.assert_after(millis(5000), |rig| passed_on(rig) > before);
}

#[test]
fn relays_that_answer_probes_one_by_one_do_not_use_up_an_origins_share() {
    let mut rig = unanswered(1);
    rig.script([8], |peer| peer.tells = false);
    for range in 0..32 {
        rig.sender = address(range, 1);
        rig.post(&rig.relays(8 * range + 1..8 * range + 9));
    }
    for unanswered in (0..19).rev() {
        rig.wait(millis(250));
        for batch in rig.batches() {
            for seat in 1..=5 {
                let mask = whole(&batch) >> unanswered;
                rig.hear(seat, rig.accept(seat, &batch, mask)).unwrap();
            }
        }
    }
    rig.script(1..=7, |peer| peer.accepts = true);
    rig.sender = address(100, 1);
    assert!(rig.upload(&new_key(&rig, 0, 2)).is_ok());
}

#[test]
fn a_short_upload_goes_before_the_long_ones_of_other_ranges_and_addresses_take_turns() {
    let mut rig = unanswered(702);
    for range in 0..70 {
        rig.sender = address(range, 0);
        rig.post(&longest(&rig, 10 * range..10 * range + 10));
    }
    rig.wait(RESEND);
    let [alone, neighbour] = [700, 701].map(|relay| new_key(&rig, relay, 2));
    for (sender, upload) in [(address(70, 0), &alone), (address(69, 1), &neighbour)] {
        rig.sender = sender;
        rig.post([upload]);
    }
    let before = rig.batches();
    rig.forget();
    rig.script(1..=8, |peer| peer.accepts = true);
    rig.wait(PING);
    let mut after = rig.batches();
    after.retain(|batch| !before.contains(batch));
    let order = Vec::from_iter(after.into_iter().flat_map(|it| it.header.descriptors));
    let place = |upload: &SignedDescriptor| order.iter().position(|it| *it == upload.digest());
    let places = [&alone, &neighbour].map(|upload| place(upload).unwrap());
    assert!(places[0] < 70 && places[1] < 140, "{places:?}");
}

/// A liar that the relay tried first can give its descriptor to a stranger.
#[test]
fn a_copy_that_waits_behind_a_flood_does_not_hold_back_the_relays_own_upload() {
    let mut rig = Rig::with(|body| list(body, 0..2000));
    rig.script([8], |peer| peer.tells = false);
    rig.wait_until(rig.next_cut() - 3 * PING);
    for at in 0..17 {
        rig.sender = address(at / 4, at as u8);
        rig.post(&longest(&rig, 55 * at..55 * at + 55));
    }
    let key = new_key(&rig, 1999, 2);
    let copy = rig.post([&key])[0];
    rig.wait(GRACE);
    rig.sender = address(100, 1);
    let own = rig.post([&key])[0];
    rig.wait(2 * RESEND);
    assert!(rig.world.replies[&own].is_ok() && !rig.world.replies.contains_key(&copy));
    rig.wait(2 * PING);
    assert_eq!(rig.world.replies[&copy], rig.world.replies[&own]);
}

/// While a peer is silent no share is given back.
/// Nothing but the queue divides the share, and that is least at the cut.
#[test]
fn one_range_with_the_longest_descriptors_delays_another_by_one_batch_at_the_cut() {
    let mut rig = Rig::with(|body| list(body, 0..300));
    rig.script([8], |peer| peer.tells = false);
    rig.wait_until(rig.next_cut() - PING);
    let mut flood = Vec::new();
    for host in 0..4 {
        rig.sender = address(0, host as u8);
        flood.extend(rig.post(&longest(&rig, 64 * host..64 * host + 63)));
        rig.wait(millis(150));
    }
    // Its allowance doesn't pay for this, so it doesn't go first.
    let other = longest(&rig, 299..300).remove(0);
    rig.sender = address(1, 0);
    rig.forget();
    let ticket = rig.post([&other])[0];
    rig.wait(2 * RESEND);
    assert!(
        rig.batches()[0]
            .header
            .descriptors
            .contains(&other.digest())
    );
    assert!(matches!(rig.world.replies.get(&ticket), Some(Ok(_))));
    assert!(flood.iter().any(|it| !rig.world.replies.contains_key(it)));
}

/// Whether a range's upload soon has its receipt, after a hundred others have flooded for 30 s while a peer is down.
fn is_served_beside_a_flood(has_just_uploaded: bool) -> bool {
    let mut rig = Rig::with(|body| list(body, 0..2002));
    rig.script([8], |peer| peer.tells = false);
    if has_just_uploaded {
        rig.sender = address(100, 0);
        rig.post(&longest(&rig, 2001..2002));
    }
    for wave in 0..10 {
        for range in 0..100 {
            rig.sender = address(range, 0);
            let first = 200 * wave + 2 * range;
            rig.post(&longest(&rig, first..first + 2));
        }
        rig.wait(millis(3000));
    }
    rig.sender = address(100, 0);
    let ticket = rig.post(&longest(&rig, 2000..2001))[0];
    rig.wait(2 * RESEND);
    matches!(rig.world.replies.get(&ticket), Some(Ok(_)))
}

#[test]
fn a_lasting_flood_from_a_hundred_ranges_does_not_delay_a_range_that_has_been_quiet() {
    assert!(is_served_beside_a_flood(false));
}

/// A known limit. It then looks like one of the flood's.
#[test]
#[should_panic(expected = "it waits with the flood")]
fn a_lasting_flood_does_not_delay_a_range_that_has_uploaded_within_a_minute() {
    assert!(is_served_beside_a_flood(true), "it waits with the flood");
}

#[test]
fn ranges_that_come_one_after_another_do_not_use_up_an_origins_share() {
    let mut rig = Rig::with(|body| list(body, 0..1300));
    rig.script([8], |peer| peer.tells = false);
    for range in 0..100 {
        rig.sender = address(range, 0);
        rig.post(&longest(&rig, 12 * range..12 * range + 12));
        rig.wait(millis(50));
    }
    rig.sender = address(100, 0);
    for relay in 1290..1300 {
        let ticket = rig.post([&new_key(&rig, relay, 2)])[0];
        rig.wait(2 * RESEND);
        assert!(
            matches!(rig.world.replies.get(&ticket), Some(Ok(_))),
            "{relay}"
        );
    }
}

#[test]
fn a_steady_trickle_goes_in_a_batch_every_300_ms_once_eight_have_gone_sooner() {
    let mut rig = Rig::with(|body| list(body, 0..600));
    let mut tickets = Vec::new();
    for relay in 0..600 {
        tickets.extend(rig.post([&rig.revision(relay, 2)]));
        rig.wait(millis(10));
    }
    assert_eq!(rig.batches().len(), 8 + 6000 / 300 + 1);
    rig.wait(millis(300));
    assert!(tickets.iter().all(|it| rig.world.replies[it].is_ok()));
}

/// Liars can tell the origin of its uploads and not its peers, so that only it gives the share back.
#[test]
fn an_origin_goes_by_the_peer_that_has_given_back_the_least() {
    let mut rig = Rig::with(|body| list(body, 0..8000));
    rig.script([8], |peer| peer.tells = false);
    rig.wait_until(rig.next_cut() - 2 * PING);
    rig.forget();
    let all = revisions(&rig, 0..2000);
    rig.post(&all);
    rig.hear(8, rig.told(0, all.iter().map(|it| it.digest()).collect()))
        .unwrap();
    rig.wait(GRACE);
    assert!(passed_on(&rig) < 11 * 24_000, "{}", passed_on(&rig));
    let before = passed_on(&rig);
    rig.hear(8, Message::ShareUsed(Duration::MAX)).unwrap();
    assert_eq!(passed_on(&rig), before);
    rig.hear(8, Message::ShareUsed(Duration::ZERO)).unwrap();
    assert!(passed_on(&rig) > before + 4 * 24_000);
}
