//! What a document tells a client or a relay about its own software.

use std::fmt;

use crate::{Body, RequiredVersion, Word};

/// This release of the directory's code.
const RELEASE: &str = env!("CARGO_PKG_VERSION");

impl RequiredVersion {
    /// Whether it begins with a number. Every release meets one that doesn't.
    pub fn is_comparable(&self) -> bool {
        (leading_parts(self.version.as_str()).next()).is_some_and(|it| it.parse::<u64>().is_ok())
    }

    /// Whether it names this release or a later one.
    pub(crate) fn reaches(&self, release: &str) -> bool {
        numbers(self.version.as_str()) >= numbers(release)
    }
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
    /// The advice for this release of the directory's code.
    pub fn release_advice(&self) -> Advice {
        let is_unmet =
            |required: &RequiredVersion| numbers(RELEASE) < numbers(required.version.as_str());
        match self.required_version.clone().filter(is_unmet) {
            Some(required) if required.from <= self.valid_after => Advice::TooOld(required),
            Some(required) => Advice::SoonTooOld(required),
            // Release 0.2 put the versions of relay software in this list too.
            None => Advice::among(
                self.recommended_versions
                    .iter()
                    .filter(|word| is_release(word)),
                &RELEASE.parse().expect("a version is a word"),
            ),
        }
    }

    /// The advice for the software of a relay that announces `version`. An agent that was given no
    /// version announces its own, which says nothing of the relay's.
    pub fn relay_advice(&self, version: &Word) -> Advice {
        match version.as_str() {
            RELEASE => Advice::Recommended,
            _ => Advice::among(&self.recommended_relay_versions, version),
        }
    }
}

impl Advice {
    fn among<'a>(recommended: impl IntoIterator<Item = &'a Word>, own: &Word) -> Self {
        let better: Vec<_> = recommended.into_iter().cloned().collect();
        if better.is_empty() || better.contains(own) {
            return Self::Recommended;
        }
        let own = own.clone();
        Self::NotRecommended { own, better }
    }
}

/// Whether this could be a release of Lanternway, all of which start with exactly three numbers.
pub fn is_release(version: &Word) -> bool {
    let parts = || leading_parts(version.as_str());
    parts().count() == 3 && parts().all(|part| part.parse::<u64>().is_ok())
}

fn leading_parts(version: &str) -> impl Iterator<Item = &str> {
    let leading = version.split(['-', '+']).next();
    leading.unwrap_or_default().split('.')
}

/// The numbers that a version starts with, without final zeros: `0.10.0-rc1` gives 0 and 10.
fn numbers(version: &str) -> Vec<u64> {
    let parts = leading_parts(version);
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
