//! Fills the store from other servers. None of them is trusted.

mod gaps;
mod newest;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use lanternway_format::{Digest, Document, Network, Trust, binary};
use lanternway_merge::Merges;
use lanternway_net::http::{self, StatusCode};
use lanternway_net::{Endpoint, Tcp, system_time};
use lanternway_protocol::{Evidence, message::Certificate};
use tokio::time::{sleep, timeout};

use crate::Store;
use crate::daemon::Shared;
pub(crate) use gaps::fill_gaps;
pub(crate) use newest::watch_all;

const HEAD_TIMEOUT: Duration = Duration::from_secs(10);
const BODY_TIMEOUT: Duration = Duration::from_secs(120);
const BUSY_PAUSE: Duration = Duration::from_millis(100);

/// The body at a server's path, or `None` if it doesn't have it. A busy one is asked again.
pub async fn get(
    server: &Endpoint,
    path: &str,
    limit_bytes: usize,
) -> anyhow::Result<Option<Bytes>> {
    let head = async {
        loop {
            match http::send(&Tcp, server, http::get(path)).await {
                Ok(reply) if reply.status() == StatusCode::SERVICE_UNAVAILABLE => {
                    sleep(BUSY_PAUSE).await
                }
                reply => return reply,
            }
        }
    };
    let reply = http::within(&Tcp, server, HEAD_TIMEOUT, head)
        .await
        .context("it is busy or silent")??;
    match reply.status() {
        StatusCode::OK => Ok(Some(
            timeout(BODY_TIMEOUT, reply.into_body().collect(limit_bytes)).await??,
        )),
        StatusCode::NOT_FOUND | StatusCode::NO_CONTENT => Ok(None),
        status => bail!("it answered {status}"),
    }
}

/// Checks that `bytes` are worth keeping as the votes behind `list`: they are signed, the list names them, and no
/// upload is missing. Votes that merge to another list are kept too, since they are the proof of that.
///
/// Returns them without whatever their source has padded them with.
pub fn check_votes(
    network: &Arc<Network>,
    bytes: &[u8],
    list: &Document,
    parent: Option<&Document>,
) -> anyhow::Result<Vec<u8>> {
    let mut evidence: Evidence = binary::open(bytes).context("the evidence can't be read")?;
    let (body, mut trust) = (list.body(), Trust::new(network.clone()));
    ensure!(
        evidence.votes_digest() == body.votes,
        "they are other votes"
    );
    parent.into_iter().for_each(|parent| trust.learn(parent));
    let (trust, parent) = (
        trust.extended_as_recorded(&body.handovers)?,
        parent.map(|it| &**it),
    );
    if Merges::default().can_run(body.merge_version) {
        let mut named = BTreeSet::new();
        for vote in &evidence.votes {
            // One that can't be opened is refused below, with the first cause.
            named.extend(
                vote.open(&trust, parent)
                    .into_iter()
                    .flat_map(|it| it.uploads),
            );
        }
        keep_uploads(&mut evidence, |upload| named.remove(&upload));
        evidence.recompute(&trust, parent)?;
    } else {
        let mut seen = BTreeSet::new();
        keep_uploads(&mut evidence, |upload| seen.insert(upload));
        evidence.check_signatures(&trust, parent)?;
    }
    Ok(binary::seal(&evidence))
}

/// Drops the other uploads, and the certificates that are left with none.
fn keep_uploads(evidence: &mut Evidence, mut is_needed: impl FnMut(Digest) -> bool) {
    evidence
        .certificates
        .retain_mut(|Certificate { batch, .. }| {
            let mut has_any = false;
            for (slot, upload) in batch.descriptors.iter_mut().zip(&batch.header.descriptors) {
                if !slot.is_empty() && is_needed(*upload) {
                    has_any = true;
                } else {
                    slot.clear();
                }
            }
            has_any
        });
}

/// What a client knows that holds the store's newest list. Blocks.
fn newest_trust(store: &Store) -> Trust {
    let mut trust = Trust::new(store.network().clone());
    if let Some(newest) = store.catalog().newest().and_then(|id| store.list(id)) {
        trust.learn_at(&newest, system_time());
    }
    trust
}

/// The sitting authorities, the fallbacks, and the servers that the operator has named.
fn sources(trust: &Trust, named: &[Endpoint]) -> BTreeSet<Endpoint> {
    let members = trust.committee().members().iter().map(|member| &member.url);
    let urls = members.chain(trust.network().fallbacks());
    let servers = urls.filter_map(|url| url.parse().ok());
    servers.chain(named.iter().cloned()).collect()
}

/// Returns whether the list is stored now. Blocks.
fn keep(shared: &Shared, list: &Document) -> bool {
    let (held, period) = (
        shared.store.catalog().of_period(list.period()),
        list.period(),
    );
    if held.contains(&list.id()) {
        return true;
    }
    if !held.is_empty() {
        tracing::error!("two lists were signed for period {period}");
    }
    (shared.note("store lists", shared.store.add(list))).is_some()
}
