//! The operator's part in an opinion.

use std::sync::Arc;

use lanternway_format::{Entry, Flags, Profile, Role, Timestamp};
use lanternway_merge::Settings;

use super::{BandwidthFile, MAX_CACHE_CAPACITY, MAX_UNMEASURED_WEIGHT};
use crate::Patterns;

/// A rejected relay is dropped, so a newcomer inherits no rejection for longer. It is doubled, since
/// periods can pass without a document.
const INHERITED_REJECTION_PERIODS: u64 = 2 * Entry::IDLE_DOCUMENTS;

/// What the operator says.
#[derive(Clone, Debug, Default)]
pub struct Policy {
    /// The most weight, in kB/s, that a relay gets on its own word.
    pub max_unmeasured_weight: Option<u32>,
    /// The most capacity, in kB/s, that a cache gets.
    pub max_cache_capacity: Option<u32>,
    /// Whose uploads are refused, and who loses `Valid`.
    pub reject: Patterns,
    /// Who gets `BadExit`.
    pub bad_exits: Patterns,
    /// The sanctions, `Valid` or `BadExit`, of whose list a part couldn't be read. It doesn't vote to lift those.
    pub partly_unread: Flags,
    /// Who is judged without regard to its earlier addresses and family.
    pub pardoned: Patterns,
    /// The parameters and releases to vote for.
    pub settings: Settings,
    /// The last good content of the bandwidth file.
    pub measurements: Option<Arc<BandwidthFile>>,
}

impl Policy {
    /// The bandwidth file, if it is recent enough to use.
    pub fn fresh_measurements(&self, now: Timestamp) -> Option<&BandwidthFile> {
        (self.measurements.as_deref()).filter(|file| file.is_fresh(now))
    }

    /// Finds a sanction that was meant for one of these relays, and misses it.
    pub fn check_sanctions<'a>(
        &self,
        listed: impl Iterator<Item = &'a Profile> + Clone,
    ) -> Result<(), String> {
        let lists = [("reject", &self.reject), ("bad_exits", &self.bad_exits)];
        for (list, patterns) in lists.into_iter().filter(|(_, it)| !it.is_unset()) {
            if let Some(missed) = listed.clone().find(|it| patterns.miss_by_onion_key(it)) {
                let (key, id) = (missed.onion_key, missed.identity.id());
                return Err(format!(
                    "`{list}` has the onion key {key}, and onion keys name no relay; the relay that states it has the id {id}"
                ));
            }
        }
        Ok(())
    }

    /// The sanctions that an authority doesn't vote to lift if it came by a hand-over, and has voted in so many
    /// periods. A list that its operator has never written says nothing of what the others decided before.
    ///
    /// A crowded address costs `Valid` too, and five votes must give that back, so it can't abstain for ever.
    pub(crate) fn left_alone_by_a_newcomer(&self, periods: u32) -> Flags {
        let is_new = u64::from(periods) <= INHERITED_REJECTION_PERIODS;
        let mut flags = Flags::empty();
        flags.set(Flags::BAD_EXIT, self.bad_exits.is_unset());
        flags.set(Flags::VALID, self.reject.is_unset() && is_new);
        flags
    }

    /// The most that an entry of full age gets on its own word.
    pub fn cap(&self, role: Role) -> u32 {
        match role {
            Role::Relay => (self.max_unmeasured_weight).unwrap_or(MAX_UNMEASURED_WEIGHT),
            Role::Cache => self.max_cache_capacity.unwrap_or(MAX_CACHE_CAPACITY),
        }
    }
}
