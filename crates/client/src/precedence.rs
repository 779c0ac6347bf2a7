//! Which source is asked first, after downloads that were cut short.
//!
//! An app may run for less time than one slow source can hold the others back, and each waking would then repeat the
//! last. So **a source that has used up a download goes last in the next**, unless it brought a part that is kept.

use std::fmt::Display;

use lanternway_format::Digest;
use serde::{Deserialize, Serialize};

/// No update has more parts to keep. A source that goes on bringing some is beginning anew each time.
const MAX_REPRIEVES: u8 = 7;

/// Names a mirror, or the servers. The app's mirrors may be secret, so no URL is stored.
pub(crate) type SourceName = Digest;

pub(crate) fn name_of(source: impl Display) -> SourceName {
    Digest::of(source.to_string().as_bytes())
}

/// The content of the state folder's file `sources`. It is kept up to date, since the program may be killed.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Precedence {
    /// Orders the network's mirrors, once one of several has been asked. A start is resumed only at its own mirror.
    pub seed: Option<u64>,
    /// Those that come after all others, in this order.
    last: Vec<SourceName>,
    /// Those that have had their time in the download under way.
    spent: Vec<SourceName>,
    /// In how many downloads a kept part has spared a source.
    reprieves: u8,
}

impl Precedence {
    /// Begins a download from these sources, and so acts on the last if that never ended.
    pub fn begin(&mut self, sources: &[SourceName]) {
        (self.last).retain(|it| sources.contains(it) && !self.spent.contains(it));
        if !self.spent.is_empty() {
            self.reprieves = 0;
        }
        self.last.append(&mut self.spent);
    }

    /// Sources are asked in order of this.
    pub fn rank(&self, source: SourceName) -> Option<usize> {
        self.last.iter().position(|it| *it == source)
    }

    pub fn handle_time_spent(&mut self, source: SourceName) {
        self.spent.push(source);
    }

    /// Takes the first part that a source has had kept in this download. Returns whether that spares it.
    pub fn handle_part(&mut self, source: SourceName) -> bool {
        let is_spared = self.reprieves < MAX_REPRIEVES;
        if is_spared {
            self.reprieves += 1;
            self.spent.retain(|it| *it != source);
        }
        is_spared
    }

    /// The list has come, or every source has had its turn.
    pub fn handle_end(&mut self) {
        *self = Self {
            seed: self.seed,
            ..Self::default()
        };
    }
}
