//! Tries to be the only peer that is ever asked for what a round needs.
//!
//! After each round the liar gives every peer an upload that no other gets. So that it is asked for
//! them first, it tells of them all at once, and names them in a vote that it sends before the cut.
//! It answers no request, and takes no other part in the round. Its driver meanwhile closes every
//! connection that a peer makes to it, in the hope that each new one gives the liar another first turn.

use lanternway_format::{Digest, PublicKey, SignedDescriptor, Standing, testing};
use lanternway_merge::{Opinion, Vote};
use lanternway_protocol::{Claim, Lane, Message, Topic, message::SignedVote};
use rand::Rng as _;

use crate::{
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
    canvass::Canvass,
    forge::told,
};

#[derive(Default)]
pub(super) struct HangUp {
    canvass: Option<Canvass>,
    /// What the peers hold, one each.
    named: Vec<Digest>,
}

impl Behaviour for HangUp {
    fn beat(&mut self, cabal: &mut Cabal) -> Vec<Letter> {
        if self.canvass.is_none() && cabal.now.wall >= cabal.schedule().deadline(cabal.period) {
            let uploads: Vec<_> = cabal.victims().iter().map(|_| retirement(cabal)).collect();
            let canvass = self.canvass.insert(Canvass::default());
            let batch = cabal.batch(&uploads);
            return batch.map_or(Vec::new(), |batch| canvass.open(cabal, batch));
        }
        cabal.to_victims(self.next_vote(cabal).map(Message::Vote))
    }

    fn hear(&mut self, cabal: &mut Cabal, _: PublicKey, message: &Message) -> Vec<Letter> {
        let canvass = self.canvass.as_mut();
        let Some(accepted) = canvass.and_then(|canvass| canvass.hear(cabal, message)) else {
            return Vec::new();
        };
        self.named.clone_from(&accepted.batch.header.descriptors);
        let give = |(victim, place): (PublicKey, usize)| {
            let certificate = accepted.certificate(cabal, 1 << place)?;
            Some(Letter::new(victim, Message::Hold(certificate)))
        };
        let victims = cabal.victims().into_iter();
        let mut letters = cabal.to_victims([told(self.named.clone())]);
        letters.extend(victims.zip(accepted.places()).filter_map(give));
        letters
    }

    fn send(&mut self, _: &mut Cabal, letter: Letter) -> Option<Letter> {
        let helps = letter.message.round_claim().is_some() || letter.message.lane() == Lane::Bulk;
        (!helps).then_some(letter)
    }
}

impl HangUp {
    fn next_vote(&self, cabal: &Cabal) -> Option<SignedVote> {
        let parent = cabal.newest().filter(|_| !self.named.is_empty())?;
        let entries = &parent.unverified_body().entries;
        let mut vote = Vote::new(cabal.signer.certificate);
        vote.listed = vec![Opinion::default(); entries.len()];
        vote.uploads.clone_from(&self.named);
        vote.uploads.sort_unstable();
        let claim = Claim {
            period: cabal.period.next(),
            ..cabal.claim(Topic::Document, Digest::default())
        };
        cabal.sign_vote(SignedVote {
            signed: cabal.sign(claim)?,
            parent: Some(parent.id()),
            content: vote.encode(entries).into(),
        })
    }
}

/// The retirement of a new key, which needs no relay and no probe.
fn retirement(cabal: &mut Cabal) -> SignedDescriptor {
    let key = testing::key("throwaway", cabal.rng.random());
    let mut descriptor = testing::descriptor(0, cabal.now.wall);
    descriptor.profile.identity = key.public();
    descriptor.profile.standing = Standing::Retired;
    descriptor.sign(cabal.network(), &key)
}
