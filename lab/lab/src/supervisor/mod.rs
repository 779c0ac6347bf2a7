//! A supervisor runs one role's process on its host, causes its faults, and keeps its record.
//!
//! Supervisors never talk to each other. Each follows the same [`plan`](crate::plan) by its own clock,
//! so a run needs no coordinator, on one machine or on a thousand.

mod child;
pub mod flood;
mod governor;
mod links;
mod observer;
mod port;
mod surroundings;

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use lanternway_format::{Period, Timestamp};
use lanternway_net::system_time;
use lanternway_testnet::Ports;
use serde_json::json;
use tokio::sync::mpsc;
use tokio::task::block_in_place;
use tokio_util::sync::CancellationToken;

pub use self::child::Usage;
use self::child::{Child, Condition};
pub use self::surroundings::HostShared;
use self::surroundings::Surroundings;
use crate::files;
use crate::layout::Role;
use crate::plan::{Episode, Start};
use crate::record::{Disk, Event, Journal, Recorder};
use crate::roles::tap::Order;
use crate::scenario::{Kind, Step};
use crate::stage::{Stage, sleep_until};

/// How often a supervisor looks whether its process still lives.
const PULSE: Duration = Duration::from_millis(200);
/// How long a process that crashed stays down.
const CRASH_PAUSE: Duration = Duration::from_secs(1);
/// Usage and backups are taken this long before a cut.
const BEFORE_CUT: Duration = Duration::from_millis(100);

pub struct Supervisor {
    stage: Arc<Stage>,
    role: Role,
    recorder: Recorder,
    child: Child,
    surroundings: Option<Surroundings>,
    steps: mpsc::UnboundedReceiver<(Period, Step)>,
    pending: Vec<Episode>,
    /// Each with the time at which it ends.
    active: Vec<(Episode, Timestamp)>,
    /// When the process may next start, and the id of the crash that then ends.
    may_start: (Timestamp, Option<usize>),
    last_crash: Option<String>,
    /// What the process will find at its next start.
    finds: (Journal, Disk),
    /// The next period whose cut needs a measurement.
    next_cut: Period,
    /// When a quick run, which has no first cut, takes its first measurement.
    before_first_top: Option<Timestamp>,
}

impl Supervisor {
    /// `last_seen` is when the host last ran, if it has lost power since.
    pub fn new(
        shared: &HostShared,
        role: Role,
        plan: &[Episode],
        last_seen: Option<Timestamp>,
        ports: &mut Ports,
    ) -> anyhow::Result<Self> {
        let (stage, now) = (shared.stage.clone(), system_time());
        let recorder = Recorder::open(&stage.launch.records, &role.name())?;
        let mut pending: Vec<Episode> = plan
            .iter()
            .filter(|episode| episode.role == role)
            .cloned()
            .collect();
        let is_node = matches!(role, Role::Authority(_) | Role::Cache(_));
        let surroundings = is_node
            .then(|| Surroundings::open(shared, role, &pending, recorder.clone(), ports))
            .transpose()?;
        if let Some(last_seen) = last_seen {
            let id = unplanned_id(last_seen);
            recorder.record_at(last_seen, Event::fault(id, "power", json!({})));
            recorder.record_at(now - Duration::from_millis(1), Event::Recovered { id });
            pending.retain(|episode| !matches!(episode.start, Start::At(start) if episode.end.time(start) < now));
        }
        let (step_sender, steps) = mpsc::unbounded_channel();
        let start = match role {
            Role::Authority(_) => stage.authorities_start(),
            // Hosts may be set up periods ahead, when the history's last lists would still lie in the future.
            Role::Cache(_) | Role::Watchers if !stage.layout.local => stage.launch.start,
            _ => now,
        };
        let supervisor = Self {
            child: Child::new(&stage, role, recorder.clone(), step_sender),
            next_cut: stage.schedule().round_at(now + BEFORE_CUT).next(),
            before_first_top: stage
                .scenario
                .run
                .quick
                .then(|| stage.begin(2) - PULSE - BEFORE_CUT),
            may_start: (start, None),
            finds: (
                Journal::Lost,
                if last_seen.is_some() {
                    Disk::Kept
                } else {
                    Disk::New
                },
            ),
            last_crash: None,
            active: Vec::new(),
            stage,
            role,
            recorder,
            surroundings,
            steps,
            pending,
        };
        supervisor
            .surroundings
            .iter()
            .for_each(|surroundings| surroundings.node.clear_runtime_dir());
        if last_seen.is_none() && supervisor.next_expiry().is_some() {
            supervisor.renew_key(false)?;
        }
        Ok(supervisor)
    }

    /// Returns at `stop`, or once a load generator has run all its waves.
    pub async fn run(mut self, stop: CancellationToken) -> anyhow::Result<()> {
        while !stop.is_cancelled() && !self.is_done()? {
            block_in_place(|| self.advance())?;
            tokio::select! {
                () = sleep_until(self.next_change()) => {}
                Some(step) = self.steps.recv() => block_in_place(|| self.reach(step))?,
                () = stop.cancelled() => {}
            }
            if let Some(ended) = self
                .surroundings
                .as_mut()
                .and_then(|surroundings| surroundings.tasks.try_join_next())
            {
                ended??;
            }
        }
        if self.surroundings.is_none() || self.stage.scenario.run.quick {
            self.child.record_usage(0);
        }
        // A task that is still busy when the runtime ends would panic at its next timer.
        if let Some(surroundings) = &mut self.surroundings {
            surroundings.tasks.shutdown().await;
        }
        self.recorder.record(Event::Finished);
        Ok(())
    }

    /// Notices a process that has ended by itself, and says whether its work is done.
    fn is_done(&mut self) -> anyhow::Result<bool> {
        let Some(status) = self.child.ended() else {
            return Ok(false);
        };
        if status.success() && matches!(self.role, Role::Clients(_)) {
            return Ok(true);
        }
        let log = std::fs::read_to_string(self.stage.log_file(self.role)).unwrap_or_default();
        let last_words = log.lines().next_back().unwrap_or("it logged nothing");
        let news = format!(
            "{} ended by itself ({status}): {last_words}",
            self.role.name()
        );
        // Without its relays the rest of a run would test nothing.
        ensure!(!matches!(self.role, Role::Relays(_)), news);
        if self.last_crash.replace(news.clone()).as_ref() != Some(&news) {
            tracing::warn!("{news}");
        }
        let now = system_time();
        self.recorder.record(Event::fault(
            unplanned_id(now),
            "crash",
            json!({ "status": status.to_string() }),
        ));
        self.may_start = (now + CRASH_PAUSE, Some(unplanned_id(now)));
        Ok(false)
    }

    fn next_change(&self) -> Timestamp {
        let now = system_time();
        let starts = self
            .pending
            .iter()
            .filter_map(|episode| match episode.start {
                Start::At(time) => Some(time),
                Start::Step(..) => None,
            });
        let ends = self.active.iter().map(|(_, end)| *end);
        let start = Some(self.may_start.0).filter(|start| *start > now);
        let cut = self.stage.schedule().cut(self.next_cut) - BEFORE_CUT;
        starts
            .chain(ends)
            .chain(start)
            .fold(cut.min(now + PULSE), Timestamp::min)
    }

    /// The process waits at a step, so its faults begin before its message leaves.
    fn reach(&mut self, reached: (Period, Step)) -> anyhow::Result<()> {
        for episode in &mut self.pending {
            if let Start::Step(period, step, after) = episode.start
                && (period, step) == reached
            {
                episode.start = Start::At(system_time() + after);
            }
        }
        self.advance()?;
        self.child.order(Order::Go);
        Ok(())
    }

    fn advance(&mut self) -> anyhow::Result<()> {
        let now = system_time();
        if now + BEFORE_CUT >= self.stage.schedule().cut(self.next_cut) {
            self.before_cut()?;
        }
        if self.before_first_top.take_if(|time| *time <= now).is_some() {
            self.child.record_usage(0);
        }
        // Both before acting, so that a fault that goes on in the next period has no gap.
        let ended: Vec<_> = self.active.extract_if(.., |(_, end)| *end <= now).collect();
        let begun: Vec<_> = self
            .pending
            .extract_if(
                ..,
                |episode| matches!(episode.start, Start::At(time) if time <= now),
            )
            .collect();
        for episode in begun {
            self.recorder
                .record_at(now, describe(&self.stage, &episode));
            if !episode.by_hand {
                self.begin(&episode)?;
            }
            let Start::At(start) = episode.start else {
                unreachable!("it has begun")
            };
            let end = episode.end.time(start);
            self.active.push((episode, end));
        }
        for (episode, _) in ended {
            let is_expired = |(other, _): &(Episode, _)| other.kind == Kind::ExpiredKey {};
            if episode.kind == (Kind::ExpiredKey {}) && !self.active.iter().any(is_expired) {
                self.renew_key(false)?;
            }
            self.recorder
                .record_at(now, Event::Recovered { id: episode.id });
        }
        self.reconcile(now)
    }

    fn before_cut(&mut self) -> anyhow::Result<()> {
        let period = self.next_cut;
        self.next_cut = period.next();
        let Some(surroundings) = &self.surroundings else {
            self.child.record_usage(0);
            return Ok(());
        };
        self.child
            .record_usage(files::size(&surroundings.node.data_dir()));
        surroundings.record_traffic(period.previous());
        for episode in &self.pending {
            if matches!(episode.kind, Kind::OldDisk { age, .. } if self.stage.period(episode.round - age) == period)
            {
                // As a snapshot of the volume would be: all of it from one instant.
                self.child.set(Condition {
                    paused: true,
                    ..self.condition()
                })?;
                std::thread::sleep(Duration::from_millis(5));
                files::copy(
                    &surroundings.node.data_dir(),
                    &surroundings.backup_dir(episode),
                )?;
            }
        }
        Ok(())
    }

    /// What happens once, as a fault begins.
    fn begin(&mut self, episode: &Episode) -> anyhow::Result<()> {
        let Some(surroundings) = &self.surroundings else {
            return Ok(());
        };
        if episode.kind.kills() {
            self.child.kill();
        }
        if episode.kind.loses_journal() {
            surroundings.node.clear_runtime_dir();
            self.finds.0 = Journal::Lost;
        }
        match episode.kind {
            Kind::EmptyDisk { .. } => {
                files::remove(&surroundings.node.data_dir())?;
                self.finds.1 = Disk::Empty;
            }
            Kind::OldDisk { .. } => {
                files::remove(&surroundings.node.data_dir())?;
                std::fs::rename(
                    surroundings.backup_dir(episode),
                    surroundings.node.data_dir(),
                )
                .map_err(|error| {
                    anyhow::anyhow!(
                        "{} has no backup from before this fault; raise its `age`: {error}",
                        self.role.name()
                    )
                })?;
                self.finds.1 = Disk::Old;
            }
            Kind::RenewKey { revoke } => self.renew_key(revoke)?,
            Kind::MergeOrder { version } => {
                surroundings.install_merge_order(version, episode.round)?
            }
            Kind::HandOver { .. } => surroundings.install_handover(episode)?,
            Kind::TakeOver {} => {
                surroundings.seat_newcomer()?;
                self.finds.1 = Disk::Empty;
            }
            _ => {}
        }
        Ok(())
    }

    /// The new key lasts until the next `expired-key` fault.
    fn renew_key(&self, revoke: bool) -> anyhow::Result<()> {
        self.surroundings
            .iter()
            .try_for_each(|surroundings| surroundings.renew_key(revoke, self.next_expiry()))
    }

    fn next_expiry(&self) -> Option<Timestamp> {
        let expiries = self
            .pending
            .iter()
            .filter(|episode| episode.kind == Kind::ExpiredKey {});
        expiries
            .map(|episode| {
                self.stage
                    .schedule()
                    .valid_after(self.stage.period(episode.round))
            })
            .min()
    }

    fn in_force(&self) -> impl Iterator<Item = &Episode> {
        self.active
            .iter()
            .map(|(episode, _)| episode)
            .filter(|episode| !episode.by_hand)
    }

    fn condition(&self) -> Condition {
        let mut condition = Condition {
            cpu: self.stage.cpu(self.role, system_time()),
            ..Condition::default()
        };
        for episode in self.in_force() {
            match episode.kind {
                Kind::Pause {} => condition.paused = true,
                Kind::Silence {} => {
                    condition.paused |= self
                        .surroundings
                        .as_ref()
                        .is_some_and(Surroundings::pauses_for_silence)
                }
                Kind::FullDisk {} => condition.disk_is_full = true,
                Kind::SlowDisk { by } => condition.sync_ms += self.stage.millis(by) as u64,
                Kind::Clock { by } => condition.clock_offset_ms += self.stage.millis(by),
                _ => {}
            }
        }
        condition
    }

    /// Makes the process and its surroundings what the faults in force say.
    fn reconcile(&mut self, now: Timestamp) -> anyhow::Result<()> {
        let in_force: Vec<Episode> = self.in_force().cloned().collect();
        if let Some(surroundings) = &mut self.surroundings
            && surroundings.apply(&in_force, now)?
        {
            self.child.kill();
        }
        let condition = self.condition();
        if self.child.is_running() {
            self.child.set(condition)?;
        } else if now >= self.may_start.0 && !in_force.iter().any(|episode| episode.kind.kills()) {
            self.may_start
                .1
                .take()
                .into_iter()
                .for_each(|id| self.recorder.record(Event::Recovered { id }));
            let (journal, disk) = std::mem::replace(&mut self.finds, (Journal::Kept, Disk::Kept));
            self.recorder.record(Event::Started { journal, disk });
            self.child.start(condition)?;
        }
        Ok(())
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        self.child.kill();
        self.surroundings
            .iter()
            .for_each(|surroundings| surroundings.node.clear_runtime_dir());
    }
}

/// No plan has this many faults, and no node two unplanned ones in a millisecond.
pub fn unplanned_id(time: Timestamp) -> usize {
    time.0 as usize
}

fn describe(stage: &Stage, episode: &Episode) -> Event {
    let peers: Vec<String> = episode
        .peers
        .iter()
        .map(|seat| Role::Authority(*seat).name())
        .collect();
    let (kind, details) = match &episode.kind {
        Kind::Kill {} | Kind::Restart {} | Kind::Upgrade { .. } => ("kill", json!({})),
        Kind::Reboot {} => ("reboot", json!({})),
        Kind::OldDisk { .. } => ("old-disk", json!({})),
        Kind::EmptyDisk { .. } => ("empty-disk", json!({})),
        Kind::FullDisk {} => ("full-disk", json!({})),
        Kind::SlowDisk { by } => ("slow-disk", json!({ "by_ms": stage.millis(*by) })),
        Kind::Pause {} => ("pause", json!({})),
        Kind::Silence {} => ("silence", json!({})),
        Kind::Clock { by } => ("clock", json!({ "by_ms": stage.millis(*by) })),
        Kind::Delay { by, direction, .. } => (
            "delay",
            json!({ "peers": peers, "direction": direction, "by_ms": stage.millis(*by) }),
        ),
        Kind::Throttle {
            bits_per_second, ..
        } => ("throttle", json!({ "bits_per_second": bits_per_second })),
        Kind::Partition { direction, .. } => (
            "partition",
            json!({ "peers": peers, "direction": direction }),
        ),
        Kind::Lie { how } => ("lie", json!({ "how": how })),
        Kind::BadCache { how } => ("bad-cache", json!({ "how": how })),
        Kind::Flood { .. } => ("flood", json!({})),
        Kind::RenewKey { revoke } => ("renew-key", json!({ "revoke": revoke })),
        Kind::MergeOrder { version } => ("merge-order", json!({ "version": version })),
        Kind::HandOver {
            seat,
            starts,
            epoch,
            ..
        } => (
            "hand-over",
            json!({ "seat": Role::Authority(seat - 1).name(), "starts": stage.period(*starts), "epoch": epoch }),
        ),
        Kind::TakeOver {} => ("take-over", json!({})),
        Kind::ExpiredKey {} => ("expired-key", json!({})),
    };
    Event::fault(episode.id, kind, details)
}
