//! A line for each period, from what the authorities serve.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::{join_all, select_all};
use lanternway_client::Client;
use lanternway_format::{Document, Period, Schedule, Timestamp, Trust};
use lanternway_net::http::{self, StatusCode};
use lanternway_net::{Endpoint, Tcp, system_time, wire};
use lanternway_testnet::{Node, Testnet};
use tokio::task::JoinSet;

use crate::output::Output;

const RETRY: Duration = Duration::from_millis(200);
/// How long the first line waits for the caches' first download, and then for the clients'.
const CLIENTS_START: Duration = Duration::from_secs(1);

/// Reports each document as it is published, and each deadline that passes without one.
/// The clients start with the first document, as they would have nothing to fetch before.
pub async fn report_periods(
    testnet: &Testnet,
    clients: &[Client],
    output: &Output,
) -> anyhow::Result<Infallible> {
    let schedule = testnet.network().schedule();
    let authorities = endpoints(testnet.authorities())?;
    let caches = endpoints(testnet.caches())?;
    let mut trust = Trust::new(testnet.network().clone());
    let mut newest: Option<Document> = None;
    let mut following = JoinSet::new();
    let started_in = schedule.round_at(system_time());
    let mut due = started_in.next();
    loop {
        let update = {
            let waits = authorities
                .iter()
                .map(|server| Box::pin(await_update(server, &trust, newest.as_ref())));
            let mut first = select_all(waits);
            loop {
                let patience = schedule.deadline(due).since(system_time());
                match tokio::time::timeout(patience, &mut first).await {
                    Ok((update, ..)) => break update,
                    Err(_) => output.progress(missed(due, newest.as_ref()))?,
                }
                due = due.next();
            }
        };
        if newest.is_none() {
            let patience = CLIENTS_START.min(schedule.length / 4);
            // A client that came before its cache had the list would pause before it asked again.
            let period = update.document.period();
            let caches = join_all(caches.iter().map(|cache| await_period(cache, period)));
            let _ = tokio::time::timeout(patience, caches).await;
            for client in clients {
                following.spawn(client.clone().follow_with(|result| {
                    let _ = result.inspect_err(|error| tracing::debug!("a client: {error}"));
                }));
            }
            let first_lists = join_all(clients.iter().map(|client| client.directory_after(None)));
            let _ = tokio::time::timeout(patience, first_lists).await;
        }
        let in_use = schedule.period_at(system_time());
        let is_current =
            |client: &&Client| client.directory().is_ok_and(|list| list.period() >= in_use);
        let current = clients.iter().filter(is_current).count();
        let line = update.line(schedule, newest.is_some(), started_in);
        output.progress(format_args!(
            "{line}, {current} of {} clients current",
            clients.len()
        ))?;
        trust.learn(&update.document);
        due = due.max(update.document.period().next());
        newest = Some(update.document);
    }
}

fn endpoints(nodes: &[Node]) -> anyhow::Result<Vec<Endpoint>> {
    nodes.iter().map(|node| Ok(node.url.parse()?)).collect()
}

async fn await_period(server: &Endpoint, period: Period) {
    loop {
        let request = http::get(&wire::next_path(period.0 - 1));
        let reply =
            http::exchange(&Tcp, server, request, wire::MAX_UPDATE_BYTES, CLIENTS_START).await;
        if reply.is_ok_and(|reply| reply.status() == StatusCode::OK) {
            return;
        }
        tokio::time::sleep(RETRY).await;
    }
}

fn missed(period: Period, newest: Option<&Document>) -> String {
    match newest {
        Some(newest) => format!(
            "period {period}: nothing by the deadline; the newest list is that of period {}",
            newest.period()
        ),
        None => format!("period {period}: nothing by the deadline"),
    }
}

struct Update {
    document: Document,
    bytes: usize,
    seen: Timestamp,
}

impl Update {
    fn line(&self, schedule: &Schedule, is_delta: bool, started_in: Period) -> String {
        let Self {
            document,
            bytes,
            seen,
        } = self;
        let period = document.period();
        let published = if period > started_in {
            format!(
                "published {:.2} s after the cut",
                seen.since(schedule.cut(period)).as_secs_f64()
            )
        } else {
            "from before this start".to_owned()
        };
        format!(
            "period {period}: {} relays, {} signatures, {} {:.1} kB, {published}",
            document.body().relays().count(),
            document.signatures().len(),
            if is_delta { "delta" } else { "snapshot" },
            *bytes as f64 / 1000.0,
        )
    }
}

async fn await_update(server: &Endpoint, trust: &Trust, held: Option<&Document>) -> Update {
    loop {
        match ask(server, trust, held).await {
            Ok(Some(update)) => return update,
            Ok(None) => {}
            Err(error) => tracing::debug!(%server, "{error:#}"),
        }
        tokio::time::sleep(RETRY).await;
    }
}

async fn ask(
    server: &Endpoint,
    trust: &Trust,
    held: Option<&Document>,
) -> anyhow::Result<Option<Update>> {
    let period = held.map_or(Period(0), |held| held.period());
    let request = http::get(&wire::next_path(period.0));
    let reply = http::exchange(
        &Tcp,
        server,
        request,
        wire::MAX_UPDATE_BYTES,
        2 * wire::LONG_POLL,
    )
    .await?;
    let seen = system_time();
    if reply.status() != StatusCode::OK {
        return Ok(None);
    }
    let document = trust.verify(lanternway_codec::decode(
        held.map(|held| &**held.body()),
        reply.body(),
    )?)?;
    // What a client downloads, which is all but the annex.
    let bytes = lanternway_codec::lean_part(reply.body())?.len();
    Ok((document.period() > period).then(|| Update {
        document,
        bytes,
        seen,
    }))
}
