//! The little that a script must know of each message: what is packed inside it, and what in it
//! the liars can sign again.

use lanternway_format::{
    Digest, Endorsement, Epoch, Handover, KeyCertificate, Seat, SignedDescriptor, Stamp, Statement,
    binary,
};
use lanternway_merge::Vote;
use lanternway_protocol::{
    Message, Signed,
    message::{Acceptance, Item, SignedVote},
};
use serde::{Deserialize, Serialize};

use super::tree::Tree;
use crate::cabal::Cabal;

/// The fields of a vote's content that a script can reach by name.
#[derive(Serialize, Deserialize)]
struct Content {
    certificate: KeyCertificate,
    handover: Option<Handover>,
    revocations: Vec<(Seat, KeyCertificate)>,
    uploads: Vec<Digest>,
}

impl Cabal {
    /// Unpacks a vote's content for `edit`, and packs the result if that is still a vote.
    pub(super) fn edit_content(
        &self,
        signed: &mut SignedVote,
        edit: impl FnOnce(&mut Tree),
    ) -> Option<()> {
        let parent = self.parent(signed.parent)?;
        let entries = (parent.as_ref()).map_or(&[][..], |parent| &parent.unverified_body().entries);
        let mut vote = Vote::decode(&signed.content, entries).ok()?;
        let mut tree = Tree::of(&Content {
            certificate: vote.certificate,
            handover: vote.handover,
            revocations: vote.revocations,
            uploads: vote.uploads,
        });
        edit(&mut tree);
        let mut bytes = Vec::new();
        tree.encode(&mut bytes);
        Content {
            certificate: vote.certificate,
            handover: vote.handover,
            revocations: vote.revocations,
            uploads: vote.uploads,
        } = binary::decode(&bytes).ok()?;
        vote.uploads.sort_unstable();
        vote.uploads.dedup();
        signed.content = vote.encode(entries).into();
        Some(())
    }

    /// Makes the liars' own signatures, and the digests that they cover, fit an edited message.
    pub(super) fn seal(&mut self, message: &mut Message) {
        let network = self.network();
        match message {
            Message::Vote(vote) => {
                if let Some(own) = self.sign_vote(vote.clone()) {
                    let (claim, answer) = (own.signed.claim, Message::Vote(own.clone()));
                    let forgeries = &mut self.round(self.period).forgeries;
                    forgeries.insert(Item::Vote(claim.subject), answer);
                    *vote = own;
                }
            }
            Message::Claim(signed) => self.adopt(signed),
            Message::Propose(proposal) => {
                self.adopt(&mut proposal.signed);
                for Signed { claim, endorsement } in &mut proposal.votes {
                    self.endorse_again(claim.epoch, endorsement, &claim.statement(network));
                }
            }
            Message::Vouches(vouches) => {
                for Signed { claim, endorsement } in vouches {
                    self.endorse_again(claim.epoch, endorsement, &claim.statement(network));
                }
            }
            Message::ViewChange(change) => {
                let request = &mut change.request;
                request.signed.claim.subject = Digest::of_value(&request.prepared);
                self.adopt(&mut request.signed);
            }
            Message::Admit(batch) => {
                let digest = |bytes: &bytes::Bytes| {
                    let parsed = SignedDescriptor::parse(bytes.clone());
                    parsed.map_or_else(|_| Digest::of(bytes), |parsed| parsed.digest())
                };
                batch.header.descriptors = batch.descriptors.iter().map(digest).collect();
            }
            Message::Accept { batch, acceptance } => {
                // The batch's period is not in the message, and is nearly always this one.
                let period = self.schedule().round_at(self.now.wall).next();
                let statement = Acceptance::statement(network, period, *batch, acceptance.mask);
                self.endorse_again(self.epoch(), &mut acceptance.endorsement, &statement);
            }
            Message::Hold(certificate) | Message::Certificate(certificate) => {
                let (header, batch) =
                    (&certificate.batch.header, certificate.batch.header.digest());
                for Acceptance { mask, endorsement } in &mut certificate.acceptances {
                    let statement = Acceptance::statement(network, header.period, batch, *mask);
                    self.endorse_again(header.epoch, endorsement, &statement);
                }
            }
            Message::Stamp { selection, stamp } => {
                let statement = Stamp::statement(network, *selection, stamp.from);
                self.endorse_again(self.epoch(), &mut stamp.endorsement, &statement);
            }
            _ => {}
        }
    }

    /// Signs a claim as this liar's own, whoever made it.
    fn adopt(&self, signed: &mut Signed) {
        *signed = self.sign(signed.claim).unwrap_or(*signed);
    }

    /// Signs anew, if the seat is a liar's.
    fn endorse_again(&self, epoch: Epoch, endorsement: &mut Endorsement, statement: &Statement) {
        for (seat, signer) in self.seated(epoch) {
            if seat == endorsement.seat {
                *endorsement = signer.endorse(seat, statement);
            }
        }
    }
}
