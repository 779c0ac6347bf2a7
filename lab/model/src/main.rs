//! Runs the model check and prints a line for each configuration.

use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use lanternway_model::suite::{self, Verdict};

/// Checks the agreement, restart and hand-over rules, then breaks each one and expects a failure.
#[derive(Parser)]
#[command(after_help = "Example: lanternway-model --large --threads 8")]
struct Arguments {
    /// Also check the sizes that take minutes.
    // It reaches the real size, such as 6 of 9 over two views in 4.1 million states. It is off
    // because that is too slow for every change. Turn it on after changing a rule that the model
    // has, and before a release. See journal/design/checking-the-checks.md.
    #[arg(long)]
    large: bool,
    /// Print the steps of each counter-example.
    #[arg(long)]
    steps: bool,
    /// Threads for the search.
    #[arg(long, default_value = "2")]
    threads: std::num::NonZeroUsize,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let (mut broken, mut intact) = (suite::broken(), suite::quick());
    if arguments.large {
        broken.extend(suite::broken_large());
        intact.extend(suite::large());
    }
    let broken = broken.into_iter().map(|case| (case, false));
    let intact = intact.into_iter().map(|case| (case, true));
    let mut exit = ExitCode::SUCCESS;
    for (case, is_intact) in broken.chain(intact) {
        let started = Instant::now();
        let verdict = case.check(arguments.threads.get());
        let (as_expected, outcome) = match &verdict {
            Verdict::Safe { states } => (is_intact, format!("safe in {states} states")),
            Verdict::Stuck(property) => (false, format!("never reaches \"{property}\"")),
            Verdict::Violated { property, steps } => (
                !is_intact,
                format!("breaks \"{property}\" in {} steps", steps.len()),
            ),
        };
        let mark = if as_expected { "ok" } else { "FAILED" };
        println!("{mark}: {case}: {outcome} ({:.1?})", started.elapsed());
        if let Verdict::Violated { steps, .. } = verdict
            && (arguments.steps || !as_expected)
        {
            println!("    {}", steps.join("\n    "));
        }
        if !as_expected {
            exit = ExitCode::FAILURE;
        }
    }
    exit
}
