//! Stock nginx in a cache's place, for comparisons: one worker, serving the files of a folder.

use std::convert::Infallible;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::Context;
use lanternway_format::Document;
use lanternway_net::wire;

use crate::layout::Role;
use crate::scenario::Servers;
use crate::stage::{self, Stage};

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
    }
    Ok(())
}

/// Turns this process into the nginx that stands for cache `index`.
pub fn exec(stage: &Stage, index: usize) -> anyhow::Result<Infallible> {
    let node = stage.placed(Role::Cache(index))?;
    let (address, folder, root) = (node.listens[0], node.data_dir(), root(stage));
    let locations = match stage.scenario.run.servers {
        Servers::Nginx => fixed_hints(stage, index)?,
        _ => String::new(),
    };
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
             server {{ listen {address} backlog=4096; root {root:?}; {locations} }}
         }}"
    );
    std::fs::write(folder.join("nginx.conf"), config)?;
    let mut command = Command::new("nginx");
    command.args(["-e", "stderr", "-c", "nginx.conf", "-p"]);
    Err(command.arg(folder).exec()).context("can't run nginx")
}

/// Without hints every cold client would stay with the fallbacks, which would flatter the cache.
/// Between them, the fallbacks' lists cover the caches evenly.
fn fixed_hints(stage: &Stage, index: usize) -> anyhow::Result<String> {
    let caches = stage::addresses(stage.prepared.caches())?;
    let first = index * caches.len() / stage.scenario.run.fallbacks.min(caches.len());
    let others = caches.iter().copied().cycle().skip(first);
    let hints = wire::format_hints(others.take(caches.len()));
    let (path, header) = (wire::update_path(0), wire::CACHES);
    Ok(format!(
        "location = {path} {{ add_header {header} \"{hints}\"; }}"
    ))
}
