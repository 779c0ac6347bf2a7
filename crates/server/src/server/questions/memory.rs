//! Questions that were lately opened, for their other parts, their repairs and their pulls.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use lanternway_net::seal::Opened;
use tokio::time::Instant;

use super::Key;

/// A client whose whole reply was lost learns that only when its promised wait is over, and must
/// not go to the back of the line then. Each costs about 250 bytes.
const QUESTIONS: Limit = Limit {
    count: 32_768,
    age: Duration::from_secs(10),
};
/// A reply has up to 18 kB, and tells the time. One that is asked for later is sealed anew.
const REPLIES: Limit = Limit {
    count: 2048,
    age: Duration::from_secs(2),
};

struct Limit {
    count: usize,
    age: Duration,
}

#[derive(Default)]
pub(super) struct Memory {
    known: HashMap<Key, Known>,
    questions: VecDeque<(Instant, Key)>,
    replies: VecDeque<(Instant, Key)>,
}

#[derive(Clone)]
pub(super) struct Known {
    pub(super) opened: Arc<Opened>,
    pub(super) reply: Option<Bytes>,
    /// A bit for each part that has been sent.
    pub(super) sent: u8,
}

impl Memory {
    pub(super) fn get(&mut self, key: Key) -> Option<Known> {
        let now = Instant::now();
        while let Some(old) = QUESTIONS.expire(&mut self.questions, now) {
            self.known.remove(&old);
        }
        while let Some(old) = REPLIES.expire(&mut self.replies, now) {
            self.known.entry(old).and_modify(|known| known.reply = None);
        }
        self.known.get(&key).cloned()
    }

    pub(super) fn note_opened(&mut self, key: Key, opened: Arc<Opened>) -> &mut Known {
        self.known.entry(key).or_insert_with(|| {
            self.questions.push_back((Instant::now(), key));
            Known {
                opened,
                reply: None,
                sent: 0,
            }
        })
    }

    pub(super) fn note_sent(&mut self, key: Key, opened: Arc<Opened>, reply: Bytes, parts: u8) {
        let known = self.note_opened(key, opened);
        known.sent |= parts;
        if known.reply.replace(reply).is_none() {
            self.replies.push_back((Instant::now(), key));
        }
    }
}

impl Limit {
    fn expire(&self, by_age: &mut VecDeque<(Instant, Key)>, now: Instant) -> Option<Key> {
        let is_full = by_age.len() > self.count;
        let oldest = by_age.pop_front_if(|(since, _)| is_full || *since + self.age < now);
        oldest.map(|(_, key)| key)
    }
}
