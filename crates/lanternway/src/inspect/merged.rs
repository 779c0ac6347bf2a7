//! A document, with the votes that have been shown to make it.

use anyhow::{Context, bail, ensure};
use lanternway_format::{Document, Period, Trust, UnverifiedDocument, Word};
use lanternway_merge::{Merges, Version};
use lanternway_monitor::{Merged, NoPass};
use lanternway_protocol::{Certified, Evidence, EvidenceError};

use super::source::Source;

/// A document, and what its evidence is checked against.
pub struct Audited {
    pub document: Document,
    parent: Option<Document>,
    trust: Trust,
    /// `explain` saves its own start, once it has found the relay.
    is_merge_audit: bool,
}

impl Audited {
    /// The document of `period`, or else of the merge that was saved, or else `newest`.
    pub async fn find(
        source: &Source<'_>,
        newest: Document,
        period: Option<u64>,
    ) -> anyhow::Result<Self> {
        let document = match period.map(Period).or(source.saved_merge()?) {
            Some(period) if period != newest.period() => source.document(period).await?,
            _ => newest,
        };
        let (period, body) = (document.period(), document.body());
        let parent = source.parent(&document).await?;
        ensure!(
            parent.is_some() == body.parent.is_some(),
            "the parent of period {period} is not to be had"
        );
        let trust = Trust::behind(source.network.clone(), &document, parent.as_ref())
            .map_err(NoPass::failed)?;

        Ok(Self {
            document,
            parent,
            trust,
            is_merge_audit: true,
        })
    }

    /// The names of those whose votes it merges.
    pub fn voters(&self) -> Vec<Word> {
        let (members, seats) = (
            self.trust.committee().members(),
            &self.document.body().voters,
        );
        seats
            .iter()
            .filter_map(|seat| Some(members.get(seat.index())?.name.clone()))
            .collect()
    }

    /// Whether an earlier release made it, by rules that this release doesn't have. The parent counts too, so
    /// that a later document can't escape the audit by naming an old version.
    pub fn is_from_earlier_release(&self) -> bool {
        let mut both = self.parent.iter().chain([&self.document]);
        both.all(|document| document.body().merge_version < Version::OLDEST as u32)
    }

    /// Checks that its votes and uploads are signed, and returns the uploads.
    pub async fn check_signatures(&self, source: &Source<'_>) -> anyhow::Result<Vec<Certified>> {
        self.check_evidence(source, Evidence::check_signatures)
            .await
    }

    async fn check_evidence<T>(
        &self,
        source: &Source<'_>,
        check: fn(&Evidence, &Trust, Option<&UnverifiedDocument>) -> Result<T, EvidenceError>,
    ) -> anyhow::Result<T> {
        let check = |bytes: &[u8]| {
            let evidence = Evidence::decode(bytes).context("the evidence can't be read")?;
            let checked = check(&evidence, &self.trust, self.parent.as_deref())?;
            // Any other quorum of true votes would merge differently, through no fault of the document.
            ensure!(
                evidence.votes_digest() == self.document.body().votes,
                "these are not the votes that the document names"
            );
            Ok(checked)
        };
        let found = source.evidence(self.document.id(), check).await?;
        let period = self.document.period();
        let found = found.with_context(|| {
            format!(
                "the votes of period {period} are not to be had; authorities keep only the latest"
            )
        })?;
        if self.is_merge_audit {
            source.save_start("merge", period)?;
        }
        Ok(found)
    }
}

/// Repeats the merge of `period`, or else of `newest`, and fails unless the bytes are the same.
pub async fn check(
    source: &Source<'_>,
    newest: Document,
    period: Option<u64>,
) -> anyhow::Result<Merged> {
    let mut audited = Audited::find(source, newest, period).await?;
    audited.is_merge_audit = false;
    repeat(source, audited).await
}

pub async fn repeat(source: &Source<'_>, audited: Audited) -> anyhow::Result<Merged> {
    let (period, version) = (
        audited.document.period(),
        audited.document.body().merge_version,
    );
    ensure!(
        Merges::default().can_run(version),
        "period {period} was made by merge version {version}, which this release can't run"
    );
    let recomputed = audited.check_evidence(source, Evidence::recompute).await?;
    let Audited {
        document,
        parent,
        trust,
        ..
    } = audited;
    if recomputed.document.digest() != document.digest() {
        let ours = String::from_utf8_lossy(recomputed.document.text());
        let theirs = String::from_utf8_lossy(document.text());
        let mut pairs = theirs.lines().zip(ours.lines().chain([""])).zip(1..);
        let ((theirs, ours), line) = pairs.find(|((a, b), _)| a != b).expect("different texts");
        bail!(NoPass::Failed(format!(
            "the document of period {period} is not the merge of its votes: its line {line} is `{theirs}`, and the merge gives `{ours}`"
        )));
    }
    Ok(Merged {
        document,
        parent,
        uploads: Merged::named(&recomputed.votes, recomputed.uploads.into_values()),
        votes: recomputed.votes,
        trust,
    })
}
