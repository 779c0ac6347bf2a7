//! Runs each flood in a process of its own, since several would use up one process's open files.

use std::io::{BufRead as _, BufReader, Read as _};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::{Child, Stdio};

use lanternway_files::config;
use lanternway_format::PublicKey;
use lanternway_herd::Medium;
use lanternway_herd::flood::{Flood, Load, Target};
use lanternway_net::Clock;
use serde::{Deserialize, Serialize};

use crate::record::{Event, Recorder};

/// Enough to outrun a cache's one thread, or an authority's four, as asking is the cheaper half.
const THREADS: usize = 4;

/// What a flood's process is told.
#[derive(Serialize, Deserialize)]
pub struct Order {
    pub load: Load,
    pub network_file: PathBuf,
    pub address: SocketAddr,
    pub key: PublicKey,
}

/// Dropping it ends the flood, and records what came of it.
pub struct Flooder {
    process: Option<Child>,
    recorder: Recorder,
}

impl Order {
    /// Starts the process, with the priority of the servers.
    pub fn start(&self, is_shaped: bool, recorder: Recorder) -> anyhow::Result<Flooder> {
        let mut command = super::child::own_program(is_shaped)?;
        command.arg("flood").arg(serde_json::to_string(self)?);
        let process = command
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()?;
        Ok(Flooder {
            process: Some(process),
            recorder,
        })
    }

    /// Floods until the standard input ends, as it does when the host does. Then prints a summary.
    pub fn carry_out(self) -> anyhow::Result<()> {
        let target = Target {
            network: config::read_network(&self.network_file)?.into(),
            address: self.address,
            key: self.key,
            medium: Medium::Direct,
            clock: Clock::system(),
        };
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(THREADS)
            .enable_all()
            .build()?;
        let flood = runtime.block_on(async { Flood::start(self.load, target) });
        std::io::stdin().read_to_end(&mut Vec::new())?;
        println!("{flood}");
        Ok(())
    }
}

impl Drop for Flooder {
    fn drop(&mut self) {
        let Some(mut process) = self.process.take() else {
            return;
        };
        drop(process.stdin.take());
        let mut lines = process
            .stdout
            .take()
            .into_iter()
            .flat_map(|output| BufReader::new(output).lines());
        let summary = lines.next().and_then(Result::ok);
        let what = summary.unwrap_or_else(|| "a flood failed".into());
        self.recorder.record(Event::Note { what });
        // Closing its sockets can take a while.
        std::thread::spawn(move || process.wait());
    }
}
