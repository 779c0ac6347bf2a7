//! Whether the authorities would admit a population, judged offline.

use lanternway_format::{
    Network, Nickname, SignedDescriptor, Timestamp,
    admission::{self, Crowding, params::Rules},
};

use crate::Relay;

/// A relay that would not be listed.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize)]
pub struct Refusal {
    pub nickname: Nickname,
    pub cause: String,
}

/// The relays that the default rules refuse: size, signatures, date, address class and the limits on an address.
/// Only the probe is left out.
pub fn refusals(relays: &[Relay], network: &Network, now: Timestamp) -> Vec<Refusal> {
    let mut crowding = Crowding::new(&Rules::after(network, None));
    let mut admit = |relay: &Relay| -> anyhow::Result<()> {
        let upload = relay.descriptor(network, now).sign(network, &relay.key);
        let received = SignedDescriptor::parse(upload.bytes().clone())?;
        received.verify(network)?;
        admission::check(received.descriptor(), network, now)?;
        Ok(crowding.add(received.profile().address())?)
    };
    let refusal = |relay: &Relay| {
        admit(relay).err().map(|error| Refusal {
            nickname: relay.entry.profile.nickname,
            cause: error.to_string(),
        })
    };
    relays.iter().filter_map(refusal).collect()
}
