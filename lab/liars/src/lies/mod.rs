//! The lies, a file each.

mod censoring_proposal;
mod false_catch_up;
mod false_clock;
mod false_opinions;
mod false_stamps;
mod false_support;
mod flood;
mod forged_orders;
mod forged_proposal;
mod forged_receipts;
mod framing;
mod hidden_document;
mod hoarded_uploads;
mod invented_relays;
mod last_moment;
mod misdated_batches;
mod oversized_vote;
mod replay;
mod rival_handover;
mod selective;
mod shifting_keys;
mod signs_everything;
mod silent;
mod split_acceptances;
mod split_proposal;
mod split_signatures;
mod stale_certificates;
mod stolen_key;
mod straddled_handover;
mod two_faced_vote;
mod view_rush;
mod withheld_data;

use lanternway_format::{PublicKey, Receipt};
use lanternway_protocol::{Input, Message, UploadError};
use serde::{Deserialize, Serialize};

use crate::cabal::{Cabal, Letter};
use misdated_batches::MisdatedBatches;
pub(crate) use misdated_batches::Withheld;

/// One way to misbehave. Lies about content come first, lies about delivery last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Lie {
    /// Votes to strip every flag, mark every relay a bad exit, change every weight and every
    /// parameter, and leaves out all uploads.
    FalseOpinions,
    /// Tries to list relays that don't exist, and to revive dropped ones with old certificates.
    InventedRelays,
    /// Offers a merge version that it can't run.
    FalseSupport,
    /// Sends each peer a different vote.
    TwoFacedVote,
    /// Names certificates, parents and votes that it gives to few or none.
    WithheldData,
    /// Sends votes past each limit, and one that expands without end.
    OversizedVote,
    /// As leader, proposes the fewest honest votes, and those with the fewest uploads.
    CensoringProposal,
    /// As leader, proposes different sets to different peers, and hides what was prepared.
    SplitProposal,
    /// As leader, proposes a document that is no merge of the votes; otherwise, counterfeits its
    /// certificates.
    ForgedProposal,
    /// Prepares, commits and signs for each peer whatever that peer favours.
    SignsEverything,
    /// Gives each peer another signature, and another block of signatures.
    SplitSignatures,
    /// Asks for ever later views, and reports locks that never were.
    ViewRush,
    /// Repeats messages in other periods and views, and sends those of another network.
    Replay,
    /// Accuses honest authorities with their own signatures.
    Framing,
    /// Answers uploads with receipts that no quorum gave.
    ForgedReceipts,
    /// Gets real receipts from as few honest holders as it can, and keeps the uploads from the
    /// rest.
    HoardedUploads,
    /// Keeps certified uploads to itself, and asks for stamps only as they expire.
    StaleCertificates,
    /// Accepts every upload, and stamps it for a period long past or far ahead.
    FalseStamps,
    /// Tells a restarted peer that there is nothing, or names things that don't exist.
    FalseCatchUp,
    /// Reports a wrong time.
    FalseClock,
    /// Releases the old committee at once, and goes on acting in it.
    StraddledHandover,
    /// Presses for hand-overs that the operators replaced, or that only liars approved.
    RivalHandover,
    /// Revokes honest authorities' keys and orders merge versions with the liars' identity keys alone,
    /// and lists keys of its own at the edge of every limit.
    ForgedOrders,
    /// Gives four authorities a certificate dated ahead, and revokes the key with which it accepted.
    RevokedAcceptance,
    /// Dates batches, and hands out their certificates, on both sides of every limit.
    EdgeBatches,
    /// Revokes its key, while a thief who has that key announces a vote in its place.
    StolenKey,
    /// Rotates and revokes at any instant, and signs for each peer with another of its keys.
    ShiftingKeys,
    /// Floods the peer links with junk, fetches, batches and claims for endless views and periods.
    Flood,
    /// Completes a document in secret, and shows it to some peers in the next round.
    HiddenDocument,
    /// Talks to some peers only.
    Selective,
    /// Sends everything just before, or just after, the wait for it ends.
    LastMoment,
    /// Sends nothing.
    Silent,
    /// Has each upload accepted by another four honest authorities, to get past their budgets.
    SplitAcceptances,
    /// The same, and brings the certificates of eight periods at once.
    HoardedAcceptances,
    /// Fills three honest authorities' budgets with uploads that it never has certified.
    StalledUploads,
}

impl Lie {
    /// Every lie but those against budgets, which need a crowd of relays and the production rules.
    pub const ALL: [Self; 32] = [
        Self::FalseOpinions,
        Self::InventedRelays,
        Self::FalseSupport,
        Self::TwoFacedVote,
        Self::WithheldData,
        Self::OversizedVote,
        Self::CensoringProposal,
        Self::SplitProposal,
        Self::ForgedProposal,
        Self::SignsEverything,
        Self::SplitSignatures,
        Self::ViewRush,
        Self::Replay,
        Self::Framing,
        Self::ForgedReceipts,
        Self::HoardedUploads,
        Self::StaleCertificates,
        Self::FalseStamps,
        Self::FalseCatchUp,
        Self::FalseClock,
        Self::StraddledHandover,
        Self::RivalHandover,
        Self::ForgedOrders,
        Self::RevokedAcceptance,
        Self::EdgeBatches,
        Self::StolenKey,
        Self::ShiftingKeys,
        Self::Flood,
        Self::HiddenDocument,
        Self::Selective,
        Self::LastMoment,
        Self::Silent,
    ];

    pub(crate) fn behaviour(self) -> Box<dyn Behaviour> {
        match self {
            Self::FalseOpinions => Box::new(false_opinions::FalseOpinions),
            Self::InventedRelays => Box::new(invented_relays::InventedRelays::default()),
            Self::FalseSupport => Box::new(false_support::FalseSupport),
            Self::TwoFacedVote => Box::new(two_faced_vote::TwoFacedVote),
            Self::WithheldData => Box::new(withheld_data::WithheldData),
            Self::OversizedVote => Box::new(oversized_vote::OversizedVote),
            Self::CensoringProposal => Box::new(censoring_proposal::CensoringProposal::default()),
            Self::SplitProposal => Box::new(split_proposal::SplitProposal::default()),
            Self::ForgedProposal => Box::new(forged_proposal::ForgedProposal::default()),
            Self::SignsEverything => Box::new(signs_everything::SignsEverything::default()),
            Self::SplitSignatures => Box::new(split_signatures::SplitSignatures),
            Self::ViewRush => Box::new(view_rush::ViewRush),
            Self::Replay => Box::new(replay::Replay::default()),
            Self::Framing => Box::new(framing::Framing),
            Self::ForgedReceipts => Box::new(forged_receipts::ForgedReceipts),
            Self::HoardedUploads => Box::new(hoarded_uploads::HoardedUploads::default()),
            Self::StaleCertificates => Box::new(stale_certificates::StaleCertificates),
            Self::FalseStamps => Box::new(false_stamps::FalseStamps),
            Self::FalseCatchUp => Box::new(false_catch_up::FalseCatchUp),
            Self::FalseClock => Box::new(false_clock::FalseClock),
            Self::StraddledHandover => Box::new(straddled_handover::StraddledHandover),
            Self::RevokedAcceptance => Box::new(MisdatedBatches::RevokedAcceptance),
            Self::EdgeBatches => Box::new(MisdatedBatches::Edges),
            Self::StolenKey => Box::new(stolen_key::StolenKey::default()),
            Self::ShiftingKeys => Box::new(shifting_keys::ShiftingKeys),
            Self::RivalHandover => Box::new(rival_handover::RivalHandover),
            Self::ForgedOrders => Box::new(forged_orders::ForgedOrders),
            Self::Flood => Box::new(flood::Flood),
            Self::HiddenDocument => Box::new(hidden_document::HiddenDocument),
            Self::Selective => Box::new(selective::Selective),
            Self::LastMoment => Box::new(last_moment::LastMoment),
            Self::Silent => Box::new(silent::Silent),
            Self::SplitAcceptances | Self::HoardedAcceptances | Self::StalledUploads => {
                Box::new(split_acceptances::SplitAcceptances::new(self))
            }
        }
    }
}

/// The points at which a lie can interfere. One is made anew each period.
pub(crate) trait Behaviour: Send {
    /// Answers a message from an honest authority.
    fn hear(&mut self, _: &mut Cabal, _from: PublicKey, _: &Message) -> Vec<Letter> {
        Vec::new()
    }

    /// Acts on a relay's upload.
    fn upload(&mut self, _: &mut Cabal, _: &bytes::Bytes) -> Vec<Letter> {
        Vec::new()
    }

    /// Acts unprompted, many times a period.
    fn beat(&mut self, _: &mut Cabal) -> Vec<Letter> {
        Vec::new()
    }

    /// Edits or withholds a message on its way out.
    fn send(&mut self, _: &mut Cabal, letter: Letter) -> Option<Letter> {
        Some(letter)
    }

    /// Edits the answer to an upload.
    fn reply(&mut self, _: &mut Cabal, _upload: &bytes::Bytes, answer: Answer) -> Answer {
        answer
    }

    /// Whether to keep an input from the honest node inside.
    fn ignores(&self, _: &Input) -> bool {
        false
    }
}

pub(crate) type Answer = Result<Receipt, UploadError>;
