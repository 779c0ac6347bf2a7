//! A key that has expired, or that a document has revoked, gives its holder no say.

use lanternway_format::{
    Document, EndorsementError, Handover, Height, KeyCertificate, Period, Receipt, ReceiptError,
    Seat, Signer, Stamp, Timestamp, UnverifiedDocument, VerifyError,
};
use lanternway_protocol::{
    Claim, Input, Message, Offence, Signed, StoragePlace, Topic, View, message::Item,
};

use crate::rig::*;

/// A seat's key, certified for this period and those before it.
pub fn key_until(rig: &Rig, seat: u8, last: u64) -> Signer {
    let signer = rig.net.signers[usize::from(seat)].clone();
    let span = Timestamp(0)..rig.schedule().valid_until(Period(last));
    let identity = &rig.net.identities[usize::from(seat)];
    let certificate = KeyCertificate::issue(identity, signer.key.public(), 1, 0, span);
    Signer {
        certificate,
        ..signer
    }
}

/// Seat 1 passes on a confirmation or a release, which is dated in its key's last period.
fn hear_dated(
    rig: &mut Rig,
    topic: Topic,
    handover: &Handover,
    seat: u8,
    last: u64,
) -> Result<(), Offence> {
    let claim = Claim {
        period: Period(last),
        ..rig.claim(topic, handover.digest())
    };
    let signed = vec![rig.sign_with(&key_until(rig, seat, last), seat, claim)];
    let (confirmations, releases) = if topic == Topic::Release {
        (vec![], signed)
    } else {
        (signed, vec![])
    };
    let handover = handover.clone();
    rig.hear(
        1,
        Message::Handover {
            handover,
            confirmations,
            releases,
        },
    )
}

/// The claims on a hand-over that it last passed on.
fn passed_on(rig: &Rig) -> Vec<Signed> {
    find!(rig.sent(1).into_iter().rev(), Message::Handover { confirmations, releases, .. } => [confirmations, releases].concat()).unwrap_or_default()
}

fn expired(seat: u8) -> Result<(), Offence> {
    let (name, period) = (name(seat), Period(START));
    Err(EndorsementError::Expired { name, period }.into())
}

#[test]
fn two_liars_and_an_expired_key_cannot_bring_back_a_replaced_handover() {
    let mut rig = Rig::new();
    let [replaced, wanted] =
        [(1_000_000, 1), (START + 9, 2)].map(|(from, rank)| rig.handover(from, rank));
    rig.give(Input::Handover(wanted)).unwrap();
    for (seat, last, outcome) in [
        (1, START, Ok(())),
        (2, START, Ok(())),
        (3, START - 1, expired(3)),
    ] {
        assert_eq!(
            hear_dated(
                &mut rig,
                Topic::Confirmation,
                &replaced.handover,
                seat,
                last
            ),
            outcome
        );
    }
    assert_eq!(passed_on(&rig), []);
}

#[test]
fn without_a_document_its_clock_tells_that_a_key_has_expired() {
    let mut rig = Rig::new();
    let handover = rig.handover(START + 9, 0).handover;
    rig.newest = None;
    rig.restart();
    let outcomes = [START - 1, START]
        .map(|last| hear_dated(&mut rig, Topic::Confirmation, &handover, 3, last));
    assert_eq!(outcomes, [expired(3), Ok(())]);
}

/// Whether it commits once itself and seats 2 to 6 have voted. It commits once seat 1 has voted too.
fn counts_the_vote_of_seat_6(mut rig: Rig) -> bool {
    rig.wait_for_cut();
    rig.hear_votes(2..=6);
    rig.hear_claims(1..=6, PREPARE, digest(1));
    let counts = rig.said(COMMIT).is_some();
    rig.hear_votes(1..=1);
    assert!(rig.said(COMMIT).is_some());
    counts
}

#[test]
fn a_key_whose_revocation_it_holds_does_not_show_that_it_has_missed_no_document() {
    assert!(counts_the_vote_of_seat_6(Rig::new()));
    let mut rig = Rig::new();
    let (identity, certificate) = (rig.identity(6), rig.revoking_key(6, 2).certificate);
    rig.give(Input::Revocation {
        identity,
        certificate,
    })
    .unwrap();
    assert!(!counts_the_vote_of_seat_6(rig));
}

/// Seats 1 to 4 answer its pings, and seat 5 last did more than a period ago. Six have voted and prepared.
fn prepared_with_four_answers() -> Rig {
    let mut rig = Rig::new();
    rig.script(5..=8, |peer| peer.tells_time = false);
    rig.wait_for_cut();
    rig.wait_for_cut();
    rig.hear_votes(1..=6);
    rig.hear_claims(1..=6, PREPARE, digest(1));
    assert_eq!((rig.has_voted(), rig.said(COMMIT)), (true, None));
    rig
}

#[test]
fn it_commits_only_once_five_peers_have_answered_their_own_pings_within_a_period() {
    let mut rig = prepared_with_four_answers();
    let anothers = rig.pings_to(1).pop().unwrap();
    rig.hear(5, rig.pong(5, anothers)).unwrap();
    assert_eq!(rig.said(COMMIT), None);
    rig.script([5], |peer| peer.tells_time = true);
    rig.wait(RESEND);
    assert_eq!(rig.said(COMMIT), Some(digest(1)));
}

#[test]
fn a_peer_that_answers_with_a_newer_document_is_not_one_of_those_five() {
    for (ahead, counts) in [(0, true), (1, false)] {
        let mut rig = prepared_with_four_answers();
        let mut pong = rig.pong(5, rig.pings_to(5).pop().unwrap());
        if let Message::Pong { newest, .. } = &mut pong {
            newest.insert(rig.newest().id()).period.0 += ahead;
        }
        rig.hear(5, pong).unwrap();
        assert_eq!(rig.said(COMMIT).is_some(), counts);
    }
}

#[test]
fn it_remembers_a_revocation_though_its_disk_comes_back_without_the_document() {
    let mut rig = Rig::new();
    let backup = rig.newest.clone();
    rig.publish_revocation(6);
    rig.newest = backup;
    rig.restart_without(&[StoragePlace::Disk, StoragePlace::Journal]);
    let handover = rig.handover(START + 9, 0).handover;
    assert_eq!(
        hear_dated(&mut rig, Topic::Confirmation, &handover, 6, START + 9),
        Err(EndorsementError::Revoked(name(6)).into())
    );
    assert!(!counts_the_vote_of_seat_6(rig));
}

#[test]
fn six_expired_keys_cannot_make_an_authority_without_a_document_refuse_the_true_ones() {
    for (is_certified_by_another, is_former) in [(false, false), (true, false), (false, true)] {
        let mut rig = Rig::new();
        let newest = rig.newest.take().unwrap();
        rig.restart();
        let mut net = rig.net.clone();
        net.signers = Vec::from_iter((0..9).map(|seat| key_until(&rig, seat, 5)));
        let mut body = net.body(Period(5), None, Vec::new());
        body.height = Height(5);
        for record in &mut body.keys[6..] {
            (record.revoked_below, record.revoked_since) = (9, Height(1));
            if is_certified_by_another {
                record.certificate = rig.revoking_key(0, 9).certificate;
            }
        }
        if is_former {
            let record = body.keys[6];
            body.former_keys.insert(rig.identity(6), record);
            body.keys.truncate(6);
        }
        assert_eq!(
            rig.give(Input::Document(net.sign_by(body, 0..6))),
            Err(VerifyError::InventedRevocation(Seat(6)).into())
        );
        let signed = newest.with_signatures(newest.signatures()[3..].to_vec());
        rig.give(Input::Document(signed)).unwrap();
        assert_eq!(rig.newest().id(), newest.id());
    }
}

#[test]
fn an_expired_key_releases_nothing() {
    let mut rig = Rig::new();
    let handover = rig.handover(START - 5, 0).handover;
    for seat in 1..=5 {
        hear_dated(&mut rig, Topic::Confirmation, &handover, seat, START).unwrap();
    }
    let outcomes =
        [START - 1, START].map(|last| hear_dated(&mut rig, Topic::Release, &handover, 6, last));
    assert_eq!(outcomes, [expired(6), Ok(())]);
}

#[test]
fn it_confirms_and_releases_again_when_the_key_that_did_expires() {
    let mut rig = Rig::new();
    rig.start_as(key_until(&rig, 0, START + 1)).unwrap();
    let handover = rig.handover(START + 1, 0).handover;
    for seat in 1..=5 {
        hear_dated(&mut rig, Topic::Confirmation, &handover, seat, START + 9).unwrap();
    }
    let mut next = rig.net.signers[0].clone();
    let span = rig.schedule().valid_after(Period(START + 2))..Timestamp(u64::MAX);
    next.certificate = KeyCertificate::issue(&rig.net.identities[0], next.key.public(), 2, 0, span);
    rig.give(Input::NewKey(next)).unwrap();
    for serial in [1, 2] {
        rig.pass(1);
        rig.wait(PING);
        let own = passed_on(&rig)
            .into_iter()
            .filter(|signed| signed.seat() == Seat(0));
        let serials: Vec<_> = own
            .map(|signed| signed.endorsement.certificate.serial)
            .collect();
        assert_eq!(serials, [serial; 2]);
    }
}

#[test]
fn a_stamp_dated_more_than_six_periods_before_its_batch_is_in_no_receipt() {
    for (early, counts) in [(6, true), (7, false)] {
        let mut rig = Rig::new();
        rig.script(5..=8, |peer| peer.stamps = false);
        let relay = rig.relay(1);
        let ticket = rig.post([&relay])[0];
        rig.wait(millis(20));
        let certificate = find!(rig.sent(1), Message::Hold(certificate) => certificate).unwrap();
        let (id, from) = (id_of(&certificate), Period(START + 1 - early));
        let stamp = |seat: u8| {
            let statement = Stamp::statement(&rig.net.network, id, from);
            let endorsement = key_until(&rig, seat, from.0).endorse(Seat(seat), &statement);
            Stamp { from, endorsement }
        };
        let receipt = Receipt {
            batch: certificate.batch.header,
            mask: 1,
            stamps: (0..6).map(stamp).collect(),
        };
        let verdict = if counts {
            Ok(from)
        } else {
            Err(ReceiptError::EarlyStamp(from))
        };
        assert_eq!(receipt.verify(&rig.trust, relay.digest()), verdict);

        let (selection, stamp) = (id, receipt.stamps[5]);
        rig.hear(1, Message::Stamp { selection, stamp }).unwrap();
        assert_eq!(rig.world.replies.contains_key(&ticket), counts);
    }
}

/// Here the network has missed a thousand periods, so its heights are far below its periods.
#[test]
fn a_batch_is_stamped_for_six_periods_and_proves_an_upload_until_the_parent_is_twelve_later() {
    let parent = START + 1000;
    for (period, is_stamped, is_merged) in [
        (parent - 5, true, true),
        (parent - 6, false, true),
        (parent - 12, false, true),
        (parent - 13, false, false),
    ] {
        let mut rig = Rig::stopped(parent, |body| body.height = Height(START)).started();
        let mut batch = rig.batch(&[rig.relay(1)]);
        batch.header.period = Period(period);
        let certificate = rig.certify(batch);
        assert_eq!(rig.hold(&certificate).unwrap().is_some(), is_stamped);
        rig.wait_for_cut();
        let naming = |seat| rig.vote(seat, |vote| vote.uploads = vec![upload_of(&certificate)]);
        let mut evidence = rig.evidence(&Vec::from_iter((1..=6).map(naming)));
        evidence.certificates.push(certificate);
        let merged = evidence.recompute(&rig.trust, rig.newest.as_deref());
        assert_eq!(merged.is_ok(), is_merged);
    }
}

#[test]
fn a_stamped_upload_outlasts_an_outage_of_any_length() {
    let mut rig = Rig::new();
    let certificate = rig.certificate(rig.relay(1));
    rig.hold(&certificate).unwrap();
    rig.stop_for(1000 * PERIOD);
    rig.restart();
    rig.wait_for_cut();
    assert_eq!(rig.opened_vote().uploads, [upload_of(&certificate)]);
}

/// An authority that has voted in the round after next, and the document between, which it has yet
/// to see. That revokes the key of seat 6.
fn one_document_behind(period: u64) -> (Rig, Document) {
    let mut rig = Rig::stopped(period - 2, |_| {}).started();
    let mut body = rig.child(Period(period - 1));
    (body.keys[6].revoked_below, body.keys[6].revoked_since) = (2, body.height);
    body.keys[6].certificate = rig.revoking_key(6, 2).certificate;
    let unseen = rig.trust.verify(rig.net.sign_by(body, 0..6)).unwrap();
    rig.wait_for_cut();
    rig.wait_for_cut();
    (rig, unseen)
}

#[test]
fn a_leader_proposes_no_vote_by_a_key_that_its_parent_revokes_even_if_it_saw_the_vote_first() {
    let (mut rig, unseen) = one_document_behind(27);
    assert_eq!(rig.leader(0), 0);
    for seat in 1..=6 {
        rig.hear_vote(&rig.vote_on(Some(&unseen), seat, |_| {}));
    }
    rig.give(Input::Document(UnverifiedDocument::clone(&unseen)))
        .unwrap();
    rig.hear_all_ready(0);
    rig.wait(GRACE);
    let proposal = find!(rig.sent(1), Message::Propose(proposal) => proposal).unwrap();
    let voters: Vec<_> = proposal.votes.iter().map(|vote| vote.seat().0).collect();
    assert_eq!(voters, [0, 1, 2, 3, 4, 5]);
}

/// An authority that has voted in round 23, and the two documents before, which it has yet to see.
/// The first revokes the key of seat 6, and the second makes that final.
fn two_documents_behind() -> (Rig, Document) {
    let (mut rig, revoking) = one_document_behind(22);
    let own = rig.newest.replace(revoking);
    let unseen = rig.net.sign_by(rig.child(Period(22)), 0..6);
    rig.newest = own;
    rig.wait_until(rig.schedule().cut(Period(23)));
    let unseen = rig.trust.verify(unseen).unwrap();
    (rig, unseen)
}

fn catch_up(rig: &mut Rig, document: &Document) {
    rig.give(Input::Document(UnverifiedDocument::clone(document)))
        .unwrap();
    rig.forget();
}

#[test]
fn two_documents_behind_it_commits_on_no_prepares_that_its_peers_would_refuse() {
    let (mut rig, unseen) = two_documents_behind();
    // The liars vote on its own parent, to make it look current.
    rig.hear_votes(6..=7);
    for seat in 1..=5 {
        rig.hear_vote(&rig.vote_on(Some(&unseen), seat, |_| {}));
    }
    rig.hear_claims(1..=6, PREPARE, digest(1));
    assert_eq!(rig.said(COMMIT), None);
    catch_up(&mut rig, &unseen);
    rig.hear_claims(7..=7, PREPARE, digest(1));
    rig.hear_requests(1..=3, 1);
    let change = find!(rig.sent(1), Message::ViewChange(change) => change).unwrap();
    assert!(change.prepared.unwrap().check(&rig.trust).is_ok());
}

#[test]
fn a_decision_that_its_peers_would_refuse_does_not_take_it_out_of_the_round() {
    for restarts in [false, true] {
        let (mut rig, unseen) = two_documents_behind();
        rig.hear(6, rig.decided(digest(1))).unwrap();
        catch_up(&mut rig, &unseen);
        if restarts {
            rig.restart();
        }
        rig.hear_requests(1..=3, 1);
        rig.wait(RESEND);
        assert!(rig.has_asked_for_view(1));
        assert_eq!(count!(rig.sent(1), Message::Decided(_)), 0);
    }
}

#[test]
fn a_view_entered_on_requests_that_its_peers_would_refuse_is_asked_for_and_led_anew() {
    let (mut rig, unseen) = two_documents_behind();
    assert_eq!(rig.leader(4), 0);
    rig.hear(6, Message::NewView(rig.new_view(4, None)))
        .unwrap();
    catch_up(&mut rig, &unseen);
    rig.hear_votes(1..=5);
    rig.wait(RESEND);
    assert_eq!(
        count!(rig.sent(1), Message::NewView(_) | Message::Propose(_)),
        0
    );
    rig.hear_requests(1..=5, 4);
    let proposal = find!(rig.sent(1), Message::Propose(proposal) => proposal).unwrap();
    let requests = proposal.justification.unwrap().requests;
    let seats = Vec::from_iter(requests.iter().map(|request| request.signed.seat().0));
    assert_eq!(seats, [0, 1, 2, 3, 4, 5]);
}

#[test]
fn a_prepare_or_a_request_stops_counting_when_it_learns_that_the_key_is_revoked() {
    let (mut rig, unseen) = one_document_behind(22);
    rig.hear_claims(2..=6, PREPARE, digest(1));
    rig.hear_requests(5..=6, 1);
    rig.give(Input::Document(UnverifiedDocument::clone(&unseen)))
        .unwrap();
    rig.hear_votes(1..=5);
    rig.hear_claims(1..=1, PREPARE, digest(1));
    rig.hear_requests(4..=4, 1);
    assert_eq!((rig.said(COMMIT), rig.has_asked_for_view(1)), (None, false));
    rig.hear_claims(7..=7, PREPARE, digest(1));
    rig.hear_requests(3..=3, 1);
    assert_eq!(
        (rig.said(COMMIT), rig.has_asked_for_view(1)),
        (Some(digest(1)), true)
    );
}

#[test]
fn a_follower_merges_no_vote_by_a_key_that_its_parent_revokes_even_if_that_is_shown_unsigned() {
    for (last, is_merged) in [(7, true), (6, false)] {
        let (mut rig, unseen) = one_document_behind(22);
        let votes = [1, 2, 3, 4, 5, last].map(|seat| rig.vote_on(Some(&unseen), seat, |_| {}));
        votes.iter().for_each(|vote| rig.hear_vote(vote));
        let merged = rig.evidence(&votes).recompute(&rig.trust, Some(&unseen));
        let digest = merged.unwrap().document.digest();
        rig.hear_proposal(&rig.proposal(0, digest, &votes)).unwrap();
        rig.wait(GRACE);
        let asked = |seat: &u8| rig.fetched(*seat).contains(&Item::Body(unseen.digest()));
        let source = (1..9).find(asked).unwrap();
        rig.hear(source, body_message(&unseen.with_signatures(Vec::new())))
            .unwrap();
        assert_eq!(rig.said(Topic::Prepare(View::FIRST)).is_some(), is_merged);
    }
}

#[test]
fn a_revocation_takes_away_no_other_seats_request_and_no_vote_by_the_key_that_made_it() {
    let (mut rig, unseen) = one_document_behind(22);
    rig.hear_requests(4..=5, 1);
    rig.give(Input::Document(UnverifiedDocument::clone(&unseen)))
        .unwrap();
    rig.hear_requests(3..=3, 1);
    assert!(rig.has_asked_for_view(1));
    rig.net.signers[6] = rig.revoking_key(6, 2);
    rig.hear_votes(6..=6);
    assert!(crate::votes::has_opened(&rig, 6));
}
