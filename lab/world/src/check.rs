//! The names of all that a run must satisfy.

/// A check that failed, and what was seen.
pub type Breach = (Check, String);

/// What a run must satisfy.
///
/// The [`Checker`](crate::Checker) judges the first part in every run. The rest needs the truth about the faults or
/// the relays, which only the simulator's plans tell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::VariantArray)]
pub enum Check {
    /// Honest authorities sign one document a period, and no other is published.
    OneDocument,
    /// With every commit ever sent, and the liars' on everything, at most one document a period has a quorum, over all
    /// views and epochs.
    OneDecision,
    /// Every later document descends from a final one.
    FinalStays,
    /// No honest authority signs two answers to one question, stamps for a period that it has voted
    /// in, or acts in a committee that it released.
    NoContradiction,
    /// An honest authority signs only a decided document, and not after voting in a later period.
    SignsInTurn,
    /// Honest authorities confirm and release one hand-over an epoch, and none that was replaced in time.
    OneHandover,
    /// Every proof of equivocation verifies, and accuses a liar.
    NoFalseAccusation,
    /// What an honest authority publishes is newer than what it had, and a new client accepts it.
    ClientAccepts,
    /// A receipt's upload is in every document from the period that it names, until its entry is dropped. Only a
    /// retirement, or as high a revision from no earlier command, takes its place.
    ReceiptHonoured,
    /// In particular, no earlier command's upload takes its place.
    NoDisplacement,
    /// Only a later command brings a dropped relay back.
    NoRevival,
    /// An honest authority deletes its last copy of a stamped upload only once a final document has shown it, and then
    /// only for a later upload of that relay, or once 168 final documents haven't owed it.
    StampsAreKept,
    /// An honest origin answers each upload once, and in time.
    Answers,
    /// No panic, busy loop or unreadable message.
    Robust,

    /// An honest authority doesn't vote well before the true cut.
    VotesInTime,
    /// An honest authority is lost only with cause and not for long, and doesn't begin a new history while a
    /// cache has the old one.
    CatchesUp,
    /// Whatever an honest vote or proposal names, every honest authority on that parent accepts.
    VotesAreAccepted,
    /// An honest authority's revocation is in the next document that is owed, and nobody else
    /// revokes its keys.
    Revokes,
    /// Liars can't add, drop, revive, re-flag or re-weight a relay, or set a parameter.
    HonestList,
    /// Three honest openings among the merged votes draw a value, and it is the one that honest votes alone give.
    RandomValue,
    /// An honest origin's receipt verifies, and names no period after the next that it votes in.
    TrueReceipt,
    /// Whatever answers an agent is shown, it gets a higher revision than one that asked a skew and a second earlier.
    TimeRises,
    /// Six connected honest authorities all serve the document by the deadline.
    OnTime,
    /// If six connect only later in the round, the document follows within a round's length.
    Recovers,
    /// An origin among six connected honest authorities gives a receipt.
    UploadSucceeds,
    /// A /24 adds no more to deltas than is promised, and an honest operator's relays get in.
    Budgets,
    /// What an honest authority stores and holds in memory stays within its limits.
    Space,
    /// Each reading that a script limits is taken, and is within that limit.
    Readings,
}

impl Check {
    /// Every check.
    pub const ALL: &[Self] = <Self as strum::VariantArray>::VARIANTS;

    /// What is lost if a whole disk goes back to a snapshot beside two liars, which makes a third faulty seat.
    pub const AFTER_A_THIRD_FAULT: &[Self] = &[Self::FinalStays, Self::ReceiptHonoured];
}

/// Notes a breach of the check, with the formatted detail, unless the condition holds.
macro_rules! require {
    ($breaches:expr, $condition:expr, $check:ident, $($detail:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            $breaches.push(($crate::Check::$check, format!($($detail)+)));
        }
    };
}
pub(crate) use require;
