//! The real [`Receiver`]: rebuilds documents from updates and verifies them.

use bytes::Bytes;
use lanternway_format::{LeanDocument, Period, Trust};

use crate::Via;
use crate::download::{Receiver, Rejection, ReplyHead};
use lanternway_net::Endpoint;

pub(crate) struct Assembler<F> {
    trust: Trust,
    base: Option<LeanDocument>,
    /// Gets each newer document as soon as it is verified, since the download may go on for long.
    adopt: F,
    via: Via,
    /// The parts of a refused update that several caches had a hand in.
    suspects: Vec<Part>,
    /// The caches among them whose bytes differ from those that were later verified.
    liars: Vec<Endpoint>,
}

pub(crate) struct Part {
    cache: Endpoint,
    offset: usize,
    /// The period, length and entity tag that the cache claimed for the whole.
    label: (Option<Period>, Option<u64>, Option<http::HeaderValue>),
    bytes: Vec<u8>,
}

impl<F: FnMut(LeanDocument)> Assembler<F> {
    pub fn new(trust: Trust, base: Option<LeanDocument>, adopt: F) -> Self {
        Self {
            trust,
            base,
            adopt,
            via: Via::Unchanged,
            suspects: Vec::new(),
            liars: Vec::new(),
        }
    }

    /// How documents came, and who was caught sending a false range.
    pub fn finish(self) -> (Via, Vec<Endpoint>) {
        (self.via, self.liars)
    }

    fn rebuild(&self, update: &[u8]) -> Result<(LeanDocument, Via), Rejection> {
        let via = lanternway_codec::peek(update)?
            .base
            .map_or(Via::Snapshot, |_| Via::Delta);
        let document = lanternway_codec::decode_lean(self.base.as_deref(), update)?;
        Ok((self.trust.verify(document)?, via))
    }

    fn pin_liars(&mut self, good: &Part, update: &[u8]) {
        // Under another label, other bytes are no lie.
        for part in self
            .suspects
            .drain(..)
            .filter(|part| part.label == good.label)
        {
            if update.get(part.offset..part.offset + part.bytes.len()) != Some(&part.bytes) {
                self.liars.push(part.cache);
            }
        }
    }
}

impl<F: FnMut(LeanDocument)> Receiver for Assembler<F> {
    type Part = Part;

    fn begin(&mut self, head: &ReplyHead<'_>) -> Part {
        let label = (head.period, head.total_bytes, head.etag.cloned());
        Part {
            cache: head.cache.clone(),
            offset: head.offset as usize,
            label,
            bytes: Vec::new(),
        }
    }

    fn append(&mut self, part: &mut Part, bytes: Bytes) {
        part.bytes.extend_from_slice(&bytes);
    }

    fn check(&mut self, held: Option<Period>, parts: Vec<Part>) -> Result<Period, Rejection> {
        let update = parts
            .iter()
            .map(|part| &part.bytes[..])
            .collect::<Vec<_>>()
            .concat();
        match self.rebuild(&update) {
            Ok((document, via)) => {
                let period = document.period();
                self.pin_liars(&parts[0], &update);
                if Some(period) > held {
                    self.trust.learn(&document);
                    self.base = Some(document.clone());
                    self.via = self.via.max(via);
                    (self.adopt)(document);
                }
                Ok(period)
            }
            Err(rejection) => {
                if parts.iter().any(|part| part.cache != parts[0].cache) {
                    self.suspects = parts;
                }
                Err(rejection)
            }
        }
    }
}
