//! From an upload to its receipt.
//!
//! The origin batches uploads ([`origin`]). Every authority checks each descriptor and signs which
//! it accepts ([`acceptor`], by the rules in [`ledger`]). A quorum's acceptances certify it; every
//! authority then stores the certificate ([`holdings`]) and stamps it; a quorum's stamps are the
//! receipt ([`receipts`]).

mod acceptor;
mod holdings;
mod ledger;
mod origin;
mod receipts;
mod tickets;
mod waiting;

use std::net::SocketAddr;

use lanternway_format::PublicKey;

pub(crate) use acceptor::Acceptor;
pub(crate) use holdings::Holdings;
pub(crate) use ledger::Ledger;
pub(crate) use origin::Origin;

/// A key at an address, as it is probed.
pub(crate) type Target = (PublicKey, SocketAddr);
