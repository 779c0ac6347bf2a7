//! Whether evidence that came from another server is worth keeping.

use std::collections::BTreeSet;
use std::sync::Arc;

use lanternway_format::{Digest, Document, Network, Trust, binary};
use lanternway_merge::{MERGE_VERSION, Merges};

use super::{Evidence, EvidenceError};
use crate::message::Certificate;

/// Why some bytes are not the votes behind a list.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message explains itself")]
pub enum UnfitVotes {
    #[error("the evidence can't be read: {0}")]
    Unreadable(#[from] binary::BinaryError),
    #[error("they are other votes")]
    Others,
    #[error(transparent)]
    Evidence(#[from] EvidenceError),
}

/// Checks that `bytes` are worth keeping as the votes behind `list`: they are signed, the list names them, and no
/// upload is missing. Votes that merge to another list are kept too, since they are the proof of that.
///
/// Returns them without whatever their source has padded them with.
pub fn check_votes(
    network: &Arc<Network>,
    bytes: &[u8],
    list: &Document,
    parent: Option<&Document>,
) -> Result<Vec<u8>, UnfitVotes> {
    let (mut evidence, body) = (Evidence::decode(bytes)?, list.body());
    if evidence.votes_digest() != body.votes {
        return Err(UnfitVotes::Others);
    }
    let trust = Trust::behind(network.clone(), list, parent).map_err(EvidenceError::from)?;
    let parent = parent.map(|it| &**it);
    // Only what an authority has signed is worth the memory that opening it takes.
    evidence.check_votes(&trust, parent)?;
    // Votes have the format of their parent's version, which is the later one after an order back.
    let is_known = Merges::default().can_run(body.merge_version)
        && parent.is_none_or(|it| it.unverified_body().merge_version <= MERGE_VERSION);
    let mut named = BTreeSet::new();
    for vote in &evidence.votes {
        match vote.open(&trust, parent) {
            Ok(vote) => named.extend(vote.uploads),
            Err(error) if is_known => return Err(error.into()),
            Err(_) => {}
        }
    }
    // The merge isn't repeated, since they are kept whatever it gives.
    if is_known {
        let mut unmet = named.clone();
        keep_uploads(&mut evidence, |upload| unmet.remove(&upload));
        evidence.check_uploads(&trust, parent, named)?;
    } else {
        let mut seen = BTreeSet::new();
        keep_uploads(&mut evidence, |upload| seen.insert(upload));
        evidence.check_uploads(&trust, parent, BTreeSet::new())?;
        if let Some(upload) = named.difference(&seen).next() {
            return Err(EvidenceError::Missing(*upload).into());
        }
    }
    Ok(binary::seal(&evidence))
}

/// Drops the other uploads, and the certificates that are left with none.
fn keep_uploads(evidence: &mut Evidence, mut is_needed: impl FnMut(Digest) -> bool) {
    evidence
        .certificates
        .retain_mut(|Certificate { batch, .. }| {
            let mut has_any = false;
            for (slot, upload) in batch.descriptors.iter_mut().zip(&batch.header.descriptors) {
                if !slot.is_empty() && is_needed(*upload) {
                    has_any = true;
                } else {
                    slot.clear();
                }
            }
            has_any
        });
}
