//! A liar that signs documents with a key that it has revoked, and all else with one that nobody has.
//! Authorities that have heard of the revocation count its vote, and those that lack the document which
//! records it take its signature.

use lanternway_format::{Document, DocumentId, Endorsement, Purpose};
use lanternway_protocol::{Message, Topic};

use crate::world::World;

/// The same message, with the liars' first keys in their signatures on a document.
pub fn message(world: &World, mut message: Message) -> Message {
    match &mut message {
        Message::Claim(signed) if signed.claim.topic == Topic::Document => {
            let (period, digest) = (signed.claim.period, signed.claim.subject);
            let endorsement = std::slice::from_mut(&mut signed.endorsement);
            sign(world, DocumentId { period, digest }, endorsement);
        }
        Message::Published { id, signatures } => sign(world, *id, signatures),
        Message::Body {
            digest, signatures, ..
        } => {
            let mut all = world.record.documents.values();
            if let Some(document) = all.find(|it| it.digest() == *digest) {
                sign(world, document.id(), signatures);
            }
        }
        _ => {}
    }
    message
}

/// The same for a document, if it then still has six signatures.
pub fn document(world: &World, document: Document) -> Document {
    let mut signatures = document.signatures().to_vec();
    sign(world, document.id(), &mut signatures);
    let backdated = document.with_signatures(signatures);
    world.net.trust().verify(backdated).unwrap_or(document)
}

fn sign(world: &World, id: DocumentId, signatures: &mut [Endorsement]) {
    let statement = (world.network()).statement(Purpose::Document, id.period, id.digest);
    for signature in signatures {
        let first = &world.net.signers[signature.seat.index()];
        let is_liars = signature.seat.0 >= 7 && signature.certificate.is_from(&first.identity);
        if is_liars && signature.certificate.revokes() == 0 {
            *signature = first.endorse(signature.seat, &statement);
        }
    }
}
