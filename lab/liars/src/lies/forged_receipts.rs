//! The upload is dropped, and the relay gets stamps that only liars made.

use bytes::Bytes;
use lanternway_format::{BatchHeader, Receipt, SignedDescriptor, Stamp};
use lanternway_protocol::Message;

use crate::{
    behaviour::{Answer, Behaviour},
    cabal::{Cabal, Letter},
};

pub(super) struct ForgedReceipts;

impl Behaviour for ForgedReceipts {
    fn send(&mut self, _: &mut Cabal, letter: Letter) -> Option<Letter> {
        (!matches!(letter.message, Message::Admit(_) | Message::Hold(_))).then_some(letter)
    }

    fn reply(&mut self, cabal: &mut Cabal, upload: &Bytes, answer: Answer) -> Answer {
        let Some(batch) = cabal.batch(&[SignedDescriptor::parse(upload.clone())?]) else {
            return answer;
        };
        let (selection, from) = (
            BatchHeader::selection(batch.header.digest(), 1),
            batch.header.period,
        );
        let endorsements = cabal.counterfeit(&Stamp::statement(cabal.network(), selection, from));
        let stamps = endorsements
            .into_iter()
            .map(|endorsement| Stamp { from, endorsement })
            .collect();
        Ok(Receipt {
            batch: batch.header,
            mask: 1,
            stamps,
        })
    }
}
