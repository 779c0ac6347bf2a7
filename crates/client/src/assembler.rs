//! The real [`Receiver`]: rebuilds documents from updates and verifies them.

use bytes::Bytes;
use lanternway_format::{LeanDocument, Period, Trust};

use crate::Via;
use crate::download::{Receiver, Rejection};

pub(crate) struct Assembler<F> {
    pub trust: Trust,
    pub base: Option<LeanDocument>,
    pub newest: Option<Period>,
    /// Gets each newer document as soon as it is verified, since the download may go on for long.
    pub adopt: F,
    /// How the newest document came.
    pub via: Via,
}

impl<F: FnMut(LeanDocument)> Receiver for Assembler<F> {
    fn check(&mut self, parts: &[Bytes]) -> Result<Period, Rejection> {
        let update = parts.concat();
        let is_delta = lanternway_codec::peek(&update)?.base.is_some();
        let document = lanternway_codec::decode_lean(self.base.as_deref(), &update)?;
        let document = self.trust.verify(document)?;
        let period = document.period();
        if Some(period) > self.newest {
            self.trust.learn(&document);
            self.newest = Some(period);
            self.via = if is_delta { Via::Delta } else { Via::Snapshot };
            (self.adopt)(document);
        }
        Ok(period)
    }
}
