//! One server that has seen the client: who chose it, and what it has said.

use std::time::Duration;

use lanternway_format::{Period, PublicKey};

use super::SourceId;
use crate::Server;

pub(in crate::machine) struct Source {
    pub server: Server,
    pub state: SourceState,
    pub is_guard: bool,
    /// Whether it has ever told of a line. That is no failure, so it counts towards [`MAX_SEEN_BY`].
    pub had_line: bool,
    /// Whether its last word was a refusal or a long line.
    pub puts_off: bool,
    /// Whether a datagram has offered a place in its name, however short the line.
    pub has_offered_place: bool,
    /// Whether it has told of a long line, in an offer or in a refusal.
    pub told_long_line: bool,
    /// When it was last asked on a stream.
    pub streamed_at: Duration,
    /// Whether it has failed in a way that no overload explains.
    pub has_erred: bool,
    /// Whether it has sent a bad update under its own key.
    pub sealed_a_lie: bool,
    /// Whether it has failed to read its key, and is asked under the network file's or one that it introduced.
    pub uses_other_key: bool,
    /// Whether only its snapshot is of use, as when it has sent a list's delta for a map's.
    pub gives_no_delta: bool,
    /// Whether its delta, which had no blocks, has broken off.
    pub broke_delta_off: bool,
    /// Whether it has been refused by datagram.
    pub was_refused_by_datagram: bool,
    /// Whether it has been asked again on a stream, after either.
    pub was_streamed: bool,
    /// Whether it lacked the list, and has been asked again. Its denial stands until it offers one.
    pub(super) is_polled_again: bool,
    /// Whether it is a guard, and any has called since it was last asked.
    pub(super) is_outdated: bool,
    pub(super) role: Role,
    pub(super) asked_at: Option<Duration>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Role {
    Listed,
    Fallback,
    Authority,
    HintedBy(SourceId),
    /// It answered at a witness's address, and introduced this key. It may be the member of a withdrawn
    /// hand-over, and so one liar more than the counts allow for. The witness itself has not been heard.
    Introduced(PublicKey),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(in crate::machine) enum SourceState {
    /// It hasn't been asked for an update, though it may have been for ranges.
    Unasked,
    Asked,
    /// It was asked, and its answer is overdue.
    Late,
    Busy,
    /// It is busy, and has offered a place in its line.
    Lined,
    /// It lacks the wanted period, and this is the newest that it has.
    Absent(Option<Period>),
    /// It described an update that is too long to come at once.
    Offered,
    Failed,
}

impl Source {
    /// Whether it has introduced a key. That may be a member's whose hand-over was withdrawn, so what comes
    /// under it is no authority's word.
    pub fn is_introduced(&self) -> bool {
        matches!(self.role, Role::Introduced(_))
    }

    /// Whether its word counts as evidence, which it does only if the client chose who gives it.
    pub fn is_independent(&self) -> bool {
        !matches!(self.role, Role::HintedBy(_) | Role::Introduced(_))
    }

    pub fn was_asked(&self) -> bool {
        self.asked_at.is_some()
    }

    pub fn is_absent(&self) -> bool {
        matches!(self.state, SourceState::Absent(_))
    }

    /// Whether its last word is that it lacks the list.
    pub fn denies(&self) -> bool {
        self.is_absent() || self.is_polled_again && self.state != SourceState::Offered
    }

    /// Whether it has said what it has, and not been found out since.
    pub fn has_answered(&self) -> bool {
        self.is_absent() || self.state == SourceState::Offered
    }

    /// Whether it has done anything else than deny the list, or be about to.
    pub fn has_upset(&self) -> bool {
        use SourceState::{Busy, Failed, Late, Offered};
        self.had_line || self.was_asked() && matches!(self.state, Late | Busy | Offered | Failed)
    }

    pub fn has_failed(&self) -> bool {
        self.state == SourceState::Failed
    }

    pub fn is_busy(&self) -> bool {
        self.has_refused() || self.state == SourceState::Lined
    }

    pub fn has_refused(&self) -> bool {
        self.state == SourceState::Busy
    }

    /// Whether it has come to nothing, in no other way than a server in a crowd may.
    pub fn may_be_swamped(&self) -> bool {
        self.is_busy() || self.has_failed() && !self.has_erred
    }

    /// Whether all that it has said may be the path's forgery, which only a stream would show.
    pub fn is_owed_stream(&self) -> bool {
        (self.was_refused_by_datagram || self.has_offered_place) && !self.was_streamed
    }

    pub fn is_fallback(&self) -> bool {
        self.role == Role::Fallback
    }

    pub fn is_authority(&self) -> bool {
        self.role == Role::Authority
    }

    /// Whether the network file names it.
    pub fn is_witness(&self) -> bool {
        matches!(self.role, Role::Fallback | Role::Authority)
    }
}
