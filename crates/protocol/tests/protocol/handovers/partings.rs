//! Leaving a round after a commit, and what the new committee may then decide.

use std::time::Duration;

use lanternway_format::Digest;
use lanternway_protocol::{View, message::Parting};

use super::*;

/// The partings of members that last committed on this document in this view of the old committee.
fn partings(
    (rig, handover): (&Rig, &Handover),
    seats: RangeInclusive<u8>,
    view: u64,
    document: Digest,
) -> Vec<Parting> {
    let old = |topic, subject| Claim {
        epoch: Epoch(0),
        ..rig.claim(topic, subject)
    };
    let prepared = rig.quorum(1..=6, old(Topic::Prepare(View(view)), document));
    let subject = Digest::of_value(&(handover.digest(), prepared.claim));
    let parting = |seat| Parting {
        signed: rig.sign(seat, old(Topic::ViewChange(View::FIRST), subject)),
        prepared: prepared.clone(),
    };
    seats.map(parting).collect()
}

/// Seats 1 and 2 have released the open round, and all have released the next.
fn divided() -> (Rig, Handover) {
    let (mut rig, handover) = pledged(Duration::ZERO);
    rig.hear_votes(1..=8);
    rig.hear_claims(1..=6, PREPARE, digest(1));
    hear_releases(&mut rig, &handover, 1..=8, ROUND + 1);
    hear_releases(&mut rig, &handover, 1..=2, ROUND);
    (rig, handover)
}

fn has_parted(rig: &Rig) -> bool {
    let list = find!(rig.sent(1).into_iter().rev(), Message::Partings(list) => list);
    list.is_some_and(|it| it.iter().any(|it| it.signed.seat() == Seat(0)))
}

fn epoch_of_vote(rig: &Rig) -> u32 {
    rig.own_vote().unwrap().signed.claim.epoch.0
}

/// The new committee's round has begun on these partings, which its first leader has shown.
fn start(rig: &mut Rig, handover: &Handover, list: Vec<Parting>) {
    rig.hear(rig.leader(0), Message::Partings(list)).unwrap();
    assert_eq!(epoch_of_vote(rig), 1);
    rig.trust = rig.trust.extended(std::slice::from_ref(handover)).unwrap();
    rig.forget();
}

#[test]
fn one_that_has_committed_parts_when_another_would_release() {
    let (mut rig, _) = divided();
    rig.wait(4 * VIEW + SKEW - INSTANT);
    assert!(!has_parted(&rig));
    rig.wait(RESEND);
    assert!(has_parted(&rig));
}

#[test]
fn one_that_has_parted_commits_no_more_even_after_a_restart() {
    for (releases, restarts) in [(3, false), (3, true), (4, false), (4, true)] {
        let (mut rig, handover) = divided();
        hear_releases(&mut rig, &handover, 1..=releases, ROUND);
        assert_eq!(has_parted(&rig), releases == 4);
        if restarts {
            rig.restart();
            rig.hear_votes(1..=8);
        }
        (rig.hear(1, Message::NewView(rig.new_view(1, None)))).unwrap();
        rig.hear_claims(1..=6, Topic::Prepare(View(1)), digest(2));
        assert_eq!(rig.said(Topic::Commit(View(1))).is_none(), releases == 4);
    }
}

#[test]
fn one_that_has_released_a_round_does_not_part_from_it() {
    let (mut rig, handover) = pledged(PERIOD / 4);
    rig.wait_for_cut();
    rig.hear(1, rig.decided(digest(1))).unwrap();
    hear_releases(&mut rig, &handover, 1..=3, ROUND);
    assert!(!has_parted(&rig));
}

#[test]
fn the_new_committee_starts_on_six_that_have_parted_or_released() {
    for (seats, epoch) in [(1..=5, 0), (3..=6, 1)] {
        let (mut rig, handover) = divided();
        let list = partings((&rig, &handover), seats, 0, digest(1));
        rig.hear(1, Message::Partings(list)).unwrap();
        assert_eq!(epoch_of_vote(&rig), epoch);
    }
}

#[test]
fn it_starts_only_once_six_have_released_the_next_period() {
    let (mut rig, handover) = pledged(Duration::ZERO);
    let list = partings((&rig, &handover), 1..=6, 0, digest(1));
    rig.hear(1, Message::Partings(list)).unwrap();
    for (last, epoch) in [(4, 0), (5, 1)] {
        hear_releases(&mut rig, &handover, 1..=last, ROUND + 1);
        assert_eq!(epoch_of_vote(&rig), epoch);
    }
}

#[test]
fn a_parting_counts_only_with_the_six_prepares_that_its_seat_has_signed_for() {
    let edits: [fn(&mut Parting, Parting); 3] = [
        |it, _| it.prepared.endorsements.truncate(5),
        |it, _| it.signed.endorsement.seat = Seat(7),
        |it, earlier| it.prepared = earlier.prepared,
    ];
    for edit in edits {
        let (mut rig, handover) = divided();
        let mut list = partings((&rig, &handover), 3..=6, 1, digest(2));
        let earlier = partings((&rig, &handover), 3..=3, 0, digest(1)).remove(0);
        edit(&mut list[0], earlier);
        _ = rig.hear(1, Message::Partings(list));
        assert_eq!(epoch_of_vote(&rig), 0);
    }
}

#[test]
fn the_new_committee_prepares_only_the_document_of_the_latest_prepares() {
    for (proposed, prepares) in [(1, false), (2, true), (3, false)] {
        let (mut rig, handover) = divided();
        let list = [(3..=4, 0), (5..=5, 1), (6..=6, 0)].map(|(seats, view)| {
            partings((&rig, &handover), seats, view, digest(view as usize + 1))
        });
        start(&mut rig, &handover, list.concat());
        let mut proposal = rig.proposal(0, digest(proposed), &[]);
        // Nobody checks this in the first view, so it must count for nothing.
        let prepared = rig.quorum(1..=1, rig.claim(PREPARE, digest(proposed)));
        proposal.justification = Some(rig.new_view(1, Some(&prepared)));
        rig.hear_proposal(&proposal).unwrap();
        assert_eq!(rig.said(PREPARE).is_some(), prepares, "{proposed}");
    }
}

#[test]
fn it_prepares_a_new_document_only_on_six_releases_even_after_a_restart() {
    for (releases, restarts) in [(5, false), (5, true), (6, false), (6, true)] {
        let (mut rig, handover) = divided();
        let list = partings((&rig, &handover), 3..=6, 0, digest(1));
        let released = claims(&rig, Release, &handover, 1..=releases, ROUND);
        start(&mut rig, &handover, list);
        if restarts {
            rig.restart();
        }
        hear(&mut rig, &handover, vec![], released).unwrap();
        let vote = |seat| rig.vote(seat, |it| it.handover = Some(handover.clone()));
        let votes = Vec::from_iter((1..=6).map(vote));
        votes.iter().for_each(|vote| rig.hear_vote(vote));
        let proposal = rig.proposal(0, rig.merge(&votes).digest(), &votes);
        rig.hear_proposal(&proposal).unwrap();
        assert_eq!(rig.said(PREPARE).is_some(), releases == 6);
    }
}

/// The newcomer can't sign it, so a lying leader could make the round need the leaver.
#[test]
fn it_prepares_no_inherited_document_once_six_have_released() {
    for releases in [5, 6] {
        let (mut rig, handover) = divided();
        let list = partings((&rig, &handover), 3..=6, 0, digest(1));
        let released = claims(&rig, Release, &handover, 1..=releases, ROUND);
        start(&mut rig, &handover, list);
        hear(&mut rig, &handover, vec![], released).unwrap();
        (rig.hear_proposal(&rig.proposal(0, digest(1), &[]))).unwrap();
        assert_eq!(rig.said(PREPARE).is_some(), releases == 5);
    }
}
