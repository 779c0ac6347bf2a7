//! How far one cache had got.

use std::fmt;

use serde::{Deserialize, Serialize};

/// What a cache said when asked for its newest period.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CacheReading {
    /// Where it was asked.
    pub address: String,
    /// Its nickname, if it is listed.
    pub nickname: Option<String>,
    /// How many periods it was behind the reporter, or nothing if it didn't say.
    pub periods_behind: Option<u64>,
}

impl CacheReading {
    /// Whether clients get the current list from it.
    pub fn is_current(&self) -> bool {
        self.periods_behind == Some(0)
    }
}

impl fmt::Display for CacheReading {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.periods_behind {
            None => f.pad("no answer"),
            Some(0) => f.pad("current"),
            Some(1) => f.pad("1 period behind"),
            Some(periods) => f.pad(&format!("{periods} periods behind")),
        }
    }
}
