//! Why no relay can be chosen.

use lanternway_format::AgeError;

use crate::Hop;

/// Why no relay was chosen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChoiceError {
    /// The list may not be used.
    #[error(transparent)]
    Age(#[from] AgeError),
    /// No usable relay fits the hop, apart from the families and subnets already in the path.
    #[error("no running, valid relay that fits the rest of the path can be {0}")]
    NoRelay(Hop),
    /// None of the client's 16 guards may be used. Others are not tried, or whoever can cut a client
    /// off from its guards could lead it to their own.
    #[error(
        "none of this client's guards is running, within its reach and fit for this path, or all were passed over"
    )]
    NoGuard,
    /// A relay is named by an id that this list can't have.
    #[error(
        "a relay is named by an id of another kind than this list has, since a map has only stand-ins; name it by its address"
    )]
    OtherIds,
    /// A wish goes by countries, and the [`Geography`](crate::Geography) has none.
    #[error("no relay's country is known; give an MMDB file of countries")]
    NoCountries,
    /// The same for autonomous systems.
    #[error("no relay's autonomous system is known; give an MMDB file of those")]
    NoSystems,
    /// The network hasn't moved to merge version 5 yet.
    #[error("the list has no random value, since the network hasn't moved to merge version 5")]
    NoRandomValue,
    /// The list's random value [wasn't drawn](crate::Directory::is_random_drawn).
    #[error(
        "the authorities didn't draw this list's random value afresh, so it may have been known or steered; wait for a later list"
    )]
    UndrawnValue,
}
