//! A liar that signs documents with a key that it has revoked, and all else with one that nobody has.
//! Authorities that have heard of the revocation count its vote, and those that lack the document which
//! records it take its signature.

use lanternway_format::{Document, DocumentId, Endorsement, Purpose};
use lanternway_protocol::{Message, Topic};

use crate::story::Story;

/// The same message, with the liars' first keys in their signatures on a document.
pub fn message(story: &Story, mut message: Message) -> Message {
    match &mut message {
        Message::Claim(signed) if signed.claim.topic == Topic::Document => {
            let (period, digest) = (signed.claim.period, signed.claim.subject);
            let endorsement = std::slice::from_mut(&mut signed.endorsement);
            sign(story, DocumentId { period, digest }, endorsement);
        }
        Message::Published { id, signatures } => sign(story, *id, signatures),
        Message::Body {
            digest, signatures, ..
        } => {
            let mut all = story.checker.documents.all();
            if let Some(document) = all.find(|it| it.digest() == *digest) {
                sign(story, document.id(), signatures);
            }
        }
        _ => {}
    }
    message
}

/// The same for a document, if it then still has six signatures.
pub fn document(story: &Story, document: Document) -> Document {
    let mut signatures = document.signatures().to_vec();
    sign(story, document.id(), &mut signatures);
    let backdated = document.with_signatures(signatures);
    story.net.trust().verify(backdated).unwrap_or(document)
}

fn sign(story: &Story, id: DocumentId, signatures: &mut [Endorsement]) {
    let statement = (story.network()).statement(Purpose::Document, id.period, id.digest);
    for signature in signatures {
        let first = &story.net.signers[signature.seat.index()];
        let is_liars = signature.seat.0 >= 7 && signature.certificate.is_from(&first.identity);
        if is_liars && signature.certificate.revokes() == 0 {
            *signature = first.endorse(signature.seat, &statement);
        }
    }
}
