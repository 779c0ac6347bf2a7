//! Leaving one leader for the next.

use lanternway_format::{Digest, EndorsementError, Seat};
use lanternway_protocol::{
    Event, Message, Offence, Quorum, Topic, View,
    message::{Item, NewView, Proposal, ViewChange},
};

use crate::rig::*;

fn prepared(rig: &Rig, view: u64, subject: Digest) -> Quorum {
    rig.quorum(1..=6, rig.claim(Topic::Prepare(View(view)), subject))
}

/// The certificate of the last view that it entered.
fn entered(rig: &Rig) -> Option<NewView> {
    let all = (1..=8).flat_map(|seat| rig.sent(seat));
    (all.filter_map(|it| find!([it], Message::NewView(new_view) => new_view)))
        .max_by_key(NewView::view)
}

fn hear_new_view(rig: &mut Rig, new_view: NewView) -> Result<(), Offence> {
    let outcome = rig.hear(1, Message::NewView(new_view.clone()));
    assert_eq!(entered(rig) == Some(new_view), outcome.is_ok());
    outcome
}

fn justified(proposal: Proposal, new_view: NewView) -> Proposal {
    Proposal {
        justification: Some(new_view),
        ..proposal
    }
}

#[test]
fn the_first_views_time_starts_with_the_sixth_vote() {
    let mut rig = Rig::voting();
    rig.hear_votes(1..=4);
    rig.wait(4 * VIEW);
    rig.hear_votes(5..=5);
    rig.assert_after(VIEW, |rig| rig.has_asked_for_view(1));
    rig.wait(RESEND - INSTANT);
    assert!(count!(rig.sent(1), Message::ViewChange(_)) <= 2);
    rig.forget();
    rig.wait(RESEND);
    assert_eq!(
        count!(rig.sent(1), Message::ViewChange(_)),
        1,
        "it is repeated"
    );
}

#[test]
fn views_double_from_the_fifth_and_end_at_four_times_the_first() {
    for (view, wait) in [
        (1, 2000),
        (3, 2000),
        (4, 5000),
        (9, 5000),
        (10, 7500),
        (15, 10_000),
        (1000, 10_000),
    ] {
        let mut rig = Rig::voting();
        let new_view = rig.new_view(view, None);
        hear_new_view(&mut rig, new_view).unwrap();
        rig.assert_after(millis(wait), |rig| rig.has_asked_for_view(view + 1));
    }
}

#[test]
fn it_joins_three_requests_and_not_two() {
    let mut rig = Rig::voting();
    rig.hear_requests(7..=8, u64::MAX);
    assert_eq!(count!(rig.sent(1), Message::ViewChange(_)), 0);
    rig.hear_requests(1..=1, 2);
    assert!(rig.has_asked_for_view(1));
    assert_eq!(count!(rig.sent(1), Message::ViewChange(_)), 1);
}

#[test]
fn it_enters_a_view_on_six_requests_for_that_view_and_not_five() {
    let mut rig = Rig::voting();
    rig.hear_requests(1..=4, 1);
    rig.hear_requests(5..=5, 2);
    // A seat's earlier request, heard late, doesn't take the place of its later one.
    rig.hear_requests(5..=5, 1);
    assert_eq!(entered(&rig), None);
    rig.hear_requests(6..=6, 1);
    assert_eq!(entered(&rig).unwrap().view(), View(1));
    assert_eq!(count!(rig.sent(rig.leader(1)), Message::NewView(_)), 1);
    assert_eq!(
        count!(
            rig.events(),
            Event::View {
                view: View(1),
                leader: Seat(4),
                ..
            }
        ),
        1
    );
    rig.forget();
    rig.wait(RESEND);
    assert_eq!(count!(rig.sent(8), Message::NewView(_)), 1);
    assert_eq!(count!(rig.sent(1), Message::ViewChange(_)), 0);
}

#[test]
fn it_never_goes_back_to_an_earlier_view_nor_starts_one_again() {
    let mut rig = Rig::voting();
    for view in [2, 2, 1] {
        rig.hear(1, Message::NewView(rig.new_view(view, None)))
            .unwrap();
    }
    assert_eq!(count!(rig.sent(rig.leader(2)), Message::NewView(_)), 1);
    rig.hear_good_proposal();
    assert_eq!(count!(rig.sent(1), Message::Claim(_)), 0);
}

#[test]
fn after_asking_for_a_view_it_neither_prepares_nor_commits_in_the_old_one() {
    let mut rig = Rig::voting();
    rig.hear_requests(6..=8, 1);
    let document = rig.hear_good_proposal().digest();
    rig.hear_claims(1..=6, PREPARE, document);
    assert_eq!([PREPARE, COMMIT].map(|topic| rig.said(topic)), [None; 2]);
}

#[test]
fn after_asking_for_a_view_a_leader_does_not_propose_in_the_old_one() {
    let mut rig = Rig::stopped(8, |_| {}).started();
    rig.wait_for_cut();
    rig.hear_requests(6..=8, 1);
    rig.hear_votes(1..=8);
    assert_eq!(rig.said(Topic::Proposal(View::FIRST)), None);
}

#[test]
fn its_request_reports_and_proves_what_it_committed_on() {
    let mut rig = Rig::voting();
    rig.hear_votes(1..=5);
    rig.hear_claims(1..=6, PREPARE, digest(1));
    rig.hear_requests(6..=8, 1);
    let change = find!(rig.sent(1), Message::ViewChange(change) => change);
    assert_eq!(
        change,
        Some(rig.view_change(0, 1, Some(&prepared(&rig, 0, digest(1)))))
    );
}

#[test]
fn a_new_leader_repeats_the_highest_prepared_document() {
    let mut rig = Rig::voting();
    assert_eq!(rig.leader(6), 0);
    rig.hear_votes(1..=8);
    for (seat, view) in [(1, 1), (2, 4), (3, 2)] {
        let change = rig.view_change(seat, 6, Some(&prepared(&rig, view, digest(seat.into()))));
        rig.hear(seat, Message::ViewChange(change)).unwrap();
    }
    rig.hear_requests(4..=5, 6);
    let proposal = find!(rig.sent(1), Message::Propose(proposal) => proposal).unwrap();
    assert_eq!(
        (proposal.signed.claim.subject, proposal.votes),
        (digest(2), vec![])
    );
    assert_eq!(proposal.justification, entered(&rig));
}

#[test]
fn a_seat_that_leads_twice_proposes_twice() {
    let mut rig = Rig::stopped(8, |_| {}).started();
    rig.wait_for_cut();
    rig.hear_votes(1..=8);
    rig.hear(1, Message::NewView(rig.new_view(1, None)))
        .unwrap();
    rig.forget();
    rig.wait(RESEND);
    assert_eq!(count!(rig.sent(1), Message::Propose(_)), 0);
    rig.hear_all_ready(9);
    rig.hear(1, Message::NewView(rig.new_view(9, None)))
        .unwrap();
    assert!(rig.said(Topic::Proposal(View(9))).is_some());
    assert!(rig.said(Topic::Prepare(View(9))).is_some());
}

#[test]
pub fn a_later_views_proposal_needs_that_views_certificate() {
    let mut rig = Rig::voting();
    let votes = rig.hear_votes(1..=6);
    let bare = rig.proposal(2, rig.merge(&votes).digest(), &votes);
    let [older, good] = [1, 2].map(|view| justified(bare.clone(), rig.new_view(view, None)));
    let mut short = good.clone();
    short.justification.as_mut().unwrap().requests.pop();
    assert_eq!(
        rig.hear_proposal(&bare),
        Err(Offence::ProposalNotJustified(View(2)))
    );
    assert_eq!(
        rig.hear_proposal(&older),
        Err(Offence::ProposalNotJustified(View(2)))
    );
    assert_eq!(
        rig.hear_proposal(&short),
        Err(EndorsementError::NoQuorum(6).into())
    );
    assert_eq!(entered(&rig), None);
    assert_eq!(rig.hear_proposal(&good), Ok(()));
    assert_eq!(
        rig.said(Topic::Prepare(View(2))),
        Some(bare.signed.claim.subject)
    );
}

#[test]
fn a_first_views_proposal_can_not_claim_a_lock() {
    let mut rig = Rig::voting();
    let lock = NewView {
        requests: Vec::new(),
        prepared: Some(prepared(&rig, 0, digest(1))),
    };
    let proposal = justified(rig.proposal(0, digest(1), &[]), lock);
    assert_eq!(
        rig.hear_proposal(&proposal),
        Err(Offence::ProposalLacksVotes(6))
    );
}

#[test]
fn another_certificate_for_the_view_that_it_is_in_does_not_restart_that_views_time() {
    let mut rig = Rig::voting();
    rig.hear_requests(3..=8, 1);
    rig.wait(RESEND);
    let votes = rig.hear_votes(1..=6);
    let proposal = rig.proposal(1, rig.merge(&votes).digest(), &votes);
    (rig.hear_proposal(&justified(proposal, rig.new_view(1, None)))).unwrap();
    assert!(rig.said(Topic::Prepare(View(1))).is_some());
    rig.assert_after(VIEW - GRACE - RESEND, |rig| rig.has_asked_for_view(2));
}

#[test]
pub fn a_leader_is_held_to_the_prepared_document() {
    for (repeats, names_votes) in [(false, true), (false, false), (true, true), (true, false)] {
        let mut rig = Rig::voting();
        let votes = rig.hear_votes(1..=7);
        let (locked, fresh) = (rig.merge(&votes[1..]), rig.merge(&votes));
        let proposal = justified(
            rig.proposal(
                1,
                if repeats { &locked } else { &fresh }.digest(),
                if names_votes { &votes } else { &[] },
            ),
            rig.new_view(1, Some(&prepared(&rig, 0, locked.digest()))),
        );
        let outcome = rig.hear_proposal(&proposal);
        if repeats && !names_votes {
            assert_eq!(outcome, Ok(()));
            assert_eq!(rig.fetched(1), [Item::Body(locked.digest())]);
            assert_eq!(rig.said(Topic::Prepare(View(1))), Some(locked.digest()));
        } else {
            assert_eq!(outcome, Err(Offence::ProposalIgnoresLock(locked.digest())));
            assert_eq!(rig.said(Topic::Prepare(View(1))), None);
        }
    }
}

#[test]
pub fn a_view_certificate_needs_six_requests() {
    let mut rig = Rig::voting();
    for (requests, outcome) in [
        (0, Err(Offence::EmptyViewCertificate)),
        (5, Err(EndorsementError::NoQuorum(6).into())),
        (6, Ok(())),
    ] {
        let mut new_view = rig.new_view(1, None);
        new_view.requests.truncate(requests);
        assert_eq!(hear_new_view(&mut rig, new_view), outcome);
    }
}

#[test]
pub fn a_view_certificates_requests_are_all_for_one_view() {
    let mut rig = Rig::voting();
    let mut mixed = rig.new_view(2, None);
    mixed.requests[5] = rig.view_change(6, 1, None).request;
    assert_eq!(
        hear_new_view(&mut rig, mixed),
        Err(Offence::MixedViews(View(2), View(1)))
    );
    assert!(
        Offence::MixedViews(View(2), View(1))
            .to_string()
            .ends_with("views 2 and 1")
    );
}

#[test]
pub fn a_request_reports_what_its_seat_signed_about_an_earlier_view_of_this_round() {
    let mut rig = Rig::voting();
    let good = rig.new_view(1, Some(&prepared(&rig, 0, digest(1))));
    let mut hidden = good.clone();
    (hidden.requests[0].prepared, hidden.prepared) = (None, None);
    let (mut other_round, mut other_topic) = (good.clone(), good.clone());
    let claim = good.requests[1].signed.claim;
    other_round.requests[1].signed.claim.period.0 -= 1;
    other_round.requests[1].signed = rig.sign(2, other_round.requests[1].signed.claim);
    other_topic.requests[1].signed = rig.sign(2, rig.claim(Topic::Prepare(View(1)), claim.subject));
    let own_view = rig.new_view(1, Some(&prepared(&rig, 1, digest(1))));
    for (bad, seat) in [
        (hidden, 1),
        (own_view, 1),
        (other_round, 2),
        (other_topic, 2),
    ] {
        assert_eq!(
            hear_new_view(&mut rig, bad),
            Err(Offence::RequestNotAsSigned(Seat(seat)))
        );
    }
    let mut alone = rig.view_change(7, 1, good.prepared.as_ref());
    (alone.request.prepared, alone.prepared) = (None, None);
    assert_eq!(
        rig.hear(7, Message::ViewChange(alone)),
        Err(Offence::RequestNotAsSigned(Seat(7)))
    );
    assert_eq!(hear_new_view(&mut rig, good), Ok(()));
}

#[test]
pub fn a_reported_prepare_certificate_must_come_with_the_report() {
    let mut rig = Rig::voting();
    let (low, high) = (prepared(&rig, 0, digest(1)), prepared(&rig, 1, digest(2)));
    let (change, mut good) = (
        rig.view_change(6, 2, Some(&high)),
        rig.new_view(2, Some(&low)),
    );
    (good.requests[5], good.prepared) = (change.request, Some(high));
    let refusal = Err(Offence::PrepareCertificateMissing);
    for prepared in [None, Some(low)] {
        let bad = ViewChange {
            prepared: prepared.clone(),
            ..change.clone()
        };
        assert_eq!(rig.hear(6, Message::ViewChange(bad)), refusal);
        assert_eq!(
            hear_new_view(
                &mut rig,
                NewView {
                    prepared,
                    ..good.clone()
                }
            ),
            refusal
        );
    }
    assert_eq!(rig.hear(6, Message::ViewChange(change)), Ok(()));
    assert_eq!(hear_new_view(&mut rig, good), Ok(()));
}

#[test]
pub fn only_six_prepares_of_this_round_are_a_prepare_certificate() {
    let mut rig = Rig::voting();
    let (good, mut earlier) = (rig.claim(PREPARE, digest(1)), rig.claim(PREPARE, digest(1)));
    earlier.period.0 -= 1;
    for (seats, claim, outcome) in [
        (
            1..=6,
            rig.claim(COMMIT, digest(1)),
            Err(Offence::NotAPrepareCertificate),
        ),
        (1..=6, earlier, Err(Offence::NotAPrepareCertificate)),
        (1..=5, good, Err(EndorsementError::NoQuorum(6).into())),
        (1..=6, good, Ok(())),
    ] {
        let change = rig.view_change(1, 1, Some(&rig.quorum(seats, claim)));
        assert_eq!(rig.hear(1, Message::ViewChange(change)), outcome);
    }
}

/// It has prepared in the first view, and its time is up. No peer's is.
fn impatient() -> (Rig, Digest, Message) {
    let mut rig = Rig::voting();
    rig.script(1..=8, |peer| peer.grows_impatient = false);
    let document = rig.hear_good_proposal().digest();
    rig.assert_after(2 * VIEW - GRACE / 2, |rig| {
        count!(rig.sent(1), Message::Impatient(_)) > 0
    });
    rig.wait(GRACE);
    let word = find!(rig.sent(1), word @ Message::Impatient(_) => word).unwrap();
    (rig, document, word)
}

#[test]
fn it_stays_in_a_view_with_a_proposal_until_the_time_of_six_is_up() {
    let (mut rig, _, word) = impatient();
    (1..=3).for_each(|seat| rig.hear(seat, word.clone()).unwrap());
    rig.hear_requests(4..=4, 1);
    assert!(!rig.has_asked_for_view(1));
    rig.forget();
    rig.wait(RESEND);
    assert!(rig.sent(1).contains(&word));
    rig.hear(5, word).unwrap();
    assert!(rig.has_asked_for_view(1));
}

#[test]
fn it_still_commits_there_when_a_slow_peers_prepare_comes() {
    let (mut rig, document, word) = impatient();
    (1..=4).for_each(|seat| rig.hear(seat, word.clone()).unwrap());
    rig.hear_claims(1..=5, PREPARE, document);
    assert_eq!(rig.said(COMMIT), Some(document));
}

#[test]
fn one_without_six_votes_keeps_three_peers_waiting_for_a_second_at_most() {
    let (.., word) = impatient();
    let mut rig = Rig::voting();
    (1..=2).for_each(|seat| rig.hear(seat, word.clone()).unwrap());
    rig.wait(2 * VIEW);
    rig.hear(3, word).unwrap();
    rig.assert_after(RESEND, |rig| rig.has_asked_for_view(1));
}

#[test]
fn it_waits_for_peers_that_say_nothing_for_one_more_view_at_most() {
    let (mut rig, ..) = impatient();
    rig.assert_after(VIEW - GRACE / 2, |rig| rig.has_asked_for_view(1));
}

#[test]
fn a_views_six_requests_go_to_its_leader_at_once_and_then_to_those_who_have_not_asked() {
    let mut rig = Rig::voting();
    rig.hear_requests(1..=5, 1);
    let has_them = |rig: &Rig, seat| count!(rig.sent(seat), Message::NewView(_)) > 0;
    let told = |rig: &Rig| Vec::from_iter((1..=8).filter(|seat| has_them(rig, *seat)));
    assert_eq!(told(&rig), [rig.leader(1)]);
    rig.wait(RESEND);
    assert_eq!(told(&rig), [rig.leader(1), 6, 7, 8]);
    rig.wait(VIEW + RESEND);
    assert!(has_them(&rig, 1));
}
