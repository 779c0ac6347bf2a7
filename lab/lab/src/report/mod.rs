//! What a run comes to: its figures, the checker's verdicts, and anything else that went wrong.

mod clients;
mod crowds;
mod figures;
mod history;
mod replay;
mod rounds;
mod simulated;
mod starved;
mod text;
mod title;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Context;
use lanternway_format::Timestamp;
use lanternway_herd::WaveRecord;
use lanternway_protocol::Work;
use serde::{Deserialize, Serialize};

use self::clients::Waits;
use self::figures::{Spread, Uploads, Usage};
use self::history::History;
use self::rounds::Round;
pub use self::simulated::{Simulated, Slice};
use crate::record::Event;

#[derive(Serialize)]
pub struct Report {
    #[serde(flatten)]
    title: title::Title,
    /// Whether no verdict is a failure and there are no problems.
    pub passed: bool,
    #[serde(flatten)]
    verdicts: Verdicts,
    /// What is missing from the record, differs in a replay, or isn't as expected of a crowd.
    problems: Vec<String>,
    cut_to_signed_s: Option<Spread>,
    cut_to_served_s: Option<Spread>,
    fan_out_s: Option<Spread>,
    /// What each step of a round took, over the honest authorities and the periods.
    work_s: BTreeMap<Work, Spread>,
    waits: BTreeMap<&'static str, Waits>,
    /// On shaped links.
    link: Option<LinkFigures>,
    caches_starved: Option<f64>,
    #[serde(skip)]
    wave: WaveRecord,
    uploads: Uploads,
    usage: BTreeMap<String, Usage>,
    /// Authorities against which there is a proof of equivocation.
    accused: BTreeSet<String>,
    notes: Vec<String>,
    replay: Vec<replay::Comparison>,
    crowds: Vec<crowds::Outcome>,
    periods: Vec<Round>,
}

/// What the clients' link carried, and how far it fell behind.
#[derive(Serialize)]
struct LinkFigures {
    /// The kernel's, which the waits depend on.
    congestion_control: String,
    lateness: Waits,
    #[serde(flatten)]
    traffic: lanternway_herd::link::Traffic,
    bytes_by_line: BTreeMap<String, u64>,
    account: lanternway_herd::Account,
}

#[derive(Default, Serialize, Deserialize)]
struct Verdicts {
    promises: Vec<Verdict>,
    /// On crashes, accusations and bad uploads.
    #[serde(default)]
    others: Vec<Verdict>,
}

/// The checker's word on a promise, which has a number, or on something that has a name.
#[derive(Serialize, Deserialize)]
struct Verdict {
    #[serde(skip_serializing_if = "Option::is_none")]
    promise: Option<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    name: Option<String>,
    verdict: String,
    #[serde(default)]
    detail: String,
}

impl Verdicts {
    fn all(&self) -> impl Iterator<Item = &Verdict> {
        self.promises.iter().chain(&self.others)
    }
}

impl Report {
    /// Writes the history to `out`, and has `checker` judge it.
    pub fn new(
        prepared: &Path,
        records: &[PathBuf],
        out: &Path,
        checker: &Path,
    ) -> anyhow::Result<Self> {
        let history = History::merge(prepared, records, out)?;
        let (mut periods, replay) = (rounds::rounds(&history)?, replay::compare(&history)?);
        let mut wave = WaveRecord::default();
        periods.iter().for_each(|round| wave.merge(&round.wave));

        let (mut problems, mut accused, mut notes) =
            (problems(&history, &periods), BTreeSet::new(), Vec::new());
        let mut link = None;
        for line in &history.lines {
            match &line.event {
                Event::Accused { authority } if !history.liars.contains(&line.node) => {
                    accused.insert(authority.clone());
                }
                Event::Link {
                    congestion_control,
                    lateness,
                    traffic,
                    bytes_by_line,
                } => {
                    link = Some(LinkFigures {
                        congestion_control: congestion_control.clone(),
                        lateness: Waits::of(lateness),
                        traffic: *traffic,
                        bytes_by_line: bytes_by_line.clone(),
                        account: lanternway_herd::Account::new(traffic, &wave),
                    });
                }
                Event::Note { what } => notes.push(format!("{}: {what}", line.node)),
                _ => {}
            }
        }
        if link
            .as_ref()
            .is_some_and(|link| link.lateness.seconds.p99 > clients::MAX_LATENESS_S)
        {
            periods
                .iter_mut()
                .for_each(|round| round.clients.void = true);
        }
        let inexact = replay.iter().filter(|comparison| !comparison.is_exact());
        problems.extend(inexact.map(|comparison| {
            format!(
                "the list of period {} differs from its consensus",
                comparison.round
            )
        }));
        let crowds = crowds::outcomes(&history);
        problems.extend(crowds.iter().flat_map(|crowd| crowd.shortfalls.clone()));
        let verdicts = check(checker, out).unwrap_or_else(|error| {
            problems.push(format!("no verdicts: {error:#}"));
            Verdicts::default()
        });
        Ok(Self {
            title: title::Title::of(&history.stage.layout),
            caches_starved: starved::share(
                history.lines.iter().map(|line| (&*line.node, &line.event)),
            ),
            passed: problems.is_empty() && verdicts.all().all(|each| each.verdict != "fail"),
            verdicts,
            problems,
            cut_to_signed_s: Spread::of(periods.iter().filter_map(|round| round.signed_s)),
            cut_to_served_s: Spread::of(periods.iter().filter_map(|round| round.last_served_s)),
            fan_out_s: Spread::of(periods.iter().filter_map(|round| round.fan_out_s)),
            work_s: figures::work(&history),
            waits: Waits::by_class(&wave, Default::default()),
            link,
            wave,
            uploads: Uploads::of(&history, Timestamp(0)..history.stage.end()),
            usage: Usage::by_role(&history),
            accused,
            notes,
            replay,
            crowds,
            periods,
        })
    }
}

fn problems(history: &History, periods: &[Round]) -> Vec<String> {
    let mut problems = Vec::new();
    if !history.missing.is_empty() {
        problems.push(format!(
            "there is no record of {}",
            history.missing.join(", ")
        ));
    }
    for round in periods {
        let due = history.stage.scenario.settings(round.round).clients.count;
        let counted = round
            .wave
            .classes()
            .map(|(_, class)| class.waits.count())
            .sum::<u64>()
            + round.wave.nuisances;
        if counted != due {
            problems.push(format!(
                "period {} has a record of {counted} of its {due} clients",
                round.round
            ));
        }
        let relays = &history.stage.scenario.settings(round.round).relays;
        if (relays.refused_at_most).is_some_and(|most| round.uploads_refused > most) {
            problems.push(format!(
                "in period {} every authority turned down {} uploads",
                round.round, round.uploads_refused
            ));
        }
    }
    problems
}

fn check(checker: &Path, history: &Path) -> anyhow::Result<Verdicts> {
    let output = Command::new("python3")
        .arg(checker)
        .arg(history)
        .arg("--json")
        .output()
        .context("can't run python3")?;
    let last_words = || {
        String::from_utf8_lossy(&output.stderr)
            .lines()
            .last()
            .unwrap_or("it gave none")
            .to_owned()
    };
    serde_json::from_slice(&output.stdout).map_err(|_| anyhow::anyhow!("{}", last_words()))
}
