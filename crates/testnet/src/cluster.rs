//! A test network's nodes as processes on this machine.

use std::collections::BTreeMap;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::{Duration, Instant};

use lanternway_files::config;
use serde_json::json;

use crate::{Error, Node, Ports, Process, Testnet};

const START_TIMEOUT: Duration = Duration::from_secs(60);
const START_POLL: Duration = Duration::from_millis(10);

/// The running nodes of a test network. It restarts none by itself. Dropping it stops them all.
#[derive(Debug)]
pub struct Cluster {
    testnet: Testnet,
    program: PathBuf,
    started: BTreeMap<String, (Node, Option<Process>)>,
    ports: Ports,
}

impl Cluster {
    /// No node running yet. `program` is the path of `lanternway`, and `ports` holds any of the
    /// network's ports that are claimed already.
    pub fn new(testnet: Testnet, program: &Path, ports: Ports) -> Self {
        Self {
            testnet,
            program: program.to_owned(),
            started: BTreeMap::new(),
            ports,
        }
    }

    /// The network.
    pub fn testnet(&self) -> &Testnet {
        &self.testnet
    }

    /// Its claimed ports, from which a node that joins later takes its own.
    pub fn ports(&mut self) -> &mut Ports {
        &mut self.ports
    }

    /// Claims these nodes' ports, so that nothing else in a test network picks one as free.
    pub fn claim_ports(&mut self, nodes: &[Node]) -> Result<(), Error> {
        for node in nodes {
            for &address in &node.listens {
                let taken = |cause| Error::PortTaken {
                    name: node.name.clone(),
                    address,
                    cause,
                };
                // The nodes of a killed run may still be dying.
                let is_taken =
                    |error: &std::io::Error| error.kind() == std::io::ErrorKind::AddrInUse;
                lanternway_files::take_over(|| self.ports.claim(address), is_taken)
                    .map_err(taken)?;
            }
        }
        Ok(())
    }

    /// Starts these nodes, and waits until they listen.
    pub fn start(&mut self, nodes: &[Node]) -> Result<(), Error> {
        self.claim_ports(nodes)?;
        for node in nodes {
            let name = || node.name.clone();
            let process = Process::start(&node.command(&self.program), &node.log_file()).map_err(
                |cause| Error::Start {
                    name: name(),
                    cause,
                },
            )?;
            self.started.insert(name(), (node.clone(), Some(process)));
        }
        let deadline = Instant::now() + START_TIMEOUT;
        nodes
            .iter()
            .try_for_each(|node| self.await_listening(node, deadline))
    }

    fn await_listening(&mut self, node: &Node, deadline: Instant) -> Result<(), Error> {
        let name = || node.name.clone();
        for &address in &node.listens {
            while TcpStream::connect(address).is_err() {
                if let Some(status) = self.process(node).and_then(Process::exit_status) {
                    return Err(Error::Ended {
                        name: name(),
                        status,
                        last_words: last_words(node),
                    });
                }
                if Instant::now() > deadline {
                    return Err(Error::NotListening {
                        name: name(),
                        address,
                        last_words: last_words(node),
                    });
                }
                std::thread::sleep(START_POLL);
            }
        }
        Ok(())
    }

    /// The node's process, unless it was killed or seen to end.
    pub fn process(&mut self, node: &Node) -> Option<&mut Process> {
        self.started.get_mut(&node.name)?.1.as_mut()
    }

    /// Kills these nodes, as a crash would.
    pub fn kill(&mut self, nodes: &[Node]) {
        for node in nodes {
            if let Some((_, process)) = self.started.get_mut(&node.name) {
                *process = None;
            }
        }
    }

    /// The nodes that have ended since the last call, and how.
    pub fn newly_ended(&mut self) -> Vec<(Node, ExitStatus)> {
        let ended = self.started.values_mut().filter_map(|(node, process)| {
            let status = process.as_mut()?.exit_status()?;
            *process = None;
            Some((node.clone(), status))
        });
        ended.collect()
    }

    /// Where [`write_nodes_file`](Self::write_nodes_file) writes.
    pub fn nodes_file(&self) -> PathBuf {
        self.testnet.dir().join("nodes.json")
    }

    /// Lists the running nodes for outside scripts, until the cluster stops.
    pub fn write_nodes_file(&self) -> Result<(), Error> {
        let describe = |node: &Node| {
            let process = self.started.get(&node.name)?.1.as_ref()?;
            Some(json!({
                "name": node.name,
                "role": node.role,
                "pid": process.pid(),
                "url": node.url,
                "data_dir": node.data_dir().display().to_string(),
                "command": node.command(&self.program),
            }))
        };
        let nodes: serde_json::Value = self.testnet.nodes().iter().filter_map(describe).collect();
        Ok(config::write_atomically(
            &self.nodes_file(),
            format!("{nodes:#}\n").as_bytes(),
        )?)
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // Its process ids are about to be free for others. It may never have been written.
        let _ = std::fs::remove_file(self.nodes_file());
        Process::stop_all(
            self.started
                .values_mut()
                .filter_map(|(_, process)| process.take()),
        );
        for (node, _) in self.started.values() {
            // An authority locks the folder. It may have been started by hand, or from a copy of this network.
            let folder = node
                .runtime_dir()
                .and_then(|it| std::fs::File::open(it).ok());
            if folder.as_ref().is_some_and(|it| it.try_lock().is_ok()) {
                node.clear_runtime_dir();
            }
        }
    }
}

fn last_words(node: &Node) -> String {
    let log = std::fs::read_to_string(node.log_file()).unwrap_or_default();
    log.lines().last().unwrap_or("its log is empty").to_owned()
}
