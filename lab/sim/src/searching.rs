//! The `search` and `replay` commands.

use std::{
    collections::BTreeMap,
    fs,
    path::PathBuf,
    sync::Mutex,
    time::{Duration, Instant},
};

use anyhow::Context as _;
use lanternway_sim::{
    Calibration, GOALS, Plan,
    search::{Script, Search},
};
use rayon::iter::{ParallelBridge as _, ParallelIterator as _};

/// Mutates the scripts of liars and uploaders until one fails a check. Each seed is one search.
#[derive(clap::Args)]
pub struct Searches {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many searches.
    #[arg(long, default_value_t = u64::MAX, hide_default_value = true)]
    seeds: u64,
    /// How long each may take, in the processor time that it should need with fast signatures.
    #[arg(long, default_value = "5m", value_parser = humantime::parse_duration)]
    effort: Duration,
    /// Stop all searches after this long.
    #[arg(long, default_value = "10m", value_parser = humantime::parse_duration)]
    time: Duration,
    /// Charge work its real processor time where that is above its price. Seeds then don't replay.
    // It also charges for loops that neither hash nor allocate, which are otherwise free. How many
    // more faults that finds wasn't measured. It is off because a seed must replay. Turn it on to
    // look for work that the prices miss. See journal/design/searching-for-lies.md.
    #[arg(long)]
    timed: bool,
    /// Go on past any failure that lacks one of these: the check that fails, or words of a reading's name.
    #[arg(long, value_delimiter = ',')]
    until: Vec<String>,
    /// The folder for each failing script, and the scripts that came nearest.
    #[arg(long, default_value = "target/search")]
    out: PathBuf,
}

/// Plays scripts, and prints their readings.
#[derive(clap::Args)]
pub struct Replays {
    /// Scripts, as a search writes them.
    #[arg(required = true)]
    scripts: Vec<PathBuf>,
    /// Print every message and event.
    #[arg(long)]
    trace: bool,
    /// Compare the prices of work with its real processor time, and charge the greater.
    // It shows prices that are wrong: the first ones charged 6.7 s for 8.3 to 9.0 s of real work. It
    // is off because readings then depend on the machine. Turn it on, on idle cores, after changing
    // what a message costs. See journal/design/searching-for-lies.md.
    #[arg(long)]
    calibrate: bool,
}

/// By period and goal, the highest reading.
type Records = BTreeMap<(u64, &'static str), u64>;

impl Searches {
    /// Returns whether nothing was found.
    pub fn run(&self) -> anyhow::Result<bool> {
        fs::create_dir_all(&self.out).with_context(|| format!("can't make {:?}", self.out))?;
        let (started, records) = (Instant::now(), Mutex::default());
        let outcomes: Vec<_> = (self.first..self.first.saturating_add(self.seeds))
            .take_while(|_| started.elapsed() < self.time)
            .par_bridge()
            .map(|seed| self.search(seed, started, &records))
            .collect::<anyhow::Result<_>>()?;
        for ((period_s, goal), value) in records.into_inner()? {
            println!("{value:>14}  {goal}, at most, in periods of {period_s} s");
        }
        let runs: u64 = outcomes.iter().map(|(runs, _)| runs).sum();
        let found = outcomes.iter().filter(|(_, has_found)| *has_found).count();
        let (searches, time) = (outcomes.len(), started.elapsed());
        println!(
            "{searches} searches played {runs} scripts in {time:.0?}, and {found} found a failure"
        );
        Ok(found == 0)
    }

    /// Returns how many scripts it played, and whether the last failed.
    fn search(
        &self,
        seed: u64,
        started: Instant,
        records: &Mutex<Records>,
    ) -> anyhow::Result<(u64, bool)> {
        let (mut search, began, mut found) = (Search::new(seed), Instant::now(), None);
        search.calibration = self.timed.then(Calibration::default);
        search.until.clone_from(&self.until);
        while found.is_none() && search.effort < self.effort && started.elapsed() < self.time {
            found = search.step();
        }
        let (runs, effort, time) = (search.runs, search.effort, began.elapsed());
        let cast = Search::cast(seed);
        let summary = format!(
            "search --first {seed} ({cast}): {runs} scripts, an effort of {effort:.0?}, {time:.0?}"
        );
        for (number, goal) in GOALS.into_iter().enumerate() {
            let Some((value, script)) = search.records.get(goal) else {
                continue;
            };
            let mut records = records.lock().expect("no holder panics");
            let record = records.entry((script.period_s, goal)).or_default();
            if value > record {
                *record = *value;
                let name = format!("nearest-{}s-{number}", script.period_s);
                self.write(&name, &format!("{value} {goal}"), script)?;
            }
        }
        let Some((script, mut failure)) = found else {
            let goal = Search::goal(seed);
            if let Some((value, script)) = search.records.get(goal) {
                println!(
                    "{summary}: {value} {goal}, in periods of {} s",
                    script.period_s
                );
            }
            return Ok((runs, false));
        };
        let name = format!("failure-{seed}");
        self.write(&name, &failure.to_string(), &script)?;
        let mut left = self.effort / 2;
        let script = script.reduce(|shorter| {
            let plan = Plan {
                most_effort: Some(left),
                ..shorter.plan()
            };
            let outcome = plan.play(false, search.calibration.as_mut());
            left = left.saturating_sub(outcome.effort);
            let same = outcome
                .failure_with(&self.until)
                .filter(|new| new.check == failure.check);
            same.map(|same| failure = same.clone()).is_some()
        });
        println!("FAILED {summary}: {failure}");
        self.write(&name, &failure.to_string(), &script)?;
        Ok((runs, true))
    }

    fn write(&self, name: &str, comment: &str, script: &Script) -> anyhow::Result<()> {
        let path = self.out.join(format!("{name}.toml"));
        let text = format!("# {}\n{script}", comment.replace('\n', " "));
        fs::write(&path, text).with_context(|| format!("can't write {path:?}"))
    }
}

impl Replays {
    /// Returns whether every script passed.
    pub fn run(&self) -> anyhow::Result<bool> {
        let (mut calibration, mut all_pass) = (self.calibrate.then(Calibration::default), true);
        for path in &self.scripts {
            let read = || anyhow::Ok(toml::from_str::<Script>(&fs::read_to_string(path)?)?);
            let script = read().with_context(|| format!("can't read the script {path:?}"))?;
            let outcome = script.plan().play(self.trace, calibration.as_mut());
            for (name, value) in &outcome.readings {
                println!("{value:>14}  {name}");
            }
            match &outcome.result {
                Err(failure) => println!("FAILED {}: {failure}", path.display()),
                Ok(_) => println!(
                    "{} passed, with an effort of {:.2?}",
                    path.display(),
                    outcome.effort
                ),
            }
            all_pass &= outcome.result.is_ok();
        }
        calibration.inspect(|calibration| println!("{calibration}"));
        Ok(all_pass)
    }
}
