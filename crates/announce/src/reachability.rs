//! Why clients don't use an entry, as far as its own host can tell.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use lanternway_format::admission::{Crowding, params::Rules};
use lanternway_format::{Body, Flags, Profile, Timestamp, Trust, Word};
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
    /// When it last began to answer again.
    resumed: Option<Instant>,
    /// Whether anybody notes probes here. A program that answers them by itself need not.
    is_kept: bool,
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
        let mut state = self.state();
        if state.withheld.is_some() {
            state.resumed = Some(Instant::now());
        }
        state.withheld = cause;
    }

    /// The cause that was last given to [`withhold`](Self::withhold).
    pub fn withheld(&self) -> Option<String> {
        self.state().withheld.clone()
    }

    pub(crate) fn keep(&self) {
        self.state().is_kept = true;
    }

    /// Whether it is known that no authority's probe has come within `window`.
    pub(crate) fn is_passed_by(&self, window: Duration, trust: &Trust) -> bool {
        let is_kept = self.state().is_kept;
        is_kept && self.probers_within(window, trust) == 0
    }

    fn probers_within(&self, window: Duration, trust: &Trust) -> usize {
        let members = trust.committee().members();
        let is_recent = |(name, at): &&(Word, Instant)| {
            at.elapsed() <= window && members.iter().any(|member| member.name == *name)
        };
        self.state().probers.iter().filter(is_recent).count()
    }

    fn diagnose(&self, address: SocketAddr, trust: &Trust) -> Unusable {
        // A list is seen up to half a period after its vote, which rests on a period of probes.
        let window = trust.network().schedule().length * 3 / 2;
        let members = trust.committee().members();
        let answering_since = self.state().resumed.unwrap_or(self.opened);
        match self.probers_within(window, trust) {
            authorities if authorities > members.len() / 2 => Unusable::Reached { authorities },
            _ if answering_since.elapsed() < window => Unusable::JustStarted,
            _ => Unusable::Unreached {
                address,
                last_probe: self.state().last,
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
    #[error("it lacks Valid, since too many relays share its address; move it, or stop another")]
    Crowded,
    #[error("it lacks Running, since this agent answers no probes: {cause}")]
    Withheld { cause: String },
    #[error("it lacks Running, and the relay's own port, {address}, takes no connection: {cause}")]
    PortClosed { address: SocketAddr, cause: String },
    #[error(
        "it lacks Running, though probes from {authorities} authorities arrive; if the next list is \
         no better, `lanternway explain` says why"
    )]
    Reached { authorities: usize },
    #[error(
        "it lacks Running, though probes have lately arrived at {agent}; if the next list is no \
         better, check that outsiders reach the relay's own port, {address}"
    )]
    OnlyAgentReached {
        address: SocketAddr,
        agent: SocketAddr,
    },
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
        body: &Body,
        probes: &ProbeLog,
        trust: &Trust,
        transport: &dyn Transport,
    ) -> Option<Self> {
        if !flags.contains(Flags::VALID) {
            let mut crowding = Crowding::new(&Rules::after(trust.network(), Some(body)));
            for entry in body.entries.iter().filter(|entry| entry.is_usable()) {
                let second = entry.profile.second_address();
                crowding.count(entry.profile.address());
                crowding.count(second.filter(|_| entry.second_confirmed).map(Into::into));
            }
            return Some(match crowding.check(profile.address()) {
                Ok(()) => Self::Rejected,
                Err(_) => Self::Crowded,
            });
        }
        let address = profile
            .address()
            .filter(|_| !flags.contains(Flags::RUNNING))?;
        if let Some(cause) = probes.withheld() {
            return Some(Self::Withheld { cause });
        }
        Some(match profile.probe_port {
            Some(probe_port) => {
                let agent = SocketAddr::new(address.ip(), probe_port);
                (probes
                    .diagnose(agent, trust)
                    .beside(address, agent, transport))
                .await
            }
            None => probes.diagnose(address, trust),
        })
    }

    /// Adds what can be told of the relay's own port, for an agent that has another.
    async fn beside(
        self,
        address: SocketAddr,
        agent: SocketAddr,
        transport: &dyn Transport,
    ) -> Self {
        let connect = async |to: SocketAddr| match tokio::time::timeout(
            CONNECT_TIMEOUT,
            transport.connect(&to.into()),
        )
        .await
        {
            Ok(connected) => connected.map(drop).map_err(|error| error.to_string()),
            Err(_) => Err("no answer".into()),
        };
        // Behind a router that doesn't loop packets back, every port looks closed from here. So a
        // failure counts only if the agent's port, which is known to listen, can be reached.
        match (tokio::join!(connect(address), connect(agent)), self) {
            ((Err(cause), Ok(())), _) => Self::PortClosed { address, cause },
            (_, Self::Reached { .. }) => Self::OnlyAgentReached { address, agent },
            (_, found) => found,
        }
    }
}

#[cfg(test)]
mod tests {
    use lanternway_net::{Connecting, Endpoint};

    use super::*;

    struct OpenFromInside(&'static [u16]);

    impl Transport for OpenFromInside {
        fn connect<'a>(&'a self, server: &'a Endpoint) -> Connecting<'a> {
            Box::pin(async {
                match self.0.contains(&server.port) {
                    true => Ok(Box::new(tokio::io::empty()) as _),
                    false => Err(std::io::Error::other("refused")),
                }
            })
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_firewall_is_not_blamed_for_probes_that_were_withheld() {
        let period = Duration::from_secs(60);
        let network =
            lanternway_format::testing::TestNetwork::with(system_time(), period, |_| {}).network;
        let (log, trust) = (ProbeLog::default(), Trust::new(network));
        let diagnose = || log.diagnose(([127, 0, 0, 1], 1).into(), &trust);
        log.withhold(Some("it rests".into()));
        tokio::time::advance(2 * period).await;
        log.withhold(None);
        assert_eq!(diagnose(), Unusable::JustStarted);
        tokio::time::advance(2 * period).await;
        assert!(matches!(diagnose(), Unusable::Unreached { .. }));
    }

    #[tokio::test]
    async fn the_relays_port_is_blamed_only_where_the_view_from_inside_counts() {
        let [address, agent] = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
        let unreached = Unusable::Unreached {
            address: agent,
            last_probe: None,
        };
        let reached = Unusable::Reached { authorities: 9 };
        let closed = Unusable::PortClosed {
            address,
            cause: "refused".into(),
        };
        let suspect = Unusable::OnlyAgentReached { address, agent };
        for (open, by_probes, expected) in [
            (&[][..], &unreached, &unreached),
            (&[], &reached, &suspect),
            (&[1, 2], &reached, &suspect),
            (&[2], &reached, &closed),
        ] {
            let found = by_probes
                .clone()
                .beside(address, agent, &OpenFromInside(open))
                .await;
            assert_eq!(found, *expected);
        }
    }
}
