//! The operator's part in an opinion.

use std::sync::Arc;

use lanternway_format::{Role, Timestamp};

use super::{BandwidthFile, MAX_CACHE_CAPACITY, MAX_UNMEASURED_WEIGHT};
use crate::Config;

/// What the operator says.
#[derive(Clone, Debug)]
pub(crate) struct Policy {
    pub config: Config,
    /// The last good content of the bandwidth file.
    pub measurements: Option<Arc<BandwidthFile>>,
}

impl Policy {
    /// The bandwidth file, if it is recent enough to use.
    pub fn fresh_measurements(&self, now: Timestamp) -> Option<&BandwidthFile> {
        (self.measurements.as_deref()).filter(|file| file.is_fresh(now))
    }

    /// The most that an entry of full age gets on its own word.
    pub fn cap(&self, role: Role) -> u32 {
        match role {
            Role::Relay => (self.config.max_unmeasured_weight).unwrap_or(MAX_UNMEASURED_WEIGHT),
            Role::Cache => self.config.max_cache_capacity.unwrap_or(MAX_CACHE_CAPACITY),
        }
    }
}
