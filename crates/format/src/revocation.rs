//! Which of an authority's signing keys are revoked, and for which signatures that matters.
//!
//! Every answer here follows from a signature's own content and one document. It never depends on
//! when somebody first saw the signature, or two honest authorities would judge it differently.

use crate::{
    Body, Committee, Height, KeyCertificate, MAX_BATCH_LEAD, PublicKey, Revocation, Seat,
    keys::verify_all_by_zip_215,
};

/// Which revocations a signature is held against.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Revoked {
    /// All in the newest document. For what its signer says to us now.
    ByNow,
    /// Those in final documents, which no later one can pass over. For signatures that others
    /// gathered, who may not have had our newest document when they did.
    ForGood,
    /// Those in the documents up to this height. For a vote on a parent of that height.
    ByHeight(Height),
    /// Those that came too early for a batch of this height. An authority may have stamped the
    /// batch while it was [`MAX_BATCH_LEAD`] documents short of that height, so no revocation
    /// from then on may take the batch's acceptances or stamps away.
    BeforeBatch(Height),
    /// None. For proofs of what a key once did.
    Ignored,
}

/// The revocations of one document, by identity.
#[derive(Clone, Debug, Default)]
pub(crate) struct Revocations {
    all: Vec<Known>,
    /// The height up to which every later document has the same ancestors as this one.
    common_height: Height,
}

#[derive(Clone, Debug)]
struct Known {
    identity: PublicKey,
    revocation: Revocation,
    /// The certificate that the document lists for that authority.
    listed: Option<KeyCertificate>,
}

impl Known {
    /// Whether the identity key has certified a key that it spares. A merge lists the key of the highest serial,
    /// which no revocation reaches.
    fn is_backed(&self) -> bool {
        // Release 0.1 may have listed it under its looser rule for signatures.
        self.listed.is_some_and(|key| {
            self.revocation.below <= key.serial
                && verify_all_by_zip_215(&[(self.identity, key.statement(), key.signature)])
        })
    }
}

impl Revocations {
    /// `before` are those of the reader's previous document.
    pub fn of<E>(body: &Body<E>, committee: &Committee, before: &Self) -> Self {
        let identified = |revocation: Revocation| {
            let record = body.keys.iter().find(|key| key.seat == revocation.seat);
            Some(Known {
                identity: committee.member(revocation.seat)?.identity,
                revocation,
                listed: record.map(|it| it.certificate),
            })
        };
        // A document of merge version 3 that follows a gap doesn't say what is final. Taking nothing
        // for final would let every revoked key count again, so we allow a margin of a few documents.
        let common_height = match body.final_height() {
            Height::ZERO => (before.common_height)
                .clamp(body.height.before(MAX_BATCH_LEAD), body.height.before(1)),
            stated => stated,
        };
        let former = body.former_keys.iter().filter_map(|(identity, record)| {
            Some(Known {
                identity: *identity,
                revocation: record.revocation()?,
                listed: Some(record.certificate),
            })
        });
        let seated = body.revocations().filter_map(identified);
        Self {
            all: seated.chain(former).collect(),
            common_height,
        }
    }

    /// Takes out those that no merge can have made, and returns the seat of the first.
    pub fn remove_invented(&mut self) -> Option<Seat> {
        let invented = Vec::from_iter(self.all.extract_if(.., |it| !it.is_backed()));
        invented.first().map(|it| it.revocation.seat)
    }

    pub fn below(&self, identity: &PublicKey) -> u32 {
        let own = self.all.iter().filter(|it| it.identity == *identity);
        own.map(|it| it.revocation.below).max().unwrap_or(0)
    }

    pub fn has(&self, identity: &PublicKey, key: &KeyCertificate, when: Revoked) -> bool {
        let applies = |since: Height| match when {
            Revoked::ByNow => true,
            Revoked::ForGood => since <= self.common_height,
            Revoked::ByHeight(height) => since <= height,
            Revoked::BeforeBatch(height) => since.after(MAX_BATCH_LEAD) < height,
            Revoked::Ignored => false,
        };
        let own = self.all.iter().filter(|it| it.identity == *identity);
        own.map(|it| it.revocation)
            .any(|revocation| key.serial < revocation.below && applies(revocation.since))
    }
}
