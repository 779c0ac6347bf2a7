//! Asks the peers whether a key has been retired, before its upload shares an earlier one's receipt.
//!
//! A new batch needs six acceptances, and so meets one of the four honest authorities that stamped a retirement.
//! A repeat needs no batch, and its origin may have been cut off since. So it takes the word of five peers, which
//! costs them a look-up and no signature or write.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use lanternway_format::{Fingerprint, PublicKey, Timestamp};

use super::Upload;
use crate::{
    Message, UploadError,
    context::Context,
    effects::Effects,
    uploads::{poll::Poll, retirements::MAX_ASKED_KEYS},
};

/// Anyone can replay descriptors, so we ask about at most [`MAX_ASKED_KEYS`] at a time, and this far apart. That still
/// gets through all the uploads that can be open, within their time.
const QUESTION_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Default)]
pub(crate) struct Repeats {
    /// An answer must be to a question that was asked after the upload came.
    unasked: VecDeque<Upload>,
    next_question: Duration,
    inquiries: Vec<Inquiry>,
    decided: Vec<(Upload, Result<(), UploadError>)>,
}

struct Inquiry {
    uploads: Vec<Upload>,
    /// Each peer answers with the keys that it knows to be retired.
    poll: Poll<BTreeSet<Fingerprint>>,
}

impl Repeats {
    pub(super) fn push(&mut self, upload: Upload) {
        self.unasked.push_back(upload);
    }

    pub fn handle_answer(
        &mut self,
        cx: &Context,
        from: PublicKey,
        asked: Timestamp,
        retired: &[Fingerprint],
    ) {
        if let Some(inquiry) = self.inquiries.iter_mut().find(|it| it.poll.asked == asked) {
            let retired = retired.iter().take(MAX_ASKED_KEYS).copied();
            inquiry.poll.answers.insert(from, retired.collect());
            inquiry.decide(cx, &mut self.decided);
        }
    }

    /// Returns those that may go on, and those that are to be refused.
    pub(super) fn tick(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
    ) -> Vec<(Upload, Result<(), UploadError>)> {
        while !self.unasked.is_empty() && effects.wait_until(self.next_question) {
            self.next_question = cx.after(QUESTION_INTERVAL);
            let uploads =
                Vec::from_iter(self.unasked.drain(..self.unasked.len().min(MAX_ASKED_KEYS)));
            let give_up = uploads.iter().map(|it| it.until).max().unwrap_or_default();
            let poll = Poll::until(cx, give_up);
            let mut inquiry = Inquiry { uploads, poll };
            // A committee of one has nobody to ask.
            inquiry.decide(cx, &mut self.decided);
            self.inquiries.push(inquiry);
        }
        self.inquiries.retain_mut(|inquiry| {
            if inquiry.uploads.is_empty() || inquiry.poll.is_over(effects) {
                let late = inquiry.uploads.drain(..);
                (self.decided).extend(late.map(|it| (it, Err(UploadError::NoQuorum))));
                return false;
            }
            let question = |asked| Message::AskRetired {
                asked,
                keys: inquiry.uploads.iter().map(key).collect(),
            };
            inquiry.poll.ask(cx, effects, |_| true, question);
            true
        });
        std::mem::take(&mut self.decided)
    }
}

impl Inquiry {
    /// Takes out the uploads that the answers so far decide.
    fn decide(&mut self, cx: &Context, decided: &mut Vec<(Upload, Result<(), UploadError>)>) {
        (self.poll.answers).retain(|peer, _| cx.committee.seat_of(peer).is_some());
        for upload in std::mem::take(&mut self.uploads) {
            let key = key(&upload);
            let against = self.poll.count(|it| it.contains(&key));
            if against > cx.committee.liars() {
                decided.push((upload, Err(UploadError::Retired)));
            } else if self.poll.answers.len() - against >= cx.enough_peers() {
                decided.push((upload, Ok(())));
            } else {
                self.uploads.push(upload);
            }
        }
    }
}

fn key(upload: &Upload) -> Fingerprint {
    upload.descriptor.profile().identity.id()
}
