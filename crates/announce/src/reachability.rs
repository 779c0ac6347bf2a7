//! Why clients don't use an entry, as far as its own host can tell.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use lanternway_format::{Flags, Profile, Timestamp};
use lanternway_net::{Transport, system_time};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);

/// When a probe last came.
#[derive(Debug, Default)]
pub struct ProbeLog(AtomicU64);

impl ProbeLog {
    /// Notes that one has just come.
    pub fn record(&self) {
        self.0.store(system_time().as_secs(), Ordering::Relaxed);
    }

    fn last(&self) -> Option<Timestamp> {
        let seconds = self.0.load(Ordering::Relaxed);
        (seconds > 0).then(|| Timestamp::from_secs(seconds))
    }
}

/// Why an entry lacks `Valid` or `Running`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum Unusable {
    #[error("it lacks Valid, since most authorities have its key or address on their reject lists")]
    Rejected,
    #[error("it lacks Running, and the relay's own port, {address}, takes no connection: {cause}")]
    PortClosed { address: SocketAddr, cause: String },
    #[error(
        "it lacks Running, since most authorities' probes of {address} fail{}; check the address, \
         firewall and port forwarding",
        last_probe.map(|time| format!(" (the last to arrive came at {time})")).unwrap_or_default()
    )]
    Unreached {
        address: SocketAddr,
        last_probe: Option<Timestamp>,
    },
}

impl Unusable {
    pub(crate) async fn diagnose(
        profile: &Profile,
        flags: Flags,
        probes: &ProbeLog,
        transport: &dyn Transport,
    ) -> Option<Self> {
        if !flags.contains(Flags::VALID) {
            return Some(Self::Rejected);
        }
        let mut address = profile
            .address()
            .filter(|_| !flags.contains(Flags::RUNNING))?;
        if let Some(probe_port) = profile.probe_port {
            let endpoint = address.into();
            let cause =
                match tokio::time::timeout(CONNECT_TIMEOUT, transport.connect(&endpoint)).await {
                    Ok(connected) => connected.err().map(|error| error.to_string()),
                    Err(_) => Some("no answer".into()),
                };
            if let Some(cause) = cause {
                return Some(Self::PortClosed { address, cause });
            }
            address.set_port(probe_port);
        }
        Some(Self::Unreached {
            address,
            last_probe: probes.last(),
        })
    }
}
