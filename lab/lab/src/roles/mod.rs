//! What runs in the processes that a host starts.

mod relays;
pub mod tap;
mod watchers;

use std::path::Path;
use std::sync::Arc;

use anyhow::Context as _;
use lanternway_format::Period;
use lanternway_herd::link::Trunk;
use lanternway_herd::{Generator, Medium, Setup, Shard, tor_sizes};
use lanternway_net::system_time;
use tokio::runtime::Builder;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::layout::Role;
use crate::record::{Event, Recorder};
use crate::scenario::{Kind, Servers};
use crate::stage::{self, Launch, Stage, sleep_until};
use crate::{held_lists, nginx, plan};

pub fn run(launch: &Path, role: Role) -> anyhow::Result<()> {
    let stage = Arc::new(Stage::new(Launch::load(launch)?)?);
    if let (Role::Cache(index), Servers::Nginx | Servers::TorSizes) =
        (role, stage.scenario.run.servers)
    {
        match nginx::exec(&stage, index)? {}
    }
    let cores = std::thread::available_parallelism()?.get();
    let with_threads = |most: usize| {
        Builder::new_multi_thread()
            .worker_threads(cores.min(most))
            .enable_all()
            .build()
    };
    // An authority's and a cache's are those of the product's binary.
    let runtime = match role {
        Role::Authority(_) => {
            lanternway_allocator::return_freed_memory_at_once();
            with_threads(4)
        }
        Role::Relays(_) => with_threads(8),
        Role::Cache(_) => {
            lanternway_allocator::return_freed_memory_after_bulk_work();
            Builder::new_current_thread().enable_all().build()
        }
        Role::Watchers => Builder::new_current_thread().enable_all().build(),
        Role::Clients(_) => Generator::runtime(),
    };
    runtime?.block_on(async {
        // A full disk is a limit on the size of files. With this signal caught, writes just fail.
        signal_hook::flag::register(signal_hook::consts::SIGXFSZ, std::sync::Arc::default())?;
        // The host kills its processes, as the end of a run needs nothing saved.
        let never = CancellationToken::new();
        match role {
            Role::Authority(seat) => {
                let (config, wrap) = (stage.placed(role)?.config_file(), tap::wrap(&stage, seat)?);
                drop(stage);
                Ok(lanternway_authority::run(&config, wrap, never).await?)
            }
            Role::Cache(_) => {
                let config = stage.placed(role)?.config_file();
                drop(stage);
                match lanternway_cache::run(lanternway_cache::Config::load(&config)?).await? {}
            }
            Role::Relays(shard) => {
                let recorder = Recorder::open(&stage.launch.records, &role.name())?;
                let crowds = crate::crowd::run(stage.clone(), recorder.clone());
                tokio::try_join!(relays::run(&stage, shard, recorder), crowds).map(drop)
            }
            Role::Clients(shard) if stage.is_shaped() => {
                let trunk = Arc::<Trunk>::default();
                tokio::select! {
                    ended = tokio::spawn(trunk.clone().run(shard)) => match ended?.context("the link is gone")? {},
                    ended = clients(stage, shard, Medium::Shaped(trunk)) => ended,
                }
            }
            Role::Clients(shard) => clients(stage, shard, Medium::Direct).await,
            Role::Watchers => watchers::run(stage).await,
        }
    })
}

/// Returns when the last wave is over.
async fn clients(stage: Arc<Stage>, shard: usize, medium: Medium) -> anyhow::Result<()> {
    let recorder = Recorder::open(&stage.launch.records, &Role::Clients(shard).name())?;
    let (caches, authorities) = (
        stage::addresses(stage.prepared.caches())?,
        stage::addresses(stage.prepared.authorities())?,
    );
    let nodes: Arc<Vec<_>> = authorities
        .iter()
        .chain(&caches)
        .copied()
        .zip(stage.prepared.nodes().iter().map(|node| node.name.clone()))
        .collect::<Vec<_>>()
        .into();
    let bad = plan::ever(&plan::episodes(&stage)?, |kind| {
        matches!(kind, Kind::BadCache { .. })
    });
    let honest = (0..caches.len())
        .filter(|index| bad.len() == caches.len() || !bad.contains(&Role::Cache(*index)));
    let setup = Setup {
        honest_caches: honest.map(|index| caches[index]).collect(),
        network: stage.network.clone(),
        caches,
        authorities,
        seed: stage.layout.seed,
        shard: Shard {
            index: shard,
            count: stage.layout.generators(),
        },
        medium,
        clock: lanternway_net::Clock::system(),
    };
    let generator = Generator::new(setup.clone());
    held_lists::load(&stage, &generator)?;
    let mut waves = JoinSet::<anyhow::Result<()>>::new();
    for round in stage.scenario.rounds() {
        let period = stage.period(round);
        // After a power loss, the waves that were due meanwhile are missing from the record.
        if stage.scenario.settings(round).clients.count == 0
            || system_time() > stage.schedule().valid_after(period)
        {
            continue;
        }
        sleep_until(stage.begin(round)).await;
        let (stage, generator, recorder, nodes) = (
            stage.clone(),
            generator.clone(),
            recorder.clone(),
            nodes.clone(),
        );
        let setup = setup.clone();
        waves.spawn(async move {
            let settings = stage.scenario.settings(round);
            let mut record = match stage.scenario.run.servers {
                Servers::TorSizes => tor_sizes::wave(&setup, period, &settings.clients).await?,
                _ => {
                    generator
                        .wave(period, &settings.clients, &settings.caches)
                        .await?
                }
            };
            let mut groups = std::collections::BTreeMap::<_, Vec<_>>::new();
            for each in record.refreshes.drain(..) {
                let source = nodes
                    .iter()
                    .find(|(address, _)| Some(*address) == each.source)
                    .map(|(_, name)| name.clone());
                groups
                    .entry((each.period, each.held, each.via))
                    .or_default()
                    .push((source, each.count));
            }
            for ((period, held, via), sources) in groups {
                recorder.record(Event::RefreshesBySource {
                    period: Period(period),
                    held,
                    via,
                    sources,
                });
            }
            recorder.record(Event::wave(period, &record, stage.scenario.run.servers));
            Ok(())
        });
    }
    waves.join_all().await.into_iter().collect()
}
