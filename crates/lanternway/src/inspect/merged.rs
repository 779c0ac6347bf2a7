//! A document, with the votes that have been shown to make it.

use anyhow::{Context, bail, ensure};
use lanternway_authority::monitoring::Merged;
use lanternway_format::{Document, Period, Trust, binary};
use lanternway_protocol::Evidence;

use super::source::Source;

/// Repeats the merge of `period`, or else of `newest`, and fails unless the bytes are the same.
pub async fn check(
    source: &Source<'_>,
    newest: Document,
    period: Option<u64>,
) -> anyhow::Result<Merged> {
    let document = match period.map(Period) {
        Some(period) if period != newest.period() => source.document(period).await?,
        _ => newest,
    };
    let (period, body) = (document.period(), document.body());
    let parent = source.parent(&document).await?;
    ensure!(
        parent.is_some() == body.parent.is_some(),
        "the parent of period {period} is not to be had"
    );
    let trust = Merged::trust_for(
        Trust::new(source.network.clone()),
        &document,
        parent.as_ref(),
    )?;

    let recompute = |bytes: &[u8]| {
        let evidence: Evidence = binary::open(bytes).context("the evidence can't be read")?;
        let recomputed = evidence.recompute(&trust, parent.as_deref())?;
        // Any other quorum of true votes would merge differently, through no fault of the document.
        let votes = recomputed.document.unverified_body().votes;
        ensure!(
            votes == body.votes,
            "these are not the votes that the document names"
        );
        Ok(recomputed)
    };
    let recomputed = source.evidence(period, recompute).await?;
    if recomputed.document.digest() != document.digest() {
        let ours = String::from_utf8_lossy(recomputed.document.text());
        let theirs = String::from_utf8_lossy(document.text());
        let mut pairs = theirs.lines().zip(ours.lines().chain([""])).zip(1..);
        let ((theirs, ours), line) = pairs.find(|((a, b), _)| a != b).expect("different texts");
        bail!(
            "the document of period {period} is not the merge of its votes: its line {line} is `{theirs}`, and the merge gives `{ours}`"
        );
    }
    Ok(Merged {
        document,
        parent,
        recomputed,
        trust,
    })
}
