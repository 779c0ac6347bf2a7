//! A long vote travels as places in the roll of what its author has stamped.

use lanternway_format::{Digest, Height, Period};
use lanternway_protocol::{
    Event, Message,
    message::{Brief, Difference, Item, SignedVote},
};

use crate::{rig::*, votes::has_opened};

/// An authority that has stamped this many new relays, the last of them at the cut, and then voted.
fn having_stamped(count: u32) -> Rig {
    let mut rig = Rig::new();
    let relays = rig.relays(0..count);
    let (last, others) = relays.split_last().unwrap();
    for some in others.chunks(64) {
        rig.hold(&rig.certify(rig.batch(some))).unwrap();
    }
    rig.wait_until(rig.next_cut() - INSTANT);
    rig.hold(&rig.certificate(last.clone())).unwrap();
    rig.wait(INSTANT);
    rig
}

fn brief_bytes(rig: &Rig) -> Option<usize> {
    find!(rig.sent(1), brief @ Message::VoteInBrief(_) => brief.encode().len())
}

/// A vote of seat 1 that names the even ones of 200 uploads, its brief, and the two halves of its roll.
fn peers_brief(rig: &Rig) -> (SignedVote, Message, [Message; 2]) {
    let roll: Vec<Digest> = (0..200).map(digest).collect();
    let vote = rig.vote(1, |vote| {
        vote.uploads = roll.iter().step_by(2).copied().collect();
        vote.uploads.sort();
    });
    let mut parts: lanternway_merge::VoteParts =
        lanternway_format::binary::open(&vote.content).unwrap();
    parts.uploads.clear();
    let brief = Brief {
        vote: SignedVote {
            content: lanternway_format::binary::seal(&parts).into(),
            ..vote.clone()
        },
        places: vec![0b0101_0101; 25].into(),
    };
    let halves = [0, 100].map(|first| rig.told(first as u32, roll[first..][..100].to_vec()));
    (vote, Message::VoteInBrief(brief), halves)
}

#[test]
fn a_vote_for_2000_new_relays_takes_under_a_kilobyte_and_its_peers_rebuild_it() {
    let rig = having_stamped(2000);
    assert!(brief_bytes(&rig).unwrap() < 1000);
    let vote = rig.opened_vote();
    assert_eq!((vote.uploads.len(), vote.newcomers.len()), (2000, 2000));
    assert_eq!(count!(rig.sent(1), Message::Vote(_)), 0);
}

#[test]
fn a_vote_that_names_64_uploads_is_sent_whole() {
    assert_eq!(
        [64, 65].map(|count| brief_bytes(&having_stamped(count)).is_none()),
        [true, false]
    );
}

#[test]
fn a_brief_is_read_once_its_places_are_told_in_whatever_order() {
    for order in [[0, 1, 2], [2, 1, 0], [1, 2, 0], [0, 2, 1]] {
        let mut rig = Rig::voting();
        let (_, brief, [first, second]) = peers_brief(&rig);
        let messages = [first, second, brief];
        for at in order {
            assert!(!has_opened(&rig, 1));
            rig.hear(1, messages[at].clone()).unwrap();
        }
        assert!(has_opened(&rig, 1));
    }
}

#[test]
fn a_vote_is_fetched_whole_if_its_authors_roll_is_not_as_we_have_it() {
    let mut rig = Rig::voting();
    let (vote, brief, [first, _]) = peers_brief(&rig);
    let stale = rig.told(100, (1000..1100).map(digest).collect());
    for message in [first, stale, brief, Message::Claim(vote.signed)] {
        rig.hear(1, message).unwrap();
    }
    assert!(!has_opened(&rig, 1));
    assert_eq!(rig.fetched(1), [Item::Vote(vote.signed.claim.subject)]);
}

#[test]
fn one_brief_of_a_peer_is_expanded_in_a_view() {
    for (wait, is_expanded) in [(VIEW - INSTANT, false), (VIEW, true)] {
        let mut rig = Rig::voting();
        let (_, brief, [first, second]) = peers_brief(&rig);
        let stale = rig.told(100, (1000..1100).map(digest).collect());
        for message in [first, stale, brief.clone(), second] {
            rig.hear(1, message).unwrap();
        }
        rig.wait(wait);
        rig.hear(1, brief).unwrap();
        assert_eq!(has_opened(&rig, 1), is_expanded);
    }
}

#[test]
fn a_roll_has_16_places_for_each_entry() {
    for (first, is_read) in [(127_999, true), (128_000, false)] {
        let mut rig = Rig::voting();
        let vote = rig.vote(1, |vote| vote.uploads = vec![digest(1)]);
        let mut places = vec![0; first / 8 + 1];
        places[first / 8] = 1 << (first % 8);
        rig.hear(1, rig.told(first as u32, vec![digest(1)]))
            .unwrap();
        let places = places.into();
        rig.hear(1, Message::VoteInBrief(Brief { vote, places }))
            .unwrap();
        assert_eq!(has_opened(&rig, 1), is_read);
    }
}

#[test]
#[ignore = "long"]
fn a_roll_that_liars_fill_with_the_same_uploads_starts_again_before_its_peers_run_out_of_places() {
    let mut rig = Rig::new();
    let revised = Vec::from_iter((0..2688).map(|at| rig.revision(at % 168, 1 + at / 168)));
    let mut places = 0;
    for (height, period) in (0..7).flat_map(|height| (0..7).map(move |period| (height, period))) {
        for some in revised.chunks(64) {
            let mut batch = rig.batch(some);
            batch.header.height = Height(START - 3 + height);
            batch.header.period = Period(START - 2 + period);
            // No one origin may have so many stamped again.
            let origin = 1 + period as u8;
            rig.forget();
            rig.hear(origin, Message::Hold(rig.certify(batch))).unwrap();
            assert_eq!(count!(rig.sent(origin), Message::Stamp { .. }), 1);
        }
        rig.wait(GRACE / 5);
        let end =
            |message| find!([message], Message::Told(it) => it.first as usize + it.stamped.len());
        places = (rig.sent(1).into_iter().filter_map(end)).fold(places, usize::max);
    }
    assert!((120_000..=128_000).contains(&places), "{places}");
    rig.wait_for_cut();
    assert!(brief_bytes(&rig).is_some());
    assert_eq!(rig.opened_vote().uploads.len(), 168);
}

#[test]
fn a_brief_that_cannot_be_read_counts_as_the_one_for_its_view() {
    let mut rig = Rig::voting();
    let (vote, brief, [first, second]) = peers_brief(&rig);
    let (content, places) = (vec![0xff].into(), vec![0xff; 25].into());
    let vote = SignedVote { content, ..vote };
    for message in [
        first,
        second,
        Message::VoteInBrief(Brief { vote, places }),
        brief,
    ] {
        rig.hear(1, message).unwrap();
    }
    assert!(!has_opened(&rig, 1));
}

/// A vote of this seat that names these uploads.
fn naming(rig: &Rig, seat: u8, uploads: impl IntoIterator<Item = Digest>) -> SignedVote {
    rig.vote(seat, |vote| {
        vote.uploads = uploads.into_iter().collect();
        vote.uploads.sort();
    })
}

/// What seat 1 gets for this vote of seat 8, once it has cast `own`.
fn answers(rig: &mut Rig, own: &SignedVote, wanted: &SignedVote) -> Vec<Message> {
    for vote in [own, wanted] {
        _ = rig.hear(vote.signed.seat().0, Message::Vote(vote.clone()));
    }
    (rig.fetch([Item::Vote(wanted.signed.claim.subject)])).unwrap()
}

#[test]
fn a_long_vote_that_is_fetched_goes_first_as_its_difference_from_the_askers_own() {
    let mut rig = having_stamped(210);
    let uploads = rig.opened_vote().uploads;
    let own = naming(&rig, 1, uploads[..200].to_vec());
    let wanted = naming(&rig, 8, uploads[10..].to_vec());
    let answers = answers(&mut rig, &own, &wanted);
    let [first @ Message::VoteDifference(difference), whole] = &answers[..] else {
        panic!("{answers:?}");
    };
    assert_eq!(difference.apply(&own), Some(wanted));
    assert!(first.encode().len() < whole.encode().len() / 5);
}

/// Its asker would get another vote from the difference, and blame the sender.
#[test]
fn a_vote_that_is_unsorted_or_oddly_spelled_is_passed_on_only_whole() {
    let edits: [fn(&mut Vec<u8>); 2] = [
        |content| content[2..66].rotate_left(32),
        // The count of uploads takes a byte more than it needs.
        |content| drop(content.splice(1..2, [100 | 0x80, 0])),
    ];
    for edit in edits {
        let mut rig = having_stamped(100);
        let [own, sound] = [1, 8].map(|seat| naming(&rig, seat, rig.opened_vote().uploads));
        let mut content = sound.content.to_vec();
        edit(&mut content);
        let wanted = rig.envelope(rig.newest.as_ref(), 8, content);
        assert_eq!(answers(&mut rig, &own, &wanted), [Message::Vote(wanted)]);
    }
}

/// A liar could name 750,000 that don't exist, and have those sorted for each vote that it asks for.
#[test]
fn no_difference_is_made_or_read_against_a_vote_whose_uploads_it_lacks() {
    let mut rig = having_stamped(100);
    let uploads = rig.opened_vote().uploads;
    let padded = naming(&rig, 1, uploads.iter().copied().chain([digest(1)]));
    let [wanted, other] = [8, 7].map(|seat| naming(&rig, seat, uploads.clone()));
    assert_eq!(answers(&mut rig, &padded, &wanted), [Message::Vote(wanted)]);

    rig.hear(7, Message::Claim(other.signed)).unwrap();
    let difference = Difference::of(&other, &padded).unwrap();
    rig.hear(7, Message::VoteDifference(difference)).unwrap();
    assert!(!has_opened(&rig, 7));
}

#[test]
fn a_bad_vote_that_a_peer_passes_on_is_blamed_on_its_voter() {
    let mut rig = Rig::voting();
    let unsorted = rig.vote(8, |vote| vote.uploads = vec![digest(1); 2]);
    rig.give_all([rig.message(1, &Message::Vote(unsorted))]);
    let blamed = find!(rig.events(), Event::Refused { from, .. } => *from);
    assert_eq!(blamed, Some(Some(rig.identity(8))));
}

#[test]
fn a_difference_is_expanded_only_once_it_has_been_asked_for() {
    let mut rig = having_stamped(100);
    let wanted = naming(&rig, 8, rig.opened_vote().uploads);
    let difference = Difference::of(&wanted, &rig.own_vote().unwrap()).unwrap();
    for is_asked in [false, true] {
        if is_asked {
            rig.hear(8, Message::Claim(wanted.signed)).unwrap();
        }
        (rig.hear(8, Message::VoteDifference(difference.clone()))).unwrap();
        assert_eq!(has_opened(&rig, 8), is_asked);
    }
}
