//! What liars can make of keys that expired long ago, and of a hand-over that was withdrawn in those days.

use lanternway_format::{
    Digest, DocumentId, Epoch, Handover, Height, NextHandover, Period, Rank, RankedHandover, Seat,
    Signer,
    testing::{self, TestNetwork},
};
use lanternway_protocol::{Claim, Input, Message, Topic};

/// The last period of those keys.
pub const LAST: Period = Period(5);

/// How many kinds of forgery there are.
pub const KINDS: u64 = 4;

pub fn expired_key(net: &TestNetwork, seat: usize) -> Signer {
    let until = net.network.schedule().valid_until(LAST);
    testing::expiring_signer(&net.identities[seat], until)
}

/// A hand-over of seat 6 to a party that never runs, with six founders' approvals.
pub fn approved(net: &TestNetwork, from: u64, number: u64) -> RankedHandover {
    let handover = Handover {
        epoch: Epoch(1),
        from: Period(from),
        seat: Seat(6),
        member: testing::member(99, &testing::key("authority", 99)),
        approvals: Vec::new(),
    };
    let approvals = Vec::new();
    let rank = Rank { number, approvals };
    let mut ranked = RankedHandover { handover, rank };
    for (seat, identity) in (0..6).zip(&net.identities) {
        ranked.approve(net.network.id(), Seat(seat), identity);
    }
    ranked
}

pub fn withdrawn(net: &TestNetwork) -> Handover {
    approved(net, LAST.0, 0).handover
}

/// The liars' own confirmations and releases of it, and every expired key's.
fn consents(net: &TestNetwork) -> Input {
    let handover = withdrawn(net);
    let by_all = |topic| {
        let claim = Claim {
            topic,
            epoch: Epoch(0),
            period: LAST,
            subject: handover.digest(),
        };
        let liars = net.signers[7..].iter().cloned();
        let keys = (0..7).map(|seat| expired_key(net, seat)).chain(liars);
        Vec::from_iter(
            (0..)
                .zip(keys)
                .map(|(seat, key)| claim.sign(&net.network, &key, Seat(seat))),
        )
    };
    let message = Message::Handover {
        confirmations: by_all(Topic::Confirmation),
        releases: by_all(Topic::Release),
        handover,
    };
    let (from, bytes) = (net.signers[7].identity, message.encode());
    Input::Message { from, bytes }
}

/// Those consents, or an old document: one that makes its naming final, one that records it, or one with an invented relay.
pub fn forgery(net: &TestNetwork, kind: u64) -> Input {
    let mut body = net.body(LAST, None, vec![testing::entry(666)]);
    let (named_in, handover) = (LAST.previous(), withdrawn(net));
    let parent = DocumentId {
        period: named_in,
        digest: Digest::default(),
    };
    (body.height, body.parent) = (Height(LAST.0), Some(parent));
    match kind {
        0 => return consents(net),
        1 => body.next_handover = Some(NextHandover { named_in, handover }),
        2 => body.handovers.push(handover),
        _ => {}
    }
    let mut old = net.clone();
    old.signers = Vec::from_iter((0..9).map(|seat| expired_key(net, seat)));
    Input::Document(old.sign_by(body, 0..6))
}
