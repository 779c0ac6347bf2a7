//! From an upload to its receipt.
//!
//! The origin batches uploads ([`origin`]). Every authority checks each descriptor and signs which
//! it accepts ([`acceptor`], by the rules in [`ledger`] and the order in [`revisions`]). A quorum's acceptances certify it; every
//! authority then stores the certificate ([`holdings`]) and stamps it ([`stamper`]); a quorum's stamps
//! are the receipt ([`receipts`]). Before the cut, whoever lacks a stamped upload fetches it
//! ([`spreader`]), and [`share`] keeps that from taking long. If a document lacks one all the same, its holders
//! post it again ([`reposter`]), if the list remembers no later one ([`late`]).
//!
//! Every limit on the way is divided: by seat among peers, and by address among [`senders`].

mod acceptor;
mod backing;
mod copies;
mod holdings;
mod lacking;
mod late;
mod ledger;
mod origin;
mod pace;
pub(crate) mod previous_release;
mod probes;
mod proof;
mod queue;
mod quota;
mod receipts;
mod refill;
mod repeats;
mod reposter;
mod reserve;
mod retirements;
mod revisions;
mod senders;
mod share;
mod signatures;
mod spreader;
mod stamper;
mod thin_links;
mod tickets;
mod undone;
mod waiting;

use std::net::SocketAddr;

use lanternway_format::PublicKey;

pub(crate) use acceptor::{Acceptor, Offer};
pub(crate) use holdings::{Ground, Holdings, RECOVERED};
pub(crate) use lacking::Lacking;
pub(crate) use ledger::Ledger;
pub(crate) use origin::Origin;
pub use pace::Pace;
pub(crate) use proof::{Bundle, Proof};
pub(crate) use refill::Refill;
pub(crate) use reposter::Reposter;
pub use reserve::reserve_void_evidence;
pub(crate) use reserve::{Reserve, may_recover};
pub(crate) use share::{Backlog, Rate};
pub(crate) use signatures::Signatures;
pub(crate) use spreader::Spreader;
pub(crate) use stamper::Stamper;
pub use thin_links::Slowest;
pub use tickets::MAX_PROBES_OF_AN_ORIGIN;
pub(crate) use undone::Undone;

/// A key at an address, as it is probed.
pub(crate) type Target = (PublicKey, SocketAddr);
