//! The comparison with Tor's sizes: the same clients, each fetching one file of the size that Tor
//! would send it, from servers that share the load evenly. Nothing is decoded or verified.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::ensure;
use lanternway_format::Period;
use lanternway_net::http;
use rand::RngCore;

use crate::visit;
use crate::{Clients, Setup, WaveRecord, draw::Draw};

/// Tor's diff with its new microdescriptors, one period behind and several, and its cold start.
const SIZES_BYTES: [usize; 3] = [20_000, 40_000, 2_600_000];

/// Writes the three files into `root`.
pub fn write_files(root: &Path) -> anyhow::Result<()> {
    let content = content();
    for size in SIZES_BYTES {
        std::fs::write(root.join(size.to_string()), &content[..size])?;
    }
    Ok(())
}

/// Runs one shard's clients. One whose connection fails tries again at once.
pub async fn wave(setup: &Setup, period: Period, clients: &Clients) -> anyhow::Result<WaveRecord> {
    let (servers, schedule) = (&setup.caches, setup.network.schedule());
    let top = setup.instant(schedule.valid_after(period));
    let patience = schedule.length.mul_f64(clients.patience_periods);
    let visits = visit::draw(clients, &[1.0], setup.shard, setup.seed, period.0)?;
    let visits = visits
        .into_iter()
        .map(|visit| (top + visit.after_top, visit));
    let content: Arc<[u8]> = content().into();
    let record = Arc::new(Mutex::new(WaveRecord::default()));
    let medium = setup.medium.clone();
    let lateness = visit::open_loop(visits.collect(), |due, visit| {
        let server = servers[visit.number as usize % servers.len()];
        let (content, record) = (content.clone(), record.clone());
        let path = medium.client(visit.number);
        async move {
            let size = size_for(visit.behind);
            let mut requests = 1;
            let finished = tokio::time::timeout_at(due + patience, async {
                while fetch(&path, server, &content[..size]).await.is_err() {
                    requests += 1;
                    tokio::time::sleep(Duration::from_millis(10)).await;
                }
            });
            let finished = finished.await.is_ok();

            let mut record = record.lock().expect("no holder panics");
            if finished {
                record.add_goodput(top.elapsed().as_secs() as usize, size as u64);
            }
            let class = match visit.behind {
                Some(_) => &mut record.warm,
                None => &mut record.cold,
            };
            class.waits.record(finished.then(|| due.elapsed()));
            class.requests += requests;
            class.wire_bytes += size as u64;
        }
    });
    let lateness = lateness.await?;
    let record = std::mem::take(&mut *record.lock().expect("no holder panics"));
    let lags = [None]
        .into_iter()
        .chain((1..=clients.lags().pop_last().unwrap_or(1)).map(Some));
    let body_bytes = lags
        .map(|behind| (behind, size_for(behind) as u64))
        .collect();
    Ok(WaveRecord {
        lateness,
        body_bytes,
        ..record
    })
}

fn size_for(behind: Option<u64>) -> usize {
    SIZES_BYTES[behind.map_or(2, |behind| usize::from(behind > 1))]
}

async fn fetch(
    path: &dyn lanternway_net::Transport,
    server: SocketAddr,
    mut expected: &[u8],
) -> anyhow::Result<()> {
    let request = http::get(&format!("/{}", expected.len()));
    let mut body = http::send(path, &server.into(), request).await?.into_body();
    while let Some(chunk) = body.chunk().await? {
        ensure!(expected.starts_with(&chunk), "wrong bytes");
        expected = &expected[chunk.len()..];
    }
    ensure!(expected.is_empty(), "too few bytes");
    Ok(())
}

fn content() -> Vec<u8> {
    let mut content = vec![0; SIZES_BYTES[2]];
    Draw::Content.rng(0, 0).fill_bytes(&mut content);
    content
}
