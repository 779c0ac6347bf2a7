//! A role's process, through any number of starts.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::{Command, ExitStatus};

use anyhow::Context;
use lanternway_format::Period;
use lanternway_testnet::Process;
use procfs::process::Process as Proc;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::sync::mpsc;

use super::governor::Governor;
use crate::layout::Role;
use crate::record::{self, Event, Recorder};
use crate::roles::tap::{Order, Report};
use crate::scenario::Step;
use crate::stage::{LAUNCH_FILE, Stage};

pub struct Child {
    role: Role,
    yields: bool,
    launch_file: PathBuf,
    log_file: PathBuf,
    recorder: Recorder,
    steps: mpsc::UnboundedSender<(Period, Step)>,
    running: Option<Running>,
    /// Of the processes that have ended.
    earlier_cpu_ms: u64,
}

struct Running {
    /// First, so that it is dropped before the process.
    governor: Option<Governor>,
    process: Process,
    orders: UnixStream,
    condition: Condition,
}

/// What is done to a living process.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Condition {
    pub paused: bool,
    pub disk_is_full: bool,
    /// How much longer each sync takes.
    pub sync_ms: u64,
    pub clock_offset_ms: i64,
    /// The share of a core that it is held to.
    pub cpu: Option<f64>,
}

impl Child {
    /// `steps` hears when the process waits at a step.
    pub fn new(
        stage: &Stage,
        role: Role,
        recorder: Recorder,
        steps: mpsc::UnboundedSender<(Period, Step)>,
    ) -> Self {
        let (launch_file, log_file) =
            (stage.launch.records.join(LAUNCH_FILE), stage.log_file(role));
        Self {
            role,
            // A generator must keep time as the link must. What that costs caches is reported.
            yields: stage.is_shaped() && !matches!(role, Role::Clients(_)),
            launch_file,
            log_file,
            recorder,
            steps,
            running: None,
            earlier_cpu_ms: 0,
        }
    }

    pub fn is_running(&self) -> bool {
        self.running.is_some()
    }

    pub fn start(&mut self, condition: Condition) -> anyhow::Result<()> {
        let (ours, theirs) = UnixStream::pair()?;
        let mut command = own_program(self.yields)?;
        command
            .arg("role")
            .arg(&self.launch_file)
            .arg(serde_json::to_string(&self.role)?);
        command.stdout(OwnedFd::from(theirs)).stderr(
            File::options()
                .create(true)
                .append(true)
                .open(&self.log_file)?,
        );
        let process =
            Process::spawn(command).with_context(|| format!("can't start {}", self.role.name()))?;

        ours.set_nonblocking(true)?;
        let mut reports =
            BufReader::new(tokio::net::UnixStream::from_std(ours.try_clone()?)?).lines();
        let (recorder, steps) = (self.recorder.clone(), self.steps.clone());
        tokio::spawn(async move {
            while let Ok(Some(line)) = reports.next_line().await {
                match serde_json::from_str(&line) {
                    Ok(Report::Event(time, event)) => recorder.record_at(time, event),
                    Ok(Report::Step(period, step)) => drop(steps.send((period, step))),
                    Err(error) => tracing::warn!("a report was cut short: {error}"),
                }
            }
        });
        self.running = Some(Running {
            governor: None,
            process,
            orders: ours,
            condition: Condition::default(),
        });
        self.set(condition)?;
        self.order(Order::Go);
        Ok(())
    }

    pub fn set(&mut self, condition: Condition) -> anyhow::Result<()> {
        let Some(running) = &mut self.running else {
            return Ok(());
        };
        let before = std::mem::replace(&mut running.condition, condition);
        if condition.disk_is_full != before.disk_is_full {
            let ours = getrlimit(Resource::Fsize);
            let limit = Rlimit {
                current: if condition.disk_is_full {
                    Some(0)
                } else {
                    ours.current
                },
                ..ours
            };
            if let Err(error) = prlimit(
                Pid::from_raw(running.process.pid() as i32),
                Resource::Fsize,
                limit,
            ) {
                tracing::warn!(
                    "can't fill or free the disk of {}: {error}",
                    self.role.name()
                );
            }
        }
        // A governor would wake a paused process.
        if (before.paused, before.cpu) != (condition.paused, condition.cpu) {
            running.governor = None;
        }
        match (before.paused, condition.paused) {
            (false, true) => running.process.pause(),
            (true, false) => running.process.resume(),
            _ => {}
        }
        if let (None, false, Some(share)) = (&running.governor, condition.paused, condition.cpu) {
            let governor = Governor::start(running.process.pid(), share);
            let name = self.role.name();
            running.governor =
                Some(governor.with_context(|| format!("can't hold {name} to caches.cpu"))?);
        }
        if condition.sync_ms != before.sync_ms {
            self.order(Order::Disk {
                sync_ms: condition.sync_ms,
            });
        }
        if condition.clock_offset_ms != before.clock_offset_ms {
            self.order(Order::Clock {
                offset_ms: condition.clock_offset_ms,
            });
        }
        Ok(())
    }

    pub fn order(&self, order: Order) {
        // A process that has just died is noticed by `ended`.
        let _ = self
            .running
            .as_ref()
            .map(|running| record::write_line(&running.orders, &order));
    }

    pub fn kill(&mut self) {
        self.earlier_cpu_ms += self.measure_cpu().map_or(0, |(ms, _)| ms);
        self.running = None;
    }

    /// How the process ended, if it has done so by itself.
    pub fn ended(&mut self) -> Option<ExitStatus> {
        // Until it is waited for, a process that has ended still shows its CPU time.
        let cpu_ms = self.measure_cpu().filter(|(_, is_zombie)| *is_zombie)?.0;
        let running = self.running.as_mut()?;
        running.governor = None;
        let status = running.process.exit_status()?;
        (self.earlier_cpu_ms, self.running) = (self.earlier_cpu_ms + cpu_ms, None);
        Some(status)
    }

    /// Records nothing if the process can't be read, rather than a zero.
    pub fn record_usage(&self, disk_bytes: u64) {
        let now = match &self.running {
            Some(running) => Usage::of(
                running.process.pid(),
                matches!(self.role, Role::Authority(_)),
            ),
            None => Some(Usage::default()),
        };
        if let Some(mut usage) = now {
            usage.cpu_ms += self.earlier_cpu_ms;
            self.recorder.record(usage.event(disk_bytes));
        }
    }

    fn measure_cpu(&self) -> Option<(u64, bool)> {
        cpu(&Proc::new(self.running.as_ref()?.process.pid() as i32).ok()?)
    }
}

#[derive(Default)]
pub struct Usage {
    thread_cpu_ms: BTreeMap<String, u64>,
    cpu_ms: u64,
    /// How long its living threads have waited for a core.
    starved_ms: u64,
    resident_bytes: u64,
    peak_bytes: u64,
}

impl Usage {
    pub fn of(pid: u32, by_thread: bool) -> Option<Self> {
        let process = Proc::new(pid as i32).ok()?;
        let status = process.status().ok();
        let bytes = |field: fn(&procfs::process::Status) -> Option<u64>| {
            status.as_ref().and_then(field).unwrap_or(0) * 1024
        };
        let mut thread_cpu_ms = BTreeMap::new();
        let threads = by_thread.then(|| process.tasks().ok()).flatten();
        for stat in threads
            .into_iter()
            .flatten()
            .flatten()
            .flat_map(|thread| thread.stat())
        {
            *thread_cpu_ms.entry(stat.comm.clone()).or_default() += cpu_ms(&stat);
        }
        let threads = process.tasks().into_iter().flatten().flatten();
        let starved_ns = threads
            .flat_map(|thread| thread.schedstat())
            .map(|stat| stat.run_delay);
        Some(Self {
            starved_ms: starved_ns.sum::<u64>() / 1_000_000,
            thread_cpu_ms,
            cpu_ms: cpu(&process)?.0,
            resident_bytes: bytes(|status| status.vmrss),
            peak_bytes: bytes(|status| status.vmhwm),
        })
    }

    pub fn event(self, disk_bytes: u64) -> Event {
        let Self {
            thread_cpu_ms,
            cpu_ms,
            starved_ms,
            resident_bytes,
            peak_bytes,
        } = self;
        Event::Usage {
            cpu_ms,
            starved_ms,
            resident_bytes,
            peak_bytes,
            disk_bytes,
            thread_cpu_ms,
        }
    }
}

/// Its CPU time in milliseconds, and whether it has ended.
fn cpu(process: &Proc) -> Option<(u64, bool)> {
    let stat = process.stat().ok()?;
    Some((cpu_ms(&stat), stat.state == 'Z'))
}

fn cpu_ms(stat: &procfs::process::Stat) -> u64 {
    (stat.utime + stat.stime) * 1000 / procfs::ticks_per_second()
}

/// This program again. In a shaped run it `yields` the processor to the link.
pub(super) fn own_program(yields: bool) -> std::io::Result<Command> {
    let program = std::env::current_exe()?;
    Ok(match yields {
        true => lanternway_herd::link::yielding(program),
        false => Command::new(program),
    })
}
