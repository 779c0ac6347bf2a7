//! As leader, proposes a document that doesn't exist, with a vote that nobody can fetch, and passes on counterfeit
//! vouches for it. As follower, answers each trial in honest authorities' names, and never in its own.

use lanternway_format::{Digest, PublicKey};
use lanternway_protocol::{
    Claim, Message, Signed, Topic, View,
    message::{Proposal, Ready},
};

use crate::{
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
    forge::Proposals,
};

/// What a vouch for a document of under 2 MiB says of its length.
const LEAST_LIMIT_BYTES: usize = 4 << 20;

#[derive(Default)]
pub(super) struct ForgedVouches {
    proposals: Proposals,
}

impl Behaviour for ForgedVouches {
    fn hear(&mut self, cabal: &mut Cabal, from: PublicKey, message: &Message) -> Vec<Letter> {
        let forged = match message {
            Message::Ready(Ready { view, .. }) if cabal.leads(*view) => {
                let claim = vouch(cabal, *view, invented(cabal, *view), 0);
                vec![counterfeits(cabal, claim)]
            }
            Message::Trial(trial) => answers(cabal, trial).unwrap_or_default(),
            _ => Vec::new(),
        };
        let letter = |vouches| Letter::new(from, Message::Vouches(vouches));
        forged.into_iter().map(letter).collect()
    }

    fn send(&mut self, cabal: &mut Cabal, letter: Letter) -> Option<Letter> {
        if matches!(letter.message, Message::Vouches(_)) {
            return None;
        }
        Some(self.proposals.rewrite(letter, 0, |honest| {
            let (claim, mut votes) = (honest.signed.claim, honest.votes.clone());
            let subject = invented(cabal, claim.view());
            let own = votes.iter_mut().find(|it| cabal.is_own(it))?;
            *own = cabal.sign(Claim {
                subject,
                ..own.claim
            })?;
            Some(Proposal {
                signed: cabal.sign(Claim { subject, ..claim })?,
                votes,
                justification: honest.justification.clone(),
            })
        }))
    }
}

fn invented(cabal: &Cabal, view: View) -> Digest {
    Digest::of_value(&(cabal.period, view))
}

fn vouch(cabal: &Cabal, view: View, document: Digest, body_bytes: usize) -> Claim {
    let newest = cabal.newest().map(|it| it.period()).unwrap_or_default();
    let limit = (2 * body_bytes).next_power_of_two().max(LEAST_LIMIT_BYTES);
    let subject = Digest::of_value(&(document, newest, limit as u64));
    cabal.claim(Topic::Vouch(view), subject)
}

fn counterfeits(cabal: &mut Cabal, claim: Claim) -> Vec<Signed> {
    let endorsements = cabal.counterfeit_quorum(claim).endorsements.into_iter();
    Vec::from_iter(endorsements.map(|endorsement| Signed { claim, endorsement }))
}

/// Its own vouch for the trial's true merge, under each honest seat.
fn answers(cabal: &Cabal, trial: &Ready) -> Option<Vec<Vec<Signed>>> {
    let held = &cabal.rounds.get(&cabal.period)?.votes;
    let votes = trial.votes.iter().map(|it| held.get(&it.subject).cloned());
    let merged = cabal.merge(&votes.collect::<Option<Vec<_>>>()?)?;
    let claim = vouch(cabal, trial.view, merged.digest(), merged.body_bytes());
    let (victims, committee) = (cabal.victims(), cabal.trust.committee());
    let seats = victims.iter().filter_map(|it| committee.seat_of(it));
    let answer = |seat| vec![claim.sign(cabal.network(), &cabal.signer, seat)];
    Some(seats.map(answer).collect())
}
