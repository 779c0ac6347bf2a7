//! What a [`Download`](super::Download) asks its driver to do, and what the driver tells it.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use lanternway_format::{Form, Period, PublicKey};
use lanternway_net::seal::{Hint, Outline};

use crate::{Offence, Server};

/// Names one question, or one server's share of a long body.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u32);

/// Something for the driver to do.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Send a sealed question in datagrams.
    Datagram {
        /// The new exchange.
        id: LinkId,
        /// To whom. It has a key.
        server: Server,
        /// The period to name, or 0.
        held: u64,
        /// How long a reply the datagrams' padding should earn.
        expected_bytes: usize,
        /// Whether only to ask for an [offer](Event::Offered) at first, with no padding.
        knocks: bool,
    },
    /// Take the place that was [offered](Event::Offered) to this question.
    Join(LinkId),
    /// Ask again for the offer, or for the place if this question has joined.
    Repeat(LinkId),
    /// Fetch these bytes, after any that the link has been asked for. The driver chooses what carries them,
    /// and replaces a connection that is cut. The first on an id opens the link, unless a question did.
    /// A refusal or a failure ends the link.
    Pull {
        /// The link.
        id: LinkId,
        /// To whom. For a delta it has a key.
        server: Server,
        /// What the bytes are of. It is the same throughout a link.
        subject: Subject,
        /// Which bytes.
        range: Range<u64>,
    },
    /// Take back these bytes of a link's pulls. Some may be on their way.
    Withdraw {
        /// The link, which stays open.
        id: LinkId,
        /// Which bytes.
        range: Range<u64>,
    },
    /// Open a stream.
    Connect {
        /// The new connection.
        id: LinkId,
        /// To whom.
        server: Server,
    },
    /// Send a connection's one request, as soon as it is open.
    Ask {
        /// The connection.
        id: LinkId,
        /// What to send.
        request: Request,
    },
    /// Drop a link, and say no more of it.
    Close(LinkId),
}

/// A long body.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    /// A snapshot, which goes in plain text.
    Snapshot {
        /// The period of its document.
        period: u64,
        /// The list's, or the map's.
        form: Form,
    },
    /// A padded delta, which is only ever asked for under seal.
    Delta {
        /// The period that it starts from.
        held: u64,
        /// The period that it leads to.
        period: u64,
    },
}

/// A request on a stream.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Request {
    /// The update from a period, or from 0, sealed to the server's key.
    Sealed(u64, PublicKey),
    /// The same, but of a delta only the outline. No bytes follow its answer of blocks.
    SealedOutline(u64, PublicKey),
    /// The update from a period, or from 0, as plain HTTP.
    Plain(u64),
    /// The snapshot's outline, as plain HTTP.
    Outline,
}

/// What happened on a link.
#[derive(Debug)]
pub enum Event {
    /// The connection is open.
    Connected,
    /// The server has no room for a question now, and offers it a place in its line.
    Offered {
        /// How long that line is.
        wait: Duration,
        /// How long the datagram that drew this took to be answered. It may not have been the first.
        round_trip: Duration,
    },
    /// How long the server expects to pass before a question's turn, or before it starts on a long body.
    Queue(Duration),
    /// Bytes that were pulled, or that follow an answer of blocks. Any order is possible.
    Chunk {
        /// Where they start in the body.
        offset: u64,
        /// The bytes.
        bytes: Bytes,
        /// How many came. Sealed bytes can't be read until their record is whole.
        wire_bytes: usize,
    },
    /// A datagram of this length has brought part of a delta's answer, which can't be read yet.
    /// Its question is then on time, so a driver must tell of no more than one reply has.
    Fragment(u64),
    /// The reply in datagrams is longer than expected, and the rest has been asked for.
    Continued,
    /// What the server says. A body may follow.
    Answer(Answer),
    /// More of the body.
    Bytes {
        /// What can be read of it. Sealed bytes can't, until their record is whole.
        body: Bytes,
        /// How many bytes came.
        wire_bytes: usize,
    },
    /// The body is complete.
    End,
    /// The server can't open the question, and sent this as its
    /// [`Introduction`](lanternway_format::Introduction). The link then fails.
    Introduced(Bytes),
    /// The link is of no more use, except that a question which couldn't be delivered may be repeated.
    Failed(Offence),
}

impl Event {
    /// How many bytes of a body it tells of.
    pub(super) fn wire_bytes(&self) -> u64 {
        match self {
            Self::Bytes { wire_bytes, .. } | Self::Chunk { wire_bytes, .. } => *wire_bytes as u64,
            Self::Introduced(bytes) => bytes.len() as u64,
            _ => 0,
        }
    }
}

/// The head of a reply, sealed or plain. None of it is verified.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Answer {
    /// Nothing is newer than the period named. This is the server's newest, if it said.
    Unchanged(Option<Period>),
    /// It has no room, and these caches may have.
    Busy(Vec<Hint>),
    /// The client needs a snapshot, and this describes it.
    Outline(Outline),
    /// This describes the padded delta, for which there is this wait. On a stream all of it follows,
    /// as if it had been pulled. By datagram its start follows, and the rest is to be pulled.
    Blocks(Outline, Duration),
    /// The update doesn't fit in datagrams.
    TooLarge(Head),
    /// The whole update follows.
    Body(Head),
    /// Its delta starts from another list of the period named than the one held.
    OtherBase,
}

/// What a server claims about an update.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Head {
    /// The period that it leads to. A stock web server doesn't say.
    pub period: Option<Period>,
    /// The length of all of it.
    pub length: Option<u64>,
    /// How long the server expects to pass before it starts on the body.
    pub wait: Duration,
}
