//! Signed votes that no network had to run for.

use lanternway_format::testing::TestNetwork;
use lanternway_format::{Document, Epoch, Flags, Period, Seat};
use lanternway_merge::{Opinion, Vote};
use lanternway_protocol::message::SignedVote;
use lanternway_protocol::{Claim, Evidence};

/// Nine votes that give every entry these `flags`, as `edit` leaves them.
pub fn votes(
    net: &TestNetwork,
    period: Period,
    parent: Option<&Document>,
    flags: Flags,
    edit: impl Fn(Seat, &mut Vote),
) -> Evidence {
    let entries = parent.map_or(&[][..], |it| &it.body().entries);
    let parent = parent.map(|it| it.id());
    let opinion = Opinion {
        known: Flags::all(),
        set: flags,
        ..Opinion::default()
    };
    let seats = net.network.founders().seats().zip(&net.signers);
    let votes = seats.map(|(seat, signer)| {
        let mut vote = Vote::new(signer.certificate);
        vote.listed = vec![opinion; entries.len()];
        edit(seat, &mut vote);
        let content = vote.encode(entries);
        let claim = Claim {
            topic: lanternway_protocol::Topic::Vote {
                parent: parent.map_or(Period(0), |it| it.period),
            },
            epoch: Epoch(0),
            period,
            subject: SignedVote::subject(seat, period, parent, &content),
        };
        SignedVote {
            signed: claim.sign(&net.network, signer, seat),
            parent,
            content: content.into(),
        }
    });
    Evidence {
        period,
        votes: votes.collect(),
        certificates: Vec::new(),
    }
}
