//! The bytes that peers send and read.
//!
//! Release 0.4's encoder wrote `wire-4.txt` from the messages here, and peer version 7 still has them all. If a test
//! fails, add a kind of message in place of changing one, and leave the file as it is.

use std::{cmp::Reverse, time::Duration};

use lanternway_format::{
    BatchHeader, Digest, DocumentId, Endorsement, Epoch, Handover, Height, KeyCertificate, Member,
    Period, PublicKey, Rank, RankedHandover, Seat, Signature, Stamp, Timestamp, testing,
};
use lanternway_protocol::{
    Action, Claim, Equivocation, PeerVersion, Quorum, Signed, Topic, View, message::*,
};

const DIGEST: Digest = Digest([1; 32]);
const SIGNATURE: Signature = Signature([2; 64]);
const PERIOD: Period = Period(3);
const TIME: Timestamp = Timestamp(4000);
const ID: DocumentId = DocumentId {
    period: Period(5),
    digest: Digest([6; 32]),
};
const NUMBER: Number = Number {
    taken: Timestamp(7),
    draw: 8,
    boots: 9,
    booted: Reverse(Timestamp(10)),
};
const DATED: Dated = Dated {
    descriptor: DIGEST,
    date: Date {
        epoch: Epoch(11),
        height: Height(12),
        period: PERIOD,
    },
};

#[test]
fn every_message_of_release_0_4_has_the_bytes_that_it_had() {
    let messages = of_release_0_4();
    let lines = Vec::from_iter(include_str!("wire-4.txt").lines());
    assert_eq!(messages.len(), lines.len());
    for (message, line) in messages.into_iter().zip(lines) {
        let (kind, pinned) = line.split_once(' ').unwrap();
        assert_eq!(hex::encode(message.encode()), pinned, "{kind}");
        assert_eq!(Message::decode(&hex::decode(pinned).unwrap()), Ok(message));
    }
}

#[test]
fn every_version_is_sent_those_messages_as_they_are() {
    for bytes in of_release_0_4().iter().map(Message::encode) {
        for version in PeerVersion::ALL {
            assert_eq!(version.translate(&bytes).as_ref(), Some(&bytes));
        }
    }
}

#[test]
fn the_last_kind_of_version_7_keeps_its_number() {
    assert_eq!(MessageKind::Reserve as u8, 54);
    assert!(PeerVersion::V7.reads(MessageKind::Reserve));
    assert!(!PeerVersion::V7.reads(MessageKind::Reached));
}

/// A lost disk is noticed only by its marker, so word of a stored upload must wait for that.
#[test]
fn no_word_of_a_stored_upload_passes_a_record_or_a_marker() {
    use MessageKind::*;
    for message in of_release_0_4() {
        let (to, lane, bytes) = (key(0), message.lane(), message.encode());
        let (sending, kind) = (
            Action::Send {
                to,
                lane,
                bytes,
                passes: 0,
            },
            MessageKind::from(&message),
        );
        let needs_marker = matches!(kind, Stamp | Backing | Holdings);
        assert!(!(needs_marker && sending.is_prompt()), "{kind:?}");
    }
}

fn of_release_0_4() -> Vec<Message> {
    [
        of_catching_up(),
        of_fetching(),
        of_rounds(),
        of_uploads(),
        of_keys_and_seats(),
    ]
    .concat()
}

fn of_catching_up() -> Vec<Message> {
    let (nonce, newest) = (13, Some(ID));
    let tenure = Tenure {
        identity: key(0),
        number: NUMBER,
        certificate: endorsement().certificate,
        signature: SIGNATURE,
    };
    let voided = Voided {
        periods: DIGEST,
        undone: vec![handover()],
        pending: Some(handover().into()),
    };
    let mut messages = vec![
        Message::Ping { nonce },
        Message::Pong {
            nonce,
            clock: TIME,
            clock_setting: 14,
            newest,
        },
        Message::CatchUp {
            nonce,
            tenure: Some(tenure),
            is_lost: true,
        },
        Message::FetchAhead { nonce },
        Message::Tenure(tenure),
        Message::Voided(voided.clone()),
        Message::Holdings {
            nonce,
            newest,
            uploads: vec![DATED],
            past: Past {
                recall: Recall::Kept,
                has_own_stamps: true,
                number: Some(NUMBER),
                tenures: vec![tenure],
                vote: Some(signed(Topic::Document)),
                voided,
            },
        },
    ];
    messages.extend(
        [Recall::Blank, Recall::Lost, Recall::New].map(|recall| Message::Holdings {
            nonce,
            newest: None,
            uploads: Vec::new(),
            past: Past {
                recall,
                ..Past::default()
            },
        }),
    );
    messages
}

fn of_fetching() -> Vec<Message> {
    let body = |encoded| Message::Body {
        digest: DIGEST,
        signatures: vec![endorsement()],
        encoded,
    };
    vec![
        Message::Fetch {
            items: vec![
                Item::Vote(DIGEST),
                Item::Descriptor(DATED),
                Item::Body(DIGEST),
                Item::Part(DIGEST),
            ],
            base: Some(ID.digest),
        },
        body(Encoded::Whole("body".into())),
        body(Encoded::InParts([ID.digest; PARTS])),
        Message::Part("part".into()),
        Message::HasPart(DIGEST),
    ]
}

fn of_rounds() -> Vec<Message> {
    let (view, own) = (View(15), signed(Topic::Vote { parent: Period(16) }));
    let vote = SignedVote {
        signed: own,
        parent: Some(ID),
        content: "vote".into(),
    };
    let quorum = Quorum {
        claim: own.claim,
        endorsements: vec![endorsement()],
    };
    let request = Request {
        signed: signed(Topic::ViewChange(view)),
        prepared: Some((view, DIGEST)),
    };
    let new_view = NewView {
        requests: vec![request],
        prepared: Some(quorum.clone()),
    };
    let [first, second] = [Topic::Prepare(view), Topic::Commit(view)].map(signed);
    vec![
        Message::Vote(vote.clone()),
        Message::VoteInBrief(Brief {
            vote,
            places: "places".into(),
        }),
        Message::Claim(signed(Topic::Vouch(view))),
        Message::Ready(Ready {
            view,
            votes: vec![own.claim],
        }),
        Message::Propose(Proposal {
            signed: signed(Topic::Proposal(view)),
            votes: vec![own],
            justification: Some(new_view.clone()),
        }),
        Message::ViewChange(ViewChange {
            request,
            prepared: Some(quorum.clone()),
        }),
        Message::NewView(new_view),
        Message::Decided(quorum),
        Message::Published {
            id: ID,
            signatures: vec![endorsement()],
        },
        Message::Equivocation(Equivocation { first, second }.into()),
    ]
}

fn of_uploads() -> Vec<Message> {
    let (endorsement, keys) = (endorsement(), vec![key(0).id()]);
    let batch = Batch {
        header: BatchHeader {
            epoch: Epoch(17),
            origin: Seat(18),
            period: PERIOD,
            height: Height(19),
            descriptors: vec![DIGEST],
        },
        descriptors: vec!["descriptor".into()],
    };
    let acceptance = Acceptance {
        mask: 20,
        endorsement,
    };
    let certificate = Certificate {
        batch: batch.clone(),
        acceptances: vec![acceptance],
    };
    let question = Question {
        selection: DIGEST,
        asked: TIME,
    };
    vec![
        Message::Admit(batch),
        Message::Accept {
            batch: DIGEST,
            acceptance,
        },
        Message::Hold(certificate.clone()),
        Message::Stamp {
            selection: DIGEST,
            stamp: Stamp {
                from: PERIOD,
                endorsement,
            },
        },
        Message::Certificate(certificate),
        Message::Told(Told {
            parent: PERIOD,
            first: 21,
            stamped: vec![DIGEST],
        }),
        Message::ShareUsed(Duration::new(22, 23)),
        Message::AskBacking(question),
        Message::Backing {
            question,
            from: PERIOD,
        },
        Message::AskUnaccepted(vec![(keys[0], 24, DIGEST)]),
        Message::Unaccepted {
            height: Height(25),
            uploads: vec![DIGEST],
        },
        Message::AskRetired {
            asked: TIME,
            keys: keys.clone(),
        },
        Message::Retired { asked: TIME, keys },
    ]
}

fn of_keys_and_seats() -> Vec<Message> {
    vec![
        Message::Revocation {
            identity: key(0),
            certificate: endorsement().certificate,
        },
        Message::Approved(RankedHandover {
            handover: handover(),
            rank: Rank {
                number: 26,
                approvals: vec![(Seat(27), SIGNATURE)],
            },
        }),
        Message::Handover {
            handover: handover(),
            confirmations: [Topic::Confirmation, Topic::Reconfirmation]
                .map(signed)
                .into(),
            releases: vec![signed(Topic::Release)],
        },
        Message::Doubt(handover()),
        Message::Denial(DIGEST),
        Message::Cut(PERIOD),
    ]
}

fn key(number: u64) -> PublicKey {
    testing::key("wire", number).public()
}

fn endorsement() -> Endorsement {
    Endorsement {
        seat: Seat(28),
        certificate: KeyCertificate {
            key: key(1),
            serial: 30,
            revokes_below: 29,
            from: 31,
            until: 32,
            signature: Signature([33; 64]),
        },
        signature: SIGNATURE,
    }
}

fn signed(topic: Topic) -> Signed {
    Signed {
        claim: Claim {
            topic,
            epoch: Epoch(34),
            period: PERIOD,
            subject: DIGEST,
        },
        endorsement: endorsement(),
    }
}

fn handover() -> Handover {
    Handover {
        epoch: Epoch(35),
        from: PERIOD,
        seat: Seat(36),
        member: Member {
            name: "newcomer".parse().unwrap(),
            identity: key(2),
            url: "http://127.0.0.1:1".into(),
            peer: "127.0.0.1:2".into(),
        },
        approvals: vec![(Seat(37), SIGNATURE)],
    }
}
