//! `audit receipt`: which document owed an upload, and whether that lists it.

use std::path::Path;

use anyhow::{bail, ensure};
use lanternway_format::{
    BatchHeader, Document, Entry, Height, MAX_BATCH_LEAD, Period, Receipt, Revoked,
    SignedDescriptor, Standing,
};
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
    descriptor.verify(&source.network)?;
    let from = receipt.listed_from();
    // One that was given just before the voiding names the period after the last that had been used.
    let is_voided = [from.previous(), from]
        .iter()
        .any(|it| source.network.is_void(*it));
    let (shown, unseen) = match is_voided {
        true => first_to_show(&source, &newest, &descriptor, &receipt).await?,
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
            false => receipt.verify_at(height, &trust, &descriptor, revoked),
        }
    };
    verify(shown.as_ref().unwrap_or(&newest))?;
    let profile = descriptor.profile();
    let (id, revision) = (profile.identity, profile.revision);
    let report = |verdict, period: Option<Period>, text: String| {
        let object = json!({
            "verdict": verdict, "id": id, "revision": revision, "listed_from": from,
            "period": period, "faults": source.faults(),
        });
        output.report(&object, text)
    };
    let due = match shown {
        Some(shown) => first_from(&source, shown, from).await?,
        None if newest.period() >= from => first_from(&source, newest, from).await?,
        None if is_voided && is_surely_later(&newest, &receipt) => newest,
        None => {
            let newest = newest.period();
            let text = match is_voided {
                true => format!(
                    "The receipt is good, and was given among void periods. It is due in the first document after the voiding. The newest, of period {newest}, lacks the upload: if that was made after the voiding, the receipt was not honoured"
                ),
                false => format!(
                    "The receipt is good, and not yet due: it promises period {from}, and the newest document is of period {newest}"
                ),
            };
            save()?;
            return report("pending", None, text);
        }
    };
    verify(&due)?;
    save()?;
    let period = due.period();
    let promised = match profile.standing {
        Standing::Retired => format!("retire {id}"),
        Standing::Active | Standing::Leaving => format!("list revision {revision} of {id}"),
    };
    let found = match due.body().entry(&id) {
        _ if due.body().retired.contains_key(&id.id()) => "its key as retired".into(),
        Some(_) if has_twin(&due, &descriptor) => "another descriptor of that revision".into(),
        Some(entry) => format!("revision {}", entry.profile.revision),
        None => "no such relay".into(),
    };
    let voided = match is_voided {
        true => ", which the voiding turned into the next true one",
        false => "",
    };
    let facts = format!(
        "promised to {promised} from period {from}{voided}, and the signed document of period {period} has {found}"
    );
    if let Some(lacking) = due.body().parent.filter(|_| !is_first_from(&due, from)) {
        let too_old = too_old(lacking.period);
        ensure!(honours(&due, &descriptor), too_old);
        let text = format!(
            "The upload is listed: the authorities {facts}. As to whether that was in time, {too_old}"
        );
        return report("listed", Some(period), text);
    }
    if honours(&due, &descriptor) {
        let mut text = format!("The receipt was honoured: the authorities {facts}");
        if is_uncheckable {
            text += "\nIts stamps were not checked, since only void documents had seated their committee";
        }
        return report("honoured", Some(period), text);
    }
    if let Some(lacking) = unseen {
        bail!(too_old(lacking));
    }
    for void in due.body().voidings.0.keys() {
        ensure!(
            is_voided || !(void.first..=void.last.next()).contains(&from),
            "the receipt can't be judged: the document of period {period} says that periods {} to {} are void, and this network file doesn't. Get the new network file",
            void.first,
            void.last
        );
    }
    ensure!(
        due.body().parent.is_some() || receipt.batch.height == Height::ZERO || period == from,
        "the receipt can't be judged: it was given on a chain of documents from before period {period}, in which the present chain began"
    );
    ensure!(
        !(is_voided && has_twin(&due, &descriptor)),
        "the upload is not listed, though no authority need be at fault: the voiding may have brought back an entry that had been dropped. Run the relay's agent again. The authorities {facts}"
    );
    let committee = trust
        .committee_at(receipt.batch.epoch)
        .expect("it was verified");
    let stampers = receipt
        .stamps
        .iter()
        .filter_map(|stamp| committee.member(stamp.endorsement.seat));
    let names = joined(stampers.map(|member| &member.name));
    bail!("the receipt was not honoured: {names} {facts}")
}

fn honours(document: &Document, descriptor: &SignedDescriptor) -> bool {
    document.body().supersedes(descriptor.profile()) && !has_twin(document, descriptor)
}

/// Whether it lists another descriptor of the same revision.
fn has_twin(document: &Document, descriptor: &SignedDescriptor) -> bool {
    let (body, profile) = (document.body(), descriptor.profile());
    let is_twin = |entry: &Entry| {
        let mut entry = entry.clone();
        // The receipt may be from just before an order back to a merge that lists none.
        if !body.takes_extras() {
            entry.profile.extras = profile.extras.clone();
        }
        entry.profile.rank() == profile.rank() && !descriptor.is_shown_by(&entry)
    };
    !body.retired.contains_key(&profile.identity.id())
        && body.entry(&profile.identity).is_some_and(is_twin)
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
    descriptor: &SignedDescriptor,
    receipt: &Receipt,
) -> anyhow::Result<(Option<Document>, Option<Period>)> {
    let made = (source.network.schedule()).period_at(descriptor.descriptor().published);
    let (mut document, mut shown) = (newest.clone(), None);
    loop {
        let is_earlier =
            document.period() <= made && document.body().height <= receipt.batch.height;
        if honours(&document, descriptor) {
            shown = Some(document.clone());
        } else if is_earlier && !source.network.is_void(made) {
            return Ok((shown, None));
        }
        let Some(earlier) = document.body().parent else {
            return Ok((shown, None));
        };
        document = match source.parent(&document).await? {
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
async fn first_from(
    source: &Source<'_>,
    mut document: Document,
    period: Period,
) -> anyhow::Result<Document> {
    // Behind a hole, a document is known to be an ancestor only from a final one on.
    let mut after_hole = None;
    while let Some(named) = document.body().parent.filter(|it| it.period >= period) {
        if let Some(parent) = source.parent(&document).await? {
            after_hole.take_if(|_| document.body().follows_at_once());
            document = parent;
            continue;
        }
        match source.earlier(named.period).await? {
            Some(earlier) if earlier >= period => {
                after_hole.get_or_insert(document);
                document = source.document(earlier).await?;
            }
            // Release 0.3 saved none of the documents between.
            None if source.saved.is_some() && after_hole.is_none() => {
                return Ok(source.document_if_held(period).await?.unwrap_or(document));
            }
            _ => break,
        }
    }
    Ok(after_hole.unwrap_or(document))
}

fn is_first_from(document: &Document, period: Period) -> bool {
    (document.body().parent).is_none_or(|parent| parent.period < period)
}
