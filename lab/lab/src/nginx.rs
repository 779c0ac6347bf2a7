//! Stock nginx in a cache's place, for comparisons: one worker, serving the files of a folder.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::Context;
use lanternway_format::Document;
use lanternway_net::seal::{Hint, Outline};
use lanternway_net::wire;

use crate::layout::Role;
use crate::scenario::Servers;
use crate::stage::{self, Stage};

/// The most copies of the outline, each with other hints. nginx takes shares of 0.01% or more.
const MAX_OUTLINES: usize = 1000;

fn root(stage: &Stage) -> PathBuf {
    stage.network_dir().join("mirror")
}

/// Writes what a cache would send once the last of `documents` is in use, at the same paths.
pub fn write_files(stage: &Stage, documents: &[Document]) -> anyhow::Result<()> {
    let root = root(stage);
    if stage.scenario.run.servers == Servers::TorSizes {
        std::fs::create_dir_all(&root)?;
        return lanternway_herd::tor_sizes::write_files(&root);
    }
    let Some((target, bases)) = documents.split_last() else {
        return Ok(());
    };
    let write = |path: String, bytes: &[u8]| {
        let path = root.join(path.trim_start_matches('/'));
        std::fs::create_dir_all(path.parent().unwrap_or(&root))?;
        std::fs::write(path, bytes)
    };
    for pair in documents.windows(2) {
        let parent = lanternway_codec::encode(Some(pair[1].body()), &pair[0]);
        write(
            format!("{}{}", wire::BEFORE_PREFIX, pair[1].period()),
            &parent,
        )?;
    }
    write(wire::next_path(0), &lanternway_codec::encode(None, target))?;
    for base in bases.iter().map(Some).chain([None]) {
        let update = lanternway_codec::encode_lean(base.map(|base| &***base), target);
        write(
            wire::update_path(base.map_or(0, |base| base.period().0)),
            &update,
        )?;
        if base.is_none() {
            write(wire::snapshot_path(target.period().0), &update)?;
            // Without an outline a cold client learns of no other cache, and stays with the fallbacks.
            let outline = Outline::of(target.period().0, &update);
            let caches = stage::addresses(stage.prepared.caches())?;
            for (copy, hints) in hint_lists(&caches).enumerate() {
                let outline = Outline {
                    hints,
                    ..outline.clone()
                };
                write(
                    format!("{}.{copy}", wire::OUTLINE_PATH),
                    &outline.to_bytes(),
                )?;
            }
        }
    }
    Ok(())
}

/// Turns this process into the nginx that stands for cache `index`.
pub fn exec(stage: &Stage, index: usize) -> anyhow::Result<Infallible> {
    let node = stage.placed(Role::Cache(index))?;
    let (address, folder, root) = (node.listens[0], node.data_dir(), root(stage));
    let copies = hint_lists(&stage::addresses(stage.prepared.caches())?).count();
    let shares: String = (1..copies)
        .map(|copy| format!("{:.2}% {copy};", (10_000 / copies) as f64 / 100.0))
        .collect();
    let outline = wire::OUTLINE_PATH;
    let temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"];
    let temporary = temporary
        .map(|kind| format!("{kind}_temp_path .;"))
        .concat();
    // Without a master, the one process is the worker, so killing it leaves nothing behind.
    let config = format!(
        "daemon off; master_process off; user root; pid nginx.pid; error_log stderr crit;
         events {{ worker_connections 19000; multi_accept on; }}
         http {{
             {temporary} access_log off; server_tokens off; sendfile on; tcp_nopush on;
             split_clients $request_id $copy {{ {shares} * 0; }}
             server {{
                 listen {address} backlog=4096; root {root:?};
                 location = {outline} {{ try_files $uri.$copy =404; }}
             }}
         }}"
    );
    std::fs::write(folder.join("nginx.conf"), config)?;
    let mut command = Command::new("nginx");
    command.args(["-e", "stderr", "-c", "nginx.conf", "-p"]);
    Err(command.arg(folder).exec()).context("can't run nginx")
}

/// A cache draws its hints afresh for each client. nginx draws one of these lists instead, which
/// between them cover the caches evenly.
fn hint_lists(caches: &[SocketAddr]) -> impl Iterator<Item = Vec<Hint>> {
    let copies = caches.len().min(MAX_OUTLINES);
    (0..copies).map(move |copy| {
        let from_first = caches.iter().cycle().skip(copy * caches.len() / copies);
        let addresses = from_first.take(caches.len().min(wire::MAX_HINTS));
        let hints = addresses.map(|&address| Hint {
            address,
            second: None,
            key: None,
        });
        hints.collect()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_cache_has_each_place_in_the_hints_once() {
        let caches: Vec<SocketAddr> = (1..=40).map(|port| ([127, 0, 0, 1], port).into()).collect();
        // A client follows only the first few.
        for place in 0..wire::MAX_HINTS {
            let mut hinted: Vec<_> = hint_lists(&caches).map(|it| it[place].address).collect();
            hinted.sort();
            assert_eq!(hinted, caches);
        }
    }
}
