//! The command line.

use std::num::{NonZeroU16, NonZeroU32};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use lanternway_format::Timestamp;
use lanternway_net::system_time;
use lanternway_testnet::Ports;
use serde_json::json;

use crate::host::Host;
use crate::layout::{Deployment, Layout, Order};
use crate::output::Output;
use crate::record::Recorder;
use crate::report::Report;
use crate::scenario::Servers;
use crate::stage::{Launch, Stage};
use crate::supervisor::flood;
use crate::{files, hosts, links, mixes, plan, roles, simulation};

#[derive(Subcommand)]
pub enum Command {
    /// Run a scenario on this machine, and report its figures and the verdict on each promise
    #[command(
        after_help = "Example:\n  lanternway-lab run scenarios/two-faced.toml --seed 7 --out /tmp/two-faced"
    )]
    Run {
        #[command(flatten)]
        what: What,
        /// Keep the history, logs and data in this new folder. Otherwise only a failed run's are kept
        #[arg(long, value_name = "DIR")]
        out: Option<PathBuf>,
        #[command(flatten)]
        checker: Checker,
    },
    /// Run a scenario's clients and caches in virtual time, on one core, and report the waits
    #[command(
        after_help = "Example:\n  lanternway-lab simulate scenarios/herd/default.toml --seed 7"
    )]
    Simulate {
        #[command(flatten)]
        what: What,
        /// Simulate this many separate copies, with successive seeds and on every core, and report them as one network
        #[arg(long, value_name = "COUNT", default_value_t = NonZeroU16::MIN)]
        slices: NonZeroU16,
    },
    /// Print a list of hosts that can carry a scenario, for `prepare` with the same seed
    #[command(
        after_help = "Example:\n  lanternway-lab hosts scenarios/grown-tenth.toml --prefix host > hosts.txt"
    )]
    Hosts {
        #[command(flatten)]
        what: What,
        #[command(flatten)]
        shape: hosts::Shape,
    },
    /// Make the folder that every host of a run on separate hosts needs a copy of
    #[command(
        after_help = "Example:\n  lanternway-lab prepare scenarios/stand-in.toml --hosts hosts.txt --dir prepared"
    )]
    Prepare {
        #[command(flatten)]
        what: What,
        /// A line for each host: its address, then its roles
        #[arg(long, value_name = "FILE")]
        hosts: PathBuf,
        /// Hosts listen on this port and the next 4,096, and two more for each role
        #[arg(long, value_name = "PORT", default_value_t = 7000)]
        first_port: u16,
        /// The new folder
        #[arg(long)]
        dir: PathBuf,
    },
    /// Run one host's roles to the end. After a power loss, give the same command again
    #[command(
        after_help = "Example:\n  lanternway-lab host --dir prepared --index 3 --start 1800000000 --data /var/lab --records records"
    )]
    Host {
        /// The prepared folder
        #[arg(long)]
        dir: PathBuf,
        /// Which host of the list this is, from 0
        #[arg(long)]
        index: usize,
        /// When the warm-up starts, in seconds since 1970: the same on every host
        #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1 << 30..1 << 32))]
        start: u64,
        /// The folder for the nodes' data and logs
        #[arg(long, value_name = "DIR")]
        data: PathBuf,
        /// The folder for this host's records
        #[arg(long, value_name = "DIR")]
        records: PathBuf,
    },
    /// Say when a prepared run's periods and faults will be, for faults that are caused by hand
    #[command(after_help = "Example:\n  lanternway-lab times --dir prepared --start 1800000000")]
    Times {
        /// The prepared folder
        #[arg(long)]
        dir: PathBuf,
        /// As for `host`
        #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1 << 30..1 << 32))]
        start: u64,
    },
    /// Merge hosts' records into a history, and report on it
    #[command(
        after_help = "Example:\n  lanternway-lab report --dir prepared --out history fetched/"
    )]
    Report {
        /// The prepared folder
        #[arg(long)]
        dir: PathBuf,
        /// The folder to write the history to
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        /// Folders with the hosts' records anywhere under them
        #[arg(required = true)]
        records: Vec<PathBuf>,
        #[command(flatten)]
        checker: Checker,
    },
    Codec(lanternway_tor::codec::Command),
    TorSizes(lanternway_tor::sizes::Command),
    Mixes(mixes::Command),
    Links(links::Command),
    /// One process of a run
    #[command(hide = true)]
    Role {
        launch: PathBuf,
        role: String,
    },
    /// One flood of a run
    #[command(hide = true)]
    Flood {
        order: String,
    },
}

#[derive(Args)]
pub struct What {
    /// The scenario's file
    scenario: PathBuf,
    /// In place of the scenario's own
    #[arg(long)]
    seed: Option<u64>,
    /// A key in place of the scenario's own, in TOML, such as caches.cpu=0.25. May be repeated
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    /// Divide the clients and the caches' uplinks and cpu by this, for a machine that can't carry them all
    #[arg(long, value_name = "TIMES", default_value_t = NonZeroU32::MIN)]
    shrink: NonZeroU32,
    /// For a replay, a Tor consensus for each period
    #[arg(long, value_name = "FILE", num_args = 1..)]
    consensus: Vec<PathBuf>,
}

impl What {
    fn order(&self) -> Order<'_> {
        Order {
            scenario_file: &self.scenario,
            seed: self.seed,
            shrink: self.shrink,
            set: &self.set,
            consensuses: &self.consensus,
        }
    }
}

#[derive(Args)]
pub struct Checker {
    /// The Python program that judges the history. By default, that of the source tree
    #[arg(long, value_name = "FILE")]
    checker: Option<PathBuf>,
}

impl Checker {
    fn path(self) -> PathBuf {
        self.checker
            .unwrap_or_else(|| Path::new(env!("CARGO_MANIFEST_DIR")).join("../../checker/check.py"))
    }
}

impl Command {
    pub fn run(self, output: &Output) -> anyhow::Result<()> {
        match self {
            Self::Run { what, out, checker } => run(&what, out, &checker.path(), output),
            Self::Simulate { what, slices } => {
                lanternway_allocator::use_huge_pages();
                let report = simulation::run(&what.order(), slices)?;
                output.report(&report, &report)
            }
            Self::Hosts { what, shape } => {
                let scenario = what.order().scenario()?;
                let lines = shape.lines(&scenario, what.seed.unwrap_or(scenario.run.seed));
                output.report(&json!({ "hosts": lines }), lines.join("\n"))
            }
            Self::Prepare {
                what,
                hosts,
                first_port,
                dir,
            } => {
                Layout::prepare(
                    &dir,
                    &what.order(),
                    Deployment::Hosts {
                        list: &hosts,
                        first_port,
                    },
                )?;
                let hosts = Layout::load(&dir)?.hosts.len();
                output.report(
                    &json!({ "hosts": hosts }),
                    format_args!("prepared {} for hosts 0 to {}", dir.display(), hosts - 1),
                )
            }
            Self::Host {
                dir,
                index,
                start,
                data,
                records,
            } => {
                let own_records = records.clone();
                let [prepared, data, records] =
                    [dir, data.join(format!("run{start}-host{index}")), records]
                        .map(std::path::absolute);
                Host::set_up(
                    Launch {
                        prepared: prepared?,
                        start: Timestamp::from_secs(start),
                        data: data?,
                        records: records?,
                    },
                    index,
                )?
                .run()?;
                Recorder::pack(&own_records)?;
                output.report(&json!({ "finished": true }), "finished")
            }
            Self::Times { dir, start } => {
                let stage = Stage::new(Launch {
                    prepared: dir,
                    start: Timestamp::from_secs(start),
                    data: PathBuf::new(),
                    records: PathBuf::new(),
                })?;
                let times = plan::timetable(&stage)?;
                let lines: Vec<String> = times
                    .iter()
                    .map(|(seconds, what)| format!("{seconds:>8.1} s  {what}"))
                    .collect();
                output.report(&json!({ "seconds_after_start": times }), lines.join("\n"))
            }
            Self::Report {
                dir,
                out,
                records,
                checker,
            } => conclude(&Report::new(&dir, &records, &out, &checker.path())?, output),
            Self::Codec(command) => {
                let report = lanternway_tor::codec::run(&command)?;
                output.report(&report, &report)?;
                ensure!(report.exact, "the decoded document differs");
                Ok(())
            }
            Self::TorSizes(command) => lanternway_tor::sizes::run(&command)
                .and_then(|report| output.report(&report, &report)),
            Self::Mixes(command) => command.run(output),
            Self::Links(command) => command.run(output),
            Self::Flood { order } => serde_json::from_str::<flood::Order>(&order)?.carry_out(),
            Self::Role { launch, role } => roles::run(&launch, serde_json::from_str(&role)?),
        }
    }
}

/// The steps of a run on separate hosts, with one host.
fn run(what: &What, out: Option<PathBuf>, checker: &Path, output: &Output) -> anyhow::Result<()> {
    let scenario = what.order().scenario()?;
    if scenario.run.servers != Servers::Caches {
        let found = std::process::Command::new("nginx").arg("-v").output();
        found.context("this comparison needs the program nginx")?;
    }
    if !scenario.crowds.is_empty() || !scenario.run.params.is_empty() {
        // Under the production rules, authorities dial the IPv6 addresses that relays claim.
        crate::crowd::enter_namespace()?;
    } else if scenario.is_shaped() {
        lanternway_herd::link::enter_namespace()?;
    }
    let mut scratch = tempfile::Builder::new()
        .prefix("lanternway-lab-")
        .tempdir()?;
    let dir = std::path::absolute(out.as_deref().unwrap_or(scratch.path()))?;
    let is_empty = dir
        .read_dir()
        .map_or(true, |mut entries| entries.next().is_none());
    ensure!(
        is_empty,
        "{} is not empty; give --out a new folder",
        dir.display()
    );
    let [prepared, data, records, history] =
        ["prepared", "data", "records", "history"].map(|name| dir.join(name));
    let mut ports = Ports::default();
    Layout::prepare(&prepared, &what.order(), Deployment::Loopback(&mut ports))?;
    let set_up = |lead: Duration| {
        let start = Timestamp::from_secs((system_time() + lead).as_secs() + 1);
        Host::set_up(
            Launch {
                prepared: prepared.clone(),
                start,
                data: data.clone(),
                records: records.clone(),
            },
            0,
        )
    };
    let began = Instant::now();
    let mut host = set_up(Duration::ZERO)?;
    if host.is_late() {
        // The history is signed for its start, so a later start needs a new one.
        tracing::info!(
            "setting up took {:.1?}, so it is done again for a later start",
            began.elapsed()
        );
        files::remove(&records)?;
        host = set_up(began.elapsed().mul_f64(1.5))?;
    }
    host.run()?;
    let report = Report::new(&prepared, &[records], &history, checker)?;
    scratch.disable_cleanup(out.is_none() && !report.passed);
    conclude(&report, output).with_context(|| format!("see {}", dir.display()))
}

fn conclude(report: &Report, output: &Output) -> anyhow::Result<()> {
    output.report(report, report)?;
    ensure!(report.passed, "the run failed");
    Ok(())
}
