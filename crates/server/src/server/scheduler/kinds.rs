//! What the scheduler tells apart: whom a reply is for, and of what kind it is.

use std::net::IpAddr;

use lanternway_net::wire::SMALL_BYTES;

use crate::archive::Asker;

/// Who a reply is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::server) enum Party {
    /// The sender of a datagram whose source may be forged. All of those are one pool.
    Unproved,
    Client(IpAddr),
    /// A listed cache that passes its test downloads.
    Cache(IpAddr),
    /// A fallback or an authority, and how many of those have this address.
    Fallback(IpAddr, u8),
}

/// The kind of a reply. An earlier one goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::server) enum Class {
    /// A short reply of the host's, such as a receipt, or a head for another server. None is refused.
    Urgent,
    /// A new document for another server.
    Follow,
    /// The same as a snapshot, which must not hold up the deltas.
    CatchUp,
    /// A head or a refusal for a client. Each holds a connection, so none is refused.
    Notice,
    /// The few pieces with which a cold client measures its line, without which it starts slowly.
    /// Also the missing parts of a reply that has had its turn.
    FirstFlight,
    /// *The* line: a reply that goes in one flight of datagrams. It costs less than the same on a stream.
    Datagram,
    Small,
    /// A longer delta. It is still a fraction of a snapshot, and its client expects to wait less.
    Medium,
    Large,
}

/// Why there is no room for a reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::server) enum Refusal {
    Busy,
    /// Unproved datagrams have been over their share for seconds, and a stream would pass them.
    UseStream,
}

/// Packets that can't wait for a turn. No kind can take the whole link.
#[derive(Clone, Copy)]
pub(in crate::server) enum Unqueued {
    /// The packets that open and close a connection, which the kernel sends regardless.
    Handshake,
    /// A datagram that turns a question away. A client that hears none waits and then opens a
    /// stream, which costs nine times as much to refuse.
    Refusal,
    /// The answer to a probe or to a pull without padding. Those are cheap to send, so they must not
    /// use up the refusals' share.
    Wait,
    /// An offer for a request without padding. A crowd needs many, so they come out of the refusals'
    /// share, but only while padded questions leave that unused.
    Knock,
}

impl Party {
    /// Who is charged for what is built for it.
    pub(in crate::server) fn asker(self) -> Asker {
        match self {
            Self::Unproved => Asker::default(),
            Self::Client(address) | Self::Cache(address) | Self::Fallback(address, _) => {
                address.into()
            }
        }
    }
}

impl Class {
    pub(super) const COUNT: usize = Self::Large as usize + 1;

    pub(in crate::server) fn of_delta(bytes: usize) -> Self {
        if bytes <= SMALL_BYTES {
            Self::Small
        } else {
            Self::Medium
        }
    }

    /// Whether such a reply is sent in one turn.
    pub(in crate::server) fn goes_whole(self) -> bool {
        matches!(
            self,
            Self::Urgent | Self::Notice | Self::FirstFlight | Self::Datagram | Self::Small
        )
    }
}
