//! What a bench reports.

use std::fmt;
use std::time::Duration;

use anyhow::ensure;
use lanternway_testnet::Process;
use serde::Serialize;

use super::Plan;
use super::servers::Servers;
use crate::WaveRecord;
use crate::link::LinkReport;

#[derive(Serialize)]
pub(super) struct Outcome {
    servers: Servers,
    seed: u64,
    /// The kernel's congestion control, which the waits depend on.
    congestion_control: String,
    record: WaveRecord,
    link: LinkReport,
    /// The most memory that any one server had resident.
    peak_server_bytes: u64,
    /// The CPU time of the busiest server, its start included.
    most_server_cpu_s: f64,
    /// After an outage, how long after the first new document 99% of clients held one.
    recovered_s: Option<f64>,
}

impl Outcome {
    pub fn new(
        plan: &Plan,
        record: WaveRecord,
        link: LinkReport,
        servers: &mut [Process],
    ) -> anyhow::Result<Self> {
        let (mut peak_kib, mut ticks) = (0, 0);
        for server in servers {
            ensure!(
                server.exit_status().is_none(),
                "a server ended during the run"
            );
            let process = procfs::process::Process::new(server.pid().try_into()?)?;
            peak_kib = peak_kib.max(process.status()?.vmhwm.unwrap_or(0));
            ticks = ticks.max(process.stat().map(|stat| stat.utime + stat.stime)?);
        }
        let resumed = plan
            .bench
            .outage
            .as_ref()
            .map(|outage| outage.ends_after_top);
        let recovered =
            |resumed: Duration| record.warm.finished_at.quantile(0.99) - resumed.as_secs_f64();
        let congestion_control =
            std::fs::read_to_string("/proc/sys/net/ipv4/tcp_congestion_control")?;
        Ok(Self {
            servers: plan.servers,
            seed: plan.seed,
            congestion_control: congestion_control.trim().into(),
            recovered_s: resumed.map(recovered),
            record,
            link,
            peak_server_bytes: peak_kib * 1024,
            most_server_cpu_s: ticks as f64 / procfs::ticks_per_second() as f64,
        })
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let megabytes = |bytes: u64| bytes as f64 / 1e6;
        let sent = self.link.uplinks.iter().map(|uplink| uplink.sent_bytes);
        let dropped = self.link.uplinks.iter().map(|uplink| uplink.dropped_bytes);
        writeln!(f, "{}", self.record)?;
        writeln!(
            f,
            "uplinks ({}): {:.0} MB sent, {:.0} to {:.0} each; {:.1} MB dropped; link late by {:.3} s at p99",
            self.congestion_control,
            megabytes(sent.clone().sum()),
            megabytes(sent.clone().min().unwrap_or(0)),
            megabytes(sent.max().unwrap_or(0)),
            megabytes(dropped.sum()),
            self.link.lateness.quantile(0.99),
        )?;
        write!(f, "goodput, MB in each second:")?;
        for bytes in &self.record.goodput_bytes {
            write!(f, " {:.0}", megabytes(*bytes))?;
        }
        if let Some(seconds) = self.recovered_s {
            write!(
                f,
                "\n99% current {seconds:.1} s after the first new document"
            )?;
        }
        write!(
            f,
            "\nbusiest server: {:.1} MiB at its peak, {:.2} s of CPU",
            self.peak_server_bytes as f64 / f64::from(1 << 20),
            self.most_server_cpu_s,
        )
    }
}
