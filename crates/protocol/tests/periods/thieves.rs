//! A key that is finally revoked, among authorities that haven't heard so.

use std::time::Duration;

use lanternway_format::{Digest, Document, Epoch, Period, Seat, UnverifiedDocument, testing};
use lanternway_protocol::{Claim, Input, Message, Signed, Topic, View, message::Proposal};
use lanternway_world::Check;

use crate::{
    check::{Fault, Faults, judge},
    play::*,
    script::*,
    story::{PERIOD, Story},
};

/// Seats 4 to 6 are cut off. Five documents in a row revoke seat 0's first key, and only then do two seats begin
/// to lie. They and the thief make documents with the three.
fn revoked_key_among_three(thief: &str) -> String {
    format!(
        "1 -20000 cut 456; 1 -20000 first 0123; 1 -20000 revoke 0
        6 -20000 second 456; 6 -20000 forget AB; 6 -20000 steal {thief}
        7 -20000 first -; 8 -20000 heal -"
    )
}

/// The thief has the key, and all that the liars can pass on.
#[test]
#[ignore = "long"]
fn a_finally_revoked_key_makes_no_second_document() {
    assert_free_of(&[Fault::TwoDocuments], &revoked_key_among_three("s 1"));
}

#[test]
fn a_finally_revoked_key_does_not_stop_publication() {
    assert_free_of(&[Fault::Stopped], &revoked_key_among_three("s 1"));
}

#[test]
fn a_finally_revoked_key_makes_no_receipt_with_three_that_are_cut_off() {
    let script = "start 22; 1 -20000 cut 256; 1 -20000 first 0134xy; 1 -20000 revoke 01
        5 -20000 second 256; 5 -20000 lurk st; 5 -6365 upload 5 10; 6 914 heal -";
    assert_free_of(&[Fault::Receipt], script);
}

// A proven limit, as are the other two with such a thief: nothing tells the three that this is not the key's owner.
#[test]
#[should_panic(expected = "TwoDocuments")]
#[ignore = "long"]
fn a_thief_at_its_victims_address_makes_no_second_document() {
    assert_free_of(&[Fault::TwoDocuments], &revoked_key_among_three("s"));
}

#[test]
#[should_panic(expected = "Stopped")] // The others refuse the thief's chain, until operators void it.
fn a_thief_at_its_victims_address_does_not_stop_publication() {
    assert_free_of(&[Fault::Stopped], &revoked_key_among_three("s"));
}

/// Seat 4 knows that it is lost. Its answers to pings must not show the three that they have missed nothing.
#[test]
#[ignore = "long"]
fn two_thieves_beside_an_old_disk_undo_no_final_document() {
    let script = "start 23; 1 -20000 cut 356; 1 -20000 first 0124xy; 1 -20000 revoke 01; 5 -20000 second 356;
        5 -20000 lurk st; 5 0 alone 012; 5 0 first -; 5 document old-disk 4 5; 6 29234 heal -";
    assert_free_of(&[Fault::FinalUndone], script);
}

/// Seat 4 goes back before it meets the three that are cut off, and the liars help it to catch up.
fn two_thieves_undo_nothing_after(loss: &str) {
    let script = format!(
        "start 23; 2 -20000 cut 356; 2 -20000 first 0124xy; 2 -20000 revoke 01; 6 -20000 second 356; 6 -20000 lurk st;
        6 -9000 {loss} 4 5; 6 -9000 alone 012; 6 -9000 first -; 6 -8000 second 3456; 8 29234 heal -"
    );
    assert_free_of(&[Fault::FinalUndone], &script);
}

/// A known issue: a snapshot that no peer exposes makes a third faulty seat.
#[test]
#[should_panic(expected = "FinalUndone")]
fn two_thieves_beside_a_snapshot_undo_no_final_document() {
    two_thieves_undo_nothing_after("snapshot");
}

/// A known issue: it takes no thief. The two liars and the one that forgot are all that two quorums share.
#[test]
#[should_panic(expected = "FinalUndone")]
fn a_snapshot_beside_two_liars_undoes_no_final_document() {
    let script =
        "start 23; 2 -20000 cut 356; 2 -20000 first 0124; 6 -9000 snapshot 4 5; 6 -9000 alone 012;
        6 -9000 first -; 6 -8000 second 3456; 8 29234 heal -";
    assert_free_of(&[Fault::FinalUndone], script);
}

#[test]
fn control_two_thieves_undo_none_if_the_key_folder_stays() {
    two_thieves_undo_nothing_after("old-disk");
}

/// Seat 4 holds their proposal while it is lost, and is ready as soon as it has the revocations.
#[test]
fn one_that_learns_of_two_thieves_prepares_nothing_that_they_got_prepared() {
    let script = "start 23; 1 -20000 cut 356; 1 -20000 first 0124xy; 1 -20000 revoke 01; 5 -20000 second 356;
        5 -20000 lurk st; 5 0 alone 012; 5 0 first -; 5 1 old-disk 4 5; 5 2 second 3456; 7 29234 heal -";
    assert_free_of(&[Fault::FinalUndone, Fault::Stopped], script);
}

/// The manual's steps for two chains. Returns what goes wrong once the periods from this one on are void.
fn after_voiding(mut story: Story, first: Period) -> Faults {
    assert!(judge(&mut story).contains_key(&Fault::Stopped));
    let last = story.checker.documents.newest().unwrap().period();
    story.declare_void(first, last);
    story.breaches.clear();
    for host in FOUNDERS.iter() {
        story.stop(host);
        (story.hosts[host].documents).retain(|it| it.period() < first);
    }
    story.play_until(story.time() + PERIOD / 2);
    story.make(one_move("heal -"));
    let faults = judge(&mut story);
    let newest = story.hosts[4].newest().unwrap();
    assert!(newest.body().revocations().any(|it| it.seat == Seat(0)));
    faults
}

#[test]
#[ignore = "long"]
fn they_publish_again_once_that_thiefs_periods_are_void() {
    let story = after_excusing(Check::ALL, &revoked_key_among_three("s"));
    assert_eq!(after_voiding(story, Period(25)), Faults::new());
}

/// Another operator publishes the revocation, and seat 0 gets its new key only after the heal.
#[test]
#[ignore = "long"]
fn that_thief_does_neither_if_its_victim_stays_out_until_six_others_have_the_revocation() {
    let script = revoked_key_among_three("s").replace("revoke 0", "report 1 0");
    assert_free_of(&[Fault::TwoDocuments, Fault::Stopped], &script);
}

#[test]
fn three_that_are_cut_off_make_no_second_document_once_one_is_given_the_revocation() {
    let script = revoked_key_among_three("s; 6 -20000 report 4 0");
    assert_free_of(&[Fault::TwoDocuments, Fault::Stopped], &script);
}

#[test]
fn control_the_liars_without_that_key_do_neither() {
    let faults = [Fault::TwoDocuments, Fault::Stopped];
    assert_free_of(&faults, &revoked_key_among_three("-"));
}

/// All have seen seat 0's first key revoked. Seat 3 stamps an upload with seats 0 to 2, which are then cut off. It loses
/// its disk, and the liars and the thief answer its catch-up before the others give it a document.
#[test]
fn a_thief_is_not_one_of_the_six_peers_that_a_lost_disk_needs() {
    let script = "1 -20000 revoke 0; 4 20000 cut 456; 4 20000 first 0123; 4 21000 upload 3 9
        4 25000 cut 012; 4 25000 first -; 4 25000 second 3456; 4 25000 forget AB; 4 25000 steal s 1
        4 25000 wipe 3; 7 0 heal -";
    assert_free_of(&[Fault::Receipt], script);
}

/// Seats 4 and 5 are cut off, while five documents revoke the first keys of seats 0 and 1. Then the liars and
/// these keys show those two a proposal that is no merge, and vouch for it. It revokes all keys of seats 2, 3 and 6.
///
/// The liars and these thieves answer pings meanwhile. Returns the document, if the two sign it.
fn invented_document(stolen: &[u8], thieves: &str) -> (Story, Option<UnverifiedDocument>) {
    let mut story = after(&format!(
        "start 19; 1 -20000 cut 45; 1 -20000 first 01236; 1 -20000 revoke 01; 6 -20000 first -
        6 -20000 second 45; 6 -20000 hide 45 63; 6 -20000 forget AB; 6 -20000 steal {thieves}"
    ));
    story.tap = Some(Vec::new());
    story.play_until(story.cut(6) + Duration::from_secs(1));
    let (net, period, parent) = (story.net.clone(), Period(25), Period(19));
    let mut body = net.body(period, story.hosts[0].newest(), vec![testing::entry(666)]);
    (body.keys.iter_mut())
        .filter(|it| [2, 3, 6].contains(&it.seat.0))
        .for_each(|it| {
            (it.revoked_below, it.revoked_since) = (u32::MAX, body.height);
        });
    let document = UnverifiedDocument::new(body, Vec::new());
    let digest = document.digest();
    let by_all = |topic, subject| {
        let claim = Claim {
            topic,
            epoch: Epoch(0),
            period,
            subject,
        };
        let sign =
            |seat: &u8| claim.sign(&net.network, &net.signers[usize::from(*seat)], Seat(*seat));
        Vec::from_iter(stolen.iter().chain(&[7, 8]).map(sign))
    };
    let with_honest = |story: &Story, mut all: Vec<Signed>| {
        let topic = all[0].claim.topic;
        let said = story.tap.iter().flatten().filter_map(|it| match it {
            Message::Vote(vote) => Some(vote.signed),
            Message::Claim(signed) => Some(*signed),
            _ => None,
        });
        all.extend(said.filter(|it| {
            (it.claim.topic, it.claim.period) == (topic, period) && [4, 5].contains(&it.seat().0)
        }));
        all.sort_by_key(Signed::seat);
        all.dedup();
        all
    };
    let proposal = Proposal {
        signed: by_all(Topic::Proposal(View::FIRST), digest)[stolen.len()],
        votes: with_honest(&story, by_all(Topic::Vote { parent }, Digest::default())),
        justification: None,
    };
    for host in [4, 5] {
        tell(&mut story, host, Message::Propose(proposal.clone()));
    }
    for (topic, subject) in [
        (
            Topic::Vouch(View::FIRST),
            Digest::of_value(&(digest, parent, 4_u64 << 20)),
        ),
        (Topic::Prepare(View::FIRST), digest),
        (Topic::Commit(View::FIRST), digest),
    ] {
        for signed in by_all(topic, subject) {
            for host in [4, 5] {
                tell(&mut story, host, Message::Claim(signed));
            }
        }
        story.play_until(story.time() + Duration::from_millis(200));
    }
    let signatures = with_honest(&story, by_all(Topic::Document, digest));
    let signatures = Vec::from_iter(signatures.iter().map(|it| it.endorsement));
    let is_signed = signatures.len() >= 6;
    (
        story,
        is_signed.then(|| document.with_signatures(signatures)),
    )
}

fn assert_nothing_is_invented(thieves: &str) {
    let (story, document) = invented_document(&[0, 1], thieves);
    let taken = document.map(|it| story.net.trust().verify(it).map(|it| it.period()));
    assert_eq!(taken, None, "what a new client makes of it");
}

#[test]
fn two_finally_revoked_keys_get_no_honest_signature_on_an_invented_document() {
    assert_nothing_is_invented("st 1");
}

#[test]
#[should_panic(expected = "what a new client makes of it")] // Four false vouches.
fn two_thieves_at_their_victims_addresses_get_no_honest_signature_on_an_invented_document() {
    assert_nothing_is_invented("st");
}

#[test]
fn control_one_such_key_gets_none() {
    assert!(invented_document(&[0], "st").1.is_none());
}

/// It passes today. It fails under a rule that asks for only four signatures by keys not known to be revoked.
#[test]
fn control_those_who_know_of_the_revocations_refuse_that_document() {
    let (mut story, document) = invented_document(&[0, 1], "st");
    let document = document.unwrap();
    let mut client = story.net.trust();
    client.learn(story.hosts[2].newest().unwrap());
    let client_takes = client.verify(document.clone()).is_ok();
    (FOUNDERS.iter()).for_each(|host| story.give(host, Input::Document(document.clone())));
    let is_it = |it: &Document| it.digest() == document.digest();
    let informed = [0, 1, 2, 3, 6].map(|host| story.hosts[host].newest().is_some_and(is_it));
    story.make(one_move("heal -"));
    let afterwards = judge(&mut story);
    assert_eq!(
        (client_takes, informed),
        (false, [false; 5]),
        "{afterwards:#?}"
    );
}

/// Seat 0 has voted when its key is revoked, and gets the next as it becomes one of six.
#[test]
fn one_of_the_last_six_that_revokes_its_key_after_its_vote_costs_no_period() {
    let script = "start 23; 1 0 alone 012; 1 0 first -; 2 0 report 0; 3 4355 heal 4";
    assert_free_of(&[Fault::RoundLost], script);
}
