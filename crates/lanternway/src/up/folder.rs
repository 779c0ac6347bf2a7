//! The folder of `up`: founded once, and then resumed as it was.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use humantime::format_duration;
use lanternway_files::config::{self, FileError};
use lanternway_files::keyring::check_format;
use lanternway_testnet::{Plan, Ports, Testnet};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;

use super::{Options, estimate};

const SIZE_FILE: &str = "up.toml";
const FORMAT: u32 = 1;

/// A folder that no other `up` is using.
pub struct Folder {
    path: PathBuf,
    _lock: File,
    _temporary: Option<TempDir>,
}

/// How large a network is.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Size {
    format: u32,
    #[serde(with = "humantime_serde")]
    period: Duration,
    pub relays: usize,
    pub caches: usize,
    pub clients: usize,
}

impl Folder {
    pub fn lock(path: Option<&Path>) -> anyhow::Result<Self> {
        let (path, temporary) = match path {
            Some(path) => (path.to_owned(), None),
            None => {
                let temporary = TempDir::with_prefix("lanternway-")
                    .context("cannot make a temporary folder")?;
                (temporary.path().to_owned(), Some(temporary))
            }
        };
        let lock = lanternway_files::create_dir(&path).and_then(|()| File::open(&path));
        let lock = lock.map_err(|error| FileError::new(&path, error))?;
        lock.try_lock()
            .map_err(|_| FileError::new(&path, "another `lanternway up` is running in it"))?;
        // If the last run was killed, this still names its processes.
        if path.join(SIZE_FILE).exists() {
            let _ = fs::remove_file(path.join("nodes.json"));
        }
        Ok(Self {
            path,
            _lock: lock,
            _temporary: temporary,
        })
    }

    /// The size asked for. Only the number of clients may differ from the founding's.
    pub fn size(&self, options: &Options) -> anyhow::Result<Size> {
        let is_resumed = Testnet::open(&self.path)?.is_some();
        let before = if is_resumed {
            config::read_toml(&self.path.join(SIZE_FILE))?
        } else {
            Size {
                format: FORMAT,
                period: Duration::from_secs(60),
                relays: 8000,
                caches: 3,
                clients: 5,
            }
        };
        check_format(&self.path.join(SIZE_FILE), before.format, FORMAT)?;
        let size = Size {
            format: FORMAT,
            period: options.period.unwrap_or(before.period),
            relays: options.relays.unwrap_or(before.relays),
            caches: options.caches.unwrap_or(before.caches),
            clients: options.clients.unwrap_or(before.clients),
        };
        let Size {
            period,
            relays,
            caches,
            ..
        } = before;
        ensure!(
            !is_resumed || (size.period, size.relays, size.caches) == (period, relays, caches),
            "{} was founded with --period {} --relays {relays} --caches {caches}; \
             resume it with those, or give another --dir",
            self.path.display(),
            format_duration(period),
        );
        Ok(size)
    }

    pub fn open_or_found(&self, size: &Size, ports: &mut Ports) -> anyhow::Result<Testnet> {
        config::write_atomically(
            &self.path.join(SIZE_FILE),
            toml::to_string(size)?.as_bytes(),
        )?;
        if let Some(testnet) = Testnet::open(&self.path)? {
            tracing::info!("resuming the test network in {}", self.path.display());
            return Ok(testnet);
        }
        tracing::info!("founding a test network in {}", self.path.display());
        // The first vote is put off for as long as the relays should need to be in it.
        let uploading = estimate::first_uploads(size.relays);
        let plan = Plan {
            genesis: Plan::soonest_genesis(size.period, uploading),
            bandwidth_files: size.relays > 0,
            ..Plan::loopback(size.period, size.caches, ports)?
        };
        Ok(Testnet::found(&self.path, &plan)?)
    }
}
