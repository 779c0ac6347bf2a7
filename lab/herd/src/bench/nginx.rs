//! Preloader nginx in a cache's place: one worker, serving the files of a folder.

use std::net::SocketAddr;
use std::path::Path;
use std::process::Command;

use anyhow::Context;
use lanternway_testnet::Process;

/// Starts nginx at `address` with the files of `root`, keeping its own in `folder`.
///
/// `directives` go into its `server` block.
pub(super) fn start(
    address: SocketAddr,
    root: &Path,
    directives: &str,
    folder: &Path,
) -> anyhow::Result<Process> {
    let found = Command::new("nginx").arg("-v").output();
    found.context("this comparison needs the program nginx")?;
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
             server {{ listen {address} backlog=4096; root {root:?}; {directives} }}
         }}"
    );
    std::fs::write(folder.join("nginx.conf"), config)?;
    // Nor does a bench that is interrupted: nginx is then killed with it.
    let mut command = crate::link::yielding("setpriv");
    command.args(["--pdeathsig", "KILL", "nginx"]);
    command
        .args(["-e", "stderr", "-c", "nginx.conf", "-p"])
        .arg(folder);
    Ok(Process::spawn(command)?)
}
