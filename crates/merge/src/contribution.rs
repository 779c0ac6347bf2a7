//! What a vote adds to [the random value](crate::random).

use std::{fmt, str::FromStr};

use lanternway_format::{Committee, FieldError, PublicKey};
use serde::{Deserialize, Serialize};

/// Points and scalars as they travel, unchecked. Each is spelled as a key is.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Elements(pub Vec<PublicKey>);

impl fmt::Display for Elements {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&Vec::from_iter(self.0.iter().map(PublicKey::to_string)).join(" "))
    }
}

impl FromStr for Elements {
    type Err = FieldError;

    fn from_str(text: &str) -> Result<Self, FieldError> {
        text.split(' ')
            .map(str::parse)
            .collect::<Result<_, _>>()
            .map(Self)
    }
}

/// A vote's part in the random value. The default abstains.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contribution {
    /// The voter's key and a proof, unless the parent lists that key.
    pub key: Elements,
    /// Its share of the parent's pot, and a proof.
    pub opening: Elements,
    /// A locked share for each key in the parent, and a proof.
    pub dealing: Elements,
}

impl Contribution {
    /// Whether it is no longer than in the largest committee. Every merged vote is stored as evidence.
    pub(crate) fn fits(&self) -> bool {
        self.key.0.len() <= 3
            && self.opening.0.len() <= 3
            && self.dealing.0.len() <= 2 * Committee::MAX_MEMBERS
    }
}
