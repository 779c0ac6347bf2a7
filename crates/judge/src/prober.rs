//! Finds out which relays answer: each listed one once a [sweep](Sweep), and a newcomer when asked.

mod challenge;
mod download;
mod findings;
mod newcomers;
mod sweep;
#[cfg(test)]
mod tests;
mod unlisted;

use std::{
    fmt,
    net::SocketAddr,
    sync::{Arc, OnceLock},
    time::Duration,
};

use lanternway_format::{
    Digest, Network, Pass, Profile, PublicKey, Role, Signature, Signer, Standing, Statement, Word,
    admission::{self, params::Rules},
};
use lanternway_net::{Clock, probe, wire};
use tokio::{sync::watch, time::timeout};

use challenge::{Head, NoConnection, Reply, Verdict};
pub use download::Downloads;
pub use findings::{Findings, MIN_SUSPICIOUS_FAILURES};
pub use newcomers::Newcomers;
pub use sweep::{Sweep, sweep_time};
pub use unlisted::Unlisted;

/// The most probes open at once for the sweep, and for second tries.
const MAX_OPEN_PROBES: usize = 384;

const MAX_PROBE_TIME: Duration = Duration::from_secs(4);

/// Asks relays to prove their keys at their addresses.
pub struct Prober {
    network: Arc<Network>,
    /// What the authority calls itself in a probe.
    pub name: watch::Sender<Word>,
    /// What signs its passes for caches.
    pub signer: OnceLock<watch::Receiver<Signer>>,
    findings: Arc<Findings>,
    clock: Clock,
}

/// What an authority asks of a relay or cache.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Question {
    /// Whether it answers at the address on which it was admitted.
    First,
    /// Whether it answers at its other address too.
    Second,
    /// Whether a cache serves the document in use.
    Download,
}

impl Question {
    /// A test network's entries are believed about all but their first address.
    fn all_under(rules: &Rules) -> &'static [Self] {
        match rules.are_strict() {
            true => &[Self::First, Self::Second, Self::Download],
            false => &[Self::First],
        }
    }

    /// Where it is asked, if it applies to this profile.
    pub fn address(self, profile: &Profile) -> Option<SocketAddr> {
        match self {
            Self::First => profile.address(),
            Self::Second => profile.second_address().map(SocketAddr::V6),
            Self::Download => profile.address().filter(|_| profile.role == Role::Cache),
        }
    }
}

impl fmt::Display for Question {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::First => "probes of running relays",
            Self::Second => "probes of listed IPv6 addresses",
            Self::Download => "test downloads from caches",
        })
    }
}

/// Where a key is to be found.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Target {
    /// The key.
    pub identity: PublicKey,
    /// The address on which it is admitted, which its answers name wherever they come from.
    pub address: SocketAddr,
    /// The port that answers, if not that of the address being probed.
    pub probe_port: Option<u16>,
    /// The onion key that clients would be sent to, which it may disown.
    pub onion_key: Option<PublicKey>,
    /// Whether it is a cache, and so is shown a [`Pass`].
    pub is_cache: bool,
}

impl Target {
    /// A retired key is asked nothing.
    fn of(profile: &Profile) -> Option<Self> {
        (profile.standing != Standing::Retired).then_some(Self {
            identity: profile.identity,
            address: profile.address()?,
            probe_port: profile.probe_port,
            onion_key: Some(profile.onion_key),
            is_cache: profile.role == Role::Cache,
        })
    }
}

/// How one try at a question ended.
enum Outcome {
    /// This host couldn't ask, which says nothing of the relay.
    NotAsked,
    Failed,
    /// It has failed, and its host has said so.
    Refused,
    Passed,
    /// It has passed if the signature is good.
    Answered(Answer),
    /// It has passed, and has signed that this onion key isn't its own.
    Disowned(PublicKey),
}

type Answer = (PublicKey, Statement, Signature);

fn is_true((identity, statement, signature): &Answer) -> bool {
    identity.verify(statement, signature)
}

impl Prober {
    /// One whose outcomes go to `findings`.
    pub fn new(network: Arc<Network>, findings: Arc<Findings>, clock: Clock) -> Arc<Self> {
        Arc::new(Self {
            network,
            name: watch::Sender::new("unseated".parse().expect("a word")),
            signer: OnceLock::new(),
            findings,
            clock,
        })
    }

    /// Asks the key to sign a nonce at one of its addresses.
    async fn probe(&self, target: Target, at: SocketAddr) -> Outcome {
        let agent = SocketAddr::new(at.ip(), target.probe_port.unwrap_or(at.port()));
        let may_dial = |address| admission::may_dial(address, &self.network);
        if !may_dial(at) || !may_dial(agent) {
            return Outcome::Failed;
        }
        let nonce = Digest(rand::random());
        let named = (target.onion_key).map(|key| format!("{}: {key}\r\n", wire::ONION_KEY));
        let pass = (self.pass(&target)).map(|pass| format!("{}: {pass}\r\n", wire::PASS));
        let request = format!(
            "GET {} HTTP/1.1\r\nhost: {agent}\r\nconnection: close\r\n{}: {}\r\n{}{}\r\n",
            probe::path(&target.identity, &nonce),
            wire::PROBER,
            *self.name.borrow(),
            named.unwrap_or_default(),
            pass.unwrap_or_default()
        );
        let both = async {
            let reply = challenge::ask(challenge::connect(agent).await?, &request).await;
            // An agent beside a relay proves the key. `Running` also needs the relay's own port.
            if matches!(reply, Some(Reply::Signed(..))) && agent != at {
                challenge::connect(at).await?;
            }
            Ok(reply)
        };
        match timeout(self.timeout(), both).await {
            Ok(Ok(Some(Reply::Signed(head, signature)))) => self
                .read_answer(target, &nonce, (head, signature))
                .unwrap_or(Outcome::Failed),
            Ok(Err(NoConnection::NotAsked)) => Outcome::NotAsked,
            Ok(Ok(Some(Reply::Declined)) | Err(NoConnection::Refused)) => Outcome::Refused,
            _ => Outcome::Failed,
        }
    }

    fn pass(&self, target: &Target) -> Option<String> {
        let signer = self.signer.get().filter(|_| target.is_cache)?.borrow();
        let now = self.clock.now();
        Some(Pass::issue(&self.network, &signer, &target.identity, now))
    }

    fn read_answer(
        &self,
        target: Target,
        nonce: &Digest,
        (head, signature): (Head, Signature),
    ) -> Option<Outcome> {
        let signer = match head.certificate {
            Some(it) => (it.verify(&self.network, &target.identity, self.clock.now())).ok()?,
            None => target.identity,
        };
        match head.verdict {
            Verdict::Owns => {
                let statement = probe::statement(&self.network, target.address, nonce);
                Some(Outcome::Answered((signer, statement, signature)))
            }
            Verdict::Disowns => {
                let key = target.onion_key?;
                let statement = probe::disowning(&self.network, target.address, nonce, &key);
                (signer.verify(&statement, &signature)).then_some(Outcome::Disowned(key))
            }
        }
    }

    fn timeout(&self) -> Duration {
        (self.network.schedule().length / 4).clamp(Duration::from_secs(1), MAX_PROBE_TIME)
    }
}
