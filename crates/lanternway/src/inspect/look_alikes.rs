//! `look-alikes`: names groups of new relays that may have one operator, and writes them as a file for `reject_files`.

use std::fmt::Write as _;
use std::path::PathBuf;

use anyhow::{Context as _, ensure};
use clap::Args;
use lanternway_files::config;
use lanternway_format::{Body, Entry, Period};
use lanternway_monitor::look_alikes::{Group, Search, in_families};
use serde_json::{Value, json};

use super::{
    source,
    table::{joined, or_dash, printable, table},
};
use crate::{new_files::check_absent, output::Output};

#[derive(Args)]
pub struct Options {
    #[command(flatten)]
    source: source::Options,
    /// Look at this period's list. Every operator finds the same groups in it [default: the newest]
    #[arg(long, value_name = "N")]
    period: Option<u64>,
    /// Count relays as new for so many documents
    #[arg(long, value_name = "N", default_value_t = Search::USUAL.within)]
    within: u64,
    /// The fewest relays in a group
    #[arg(long, value_name = "N", default_value_t = Search::USUAL.at_least)]
    at_least: usize,
    /// Take only the group of this number; repeat it for each
    #[arg(long = "group", value_name = "N", requires = "period")]
    groups: Vec<usize>,
    /// Write the relays' ids to this new file, for `reject_files` or `bad_exits_files`. A declared family takes --group
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

pub async fn run(options: &Options, output: &Output) -> anyhow::Result<()> {
    options.out.as_deref().map(check_absent).transpose()?;
    let (source, newest) = options.source.open().await?;
    let document = match options.period.map(Period) {
        Some(period) if period != newest.period() => source.document(period).await?,
        _ => newest,
    };
    let (list, period) = (&**document.body(), document.period());
    let search = Search {
        within: options.within,
        at_least: options.at_least,
    };
    let mut groups = Vec::from_iter((1..).zip(search.groups(list)));
    if let Some(number) = (options.groups.iter()).find(|it| !(1..=groups.len()).contains(it)) {
        anyhow::bail!(
            "there is no group {number}: period {period} has {}",
            groups.len()
        );
    }
    groups.retain(|(number, _)| options.groups.is_empty() || options.groups.contains(number));

    let mut text = String::new();
    for (number, group) in &groups {
        let heads = ["Id", "Nickname", "Address", "Flags", "Weight", "Family"];
        let relays = table(&heads, group.relays.iter().map(|it| row(it)));
        writeln!(text, "{}\n{relays}\n", heading(*number, group, list))?;
    }
    let relays = list.relays().count();
    write!(
        text,
        "Groups among the {relays} relays of period {period}: {}",
        groups.len()
    )?;
    if let Some(out) = &options.out {
        let spared = options.groups.is_empty().then(|| in_families(list));
        let is_spared = |relay: &Entry| spared.iter().any(|it| it.contains(&relay.id()));
        let is_chosen = |it: &&(usize, Group)| !it.1.relays.iter().all(|relay| is_spared(relay));
        let chosen = Vec::from_iter(groups.iter().filter(is_chosen));
        ensure!(
            !chosen.is_empty(),
            "nothing was written: period {period} has no group that isn't a declared family"
        );
        let mut file = format!(
            "# Look-alike relays in period {period} of network {}\n",
            source.network.file().name
        );
        for (number, group) in &chosen {
            writeln!(file, "\n# {}", heading(*number, group, list))?;
            for relay in &group.relays {
                writeln!(
                    file,
                    "{}{} # {} {}",
                    if is_spared(relay) {
                        "# In a declared family: "
                    } else {
                        ""
                    },
                    relay.id(),
                    relay.profile.nickname,
                    address(relay)
                )?;
            }
        }
        config::write_atomically(out, file.as_bytes()).context("nothing was written")?;
        let relays = chosen.iter().flat_map(|(_, it)| &it.relays);
        let ids = relays.filter(|it| !is_spared(it)).count();
        write!(
            text,
            "\nWrote {ids} ids to {}. Looking alike proves nothing, so check them first",
            out.display()
        )?;
    }
    let groups = Vec::from_iter(groups.iter().map(|(number, it)| object(*number, it)));
    output.report(
        &json!({ "period": period, "groups": groups, "faults": source.faults() }),
        text,
    )
}

fn heading(number: usize, group: &Group, list: &Body) -> String {
    let [youngest, oldest] = group.ages(list);
    printable(format_args!(
        "Group {number}: {} relays, of which {} are exits, aged {youngest} to {oldest} documents. All have {}",
        group.relays.len(),
        group.exits(),
        joined(&group.traits),
    ))
}

fn address(relay: &Entry) -> String {
    or_dash(relay.profile.address())
}

fn row(relay: &Entry) -> Vec<String> {
    vec![
        relay.id().to_string(),
        relay.profile.nickname.to_string(),
        address(relay),
        relay.flags.to_string(),
        relay.weight.to_string(),
        or_dash(relay.profile.family.map(|it| it.id())),
    ]
}

fn object(number: usize, group: &Group) -> Value {
    let relay = |it: &&Entry| json!({ "id": it.id(), "nickname": it.profile.nickname, "address": it.profile.address(), "family": it.profile.family.map(|key| key.id()) });
    json!({
        "number": number,
        "traits": Vec::from_iter(group.traits.iter().map(ToString::to_string)),
        "one_family": group.is_one_family(),
        "exits": group.exits(),
        "relays": Vec::from_iter(group.relays.iter().map(relay)),
    })
}
