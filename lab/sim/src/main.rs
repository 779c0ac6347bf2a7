//! Runs families of seeds on every core, or replays one.

mod searching;

use std::{
    process::ExitCode,
    sync::atomic::{AtomicUsize, Ordering},
    time::Instant,
};

use clap::{Parser, ValueEnum as _};
use lanternway_sim::{Counts, Family};
use rayon::iter::{ParallelBridge as _, ParallelIterator as _};

/// Simulates Lanternway's authorities under faults and liars, and checks the promises.
#[derive(Parser)]
#[command(
    after_help = "Examples:\n  lanternway-sim --seeds 100\n  lanternway-sim restarts --first 17 --trace\n  lanternway-sim search --time 5m",
    args_conflicts_with_subcommands = true
)]
struct Arguments {
    #[command(subcommand)]
    command: Option<Command>,
    /// The kinds of run; by default, all.
    families: Vec<Family>,
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many seeds of each family.
    #[arg(long, default_value_t = 1)]
    seeds: u64,
    /// Print the plan, and every message and event.
    #[arg(long, conflicts_with = "seeds")]
    trace: bool,
    /// Start no more runs after this many failures.
    #[arg(long, default_value_t = 20)]
    max_failures: usize,
}

#[derive(clap::Subcommand)]
enum Command {
    Search(searching::Searches),
    Replay(searching::Replays),
}

fn main() -> anyhow::Result<ExitCode> {
    let arguments = Arguments::parse();
    let has_passed = match &arguments.command {
        Some(Command::Search(searches)) => searches.run()?,
        Some(Command::Replay(replays)) => replays.run()?,
        None => run_families(arguments),
    };
    Ok(ExitCode::from(u8::from(!has_passed)))
}

fn run_families(arguments: Arguments) -> bool {
    let Arguments {
        families,
        first,
        seeds,
        trace,
        max_failures,
        ..
    } = arguments;
    let families = if families.is_empty() {
        Family::value_variants()
    } else {
        &families
    };
    let (started, failures) = (Instant::now(), AtomicUsize::new(0));
    let run = |(family, seed): (&Family, u64)| {
        let plan = family.plan(seed);
        if trace {
            println!("{plan}");
        }
        let outcome = plan.run(trace).inspect_err(|failure| {
            failures.fetch_add(1, Ordering::Relaxed);
            println!("FAILED {family} --first {seed}: {failure}");
        });
        outcome.map(|report| report.counts).unwrap_or_default()
    };
    let counts = (first..first.saturating_add(seeds))
        .flat_map(|seed| families.iter().map(move |family| (family, seed)))
        .take_while(|_| failures.load(Ordering::Relaxed) < max_failures)
        .par_bridge()
        .map(run)
        .reduce(Counts::default, |mut all, more| {
            all.absorb(&more);
            all
        });
    let failures = failures.into_inner();
    println!(
        "{counts}{failures:>14}  failures, in {:.1?}",
        started.elapsed()
    );
    failures == 0
}
