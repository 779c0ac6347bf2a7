//! One simulated server, and the faults that befall it.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use lanternway_format::Timestamp;
use lanternway_herd::bad_cache;
use lanternway_herd::flood::{Flood, Target};
use lanternway_herd::sim::Processor;
use lanternway_net::http::StatusCode;
use lanternway_net::seal::SealingKey;
use lanternway_server::{Limits, Server, text_reply};
use lanternway_testnet::Node;
use tokio::sync::watch;
use tokio::task::JoinSet;

use super::World;
use crate::layout::{self, Role};
use crate::plan::{self, Episode, Start};
use crate::scenario::Kind;

/// About how long a cache's process takes to start and to read its newest documents.
const START_UP: Duration = Duration::from_millis(500);
/// A cache behind a bad one's proxy has the same port at this address.
const BEHIND_PROXY: Ipv4Addr = Ipv4Addr::new(127, 0, 0, 2);

/// Serves at the role's address. A fault that only disturbs the authorities' round is left out.
pub(super) async fn run(
    world: World,
    role: Role,
    processor: Processor,
    episodes: Vec<Episode>,
) -> anyhow::Result<()> {
    let stage = world.stage.clone();
    let node = match role {
        Role::Authority(seat) => &stage.prepared.authorities()[seat],
        Role::Cache(index) => &stage.prepared.caches()[index],
        _ => unreachable!("only servers are simulated"),
    };
    let public = layout::resolve(&node.url)?;
    let (misconduct, conduct) = (
        plan::misconduct(&stage, &episodes)?,
        watch::Sender::new(None),
    );
    let (mut own, mut proxy) = (public, JoinSet::new());
    if !misconduct.is_empty() {
        own.set_ip(BEHIND_PROXY);
        let (network, clock) = (world.network.clone(), world.clock.clone());
        proxy.spawn(bad_cache::simulate(
            network,
            clock,
            [public, own],
            key(node)?,
            conduct.subscribe(),
        ));
    }

    let spans: Vec<_> = episodes
        .iter()
        .filter_map(|episode| Some((episode, span(episode)?)))
        .collect();
    let cuts = stage
        .scenario
        .rounds()
        .map(|round| stage.schedule().cut(stage.period(round)));
    let changes = spans.iter().flat_map(|(_, span)| [span.start, span.end]);
    let times: BTreeSet<_> = changes
        .chain(cuts)
        .chain([Timestamp(0), stage.cpu_limits_start()])
        .map(|time| time.max(world.clock.now()))
        .collect();
    // The capacity that the server was started with, and its task.
    let (mut running, mut flood) = (None::<(u32, JoinSet<_>)>, None);
    for now in times {
        world.sleep_until(now).await;
        let active = spans
            .iter()
            .filter(|(_, span)| span.contains(&now))
            .map(|(episode, _)| *episode);
        let has = |test: fn(&Kind) -> bool| active.clone().any(|episode| test(&episode.kind));

        let bad = active
            .clone()
            .find_map(|episode| misconduct.get(&episode.id));
        conduct.send_replace(bad.cloned());
        let is_silent = has(|kind| matches!(kind, Kind::Silence {} | Kind::Pause {}));
        world.network.paths().silence(public.into(), is_silent);

        processor.set_share(stage.cpu(role, now));
        let capacity = match role {
            Role::Cache(index) => stage.capacity(index, now, bad.map(|bad| bad.how)),
            _ => stage.authority_capacity(),
        };
        running.take_if(|(old, _)| *old != capacity || has(Kind::kills));
        if running.is_none() && !has(Kind::kills) {
            running = Some((
                capacity,
                start(&world, role, own, key(node)?, capacity, &processor),
            ));
        }

        let load = active.clone().find_map(|episode| match episode.kind {
            Kind::Flood(load) => Some(load),
            _ => None,
        });
        if load.is_some() != flood.is_some() {
            let target = Target {
                network: stage.network.clone(),
                address: own.into(),
                key: key(node)?.public(),
                medium: world.medium(),
                clock: world.clock.clone(),
            };
            flood = load.map(|load| Flood::start(load, target));
        }
    }
    std::future::pending().await
}

fn start(
    world: &World,
    role: Role,
    address: SocketAddrV4,
    key: SealingKey,
    capacity_kb_s: u32,
    processor: &Processor,
) -> JoinSet<()> {
    let limits = Limits {
        capacity_kb_s,
        ..Limits::default()
    };
    let seed = world.stage.layout.seed ^ u64::from(address.port()) << 48;
    let port = world.network.bind_on(address, processor.clone());
    let server = Server::carried(
        port as Arc<_>,
        address.into(),
        world.archive.clone(),
        limits,
        seed,
    );
    let charged = processor.clone();
    let mut server = server.with_key(key.counted_by(move || charged.agree()));
    if let Role::Authority(_) = role {
        server = server.answering_all();
    }
    server.gate().open();
    let mut task = JoinSet::new();
    let no_routes = |_| std::future::ready(text_reply(StatusCode::NOT_FOUND, "no such path"));
    let serve = processor.clone().run(server.serve(no_routes));
    task.spawn(async move { match serve.await {} });
    task
}

/// When the fault is in force. One at a step of the round never is, as no round is run.
pub(super) fn span(episode: &Episode) -> Option<std::ops::Range<Timestamp>> {
    let Start::At(start) = episode.start else {
        return None;
    };
    let start_up = if episode.kind.kills() {
        START_UP
    } else {
        Duration::ZERO
    };
    Some(start..episode.end.time(start) + start_up)
}

fn key(node: &Node) -> anyhow::Result<SealingKey> {
    Ok(node.sealing_key()?.dangerously_unsealed())
}
