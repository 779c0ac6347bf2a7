//! Gets a relay or a cache listed in the Lanternway directory.
//!
//! Authorities list only what answers their [`probe`]s, so serve those first. Then an [`Agent`]
//! uploads the descriptor, verifies the receipt and watches the listing. [`ask_time`], [`upload`] and
//! [`upload_to_any`] are its steps, for callers that keep their own state. They judge an answer
//! only by the `Trust` that they are given, so that must be of the list in use.

#![warn(missing_docs)]

mod addresses;
mod agent;
mod clock;
mod description;
mod event;
mod identity;
mod key;
mod listing;
mod margin;
mod moment;
mod old_key;
pub mod probe;
mod published;
mod reachability;
mod succession;
mod testimony;
mod time;
mod upload;
mod vouching;

pub use addresses::{AddressError, Addresses};
pub use agent::{Agent, Command};
pub use clock::ToldClock;
pub use description::{Description, describe, set_addresses};
pub use event::Event;
pub use identity::Identity;
pub use key::Key;
pub use margin::Margin;
#[cfg(feature = "testing")]
pub use moment::pretend_to_sleep;
pub use published::{coming_document, published_document};
pub use reachability::{ProbeLog, Unusable};
pub use time::ask_time;
pub use upload::{
    Acknowledgement, NoReceipt, PATIENCE, UploadError, upload, upload_order, upload_to_any,
};
