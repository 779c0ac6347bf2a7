//! Why clients don't use an entry, as far as its own host can tell.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use lanternway_format::{Flags, Profile, Timestamp, Trust, Word};
use lanternway_net::{Transport, system_time};
use tokio::time::Instant;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(4);

/// Anyone can send a probe under any name, so only the latest names are kept.
const MAX_PROBERS: usize = 64;

/// Which authorities' probes have come lately, and whether they are being answered.
#[derive(Debug)]
pub struct ProbeLog {
    opened: Instant,
    state: Mutex<State>,
}

#[derive(Debug, Default)]
struct State {
    last: Option<Timestamp>,
    /// The latest first.
    probers: VecDeque<(Word, Instant)>,
    withheld: Option<String>,
}

impl Default for ProbeLog {
    fn default() -> Self {
        Self {
            opened: Instant::now(),
            state: Mutex::default(),
        }
    }
}

impl ProbeLog {
    /// Notes that a probe has just come, with the name that its sender gave.
    pub fn record(&self, prober: Option<&str>) {
        let mut state = self.state();
        state.last = Some(Timestamp::from_secs(system_time().as_secs()));
        if let Some(name) = prober.and_then(|name| name.parse().ok()) {
            state.probers.retain(|(earlier, _)| *earlier != name);
            state.probers.push_front((name, Instant::now()));
            state.probers.truncate(MAX_PROBERS);
        }
    }

    /// Notes why probes are left unanswered on purpose, or that they no longer are.
    pub fn withhold(&self, cause: Option<String>) {
        self.state().withheld = cause;
    }

    /// The cause that was last given to [`withhold`](Self::withhold).
    pub fn withheld(&self) -> Option<String> {
        self.state().withheld.clone()
    }

    fn diagnose(&self, address: SocketAddr, trust: &Trust) -> Unusable {
        // A list is seen up to half a period after its vote, which rests on a period of probes.
        let window = trust.network().schedule().length * 3 / 2;
        let (state, members) = (self.state(), trust.committee().members());
        let is_recent = |(name, at): &&(Word, Instant)| {
            at.elapsed() <= window && members.iter().any(|member| member.name == *name)
        };
        match state.probers.iter().filter(is_recent).count() {
            authorities if authorities > members.len() / 2 => Unusable::Reached { authorities },
            _ if self.opened.elapsed() < window => Unusable::JustStarted,
            _ => Unusable::Unreached {
                address,
                last_probe: state.last,
            },
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}

/// Why an entry lacks `Valid` or `Running`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum Unusable {
    #[error("it lacks Valid, since most authorities have its key or address on their reject lists")]
    Rejected,
    #[error("it lacks Running, since this agent answers no probes: {cause}")]
    Withheld { cause: String },
    #[error("it lacks Running, and the relay's own port, {address}, takes no connection: {cause}")]
    PortClosed { address: SocketAddr, cause: String },
    #[error(
        "it lacks Running, though probes from {authorities} authorities arrive; if the next list is \
         no better, `lanternway explain` says why"
    )]
    Reached { authorities: usize },
    #[error("it lacks Running, and has started too lately for all authorities to have probed it")]
    JustStarted,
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
        trust: &Trust,
        transport: &dyn Transport,
    ) -> Option<Self> {
        if !flags.contains(Flags::VALID) {
            return Some(Self::Rejected);
        }
        let mut address = profile
            .address()
            .filter(|_| !flags.contains(Flags::RUNNING))?;
        if let Some(cause) = probes.withheld() {
            return Some(Self::Withheld { cause });
        }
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
        Some(probes.diagnose(address, trust))
    }
}
