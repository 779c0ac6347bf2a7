//! What the authorities' processes use, from `/proc`.

use std::{collections::BTreeMap, fmt, fs};

use anyhow::{Context as _, Result};

/// CPU time by thread, as the mean over the processes, and the memory of the largest.
pub struct Usage {
    cpu_ms: BTreeMap<String, f64>,
    resident_mib: u64,
    peak_mib: u64,
}

impl Usage {
    pub fn of(pids: &[u32]) -> Result<Self> {
        let mut usage = Self {
            cpu_ms: BTreeMap::new(),
            resident_mib: 0,
            peak_mib: 0,
        };
        for pid in pids {
            for thread in fs::read_dir(format!("/proc/{pid}/task"))? {
                let thread = thread?;
                let read = |file| fs::read_to_string(thread.path().join(file));
                // A helper thread may end at any moment.
                let (Ok(name), Ok(times)) = (read("comm"), read("schedstat")) else {
                    continue;
                };
                let name = if thread.file_name() == *pid.to_string() {
                    "public"
                } else {
                    name.trim()
                };
                *usage.cpu_ms.entry(name.into()).or_default() +=
                    first_number(&times)? as f64 / 1e6 / pids.len() as f64;
            }
            let status = fs::read_to_string(format!("/proc/{pid}/status"))?;
            let mib =
                |key| anyhow::Ok(first_number(status.split_once(key).context(key)?.1)? / 1024);
            usage.resident_mib = usage.resident_mib.max(mib("VmRSS:")?);
            usage.peak_mib = usage.peak_mib.max(mib("VmHWM:")?);
        }
        Ok(usage)
    }

    pub fn since(mut self, before: &Self) -> Self {
        for (name, ms) in &mut self.cpu_ms {
            *ms -= before.cpu_ms.get(name).unwrap_or(&0.0);
        }
        self
    }
}

impl fmt::Display for Usage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "CPU in ms:")?;
        for (name, ms) in self.cpu_ms.iter().filter(|(_, ms)| **ms >= 0.5) {
            write!(f, " {name} {ms:.0}")?;
        }
        write!(
            f,
            "; {} MiB resident, {} at the peak",
            self.resident_mib, self.peak_mib
        )
    }
}

fn first_number(text: &str) -> Result<u64> {
    Ok(text
        .split_whitespace()
        .next()
        .context("no number")?
        .parse()?)
}
