//! Runs the roles of one host, from their start to the end of the scenario.

use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use lanternway_files::{config, order::Order};
use lanternway_format::{Flags, Timestamp};
use lanternway_herd::link::{self, Link, LinkReport};
use lanternway_net::{Clock, system_time};
use lanternway_server::{Archive, Follower, Gate};
use lanternway_testnet::{Node, Ports};
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;
use toml::Table;

use crate::bodies::Bodies;
use crate::layout::Role;
use crate::plan::Episode;
use crate::record::{Event, Recorder};
use crate::relay_model::RelayModel;
use crate::stage::{self, LAUNCH_FILE, Launch, Stage, sleep_until};
use crate::supervisor::{HostShared, Supervisor, Usage};
use crate::{files, plan, prebuilt};

const HEARTBEAT: Duration = Duration::from_millis(100);
const NOTED_STALL: Duration = Duration::from_millis(200);
/// After the last cut, for the taps to report the round that it ends.
const LAST_REPORTS: Duration = Duration::from_millis(300);

/// A host whose files are in place.
pub struct Host {
    stage: Arc<Stage>,
    index: usize,
    plan: Vec<Episode>,
    bodies: Arc<Bodies>,
    /// When it last ran, if it has lost power since.
    last_seen: Option<Timestamp>,
    /// Without a history its authorities found the network, and they start after genesis.
    orders_to_found: Vec<std::fs::File>,
}

impl Host {
    /// Done again after a power loss, it keeps the nodes' data, and the run goes on from where it then is.
    pub fn set_up(launch: Launch, index: usize) -> anyhow::Result<Self> {
        let stage = Arc::new(Stage::new(launch)?);
        let hosts = &stage.layout.hosts;
        ensure!(
            index < hosts.len(),
            "the hosts are numbered from 0 to {}",
            hosts.len() - 1
        );
        ensure!(
            system_time() < stage.end(),
            "a run that starts at {} is over by now",
            stage.launch.start
        );
        let plan = plan::episodes(&stage)?;
        let last_seen =
            claim_records(&stage.launch, &heartbeat_file(&stage.launch.records, index))?;
        let bodies = Arc::new(Bodies::new(&stage.launch.records)?);
        let orders_to_found = match last_seen {
            None => install_nodes(&stage, &hosts[index].roles, &bodies)?,
            Some(_) => Vec::new(),
        };
        Ok(Self {
            stage,
            index,
            plan,
            bodies,
            last_seen,
            orders_to_found,
        })
    }

    /// Whether setting up has used more than a second, and half of a warm-up that has no clients.
    pub fn is_late(&self) -> bool {
        let (run, clients) = (
            &self.stage.scenario.run,
            &self.stage.scenario.settings(1).clients,
        );
        let is_quiet = !(run.quick && clients.fetch_ahead && clients.count > 0);
        let allowed = run.warm_up / 2 * u32::from(is_quiet) + Duration::from_secs(1);
        self.last_seen.is_none() && system_time() > self.stage.launch.start + allowed
    }

    pub fn run(self) -> anyhow::Result<()> {
        tokio::runtime::Runtime::new()?.block_on(self.work())
    }

    async fn work(self) -> anyhow::Result<()> {
        let recorder = Recorder::open(&self.stage.launch.records, &format!("host{}", self.index))?;
        if self.is_late() {
            let late = system_time().since(self.stage.launch.start).as_secs_f64();
            recorder.record(Event::Note {
                what: format!("its nodes started {late:.1} s after the start of the run"),
            });
        }
        let Self {
            stage,
            index,
            plan,
            bodies,
            last_seen,
            orders_to_found: _held,
        } = self;
        let (roles, heartbeat) = (
            &stage.layout.hosts[index].roles,
            heartbeat_file(&stage.launch.records, index),
        );
        let client_link = stage
            .is_shaped()
            .then(|| Link::start(stage.layout.seed, stage.layout.generators()).map(Arc::new))
            .transpose()?;
        let chosen = stage.scenario.run.congestion_control.as_ref();
        if let Some(name) = chosen.filter(|_| client_link.is_some()) {
            link::choose_congestion_control(&name.to_string())?;
        }
        let shared = HostShared {
            stage: stage.clone(),
            bodies,
            prebuilt: prebuilt::last(&stage)?,
            client_link,
        };
        let mut ports = Ports::default();
        let supervisors = roles.iter().map(|role| {
            Ok((
                *role,
                Supervisor::new(&shared, *role, &plan, last_seen, &mut ports)?,
            ))
        });
        let supervisors = supervisors.collect::<anyhow::Result<Vec<_>>>()?;
        let authorities = roles
            .iter()
            .filter(|role| matches!(role, Role::Authority(_)))
            .map(|role| stage.placed(*role));
        let authorities: Vec<Node> = authorities.collect::<anyhow::Result<_>>()?;

        let mut chores = JoinSet::new();
        chores.spawn(beat(heartbeat, recorder.clone()));
        chores.spawn(keep_time(
            stage.clone(),
            shared.client_link.clone(),
            recorder.clone(),
        ));
        if stage.scenario.has_mirror() {
            chores.spawn(mirror(stage.clone()));
        }
        let stopped = crate::signals::stopped()?;
        tokio::select! {
            result = supervise(&stage, supervisors) => result?,
            Err(error) = scan(&stage, &authorities) => return Err(error),
            Some(Ok(Err(error))) = chores.join_next() => return Err(error),
            () = stopped => bail!("stopped by a signal"),
        }
        chores.shutdown().await;
        if stage.scenario.run.quick {
            record_own_usage(&recorder);
        }
        if let Some(link) = shared.client_link.and_then(Arc::into_inner) {
            let LinkReport {
                traffic,
                bytes_by_line,
                lateness,
            } = link.finish()?;
            let usual = std::fs::read_to_string("/proc/sys/net/ipv4/tcp_congestion_control")?;
            recorder.record(Event::Link {
                congestion_control: chosen.map_or(usual.trim().into(), ToString::to_string),
                lateness,
                traffic,
                bytes_by_line,
            });
        }
        Ok(())
    }
}

/// It starts from the history, and follows the authorities as `lanternway mirror` does.
async fn mirror(stage: Arc<Stage>) -> anyhow::Result<()> {
    let folder = stage.network_dir().join("mirror");
    files::copy(&prebuilt::folder(&stage), &folder)?;
    let archive = Archive::open(&folder, &stage.network, Clock::system())?;
    let follower = Follower::new(
        stage.network.clone(),
        archive.clone(),
        Gate::default(),
        None,
    );
    tokio::select! {
        never = follower.run() => match never {},
        ended = lanternway_herd::mirror::listen(archive) => match ended? {},
    }
}

pub fn heartbeat_file(records: &Path, host: usize) -> PathBuf {
    records.join(format!("host{host}.alive"))
}

/// When the host last ran, if it has.
pub fn last_seen(heartbeat: &Path) -> Option<Timestamp> {
    std::fs::read_to_string(heartbeat)
        .ok()?
        .parse()
        .ok()
        .map(Timestamp)
}

fn claim_records(launch: &Launch, heartbeat: &Path) -> anyhow::Result<Option<Timestamp>> {
    let file = launch.records.join(LAUNCH_FILE);
    if file.exists() {
        ensure!(
            Launch::load(&file)? == *launch,
            "{} holds the records of another run",
            launch.records.display()
        );
        return Ok(last_seen(heartbeat));
    }
    std::fs::create_dir_all(&launch.records)
        .with_context(|| launch.records.display().to_string())?;
    config::write_atomically(&file, &serde_json::to_vec(launch)?)?;
    Ok(None)
}

/// Puts this host's nodes in its data folder, with their keys and the history. Returns its orders to found.
fn install_nodes(
    stage: &Stage,
    roles: &[Role],
    bodies: &Bodies,
) -> anyhow::Result<Vec<std::fs::File>> {
    let (prepared, dir) = (stage.prepared.dir(), stage.network_dir());
    files::remove(&dir)?;
    std::fs::create_dir_all(&dir).with_context(|| dir.display().to_string())?;
    std::fs::copy(prepared.join("testnet.toml"), dir.join("testnet.toml"))?;
    std::fs::write(dir.join("network.toml"), stage.network.file().to_toml())?;
    let nodes: Vec<Role> = roles
        .iter()
        .copied()
        .filter(|role| matches!(role, Role::Authority(_) | Role::Cache(_)))
        .collect();
    let history = prebuilt::folder(stage);
    let mut log = None;
    if !nodes.is_empty() || roles.iter().any(|role| matches!(role, Role::Clients(_))) {
        let recorder = nodes
            .contains(&Role::Authority(0))
            .then(|| Recorder::open(&stage.launch.records, "history"))
            .transpose()?;
        let record = recorder.as_ref().map(|recorder| (bodies, recorder));
        log = Some(prebuilt::build(stage, record)?.into());
    }
    let mut orders = Vec::new();
    for role in nodes {
        files::copy(&prepared.join(role.name()), &dir.join(role.name()))?;
        let data_dir = stage.placed(role)?.data_dir();
        match log.as_ref().filter(|_| stage.scenario.run.history > 0) {
            None if matches!(role, Role::Cache(_)) => {}
            None => orders.push(Order::Found.give(&stage.placed(role)?.keys_dir())?),
            Some(_) if matches!(role, Role::Cache(_)) => files::copy(&history, &data_dir)?,
            Some(log) => {
                files::copy(&history, &data_dir.join("documents"))?;
                // It would otherwise read every document for its leaves, while it is being measured.
                lanternway_authority::LogFolder::open(&data_dir).save(log)?;
            }
        }
    }
    if !stage.layout.local {
        // A power loss is to test the product's writes, not these.
        rustix::fs::syncfs(std::fs::File::open(&dir)?)?;
    }
    Ok(orders)
}

async fn supervise(stage: &Stage, supervisors: Vec<(Role, Supervisor)>) -> anyhow::Result<()> {
    let (stop, mut generators, mut others) =
        (CancellationToken::new(), JoinSet::new(), JoinSet::new());
    for (role, supervisor) in supervisors {
        let set = if matches!(role, Role::Clients(_)) {
            &mut generators
        } else {
            &mut others
        };
        set.spawn(supervisor.run(stop.clone()));
    }
    let until_the_end = async {
        // A host can't see whether another's clients have finished, so it waits as long as they may take.
        let all_here = generators.len() == stage.layout.generators();
        tokio::time::timeout(stage.last_client().since(system_time()), async {
            while let Some(ended) = generators.join_next().await {
                ended??;
            }
            if !all_here {
                std::future::pending().await
            } else {
                anyhow::Ok(())
            }
        })
        .await
        .unwrap_or(Ok(()))?;
        let run = &stage.scenario.run;
        let end = if run.quick {
            stage.begin(run.periods + 1)
        } else {
            stage.end()
        };
        sleep_until(end + LAST_REPORTS).await;
        anyhow::Ok(())
    };
    tokio::select! {
        result = until_the_end => result?,
        Some(ended) = others.join_next() => ended??,
    }
    stop.cancel();
    others
        .join_all()
        .await
        .into_iter()
        .chain(generators.join_all().await)
        .collect()
}

/// Plays each authority's bandwidth scanner, and the operator who names bad exits.
async fn scan(stage: &Stage, authorities: &[Node]) -> anyhow::Result<()> {
    if authorities.is_empty() {
        return Ok(());
    }
    let mut model = RelayModel::new(stage, |_| Ok(()))?;
    for round in 0..=stage.scenario.run.periods {
        if round > 0 {
            model.advance(round)?;
            sleep_until(stage.relays_change(round)).await;
            if system_time() > stage.begin(round + 1) {
                continue;
            }
        }
        let (relays, scanners) = (model.listed(), prebuilt::scanners(stage, round));
        let bad_exits = relays
            .iter()
            .filter(|relay| relay.earned.contains(Flags::BAD_EXIT));
        let bad_exits: Vec<String> = bad_exits
            .map(|relay| relay.profile.identity.to_string())
            .collect();
        for node in authorities {
            let mut settings: Table = config::read_toml(&node.config_file())?;
            settings.insert("bad_exits".into(), bad_exits.clone().into());
            settings.remove("bandwidth_file");
            if let Some(scanner) = scanners
                .iter()
                .find(|scanner| scanner.authority == node.name)
            {
                config::write_atomically(
                    &node.bandwidth_file(),
                    scanner
                        .file(relays.iter().copied(), system_time())
                        .as_bytes(),
                )?;
                settings.insert(
                    "bandwidth_file".into(),
                    node.bandwidth_file().display().to_string().into(),
                );
            }
            config::write_atomically(&node.config_file(), settings.to_string().as_bytes())?;
        }
    }
    Ok(())
}

/// At each cut, shapes the clients' link for that period, and measures this process.
async fn keep_time(
    stage: Arc<Stage>,
    link: Option<Arc<Link>>,
    recorder: Recorder,
) -> anyhow::Result<()> {
    let caches = if link.is_some() {
        stage::addresses(stage.prepared.caches())?
    } else {
        Vec::new()
    };
    for round in stage.open_round_at(system_time())..=stage.scenario.run.periods + 1 {
        sleep_until(stage.schedule().cut(stage.period(round))).await;
        let settings = stage.scenario.settings(round);
        link.iter().for_each(|link| {
            link.paths()
                .configure(&settings.clients, &settings.caches, &caches)
        });
        if round == 1 && stage.scenario.run.quick {
            sleep_until(stage.begin(2)).await;
        }
        record_own_usage(&recorder);
        if stage.scenario.rounds().contains(&round) {
            tracing::info!(
                "period {round} of {} is at its cut",
                stage.scenario.run.periods
            );
        }
    }
    std::future::pending().await
}

fn record_own_usage(recorder: &Recorder) {
    if let Some(usage) = Usage::of(std::process::id(), false) {
        recorder.record(usage.event(0));
    }
}

/// Tells a later start, or the report, when a host that lost power was last alive. Notes when the
/// machine is too busy to keep time.
async fn beat(file: PathBuf, recorder: Recorder) -> anyhow::Result<()> {
    let file = std::fs::File::options()
        .create(true)
        .write(true)
        .truncate(false)
        .open(file)?;
    let mut longest = NOTED_STALL;
    loop {
        let before = Instant::now();
        file.write_all_at(system_time().0.to_string().as_bytes(), 0)?;
        tokio::time::sleep(HEARTBEAT).await;
        let stall = before.elapsed().saturating_sub(HEARTBEAT);
        if stall > longest {
            longest = stall * 2;
            let what = format!(
                "it stood still for {:.2} s, so times may measure the machine",
                stall.as_secs_f64()
            );
            recorder.record(Event::Note { what });
        }
    }
}
