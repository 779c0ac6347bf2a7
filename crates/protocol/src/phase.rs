//! How far an authority can speak for its seat, and the tokens that prove it.
//!
//! ```text
//! start ─▶ CatchingUp ─▶ Ready ─▶ Displaced
//!   │          │         ▲   │        │
//!   │          ▼         │   │        │
//!   └───────▶ Lost ──────┘   │        │
//!              ▲             │        │
//!              └─────────────┴────────┘
//! ```
//!
//! Peers count some messages as the seat's word on all that it has held or said. Whatever sends one takes a [`Ready`],
//! or the [`Permit`] that it gives. Only this module makes either, and parts are only lent them.

use lanternway_format::Period;

use crate::{
    Waiting,
    message::{Recall, Tenure},
};

/// It holds the [catch-up](crate::catch_up) without knowing it, since that reads parts which take these tokens.
pub(crate) enum Phase<CatchUp> {
    /// It knows that it lacks some of its seat's promises.
    Lost(Recovery<CatchUp>),
    /// It has started, and peers have yet to show that it lacks none.
    CatchingUp(Recovery<CatchUp>),
    Ready(Ready),
    Displaced(Displaced),
}

/// The way to [`Ready`].
pub(crate) struct Recovery<CatchUp> {
    /// `None` once enough peers have answered. It may still wait for their clocks, or a founder for the fallbacks.
    catch_up: Option<CatchUp>,
    journal: Journal,
}

/// Proof that this host holds all that its seat has promised.
pub(crate) struct Ready(());

/// Proof that it is ready, and has a document to build on or needs none. Votes, acceptances and stamps need that.
pub(crate) struct Permit {
    next_vote: Period,
}

/// A host that has started since has taken its seat.
pub(crate) struct Displaced {
    pub rival: Tenure,
}

/// How far an authority that isn't ready can trust its journal.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Journal {
    /// It is from an earlier run, and peers have yet to show that no other host has run since.
    Inherited,
    /// It began with this run, or peers have shown that.
    Own,
    /// It was emptied when this host took a new number, so no earlier vote of its seat is a surprise.
    GivenUp,
}

impl<CatchUp> Phase<CatchUp> {
    pub fn recovering(recall: Recall, catch_up: CatchUp, journal: Journal) -> Self {
        let catch_up = Some(catch_up);
        match recall.is_lost() {
            true => Self::Lost(Recovery { catch_up, journal }),
            false => Self::CatchingUp(Recovery { catch_up, journal }),
        }
    }

    /// Ends its catch-up if that has come far enough, and then returns it.
    pub fn end_catch_up(
        &mut self,
        has_caught_up: impl FnOnce(&mut CatchUp) -> bool,
    ) -> Option<CatchUp> {
        self.recovery_mut()?.catch_up.take_if(has_caught_up)
    }

    /// The only way to become ready, which is open once a catch-up has ended. Returns whether it did.
    pub fn settle(&mut self) -> bool {
        let has_caught_up = self.recovery().is_some_and(|it| it.catch_up.is_none());
        if has_caught_up {
            *self = Self::Ready(Ready(()));
        }
        has_caught_up
    }

    pub fn ready(&self) -> Result<&Ready, Waiting> {
        match self {
            Self::Lost(_) => Err(Waiting::Lost),
            Self::CatchingUp(_) => Err(Waiting::CatchingUp),
            Self::Ready(ready) => Ok(ready),
            Self::Displaced(_) => Err(Waiting::Displaced),
        }
    }

    pub fn is_displaced(&self) -> bool {
        matches!(self, Self::Displaced(_))
    }

    /// Whether a vote of its seat that it doesn't know would show that it has lost more than it thinks.
    pub fn heeds_own_votes(&self) -> bool {
        match self {
            Self::Lost(recovery) => recovery.journal != Journal::GivenUp,
            Self::CatchingUp(_) => true,
            Self::Ready(_) | Self::Displaced(_) => false,
        }
    }

    pub fn journal(&self) -> Journal {
        match self {
            Self::Lost(recovery) | Self::CatchingUp(recovery) => recovery.journal,
            Self::Ready(_) => Journal::Own,
            Self::Displaced(_) => Journal::GivenUp,
        }
    }

    pub fn catch_up(&self) -> Option<&CatchUp> {
        self.recovery()?.catch_up.as_ref()
    }

    pub fn catch_up_mut(&mut self) -> Option<&mut CatchUp> {
        self.recovery_mut()?.catch_up.as_mut()
    }

    fn recovery(&self) -> Option<&Recovery<CatchUp>> {
        match self {
            Self::Lost(recovery) | Self::CatchingUp(recovery) => Some(recovery),
            Self::Ready(_) | Self::Displaced(_) => None,
        }
    }

    fn recovery_mut(&mut self) -> Option<&mut Recovery<CatchUp>> {
        match self {
            Self::Lost(recovery) | Self::CatchingUp(recovery) => Some(recovery),
            Self::Ready(_) | Self::Displaced(_) => None,
        }
    }
}

impl Ready {
    pub fn permit(&self, next_vote: Period) -> Permit {
        Permit { next_vote }
    }
}

impl Permit {
    /// The period from which all its votes will have an upload that it holds now.
    pub fn next_vote(&self) -> Period {
        self.next_vote
    }
}
