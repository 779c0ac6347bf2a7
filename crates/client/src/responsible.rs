//! The shared random value, and the relays that it makes responsible for a key.

use lanternway_format::{LeanEntry, Random};

use crate::{ChoiceError, Directory};

impl Directory {
    /// The list's shared random value, which is the same for every client, and new.
    ///
    /// It gives [`ChoiceError::UndrawnValue`] unless the value [was drawn](Self::is_random_drawn).
    pub fn random(&self) -> Result<Random, ChoiceError> {
        let random = self.random_even_if_undrawn()?;
        (self.is_random_drawn().then_some(random)).ok_or(ChoiceError::UndrawnValue)
    }

    /// The same, also if it may have been known or steered.
    pub fn random_even_if_undrawn(&self) -> Result<Random, ChoiceError> {
        (self.document()?.body().random).ok_or(ChoiceError::NoRandomValue)
    }

    /// Whether the authorities drew that value together, in this round. If not, as in a network's first three lists or
    /// after a period without one, it could be known ahead, and a lying authority may have steered it.
    pub fn is_random_drawn(&self) -> bool {
        self.document.body().is_random_drawn()
    }

    /// Up to `count` `Stable` relays that are responsible for `key` under this list, the first choice first. Every
    /// client gets the same ones, whatever its [reach](crate::Reach), and whether it holds the list or its map.
    ///
    /// It gives [`ChoiceError::UndrawnValue`] unless the value [was drawn](Self::is_random_drawn).
    pub fn responsible_for(
        &self,
        key: &[u8],
        count: usize,
    ) -> Result<Vec<&LeanEntry>, ChoiceError> {
        let relays = self.responsible_even_if_undrawn(key, count)?;
        (self.is_random_drawn().then_some(relays)).ok_or(ChoiceError::UndrawnValue)
    }

    /// The same by any value. If that wasn't drawn, a lying authority may have chosen these relays.
    pub fn responsible_even_if_undrawn(
        &self,
        key: &[u8],
        count: usize,
    ) -> Result<Vec<&LeanEntry>, ChoiceError> {
        let random = self.random_even_if_undrawn()?;
        let ranked = random.responsible(self.choices(), key);
        Ok(ranked.take(count).collect())
    }
}
