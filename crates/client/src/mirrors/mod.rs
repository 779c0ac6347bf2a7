//! Mirrors: which ones a client knows, and in what order it asks them.

mod bucket;
mod guess;
mod race;
mod slow_clock;
mod visit;

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use lanternway_format::{DocumentId, FieldError, Period};
use lanternway_net::{Endpoint, EndpointError};
use rand::seq::SliceRandom as _;

pub(crate) use self::bucket::Bucket;
pub(crate) use self::race::Lease;
use crate::{Client, Mirror};

/// A place to get the list from, as a user writes it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Source {
    /// A cache or an authority: `host:port` or `http://host:port`. If it lacks their paths, it is asked as a mirror.
    Server(Endpoint),
    /// A URL with `https` or a path.
    Mirror(Mirror),
}

/// Text that names no [`Source`].
#[derive(Debug, thiserror::Error)]
pub enum SourceError {
    /// It is meant as a server's address.
    #[error(transparent)]
    Server(#[from] EndpointError),
    /// It is meant as a mirror's.
    #[error(transparent)]
    Mirror(#[from] FieldError),
}

#[derive(Default)]
pub(crate) struct Mirrors {
    /// The program's, which are asked before any server.
    pub named: Vec<Mirror>,
    /// Those of them that were named as servers, and [turned out to be mirrors](guess).
    guessed: Vec<Mirror>,
    /// The network file's and the newest list's, which are asked when no server is reached.
    spare: Vec<Mirror>,
    /// Whether no server has answered since a mirror last had to stand in.
    are_servers_blocked: bool,
    pub bucket: Option<Bucket>,
    /// The last list that came from a mirror to a request that named no base.
    first_list: Option<DocumentId>,
    /// The last list that each has given from a snapshot.
    given: BTreeMap<Mirror, Period>,
    /// How far a [slow clock](slow_clock) is still behind their `Date`. The next list is fetched so much sooner.
    pub lag: Duration,
}

impl Mirrors {
    pub fn new(named: Vec<Mirror>) -> Self {
        Self {
            named: distinct(named),
            ..Self::default()
        }
    }

    /// Takes these as the spare ones. Those that it has keep their order, so it stays with one that works.
    pub fn set_spare(&mut self, mut spare: Vec<Mirror>) {
        self.spare.retain(|it| spare.contains(it));
        spare.shuffle(&mut crate::random::rng());
        self.spare = distinct([std::mem::take(&mut self.spare), spare].concat());
    }

    pub fn spare(&self) -> Vec<Mirror> {
        Vec::from_iter(
            self.spare
                .iter()
                .filter(|it| !self.named.contains(it))
                .cloned(),
        )
    }

    /// Those to ask for an annex before the servers, and those to ask only if no server gives it.
    pub fn for_annex(&self) -> [Vec<Mirror>; 2] {
        match self.are_servers_blocked {
            true => [[self.named.clone(), self.spare()].concat(), Vec::new()],
            false => [self.named.clone(), self.spare()],
        }
    }

    /// The client keeps to a mirror that works, so that few see it.
    fn prefer(&mut self, mirror: &Mirror) {
        for mirrors in [&mut self.named, &mut self.spare] {
            mirrors.sort_by_key(|it| it != mirror);
        }
    }
}

/// A mirror that is named twice must not be its own second source.
fn distinct(mut mirrors: Vec<Mirror>) -> Vec<Mirror> {
    let mut seen = std::collections::BTreeSet::new();
    mirrors.retain(|it| seen.insert(it.clone()));
    mirrors
}

impl Client {
    /// Replaces the mirrors that [`Builder::mirrors`](crate::Builder::mirrors) named. A client that
    /// [follows](Self::follow) the list, and lacks one, tries them at once. They aren't stored.
    pub fn set_mirrors(&self, mirrors: impl IntoIterator<Item = Mirror>) {
        let lasting = self.0.settings.lasting_mirrors.clone();
        self.held().mirrors.named = distinct(mirrors.into_iter().chain(lasting).collect());
        self.0.new_sources.notify_one();
    }
}

impl FromStr for Source {
    type Err = SourceError;

    fn from_str(text: &str) -> Result<Self, SourceError> {
        Ok(match Mirror::is_meant_by(text) {
            true => Self::Mirror(text.parse()?),
            false => Self::Server(text.trim().parse()?),
        })
    }
}

impl fmt::Display for Source {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Server(server) => server.fmt(f),
            Self::Mirror(mirror) => mirror.fmt(f),
        }
    }
}
