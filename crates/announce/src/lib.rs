//! Gets a relay or a cache listed in the Lanternway directory.
//!
//! Authorities list only what answers their [`probe`]s, so serve those first. Then an [`Agent`]
//! uploads the descriptor, verifies the receipt and watches the listing. [`upload`] and
//! [`upload_to_any`] are its steps, for callers that keep their own state.

#![warn(missing_docs)]

mod addresses;
mod agent;
mod description;
mod event;
mod identity;
mod listing;
pub mod probe;
mod reachability;
mod upload;

pub use addresses::{AddressError, Addresses};
pub use agent::{Agent, PATIENCE};
pub use description::{Description, describe};
pub use event::Event;
pub use identity::Identity;
pub use reachability::{ProbeLog, Unusable};
pub use upload::{Acknowledgement, NoReceipt, UploadError, upload, upload_to_any};

/// Keeps a cache listed, and logs how that goes. The caller answers probes at `address`.
pub async fn announce_cache(
    network: std::sync::Arc<lanternway_format::Network>,
    key: lanternway_format::SecretKey,
    address: std::net::SocketAddr,
    nickname: lanternway_format::Nickname,
    capacity_kb_s: u32,
    newest: impl Fn() -> Option<lanternway_format::Document>,
) -> std::convert::Infallible {
    let descriptor = describe(
        lanternway_format::Role::Cache,
        key.public(),
        nickname,
        &[address],
        capacity_kb_s,
    );
    Agent::new(network, key, descriptor)
        .run_and_log(newest)
        .await
}
