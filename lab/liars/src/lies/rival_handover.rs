//! Presses for every hand-over but the one that the operators want: those that they replaced, with
//! the old rank and with one that only the liars approved, and one of the liars' own drafting.

use lanternway_format::{Handover, Member, Rank, RankedHandover, Seat, testing};
use lanternway_protocol::Message;
use rand::Rng as _;

use crate::{
    Lie,
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
};

pub(super) struct RivalHandover;

impl Behaviour for RivalHandover {
    fn beat(&mut self, cabal: &mut Cabal) -> Vec<Letter> {
        if !cabal.rng.random_ratio(1, 6) {
            return Vec::new();
        }
        let own = Handover {
            epoch: cabal.epoch().next(),
            from: cabal.period.next(),
            seat: Seat(0),
            member: Member {
                name: "usurper".parse().expect("a word"),
                ..testing::member(0, &testing::key("usurper", 0))
            },
            approvals: Vec::new(),
        };
        let mut messages = Vec::new();
        for ranked in cabal.handovers.iter().cloned().chain([own.into()]) {
            messages.extend([
                cabal.release(&ranked.handover),
                Message::Approved(promote(cabal, &ranked)),
                Message::Approved(ranked),
            ]);
        }
        cabal.to_victims(messages)
    }

    fn send(&mut self, cabal: &mut Cabal, letter: Letter) -> Option<Letter> {
        Some(
            cabal.rewrite_vote(letter, (Lie::RivalHandover, 0), |cabal, vote| {
                // The next period's vote may name what this one's may not yet.
                let period = if cabal.agreed("early").random_ratio(1, 4) {
                    cabal.period.next()
                } else {
                    cabal.period
                };
                let mut known = cabal.handovers.iter().map(|ranked| &ranked.handover);
                let is_due = |each: &&Handover| {
                    each.epoch == cabal.epoch().next() && each.may_be_named_in(period)
                };
                vote.next_handover = known.find(is_due).cloned();
            }),
        )
    }
}

/// The same hand-over, with the highest rank and the liars' approvals of that.
fn promote(cabal: &Cabal, ranked: &RankedHandover) -> RankedHandover {
    let mut promoted = RankedHandover {
        handover: ranked.handover.clone(),
        rank: Rank {
            number: u64::MAX,
            ..ranked.rank.clone()
        },
    };
    for (seat, signer) in cabal.seated(ranked.handover.epoch.previous()) {
        if let Some(identity) = cabal.identity_key(&signer.identity) {
            promoted.approve(cabal.network().id(), seat, identity);
        }
    }
    promoted
}
