//! `explain`: a relay's entry, traced back to the signed votes.

mod text;

use anyhow::{Context, bail, ensure};
use clap::Args;
use futures_util::future::join_all;
use lanternway_format::{Member, PublicKey, Word};
use lanternway_monitor::{Assessment, Explanation, Match, Merged, named_key, search};
use lanternway_net::Endpoint;
use lanternway_net::wire::ASSESSMENT_PREFIX;
use serde::Serialize;

use super::{
    merged,
    source::{self, Source},
    table::{joined, printable},
};
use crate::output::Output;

const MAX_CANDIDATES_SHOWN: usize = 8;
const SAVED_AS: &str = "explain";

#[derive(Args)]
pub struct Options {
    #[command(flatten)]
    source: source::Options,
    /// The period; the newest by default
    #[arg(long, value_name = "N")]
    period: Option<u64>,
    /// A relay or cache: its id or identity key, or if it is listed, its nickname or address
    relay: String,
}

#[derive(Serialize)]
struct Report {
    #[serde(flatten)]
    explanation: Explanation,
    /// What each authority that answered says now. Unlike the rest, this is unsigned.
    #[serde(rename = "grounds")]
    assessments: Vec<Witness>,
    /// The others, any of which may know why an upload was refused.
    unanswered: Vec<Word>,
    faults: Vec<String>,
}

#[derive(Serialize)]
struct Witness {
    authority: Word,
    #[serde(flatten)]
    assessment: Assessment,
}

pub async fn run(options: &Options, output: &Output) -> anyhow::Result<()> {
    let (source, newest) = options.source.open().await?;
    let committee = source.trust_at(&newest).committee().clone();
    let period = options
        .period
        .or(source.saved_start(SAVED_AS)?.map(|it| it.0));
    let merged = merged::check(&source, newest, period).await?;
    let id = identify(&merged, &options.relay)?;
    source.save_start(SAVED_AS, merged.document.period())?;
    let witnesses = committee.holders().map(|member| ask(&source, member, id));
    let assessments = Vec::from_iter(join_all(witnesses).await.into_iter().flatten());
    let names = committee.holders().map(|it| it.name.clone());
    let unanswered = names.filter(|name| assessments.iter().all(|it| it.authority != *name));
    let report = Report {
        unanswered: unanswered.collect(),
        explanation: merged.explain(id),
        assessments,
        faults: source.faults(),
    };
    output.report(&report, &report)
}

async fn ask(source: &Source<'_>, member: &Member, id: PublicKey) -> Option<Witness> {
    let server: Endpoint = member.url.parse().ok()?;
    let path = format!("{ASSESSMENT_PREFIX}{id}");
    source.has_answered(&server).then_some(())?;
    Some(Witness {
        authority: member.name.clone(),
        assessment: source::report(&server, &path).await.ok()?,
    })
}

fn identify(merged: &Merged, query: &str) -> anyhow::Result<PublicKey> {
    if let Some(key) = named_key(query) {
        let listed = merged.document.body().entry(&key);
        return Ok(listed.map_or(key, |entry| entry.profile.identity));
    }
    let lists = [Some(&merged.document), merged.parent.as_ref()]
        .into_iter()
        .flatten();
    let found = lists.map(|list| search(list.body(), query));
    let period = merged.document.period();
    let found = found.filter(|it| !it.is_empty()).min_by_key(|it| it[0].0);
    let mut found = found.with_context(|| {
        format!(
            "nothing in period {period} matches `{}`; name an unlisted relay by its id",
            printable(query)
        )
    })?;
    let best = found[0].0;
    found.retain(|(how, _)| *how == best);
    if let [(Match::Exact, only)] = found[..] {
        return Ok(only.profile.identity);
    }
    let shown = found.iter().take(MAX_CANDIDATES_SHOWN);
    let shown = shown.map(|(_, entry)| format!("{} ({})", entry.id(), entry.profile.nickname));
    let query = printable(query);
    ensure!(
        best == Match::Exact,
        "nothing in period {period} matches `{query}` in full; these match in part: {}",
        joined(shown)
    );
    bail!(
        "{} entries match `{query}`; give one's id: {}",
        found.len(),
        joined(shown)
    )
}
