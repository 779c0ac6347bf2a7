//! What a document tells a client or a relay about its own software.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Body, Timestamp, Word};

/// This release of the directory's code.
const RELEASE: &str = env!("CARGO_PKG_VERSION");

/// Notice that releases before this one stop being supported.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RequiredVersion {
    /// The oldest release that will go on working.
    pub version: Word,
    /// From when.
    #[serde(with = "crate::rfc3339")]
    pub from: Timestamp,
}

/// Whether to upgrade. Its text is fit to show to a user.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Advice {
    /// The version is recommended, or the document recommends none.
    Recommended,
    /// It works, but the authorities recommend others.
    NotRecommended {
        /// The version that was asked about.
        own: Word,
        /// Those to move to.
        better: Vec<Word>,
    },
    /// This release will be too old from a time that is still to come.
    SoonTooOld(RequiredVersion),
    /// This release is too old: any later document may be one that it can't read.
    TooOld(RequiredVersion),
}

impl<E> Body<E> {
    /// The advice for this release, in a program that goes by version `own`. A relay's own version
    /// needn't be the directory's, so only the recommendations are held against it.
    pub fn advice(&self, own: &Word) -> Advice {
        let recommended = &self.recommended_versions;
        let is_unmet =
            |required: &RequiredVersion| numbers(RELEASE) < numbers(required.version.as_str());
        match self.required_version.clone().filter(is_unmet) {
            Some(required) if required.from <= self.valid_after => Advice::TooOld(required),
            Some(required) => Advice::SoonTooOld(required),
            None if recommended.is_empty() || recommended.contains(own) => Advice::Recommended,
            None => Advice::NotRecommended {
                own: own.clone(),
                better: recommended.iter().cloned().collect(),
            },
        }
    }
}

/// The numbers that a version starts with, without final zeros: `0.10.0-rc1` gives 0 and 10.
fn numbers(version: &str) -> Vec<u64> {
    let parts = version
        .split(['-', '+'])
        .next()
        .unwrap_or_default()
        .split('.');
    let mut numbers: Vec<u64> = parts.map_while(|part| part.parse().ok()).collect();
    while numbers.pop_if(|last| *last == 0).is_some() {}
    numbers
}

impl fmt::Display for Advice {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Recommended => f.write_str("no upgrade is needed"),
            Self::NotRecommended { own, better } => {
                let better: Vec<_> = better.iter().map(Word::as_str).collect();
                write!(
                    f,
                    "version {own} is not recommended; move to {}",
                    better.join(" or ")
                )
            }
            Self::SoonTooOld(RequiredVersion { version, from }) => write!(
                f,
                "Lanternway {RELEASE} will be too old from {from}; upgrade to {version} or later before then"
            ),
            Self::TooOld(RequiredVersion { version, from }) => write!(
                f,
                "Lanternway {RELEASE} has been too old since {from}, and may stop reading the list; upgrade to {version} or later"
            ),
        }
    }
}
