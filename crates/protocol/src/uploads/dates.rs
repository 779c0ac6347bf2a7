//! Which dates a batch may have, to be accepted, stamped or recovered.

use lanternway_format::{Height, MAX_BATCH_LEAD, Period};
use lanternway_merge::CERTIFICATE_DOCUMENTS;

use crate::{certified::Basis, context::Context, message::Date};

/// How far a batch's height and period may be from ours.
pub(super) const MAX_DRIFT: u64 = lanternway_format::MAX_BATCH_LEAD;

/// A stamp promises that the upload will be listed. So a certificate is stamped only in the first
/// half of its life, which leaves time for that even if some documents are passed over.
const MAX_AGE_FOR_STAMP: u64 = CERTIFICATE_DOCUMENTS / 2;

/// For how many documents an upload is kept although the annex doesn't know its key, since those may yet be voided.
pub(super) const DOCUMENTS_KEPT: u64 = 168;

/// Whether a batch of this date may be stamped for this period.
pub(super) fn may_stamp(cx: &Context, date: Date, period: Period) -> bool {
    if is_too_far_ahead(cx, date) || highest_safe_date(cx).is_some_and(|it| date.height > it) {
        return false;
    }
    let date = Basis::of(cx.newest_body()).count(date);
    // A receipt's stamps must all come from the batch's committee. After a hand-over the origin
    // starts again with a new batch.
    date.epoch == cx.committee.epoch()
        && cx.height() <= date.height.after(MAX_AGE_FOR_STAMP)
        && period.0 <= date.period.0.saturating_add(MAX_AGE_FOR_STAMP)
}

/// The greatest height of a batch that no rival chain can void, if our newest document follows a gap.
///
/// After a gap, a rival may still take the place of more than our newest document, and bring a revocation
/// from as far back. Zero says nothing: it follows a document of merge version 3 that didn't record it.
pub(super) fn highest_safe_date(cx: &Context) -> Option<Height> {
    let last_final = cx.newest_body()?.final_before_gap.filter(|it| it.0 > 0)?;
    Some(last_final.next().after(MAX_BATCH_LEAD))
}

/// Whether a certificate is dated so far ahead that a revocation which we have yet to see could
/// void it.
///
/// A revoked key still counts for batches up to [`MAX_BATCH_LEAD`] documents past its revocation.
/// So what we stamp within that lead stays good, and every peer will accept our vote.
fn is_too_far_ahead(cx: &Context, date: Date) -> bool {
    date.height > cx.height().after(MAX_BATCH_LEAD)
}

/// Whether a certificate of this date is handed on, and taken, in catching up.
pub(crate) fn may_recover(cx: &Context, date: Date) -> bool {
    !is_too_far_ahead(cx, date) || date.may_follow_void(cx.network())
}
