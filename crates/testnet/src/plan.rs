//! What to found.

use std::net::SocketAddr;
use std::time::Duration;

use lanternway_format::{Schedule, Timestamp};
use lanternway_net::system_time;

use crate::{Error, Ports};

const AUTHORITIES: usize = 9;
const FALLBACKS: usize = 8;
/// Enough to write the keys and start nine authorities on a busy two-core machine.
const START_UP: Duration = Duration::from_secs(2);

/// A test network's schedule, and where its nodes listen.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The length of a period, in whole seconds.
    pub period: Duration,
    /// The start of period 1, a whole second. It may be in the past.
    pub genesis: Timestamp,
    /// By seat. They are named `authority1`, `authority2` and so on.
    pub authorities: Vec<AuthorityPlan>,
    /// They are named `cache1`, `cache2` and so on.
    pub caches: Vec<CachePlan>,
    /// How many of the first caches the network file names.
    pub fallbacks: usize,
    /// Whether each authority reads [`Node::bandwidth_file`](crate::Node::bandwidth_file).
    pub bandwidth_files: bool,
}

impl Plan {
    /// Nine authorities and some caches on free loopback ports, which stay claimed in `ports`.
    /// Genesis is as soon as the authorities can vote.
    pub fn loopback(period: Duration, caches: usize, ports: &mut Ports) -> Result<Self, Error> {
        let mut free = || ports.free().map(Listener::from).map_err(Error::NoPort);
        let authority = |_| {
            Ok(AuthorityPlan {
                public: free()?,
                peer: free()?,
            })
        };
        let authorities = (0..AUTHORITIES)
            .map(authority)
            .collect::<Result<_, Error>>()?;
        let cache = |_| {
            Ok(CachePlan {
                public: free()?,
                capacity_kb_s: None,
            })
        };
        Ok(Self {
            period,
            genesis: Self::soonest_genesis(period, Duration::ZERO),
            authorities,
            caches: (0..caches).map(cache).collect::<Result<_, Error>>()?,
            fallbacks: FALLBACKS,
            bandwidth_files: false,
        })
    }

    /// The first whole second at which authorities that are started now can vote, if they must
    /// first spend `uploading` on uploads. They sit out a cut that isn't clearly after their start.
    pub fn soonest_genesis(period: Duration, uploading: Duration) -> Timestamp {
        let now = system_time();
        let skew = Schedule {
            genesis: now,
            length: period,
        }
        .skew();
        Timestamp::from_secs((now + START_UP + uploading.max(2 * skew)).as_secs() + 1)
    }
}

/// Where an authority listens.
#[derive(Clone, Debug)]
pub struct AuthorityPlan {
    /// For uploads and downloads.
    pub public: Listener,
    /// For the other authorities.
    pub peer: Listener,
}

/// Where a cache listens, and what it offers.
#[derive(Clone, Debug)]
pub struct CachePlan {
    /// For downloads and probes.
    pub public: Listener,
    /// The capacity that it announces, if not the default.
    pub capacity_kb_s: Option<u32>,
}

/// A listening socket.
#[derive(Clone, Debug)]
pub struct Listener {
    /// What the node binds.
    pub listen: SocketAddr,
    /// What the others dial, as `HOST:PORT`.
    pub announced: String,
}

impl From<SocketAddr> for Listener {
    fn from(listen: SocketAddr) -> Self {
        Self {
            listen,
            announced: listen.to_string(),
        }
    }
}
