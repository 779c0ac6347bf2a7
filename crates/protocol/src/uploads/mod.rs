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
//!
//! [`Uploads`] owns all these parts. The rest of the crate gives it inputs, and may only read what it holds.

mod acceptor;
mod backing;
mod copies;
mod dates;
mod holdings;
mod lacking;
mod late;
mod ledger;
mod messages;
mod origin;
mod pace;
mod poll;
pub(crate) mod previous_release;
mod probes;
mod proof;
mod queue;
mod quota;
mod receipts;
mod refill;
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
mod unfinished;
mod waiting;

use std::net::{IpAddr, SocketAddr};

use bytes::Bytes;
use lanternway_format::{Body, Digest, PublicKey, Seat};

use crate::{
    Pace, StartError, Stored, Work,
    context::Context,
    effects::Effects,
    fetch::Fetcher,
    memory::Memory,
    message::{Dated, Recall, SignedVote},
    phase::Permit,
};
use acceptor::Acceptor;
use holdings::{Ground, RECOVERED};
use ledger::Ledger;
use origin::Origin;
use refill::Refill;
use reposter::Reposter;
use reserve::Reserve;
use signatures::Signatures;
use spreader::Spreader;
use stamper::Stamper;

pub(crate) use dates::may_recover;
pub(crate) use holdings::Holdings;
pub(crate) use lacking::Lacking;
pub(crate) use proof::{Bundle, Proof};
pub use reserve::{reserve_void_evidence, stamped_after_void};
pub(crate) use share::{Backlog, Rate};
pub use tickets::MAX_PROBES_OF_AN_ORIGIN;
pub(crate) use undone::Undone;

/// A key at an address, as it is probed.
pub(crate) type Target = (PublicKey, SocketAddr);

/// All that an authority knows of uploads. Its methods for peers' messages are in [`messages`].
pub(crate) struct Uploads {
    origin: Origin,
    acceptor: Acceptor,
    ledger: Ledger,
    held: Holdings,
    reserve: Reserve,
    refill: Refill,
    reposter: Reposter,
    stamper: Stamper,
    spreader: Spreader,
}

impl Uploads {
    pub fn restore(
        cx: &Context,
        effects: &mut Effects,
        stored: &mut Stored,
        undone: Undone,
    ) -> Result<Self, StartError> {
        let mut held = Holdings::restore(cx, effects, stored, undone)?;
        previous_release::records::migrate(effects, stored)?;
        let mut signatures = Signatures::restore(stored)?;
        let reserve = Reserve::restore(cx, effects, stored, &mut held, &mut signatures)?;
        let mut reposter = Reposter::default();
        reposter.start_again(cx, &held, &reserve, &signatures);
        let is_late = |it: &_| reposter.signed(it).is_some();
        Ok(Self {
            origin: Origin::default(),
            acceptor: Acceptor::default(),
            ledger: Ledger::restore(cx, effects, stored, (&held, is_late), signatures)?,
            held,
            reserve,
            refill: Refill::restore(stored)?,
            reposter,
            stamper: Stamper::restore(cx, stored)?,
            spreader: Spreader::default(),
        })
    }

    /// Takes every step that has become possible.
    pub fn tick(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        memory: &mut Memory,
        spreading: Spreading<'_>,
        permit: Option<&Permit>,
    ) {
        let held = &mut self.held;
        // If we have missed a revocation, its thief and the liars could make a receipt with only three honest stamps.
        let to_stamp = permit.filter(|_| cx.is_level_with_peers());
        self.stamper.tick(
            cx,
            effects,
            held,
            &mut self.spreader,
            (&self.ledger, memory),
            to_stamp,
        );
        self.ledger.handle_stamps(cx, held);
        match spreading {
            Spreading::Paused => {}
            Spreading::Tell => self.spreader.tick(cx, effects, held),
            Spreading::TellAndFetch(fetcher) => {
                self.spreader.fetch(cx, effects, held, fetcher);
                self.spreader.tick(cx, effects, held);
            }
        }
        if let Some(next) = to_stamp.map(Permit::next_vote) {
            self.reserve.drops.read_back(cx, effects);
            self.refill.tick(cx, effects, &self.reserve);
            let receipts = &mut self.origin.receipts;
            (self.reposter).tick(cx, effects, receipts, &mut self.stamper, next);
        }
        let share = self.stamper.own_room_bytes(cx);
        let next = permit.map(Permit::next_vote);
        self.origin.tick(cx, effects, &mut self.ledger, share, next);
        if let Some(permit) = permit {
            self.acceptor.tick(cx, effects, permit);
        }
    }

    /// The tick of a displaced authority, which can give no receipt.
    pub fn refuse_all(&mut self, cx: &Context, effects: &mut Effects) {
        self.origin.tick(cx, effects, &mut self.ledger, 0, None);
    }

    pub fn handle_upload(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        ticket: u64,
        sender: Option<IpAddr>,
        bytes: Bytes,
    ) {
        (self.origin).handle_upload(cx, effects, ticket, sender, bytes);
    }

    pub fn handle_hang_up(&mut self, ticket: u64) {
        self.origin.handle_hang_up(ticket);
    }

    pub fn handle_pace(&mut self, cx: &Context, pace: Pace) {
        self.origin.pacer.handle_room(cx, pace);
    }

    pub fn handle_probed(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        permit: Option<&Permit>,
        target: &Target,
        reachable: bool,
    ) {
        let ledger = &mut self.ledger;
        ledger.probes.handle_outcome(target, reachable);
        (self.origin).handle_probed(cx, effects, ledger, target, reachable);
        (self.acceptor).handle_probed(cx, effects, ledger, permit, target, reachable);
    }

    /// Holds all that it has against the newest document.
    pub fn handle_document(&mut self, cx: &Context, effects: &mut Effects) {
        effects.timed(cx.newest_period(), Work::Adopt, |effects| {
            self.prune(cx, effects);
            self.repost_anew(cx);
            self.stamper.handle_document(cx, &self.held);
            self.spreader.start_again(cx, effects, &self.held);
            self.ledger.handle_document(cx, effects, &self.held);
        });
        self.origin.handle_document(cx);
        self.acceptor.handle_document();
    }

    /// What was stamped goes to the reserve before its record is forgotten. That keeps it for as long as it is owed, and
    /// with its relay's signature.
    fn prune(&mut self, cx: &Context, effects: &mut Effects) {
        let (unused, signatures) = (self.held.prune(cx), &self.ledger.signatures);
        let stamped = unused.values().filter(|it| it.stamped_from.is_some());
        let stamped = stamped.map(|it| it.stored().with_signatures(|it| signatures.get(it)));
        self.reserve.add(cx, effects, &self.held, stamped);
        for record in unused.into_keys() {
            effects.forget(record);
        }
    }

    fn repost_anew(&mut self, cx: &Context) {
        (self.reposter).start_again(cx, &self.held, &self.reserve, &self.ledger.signatures);
    }

    pub fn handle_archived(&mut self, effects: &mut Effects, old: &Body) {
        self.reserve.drops.handle_archived(effects, old);
    }

    /// Comes with each tick.
    pub fn handle_recall(&mut self, cx: &Context, effects: &mut Effects, recall: Recall) {
        if recall.is_lost() {
            self.reserve.drops.handle_loss(cx, effects);
            self.refill.handle_loss(effects);
        }
    }

    /// A snapshot would lack listed uploads too, which no catch-up hands on.
    pub fn handle_doubt(&mut self, effects: &mut Effects) {
        self.refill.handle_loss(effects);
    }

    pub fn handle_caught_up(&mut self, cx: &Context, effects: &mut Effects) {
        self.spreader.start_again(cx, effects, &self.held);
        self.repost_anew(cx);
    }

    /// Sends our vote, in brief if the peers have been told of its uploads.
    pub fn send_vote(&mut self, cx: &Context, effects: &mut Effects, vote: &SignedVote) {
        self.spreader.send_vote(cx, effects, vote);
    }

    pub fn repeat_roll(&self, effects: &mut Effects, peer: PublicKey) {
        self.spreader.repeat(effects, peer);
    }

    pub fn held(&self) -> &Holdings {
        &self.held
    }

    pub fn undone(&self) -> &Undone {
        &self.held.undone
    }

    pub fn undone_mut(&mut self) -> &mut Undone {
        &mut self.held.undone
    }

    /// The uploads of a peer's vote, in the order in which to fetch them.
    pub fn in_order_of_certificate(
        &self,
        voter: PublicKey,
        uploads: &[Digest],
    ) -> impl Iterator<Item = Digest> + use<> {
        (self.spreader).in_order_of_certificate(&self.held, voter, uploads)
    }

    /// What to name to the peer in this seat, which is catching up.
    pub fn for_catch_up(&self, cx: &Context, seat: Seat, is_lost: bool) -> Vec<Dated> {
        (self.reposter).hand_on(self.held.for_catch_up(cx, seat, is_lost))
    }
}

/// How much of the links a tick may spend on what has been stamped.
pub(crate) enum Spreading<'a> {
    Paused,
    /// It tells peers what it has stamped.
    Tell,
    /// It also fetches what they have.
    TellAndFetch(&'a mut Fetcher),
}
