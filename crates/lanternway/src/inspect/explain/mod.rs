//! `explain`: a relay's entry, traced back to the signed votes.

mod text;

use anyhow::{Context, bail};
use clap::Args;
use futures_util::future::join_all;
use lanternway_authority::monitoring::{ASSESSMENT_PREFIX, Assessment, search};
use lanternway_format::{Entry, Flags, Member, Nickname, Period, Profile, PublicKey, Word};
use lanternway_merge::{Opinion, continues};
use lanternway_net::Endpoint;
use serde::Serialize;

use super::{
    merged::Merged,
    source::{self, Source},
    table::{joined, printable},
};
use crate::output::Output;

const MAX_CANDIDATES_SHOWN: usize = 8;

#[derive(Args)]
pub struct Options {
    #[command(flatten)]
    source: source::Options,
    /// The period; the newest by default
    #[arg(long, value_name = "N")]
    period: Option<u64>,
    /// A relay or cache: its identity key, or if it is listed, its nickname or address
    relay: String,
}

#[derive(Serialize)]
struct Explanation {
    period: Period,
    id: PublicKey,
    nickname: Option<Nickname>,
    listed: bool,
    /// Why it is or isn't.
    reason: String,
    flags: Vec<FlagTally>,
    weight: Option<WeightTally>,
    votes: Vec<Ballot>,
    /// What each authority that answered says now. Unlike the rest, this is unsigned.
    #[serde(rename = "grounds")]
    assessments: Vec<Witness>,
    faults: Vec<String>,
}

#[derive(Serialize)]
struct FlagTally {
    flag: &'static str,
    set: bool,
    before: bool,
    yes: usize,
    no: usize,
    reason: String,
}

#[derive(Serialize)]
struct WeightTally {
    value: u32,
    before: u32,
    reason: String,
}

#[derive(Serialize)]
struct Ballot {
    authority: Word,
    yes: Vec<&'static str>,
    no: Vec<&'static str>,
    weight: Option<u32>,
    /// Whether the vote names an upload of the relay's.
    has_upload: bool,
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
    let merged = Merged::check(&source, newest, options.period).await?;
    let mut explanation = Trace::new(&merged, identify(&merged, &options.relay)?).explain();
    let id = explanation.id;
    let witnesses = committee
        .members()
        .iter()
        .map(|member| ask(&source, member, id));
    explanation.assessments = join_all(witnesses).await.into_iter().flatten().collect();
    explanation.faults = source.faults();
    output.report(&explanation, &explanation)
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
    if let Ok(identity) = query.parse() {
        return Ok(identity);
    }
    let lists = [Some(&merged.document), merged.parent.as_ref()]
        .into_iter()
        .flatten();
    let mut found = lists.map(|list| search(list.body(), query).collect::<Vec<_>>());
    let period = merged.document.period();
    let mut found = found.find(|found| !found.is_empty()).with_context(|| {
        format!(
            "nothing in period {period} matches `{}`; name an unlisted relay by its identity key",
            printable(query)
        )
    })?;
    let is_exact = |entry: &&Entry| entry.profile.nickname.as_str().eq_ignore_ascii_case(query);
    if found.iter().any(is_exact) {
        found.retain(is_exact);
    }
    if let [only] = found[..] {
        return Ok(only.profile.identity);
    }
    let shown = found.iter().take(MAX_CANDIDATES_SHOWN);
    let shown =
        shown.map(|entry| format!("{} ({})", entry.profile.identity, entry.profile.nickname));
    bail!(
        "{} entries match `{query}`; give one's identity key: {}",
        found.len(),
        joined(shown)
    )
}

/// One relay's way through a merge. Results are read from the document, never worked out again.
struct Trace<'a> {
    merged: &'a Merged,
    id: PublicKey,
    before: Option<&'a Entry>,
    after: Option<&'a Entry>,
}

impl<'a> Trace<'a> {
    fn new(merged: &'a Merged, id: PublicKey) -> Self {
        Self {
            merged,
            id,
            before: merged
                .parent
                .as_ref()
                .and_then(|parent| parent.body().entry(&id)),
            after: merged.document.body().entry(&id),
        }
    }

    fn explain(&self) -> Explanation {
        let profile = self.after.or(self.before).map(|entry| &entry.profile);
        let opinions = self.opinions(profile);
        let votes = self.ballots(&opinions);
        let flags = Flags::all().iter().zip(Flags::NAMES);
        let tally = |(flag, name)| Some(self.flag(self.after?, flag, name, &opinions));
        Explanation {
            period: self.merged.document.period(),
            id: self.id,
            nickname: profile.map(|profile| profile.nickname),
            listed: self.after.is_some(),
            reason: self.listing(votes.iter().filter(|vote| vote.has_upload).count()),
            flags: flags.filter_map(tally).collect(),
            weight: self.after.map(|entry| self.weight(entry, &opinions)),
            votes,
            assessments: Vec::new(),
            faults: Vec::new(),
        }
    }

    fn opinions(&self, profile: Option<&Profile>) -> Vec<Opinion> {
        let parent = self.merged.parent.as_ref().filter(|_| !self.has_moved());
        let index = parent.and_then(|parent| parent.body().index_of(&self.id));
        let votes = self.merged.recomputed.votes.iter();
        votes
            .map(|(_, vote)| {
                profile
                    .map(|profile| vote.opinion(index, profile))
                    .unwrap_or_default()
            })
            .collect()
    }

    fn has_moved(&self) -> bool {
        let both = self.before.zip(self.after);
        both.is_some_and(|(before, after)| !continues(&before.profile, &after.profile))
    }

    /// The entry whose flags and weight the votes start from.
    fn start(&self, after: &Entry) -> Option<&Entry> {
        self.before
            .filter(|before| before.profile.role == after.profile.role)
    }

    fn ballots(&self, opinions: &[Opinion]) -> Vec<Ballot> {
        let recomputed = &self.merged.recomputed;
        let carries = |certificate| {
            let mut uploads = recomputed.certificates[certificate].descriptors.iter();
            uploads.any(|upload| upload.profile().identity == self.id)
        };
        let ballots = recomputed.votes.iter().zip(opinions);
        ballots
            .map(|((seat, vote), opinion)| Ballot {
                authority: self.merged.member(*seat).name.clone(),
                yes: opinion.set.names().collect(),
                no: (opinion.known - opinion.set).names().collect(),
                weight: opinion.weight,
                has_upload: vote.uploads.iter().any(carries),
            })
            .collect()
    }

    fn listing(&self, uploads: usize) -> String {
        let limit = Entry::IDLE_DOCUMENTS;
        let Some(after) = self.after else {
            return match self.before {
                Some(_) => format!("it was dropped with this document, after {limit} without Running or an upload"),
                None if uploads > 0 => "votes name an upload of its, but the certificate has expired or the list is full".into(),
                None => "the previous document doesn't list it, and no vote names a certified upload of its".into(),
            };
        };
        let revision = after.profile.revision;
        let mut reason = if self
            .before
            .is_some_and(|before| before.profile.revision == revision)
        {
            format!("revision {revision} is carried over from the previous document")
        } else {
            format!("a quorum certified revision {revision}, and {uploads} votes name its uploads")
        };
        if !after.is_usable() {
            let lacks = (Flags::RUNNING | Flags::VALID) - after.flags;
            reason += &format!("; clients don't use it, since it lacks {lacks}");
        }
        if let Some(since) = after.idle_since {
            let left = (since + limit).saturating_sub(self.merged.document.body().height);
            reason += "; unless it runs or uploads, it is dropped ";
            reason += &match left {
                1 => "from the next document".into(),
                _ => format!("{left} documents from this one"),
            };
        }
        reason
    }

    fn flag(
        &self,
        after: &Entry,
        flag: Flags,
        name: &'static str,
        opinions: &[Opinion],
    ) -> FlagTally {
        let is_reset = flag == Flags::RUNNING && self.has_moved();
        let before = !is_reset
            && self
                .start(after)
                .is_some_and(|before| before.flags.contains(flag));
        let set = after.flags.contains(flag);
        let count = |value| {
            opinions
                .iter()
                .filter(|opinion| opinion.on(flag) == Some(value))
                .count()
        };
        let (dissent, needed) = (count(!before), opinions.len() / 2 + 1);
        let reason = if set != (before ^ (dissent >= needed)) {
            "taken away: too many relays share its address".into()
        } else if set != before {
            "changed by a majority".into()
        } else if dissent > 0 {
            format!("unchanged: {dissent} voted for a change, which takes {needed}")
        } else {
            "unchanged".into()
        };
        FlagTally {
            flag: name,
            set,
            before,
            yes: count(true),
            no: count(false),
            reason,
        }
    }

    fn weight(&self, after: &Entry, opinions: &[Opinion]) -> WeightTally {
        let (value, before) = (
            after.weight,
            self.start(after).map_or(0, |entry| entry.weight),
        );
        let mut weights: Vec<_> = opinions
            .iter()
            .map(|opinion| opinion.weight.unwrap_or(before))
            .collect();
        weights.sort_unstable();
        let (lower, upper) = (weights[(weights.len() - 1) / 2], weights[weights.len() / 2]);
        let mut reason = if lower == upper {
            format!("the median of {}", joined(&weights))
        } else {
            format!(
                "the nearest to the previous {before} between the two medians of {}",
                joined(&weights)
            )
        };
        if let abstentions @ 1.. = opinions
            .iter()
            .filter(|opinion| opinion.weight.is_none())
            .count()
        {
            reason += &format!("; {abstentions} abstained, and count as the previous {before}");
        }
        WeightTally {
            value,
            before,
            reason,
        }
    }
}
