//! The protocol between Lanternway's directory authorities, without sockets, clock or disk.
//!
//! `docs/protocol.md` gives the rules and the argument for them. A driver runs a [`Node`].

#![warn(missing_docs)]
#![allow(
    clippy::large_enum_variant,
    reason = "inputs, actions and messages are moved once, not kept"
)]

mod api;
mod authority;
mod bodies;
mod catch_up;
mod certified;
mod claim;
mod clock;
mod context;
mod effects;
mod evidence;
mod fetch;
mod merge_versions;
pub mod message;
mod nonces;
mod offence;
mod proofs;
mod records;
mod revocations;
mod round;
mod steady_clock;
mod timing;
mod uploads;

pub use api::{
    Action, Event, Input, Judge, Lane, Node, Now, Start, Step, StoragePlace, Stored, Subject,
    UploadError, Waiting,
};
pub use authority::Authority;
pub use certified::{CertificateError, Certified};
pub use claim::{Checked, Claim, Equivocation, EquivocationError, Quorum, Signed, Topic, View};
pub use evidence::{Evidence, EvidenceError, Recomputed};
pub use message::{MAX_MESSAGE_BYTES, Message};
pub use offence::Offence;
pub use records::StartError;
pub use round::leader;
pub use timing::Timing;
