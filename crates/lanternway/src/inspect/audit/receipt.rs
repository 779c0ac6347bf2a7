//! `audit receipt`: which document owed an upload, and whether that lists it.

use std::path::Path;

use anyhow::{bail, ensure};
use lanternway_format::{
    BatchHeader, Document, Height, MAX_BATCH_LEAD, Period, Receipt, Revoked, SignedDescriptor,
    Standing, admission::Departures, revision,
};
use lanternway_monitor::{Check, NoPass};
use serde_json::json;

use crate::{
    inspect::{
        source::{self, Source},
        table::joined,
    },
    output::Output,
};

const AUDIT: &str = "receipt";
/// No honest authority stamps a batch whose height is further below its own.
const MAX_STAMPERS_LEAD: u64 = 2 * MAX_BATCH_LEAD;

pub async fn run(options: &source::Options, relay: &Path, output: &Output) -> anyhow::Result<()> {
    let (descriptor, receipt) = lanternway_relay::read_evidence(relay)?;
    let (source, newest) = options.open_for(AUDIT).await?;
    let start = newest.period();
    let save = || -> anyhow::Result<()> {
        source.save_start(AUDIT, start)?;
        // The relay's own folder also has its secret key, so it can't be passed on.
        if let Some(folder) = source.save
            && folder.canonicalize()? != relay.canonicalize()?
        {
            lanternway_relay::write_evidence(folder, &descriptor, &receipt)?;
        }
        Ok(())
    };
    descriptor.verify(&source.network).map_err(NoPass::failed)?;
    let from = receipt.listed_from();
    // One that was given just before the voiding names the period after the last that had been used.
    let is_voided = [from.previous(), from]
        .iter()
        .any(|it| source.network.is_void(*it));
    let upload = Upload {
        descriptor: &descriptor,
        is_voided,
    };
    let (shown, unseen) = match is_voided {
        true => first_to_show(&source, &newest, upload, &receipt).await?,
        false => (None, None),
    };
    let trust = source.trust_at(shown.as_ref().unwrap_or(&newest));
    let is_uncheckable =
        trust.committee_at(receipt.batch.epoch).is_none() && receipt.covers(descriptor.digest());
    ensure!(
        !is_uncheckable || is_voided || newest.period() >= from,
        "the receipt can't be checked yet: it promises period {from}, and names a committee that the newest document, of period {}, doesn't record. Try again with a source that has later documents",
        newest.period()
    );
    // Only void documents seated its committee. Nobody is blamed, so its stamps can go unchecked.
    let is_uncheckable = is_uncheckable && is_voided;
    ensure!(
        !is_uncheckable || shown.is_some(),
        "the receipt can't be checked: it was given among void periods, by a committee that no true document records. The newest document, of period {}, lacks the upload. Try again after the first that is made after the voiding",
        newest.period()
    );
    // Its height counts void documents, so a revocation that came after it could seem to have come before.
    let height =
        (newest.body().voidings).counted_height(receipt.batch.period, receipt.batch.height);
    let height = (shown.as_ref()).map_or(height, |it| height.min(it.body().height));
    let verify = |beside: &Document| {
        let revoked = Revoked::BeforeBatch(least_height(&receipt.batch, beside));
        match is_uncheckable {
            true => Ok(from),
            false => {
                (receipt.verify_at(height, &trust, &descriptor, revoked)).map_err(NoPass::failed)
            }
        }
    };
    verify(shown.as_ref().unwrap_or(&newest))?;
    let profile = descriptor.profile();
    let (id, revision) = (profile.identity, profile.revision);
    let object = |verdict, period: Option<Period>, shown_in: Option<Period>| {
        json!({
            "verdict": verdict, "id": id, "revision": revision, "listed_from": from,
            "period": period, "shown_in": shown_in, "faults": source.faults(),
        })
    };
    let (due, shown_in) = match shown {
        Some(shown) => first_from(&source, shown, from, upload).await?,
        None if newest.period() >= from => first_from(&source, newest, from, upload).await?,
        None if is_voided && is_surely_later(&newest, &receipt) => (newest, None),
        None => {
            let newest = newest.period();
            let (text, cause) = match is_voided {
                true => (
                    "The receipt is good, and was given among void periods",
                    format!(
                        "it is due in the first document after the voiding. The newest, of period {newest}, lacks the upload: if that was made after the voiding, the receipt was not honoured"
                    ),
                ),
                false => (
                    "The receipt is good",
                    format!(
                        "it is not yet due: it promises period {from}, and the newest document is of period {newest}"
                    ),
                ),
            };
            save()?;
            let check = Err(NoPass::NotChecked(cause));
            return output.conclude(&object("pending", None, None), text, check);
        }
    };
    source::check_past_voidings(&source.network, &due)?;
    source::check_clock(&source.network, &due)?;
    verify(&due)?;
    save()?;
    let period = due.period();
    let promised = match profile.standing {
        Standing::Retired => format!("retire {id}"),
        Standing::Active | Standing::Leaving => format!("list revision {revision} of {id}"),
    };
    let found = match due.body().entry(&id) {
        _ if due.body().retired.contains_key(&id.id()) => "its key as retired".into(),
        Some(_) if upload.has_twin(&due) => "another descriptor of that revision".into(),
        Some(entry) => format!("revision {}", entry.profile.revision),
        None if let Some(last) = upload.left_at(&due) => {
            format!("it as dropped at revision {last}")
        }
        None => "no such relay".into(),
    };
    let voided = match is_voided {
        true => ", which the voiding turned into the next true one",
        false => "",
    };
    let facts = format!(
        "promised to {promised} from period {from}{voided}, and the signed document of period {period} has {found}"
    );
    let conclude = |verdict, summary: &str, check: Check| {
        let text = format!("{summary}: the authorities {facts}");
        output.conclude(&object(verdict, Some(period), shown_in), text, check)
    };
    let is_honoured = upload.is_honoured_by(&due);
    if let Some(lacking) = due.body().parent.filter(|_| !is_first_from(&due, from)) {
        let too_old = too_old(lacking.period);
        ensure!(is_honoured, too_old);
        let cause = format!("nothing shows that it was listed in time, since {too_old}");
        return conclude(
            "listed",
            "The upload is listed",
            Err(NoPass::NotChecked(cause)),
        );
    }
    if is_honoured && is_uncheckable {
        let cause = "only void documents had seated the committee that stamped the receipt, so its stamps can't be checked";
        return conclude(
            "listed",
            "The upload is listed",
            Err(NoPass::not_checked(cause)),
        );
    }
    if is_honoured {
        return conclude("honoured", "The receipt was honoured", Ok(()));
    }
    if let Some(lacking) = unseen {
        bail!(too_old(lacking));
    }
    ensure!(
        due.body().parent.is_some() || receipt.batch.height == Height::ZERO || period == from,
        "the receipt can't be judged: it was given on a chain of documents from before period {period}, in which the present chain began"
    );
    // The promise allows any descriptor of the key that ranks as high.
    if upload.is_outranked_in(&due) || upload.left_at(&due) >= Some(revision) || is_uncheckable {
        let (verdict, check) = match shown_in {
            Some(late) => (
                "late",
                NoPass::Failed(format!(
                    "the upload was listed late, though no authority need be at fault: it was due in period {period}, and is first shown in period {late}"
                )),
            ),
            None => (
                "rival",
                NoPass::NotChecked(format!(
                    "nothing shows which of the two descriptors came later, so no authority need be at fault. Run the relay's agent again. The document of period {period} has {found}"
                )),
            ),
        };
        return conclude(verdict, "Another descriptor had its place", Err(check));
    }
    let committee = trust
        .committee_at(receipt.batch.epoch)
        .expect("it was verified");
    let stampers = receipt
        .stamps
        .iter()
        .filter_map(|stamp| committee.member(stamp.endorsement.seat));
    let names = joined(stampers.map(|member| &member.name));
    let broken = format!("the receipt was not honoured: {names} {facts}");
    let (verdict, summary, cause) = match shown_in {
        Some(late) => (
            "late",
            "The upload was listed late",
            format!("{broken}. It is first shown in period {late}"),
        ),
        None => ("broken", "The upload is missing", broken),
    };
    conclude(verdict, summary, Err(NoPass::Failed(cause)))
}

/// What a receipt promises to list.
#[derive(Clone, Copy)]
struct Upload<'a> {
    descriptor: &'a SignedDescriptor,
    /// Whether the receipt was given among void periods.
    is_voided: bool,
}

impl Upload<'_> {
    /// Whether the document has it, or what surely came after it.
    fn is_honoured_by(self, document: &Document) -> bool {
        let profile = self.descriptor.profile();
        // A counter begins again after a drop. So a higher one may be the former entry's, whose drop was voided.
        let is_ordered = !self.is_voided || revision::time_of(profile.revision).is_some();
        self.is_shown_by(document)
            || document.body().retired.contains_key(&profile.identity.id())
            || is_ordered && self.is_outranked_in(document) && !self.has_twin(document)
    }

    /// Whether the document has this very descriptor.
    fn is_shown_by(self, document: &Document) -> bool {
        let (body, profile) = (document.body(), self.descriptor.profile());
        match profile.standing {
            Standing::Retired => body.retired.contains_key(&profile.identity.id()),
            Standing::Active | Standing::Leaving => {
                body.entry(&profile.identity).is_some_and(|entry| {
                    let mut entry = entry.clone();
                    // The receipt may be from just before an order back to a merge that lists none.
                    if !body.takes_extras() {
                        entry.profile.extras = profile.extras.clone();
                    }
                    self.descriptor.is_shown_by(&entry)
                })
            }
        }
    }

    /// Whether the key's entry ranks at least as high.
    fn is_outranked_in(self, document: &Document) -> bool {
        let profile = self.descriptor.profile();
        let entry = document.body().entry(&profile.identity);
        entry.is_some_and(|it| it.profile.rank() >= profile.rank())
    }

    /// The key's last revision, if the document remembers that its entry was dropped.
    fn left_at(self, document: &Document) -> Option<u32> {
        let profile = self.descriptor.profile();
        let last = Departures::of(document.body()).revision(profile.identity.id());
        last.filter(|_| profile.standing != Standing::Retired)
    }

    /// Whether the document lists another descriptor of the same revision.
    fn has_twin(self, document: &Document) -> bool {
        let profile = self.descriptor.profile();
        let entry = document.body().entry(&profile.identity);
        entry.is_some_and(|it| it.profile.rank() == profile.rank()) && !self.is_shown_by(document)
    }
}

/// Whether a document was made after a receipt, whatever the clocks said.
fn is_surely_later(document: &Document, receipt: &Receipt) -> bool {
    document.period() >= receipt.listed_from()
        || document.body().height > receipt.batch.height.after(MAX_STAMPERS_LEAD + 1)
}

/// The first document that honours a receipt which was given among void periods. Also the period of one that
/// is not to be had, if an earlier one may have honoured it.
///
/// Nothing signed says which document was the first after the voiding, and the relay may have been dropped
/// since, and have returned. So this goes back until the documents are older than both the descriptor and the batch.
async fn first_to_show(
    source: &Source<'_>,
    newest: &Document,
    upload: Upload<'_>,
    receipt: &Receipt,
) -> anyhow::Result<(Option<Document>, Option<Period>)> {
    let made = (source.network.schedule()).period_at(upload.descriptor.descriptor().published);
    let (mut document, mut shown) = (newest.clone(), None);
    loop {
        let is_earlier =
            document.period() <= made && document.body().height <= receipt.batch.height;
        if upload.is_honoured_by(&document) {
            shown = Some(document.clone());
        } else if is_earlier && !source.network.is_void(made) {
            return Ok((shown, None));
        }
        let Some(earlier) = document.body().parent else {
            return Ok((shown, None));
        };
        document = match source.step_back(&document).await? {
            Some(parent) => parent,
            None if shown.is_some() || !is_surely_later(newest, receipt) => {
                return Ok((shown, Some(earlier.period)));
            }
            None => bail!(too_old(earlier.period)),
        };
    }
}

fn too_old(lacking: Period) -> String {
    format!("the receipt is too old to check: period {lacking} is no longer to be had")
}

/// The least height that honest authorities could have stamped in a batch of this period. The chain grows by
/// at most one document a period, a stamper may lack the newest ones, and an origin may be behind its stampers.
fn least_height(batch: &BatchHeader, document: &Document) -> Height {
    let periods_since = document.period().0.saturating_sub(batch.period.0);
    (document.body().height).before(periods_since.saturating_add(4 * MAX_BATCH_LEAD))
}

/// The first document of this period or later, or else the oldest that is to be had. A server may also hold one
/// that was passed over, so only the newest's ancestors count.
///
/// Also the period of the earliest on the way that shows the upload itself.
async fn first_from(
    source: &Source<'_>,
    mut document: Document,
    period: Period,
    upload: Upload<'_>,
) -> anyhow::Result<(Document, Option<Period>)> {
    let shown_by = |it: &Document| upload.is_shown_by(it).then(|| it.period());
    let mut shown_in = shown_by(&document);
    // Behind a hole, a document is known to be an ancestor only from a final one on.
    let mut after_hole = None;
    while let Some(named) = document.body().parent.filter(|it| it.period >= period) {
        if let Some(parent) = source.step_back(&document).await? {
            after_hole.take_if(|_| document.body().follows_at_once());
            document = parent;
            if after_hole.is_none() {
                shown_in = shown_by(&document).or(shown_in);
            }
            continue;
        }
        match source.earlier(named.period).await? {
            Some(earlier) if earlier >= period => {
                after_hole.get_or_insert(document);
                document = source.document(earlier).await?;
            }
            // Release 0.3 saved none of the documents between.
            None if source.saved.is_some() && after_hole.is_none() => {
                let due = source.document_if_held(period).await?.unwrap_or(document);
                let shown_in = shown_by(&due).or(shown_in);
                return Ok((due, shown_in));
            }
            _ => break,
        }
    }
    Ok((after_hole.unwrap_or(document), shown_in))
}

fn is_first_from(document: &Document, period: Period) -> bool {
    (document.body().parent).is_none_or(|parent| parent.period < period)
}
