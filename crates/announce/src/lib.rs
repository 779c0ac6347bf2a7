//! Gets a relay or a cache listed in the Lanternway directory.
//!
//! Authorities list only what answers their [`probe`]s, so serve those first. Then an [`Agent`]
//! uploads the descriptor, verifies the receipt and watches the listing. [`upload`] and
//! [`upload_to_any`] are its steps, for callers that keep their own state.

#![warn(missing_docs)]

mod agent;
pub mod probe;
mod upload;

pub use agent::{Agent, Event, PATIENCE, announce_cache, describe};
pub use upload::{Acknowledgement, NoReceipt, UploadError, upload, upload_to_any};
