//! Asking [mirrors](crate::known_mirrors).

mod bucket;
mod guess;
mod race;
mod slow_clock;
mod visit;

use std::fmt;
use std::str::FromStr;

use lanternway_format::FieldError;
use lanternway_net::{Endpoint, EndpointError};

use crate::{Client, Mirror, known_mirrors::distinct};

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
