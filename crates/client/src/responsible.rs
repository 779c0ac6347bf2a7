//! The shared random value, and the relays that it makes responsible for a key.

use lanternway_format::{LeanEntry, Random};

use crate::{ChoiceError, Directory};

impl Directory {
    /// The list's shared random value, which is the same for every client and new in each list.
    pub fn random(&self) -> Result<Random, ChoiceError> {
        (self.document()?.body().random).ok_or(ChoiceError::NoRandomValue)
    }

    /// Whether the authorities drew that value together. If not, as in a network's first three lists, it could be
    /// known a period ahead, and a lying authority may have steered it.
    pub fn is_random_drawn(&self) -> bool {
        self.document.body().is_random_drawn()
    }

    /// Up to `count` `Stable` relays that are responsible for `key` under this list, the first choice first. Every
    /// client gets the same ones, whatever its [reach](crate::Reach), and whether it holds the list or its map.
    pub fn responsible_for(
        &self,
        key: &[u8],
        count: usize,
    ) -> Result<Vec<&LeanEntry>, ChoiceError> {
        Ok(self
            .random()?
            .responsible(self.choices(), key)
            .take(count)
            .collect())
    }
}
