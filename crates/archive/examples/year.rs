//! Fills an archive with simulated lists, and times it: `year DIR RELAYS PERIODS`.
//!
//! The relays change as Tor's do each hour. There are no votes. A folder that is filled already is only timed, and
//! `lanternway archive --network DIR/network.toml --dir DIR` serves it.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use anyhow::{Context, ensure};
use lanternway_archive::{Index, Query, Store};
use lanternway_format::testing::TestNetwork;
use lanternway_format::{Entry, Period, Timestamp};
use lanternway_testnet::swarm::{Addressing, Churn, Population};
use rand::seq::IndexedRandom;

const SAMPLES: usize = 50;
const LIST_SAMPLES: usize = 15;
const SHELF_PERIODS: u64 = 512;

fn main() -> anyhow::Result<()> {
    let words = Vec::from_iter(env::args().skip(1));
    ensure!(words.len() == 3, "usage: year DIR RELAYS PERIODS");
    let folder = PathBuf::from(&words[0]);
    let net = TestNetwork::new(Timestamp::from_secs(1_700_000_000), Duration::from_hours(1));
    if !Store::is_at(&folder) {
        fill(&folder, &net, words[1].parse()?, words[2].parse()?)?;
    }
    let opened = Instant::now();
    let store = Arc::new(Store::open(&folder, net.network.clone())?);
    println!("opened in {:.1?}", opened.elapsed());
    fs::write(folder.join("network.toml"), net.network.file().to_toml())?;
    while store.reinforce()? {}
    time_reads(&folder, &store)
}

/// Each shelf is made by a thread of its own. So the parent of its first list is unknown, and stays missing.
fn fill(folder: &Path, net: &TestNetwork, relays: usize, last: u64) -> anyhow::Result<()> {
    fs::create_dir_all(folder.join("lists"))?;
    thread::scope(|scope| {
        let (mut population, mut workers) = (
            Population::new(relays, [7; 32], Addressing::unserved()),
            Vec::new(),
        );
        for first in 1..=last {
            if first == 1 || first % SHELF_PERIODS == 0 {
                let periods = first..=last.min((first + 1).next_multiple_of(SHELF_PERIODS) - 2);
                let population = population.clone();
                workers.push(scope.spawn(move || fill_shelf(folder, net, population, periods)));
            }
            population.step(&Churn::default());
        }
        let times = workers.into_iter().map(|it| it.join().expect("no panic"));
        report(
            "storing a list",
            times.collect::<Result<Vec<_>, _>>()?.concat(),
        );
        Ok(())
    })
}

fn fill_shelf(
    folder: &Path,
    net: &TestNetwork,
    mut population: Population,
    periods: RangeInclusive<u64>,
) -> anyhow::Result<Vec<Duration>> {
    let (own, first) = (tempfile::tempdir_in(folder)?, *periods.start());
    let (store, mut times) = (Store::open(own.path(), net.network.clone())?, Vec::new());
    let mut parent = (first > 1).then(|| net.sign(net.body(Period(first - 1), None, Vec::new())));
    for period in periods {
        let entries = population.entries().into_iter().map(with_contact);
        let mut body = net.body(Period(period), parent.as_ref(), entries.collect());
        body.continue_log(parent.as_deref());
        let (list, started) = (net.sign(body), Instant::now());
        store.add(parent.insert(list))?;
        while store.reinforce()? {}
        times.push(started.elapsed());
        population.step(&Churn::default());
    }
    let shelf = format!("lists/{}", first / SHELF_PERIODS);
    fs::rename(own.path().join(&shelf), folder.join(&shelf))?;
    // Only an archive's own second list has a snapshot.
    if let Some(second) = store.catalog().chain().get(1).filter(|_| first > 1) {
        fs::remove_file(folder.join(format!(
            "{shelf}/{}-{}.snapshot",
            second.period, second.digest
        )))?;
    }
    Ok(times)
}

fn with_contact(mut entry: Entry) -> Entry {
    let [a, b, c, ..] = (entry.profile.family.unwrap_or(entry.profile.identity)).0;
    let contact = format!("Operator <relays-{a:02x}{b:02x}{c:02x} AT example dot org>");
    entry.profile.contact = contact.parse().ok();
    entry
}

fn time_reads(folder: &Path, store: &Arc<Store>) -> anyhow::Result<()> {
    let (index, started) = (Index::new(folder, store.clone()), Instant::now());
    while index.advance()? {}
    println!("index ready in {:.1?}", started.elapsed());

    let (catalog, mut rng) = (store.catalog(), rand::rng());
    let mut times = Vec::new();
    for id in catalog.chain().choose_multiple(&mut rng, LIST_SAMPLES) {
        let started = Instant::now();
        store.list(*id).context("a list is lost")?.to_text();
        times.push(started.elapsed());
    }
    report("any list's text", times);

    let newest = catalog.newest().and_then(|id| store.list(id));
    let newest = newest.context("there is no list")?;
    let in_families =
        Vec::from_iter((newest.body().relays()).filter(|it| it.profile.family.is_some()));
    for pattern in [
        "flag=Exit",
        "flag=Guard&limit=500&history=40&after=ID",
        "limit=40&history=500&after=ID",
        "id=ID&history=20000",
        "family=ID",
        "nickname=NICKNAME",
        "contact=CONTACT",
        "address=ADDRESS",
        "listed=false&limit=500&history=40&after=ID",
        "listed=false&family=ID",
        "listed=false&nickname=NICKNAME",
        "listed=false&contact=CONTACT",
        "listed=false&address=ADDRESS",
    ] {
        let (mut times, mut through_all) = (Vec::new(), Vec::new());
        for entry in in_families.choose_multiple(&mut rng, SAMPLES) {
            let profile = &entry.profile;
            let text = (pattern.replace("=ID", &format!("={}", entry.id())))
                .replace("NICKNAME", profile.nickname.as_str())
                .replace(
                    "CONTACT",
                    &profile.contact.as_ref().context("no contact")?.as_str()[10..23],
                )
                .replace(
                    "ADDRESS",
                    &profile.address().context("no address")?.ip().to_string(),
                );
            let ask = |text: &str| {
                let found = index.find(&text.parse::<Query>().map_err(anyhow::Error::msg)?)?;
                serde_json::to_vec(&found)?;
                anyhow::Ok(found.next)
            };
            let started = Instant::now();
            let mut next = ask(&text)?;
            times.push(started.elapsed());
            if pattern == "listed=false&contact=CONTACT" {
                while let Some(after) = next {
                    next = ask(&format!("{text}&after={after}"))?;
                }
                through_all.push(started.elapsed());
            }
        }
        report(pattern, times);
        if !through_all.is_empty() {
            report("  all its pages", through_all);
        }
    }
    Ok(())
}

fn report(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let (median, worst) = (times[times.len() / 2], times[times.len() - 1]);
    println!("{what:45} median {median:>9.1?}  worst {worst:>9.1?}");
}
