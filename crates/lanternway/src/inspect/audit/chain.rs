//! `audit chain`: walks back from the newest document.

mod votes;

use std::collections::BTreeMap;

use anyhow::{Context, anyhow, bail, ensure};
use clap::Args;
use lanternway_format::{Document, DocumentId, Period};
use lanternway_monitor::{Check, NoPass};
use lanternway_net::system_time;
use serde_json::json;

use crate::inspect::source::{self, Source};
use crate::inspect::table::joined;
use crate::output::Output;
use votes::Votes;

const AUDIT: &str = "chain";

/// The documents that were checked, by period, each with the parent that it names.
type Walked = BTreeMap<Period, (DocumentId, Option<DocumentId>)>;

#[derive(Args)]
pub struct Reach {
    /// Go back to this period, and pass only if that can be done; by default, as far as is kept
    #[arg(long, value_name = "N")]
    to: Option<u64>,
    /// In an archive's folder, expect votes only from this period on; by default, for every list that is checked
    #[arg(long, value_name = "N")]
    votes_from: Option<u64>,
}

pub async fn run(options: &source::Options, reach: &Reach, output: &Output) -> anyhow::Result<()> {
    let to = reach.to.map(Period);
    options.begin(AUDIT)?;
    let (source, mut oldest) = options.open_for(AUDIT).await?;
    let newest = oldest.period();
    // A finding is saved as a pass is. A walk that the servers cut short is neither.
    let save = || source.save_start(AUDIT, newest);
    let found = |finding: anyhow::Error| match save() {
        Ok(()) => anyhow::Error::new(NoPass::failed(finding)),
        Err(error) => error.into(),
    };
    ensure!(
        to.is_none_or(|to| to <= newest),
        "the newest document is of period {newest}, which is earlier than was asked for"
    );
    let (mut walked, mut votes, mut gaps, mut holes) = (
        Walked::new(),
        Votes::expected_from(reach.votes_from.or(reach.to)),
        Vec::new(),
        Vec::new(),
    );
    loop {
        let named = oldest.body().parent;
        walked.insert(oldest.period(), (oldest.id(), named));
        let Some(named) = named.filter(|_| Some(oldest.period()) > to) else {
            votes.look_for(&source, &oldest, None)?;
            break;
        };
        let parent = match source.step_back(&oldest).await {
            Err(fork) if fork.is::<NoPass>() => return Err(found(fork)),
            parent => parent?,
        };
        votes.look_for(&source, &oldest, parent.as_ref())?;
        let Some(parent) = parent else {
            let earlier = source.earlier(named.period.min(oldest.period())).await?;
            let Some(earlier) = earlier.filter(|_| !source.network.is_void(named.period)) else {
                break;
            };
            check_parts(&oldest).map_err(found)?;
            holes.insert(0, format!("{} to {}", earlier.next(), named.period));
            oldest = source.document(earlier).await?;
            continue;
        };
        check_link(&source, &parent, &oldest).map_err(found)?;
        check_parts(&oldest).map_err(found)?;
        votes.save(&source, &oldest, Some(&parent)).await?;
        if parent.period().next() < oldest.period() {
            gaps.insert(0, (parent.period().next(), oldest.period().previous()));
        }
        oldest = parent;
    }
    check_parts(&oldest).map_err(found)?;
    let rivals = check_rivals(&source, &walked, to, &mut votes).await?;
    rivals.map_err(|finding| found(finding.into()))?;
    let documents = walked.len();
    if !holes.is_empty() {
        source.ensure_readable()?;
        save()?;
        bail!(
            "the archive lacks the lists of periods {}, so its {documents} others, which hold, can't be shown to form one chain",
            joined(holes)
        );
    }
    let unseen = oldest.body().parent.map(|parent| parent.period);
    if unseen.is_none() {
        votes.save(&source, &oldest, None).await?;
    }
    let (is_first, oldest) = (unseen.is_none(), oldest.period());
    // A repeated audit must cover what the saved one did.
    let to = to.or(source
        .replace_oldest(oldest)
        .filter(|saved| *saved < oldest));
    let is_cut_short = to.is_none_or(|to| oldest > to);
    let unseen = unseen.filter(|_| is_cut_short);
    // Servers set a void document aside, so it would pass for one that they no longer keep.
    if let Some(void) = unseen.filter(|period| source.network.is_void(*period)) {
        return Err(found(anyhow!(
            "period {oldest} builds on period {void}, which the network file declares void; a voiding must cover every document that follows from a void one"
        )));
    }
    if let Some(period) = source.latest_loss()?.filter(|it| Some(*it) >= to) {
        source.ensure_readable()?;
        bail!(NoPass::Failed(format!(
            "the archive has lost files, the latest of period {period}; `lanternway archive` makes them again if it can"
        )));
    }
    source.ensure_readable()?;
    // A single document shows no link, so it is a chain only for one who asked for no more.
    ensure!(
        unseen.is_none() || to.is_none() && documents > 1,
        "the chain holds back to period {oldest}, whose parent is not to be had"
    );
    let votes_from = votes.held_from();
    if votes_from.is_ok() {
        save()?;
    }
    let mut text =
        format!("{documents} documents form one signed chain, from period {oldest} to {newest}");
    if is_first {
        text += "\nThe oldest is the network's first";
    } else if let Some(parent) = unseen {
        text += &format!(
            "\nThe oldest's parent, of period {parent}, is no longer kept, so nothing before period {oldest} was checked"
        );
    }
    let present = source.network.schedule().period_at(system_time());
    if newest < present {
        text +=
            &format!("\nIt is now period {present}, and nothing after period {newest} was checked");
    }
    for (first, last) in &gaps {
        text += &format!("\nNo document from period {first} to {last}");
    }
    text += &match &votes_from {
        Ok(Some(period)) => format!("\nThe archive has their votes from period {period} on"),
        _ => "\nThis says nothing of their votes".into(),
    };
    if source.save.is_some() {
        text += &format!(
            "\nThey are saved, with the votes that were to be had, of {} of them",
            votes.saved
        );
    }
    let object = json!({
        "documents": documents, "oldest": oldest, "newest": newest, "reaches_first": is_first,
        "gaps": gaps, "votes_from": votes_from.as_ref().ok(), "faults": source.faults(),
    });
    output.conclude(&object, text, votes_from.map(drop))
}

/// Fails if a list that an archive has beside the chain is a twin, or shows that the chain has left out a final one.
/// Clients used the others, so their `votes` count as the chain's do.
async fn check_rivals(
    source: &Source<'_>,
    walked: &Walked,
    to: Option<Period>,
    votes: &mut Votes,
) -> anyhow::Result<Check> {
    for period in source
        .off_chain()
        .await?
        .into_iter()
        .filter(|it| Some(*it) >= to)
    {
        let list = source.document(period).await?;
        if source.claimed_twin(list.id()).await?.is_some() {
            source.twin(list.id(), source::TWIN).await?;
            return Ok(Err(NoPass::Failed(format!(
                "the archive has two lists for period {period}; `audit split` names those who signed both"
            ))));
        }
        // The chain's next list says whether it may have come by way of this parent.
        if let Some(parent) = list.body().parent.filter(|_| list.body().follows_at_once())
            && let Some((next, (_, named))) = walked.range(period..).next()
            && !named.is_some_and(|it| it == parent || it.period > parent.period)
        {
            let successor = source.document(*next).await?;
            source::check_clock(&source.network, &successor)?;
            source::check_beside(&source.network, &list, &[successor])?;
            return Ok(Err(NoPass::Failed(format!(
                "the network has had two chains: the list of period {} was final, and that of period {next} doesn't build on it",
                parent.period
            ))));
        }
        votes.look_for(source, &list, None)?;
    }
    Ok(Ok(()))
}

fn check_parts(document: &Document) -> anyhow::Result<()> {
    let checked = document.body().check_parts();
    checked.with_context(|| format!("period {} contradicts itself", document.period()))
}

/// What the parent's digest alone doesn't settle.
fn check_link(source: &Source<'_>, parent: &Document, child: &Document) -> anyhow::Result<()> {
    let (before, after) = (parent.body(), child.body());
    let broken = || {
        format!(
            "period {} doesn't follow from period {}",
            after.period, before.period
        )
    };
    if before.period >= after.period || after.height.since(before.height) != 1 {
        bail!(
            "{}: their heights are {} and {}",
            broken(),
            after.height,
            before.height
        );
    }
    after.check_log(Some(parent)).with_context(broken)?;
    let trust = source.trust_at(parent);
    trust
        .verify((**child).clone())
        .map(drop)
        .with_context(broken)
}
