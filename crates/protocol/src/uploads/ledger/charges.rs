//! What an accepted upload takes from its ranges' budgets, and how those are shared among origins.

use std::time::Duration;

use lanternway_format::{
    Digest, Fingerprint, Height, MAX_BATCH_LEAD, Profile, SignedDescriptor, Standing,
    admission::{Prefix, params::UNLIMITED},
};
use lanternway_merge::budget::{Change, Charge, Limits, OverBudget, Part};

use super::{Admitted, Ledger, Source, WaitingUpload, needs_probe, unpaid};
use crate::{UploadError, context::Context, effects::Effects};

/// One origin's uncertified uploads may take this part of a prefix's burst. That is more than an honest
/// origin has under way, and two liars leave two thirds.
const UNCERTIFIED_SHARES: u32 = 6;

/// Room in the list is freed only as entries leave, so relays are told to wait this much longer.
const PERIODS_FOR_ROOM: u32 = 3;

pub(super) struct UnderWay {
    profile: Profile,
    prefixes: Vec<Prefix>,
    bytes: u32,
    /// The height of our newest document when it was paid for.
    paid_at: Height,
    /// Whether our acceptance has left: to another origin, or in a certificate.
    has_left: bool,
}

/// Whether a relay's upload came from another address than its first, as behind some kinds of NAT.
pub(super) fn is_sent_from_elsewhere(profile: &Profile, source: Source) -> bool {
    let address = profile.address();
    matches!(source, Source::Relay(sender) if !address.is_some_and(|it| sender.may_be_at(it.ip())))
}

impl Ledger {
    /// Accepts a waiting descriptor again. A relay that got no answer sends the same bytes, and that must
    /// cost it nothing. But a later batch gives a certificate that lives longer, and if that were
    /// free for ever, a liar could save up many budgets' worth of them.
    pub(super) fn repeat(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        descriptor: &SignedDescriptor,
        waiting: WaitingUpload,
        source: Source,
    ) -> Result<Admitted, UploadError> {
        let profile = descriptor.profile();
        if waiting.height >= source.height(cx) && !waiting.is_refunded {
            return Ok(Admitted::Now);
        }
        let change = Change {
            listed: cx.listed(profile),
            profile,
            charge: waiting.charge,
        };
        if self.limited(change).next().is_none() {
            let height = source.height(cx);
            self.waiting.add(WaitingUpload { height, ..waiting });
            return Ok(Admitted::Now);
        }
        self.check_budgets(cx, change, source, false)
            .map_err(|budget| over_budget(cx, profile.identity.id(), budget))?;
        let has_room = match waiting.is_refunded {
            true => self.take_room(cx, descriptor.digest(), change, source),
            false => {
                waiting.origin == source.origin(cx) || self.origin_has_room(cx, change, source)
            }
        };
        if !has_room {
            return Ok(Admitted::AfterNeighbours);
        }
        self.budgets.pay(change);
        self.book(cx, effects, descriptor, change, source);
        Ok(Admitted::Now)
    }

    /// Whether the budgets have room for a change. As its origin we also keep room for those that we have
    /// refused before it, and give it a turn if it must wait.
    pub(super) fn check_budgets(
        &mut self,
        cx: &Context,
        change: Change<'_>,
        source: Source,
        probed: bool,
    ) -> Result<(), OverBudget> {
        let verdict = self.budgets.check(change, source.part());
        let Source::Relay(_) = source else {
            return verdict;
        };
        let (profile, bytes) = (change.profile, change.charge.prefix_bytes);
        let verdict = verdict.and_then(|()| {
            self.limited(change).try_for_each(|prefix| {
                let ahead = self.turns.bytes_ahead(prefix, profile);
                self.budgets.check_behind(prefix, bytes, ahead)
            })
        });
        // Only a probe, its running entry or its sender shows that it is no stranger to the range. And a
        // turn that could never come would hold up all that follow it.
        if let Err(OverBudget::Delta { prefix, .. }) = verdict
            && (probed || !needs_probe(cx, profile) || !is_sent_from_elsewhere(profile, source))
            && self.budgets.could_ever_take(prefix, bytes)
        {
            self.turns.wait(prefix, profile, bytes, cx.height());
        }
        verdict
    }

    pub(super) fn book(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        descriptor: &SignedDescriptor,
        change: Change<'_>,
        source: Source,
    ) {
        let upload = WaitingUpload {
            charge: change.charge,
            ..unpaid(descriptor, source.height(cx).max(cx.height()))
        };
        if self.limited(change).next().is_none() {
            return self.waiting.add(upload);
        }
        self.turns.end(change.profile);
        // The payment covers batches up to the greatest height that we would take now, so sending the upload
        // again is free for a few documents.
        let upload = WaitingUpload {
            height: cx.height().after(MAX_BATCH_LEAD),
            origin: source.origin(cx),
            ..upload
        };
        self.waiting.add_paid(effects, &self.budgets, upload);
    }

    /// Charges each waiting upload what its price has risen by, as when its policy has left the list.
    ///
    /// It may be too late to refuse it, since a liar can put a certificate in its own vote. So its prefixes
    /// go into debt if they must, and holding a certificate back gains nothing.
    pub(super) fn charge_arrears(&mut self, cx: &Context, effects: &mut Effects) {
        let bytes = |charge: Charge| charge.prefix_bytes + charge.allowance_bytes;
        let owed = |upload: &WaitingUpload| {
            let price = || (self.budgets).price(cx.listed(&upload.profile), &[], &upload.profile);
            match bytes(upload.charge) {
                0 => 0,
                paid => bytes(price().charge).saturating_sub(paid),
            }
        };
        let (mut arrears, mut previous) = (Vec::new(), None);
        for upload in self.waiting.all() {
            let owed = owed(upload);
            // Revisions in a row that have one policy can bring it back only once between them. Whoever has
            // accepted another between the two charges each in full, and any quorum has one of those.
            let shared = (previous.replace((&upload.profile, owed)))
                .filter(|(earlier, _)| is_continued_by(earlier, &upload.profile))
                .map_or(0, |(_, owed)| owed);
            arrears.extend((owed > 0).then(|| (upload.clone(), owed, shared)));
        }
        for (mut upload, owed, shared) in arrears {
            let change = |prefix_bytes| Change {
                listed: cx.listed(&upload.profile),
                profile: &upload.profile,
                charge: Charge {
                    prefix_bytes,
                    allowance_bytes: 0,
                },
            };
            if self.limited(change(owed)).next().is_some() {
                self.budgets.pay(change(owed.saturating_sub(shared)));
                upload.charge.prefix_bytes += owed;
                self.waiting.add_paid(effects, &self.budgets, upload);
            }
        }
    }

    /// The prefixes whose budget a change draws on.
    fn limited(&self, change: Change<'_>) -> impl Iterator<Item = Prefix> {
        let is_paid = change.charge.prefix_bytes > 0;
        (change.prefixes()).filter(move |prefix| is_paid && self.budgets.left(*prefix) != UNLIMITED)
    }

    /// Whether its origin may pass on one more upload of these prefixes. If we are that, it is now under way.
    pub(super) fn take_room(
        &mut self,
        cx: &Context,
        digest: Digest,
        change: Change<'_>,
        source: Source,
    ) -> bool {
        self.origin_has_room(cx, change, source)
            && (source.part() == Part::Peer || self.reserve_share(cx, digest, change))
    }

    /// Whether an origin may have one more uncertified upload. Without a limit, liars could fill
    /// three authorities' budgets with different ones, and no other from that prefix would find a quorum.
    fn origin_has_room(&self, cx: &Context, change: Change<'_>, source: Source) -> bool {
        self.limited(change).all(|prefix| {
            let taken = (source.origin(cx))
                .map_or(0, |origin| self.waiting.uncertified_bytes(origin, prefix));
            let burst = self.budgets.rules().get(Limits::of(prefix).burst);
            taken == 0 || taken + change.charge.prefix_bytes <= burst / UNCERTIFIED_SHARES
        })
    }

    /// Counts a change as under way, unless that would pass this origin's share of what its
    /// prefixes have left. Every other origin may be passing on as much at this moment.
    fn reserve_share(&mut self, cx: &Context, digest: Digest, change: Change<'_>) -> bool {
        let bytes = change.charge.prefix_bytes;
        let origins = cx.committee.members().len() as u32;
        let has_share = |prefix: Prefix| {
            let ahead = self.bytes_under_way(prefix);
            ahead == 0 || ahead + bytes <= (self.budgets.left(prefix) + ahead) / origins
        };
        let prefixes: Vec<_> = self.limited(change).collect();
        if prefixes.is_empty() {
            return true;
        }
        let may = prefixes.iter().copied().all(has_share);
        if may {
            let upload = UnderWay {
                profile: change.profile.clone(),
                prefixes,
                bytes,
                paid_at: cx.height(),
                has_left: false,
            };
            self.under_way.insert(digest, upload);
        }
        may
    }

    pub(super) fn bytes_under_way(&self, prefix: Prefix) -> u32 {
        let all = self.under_way.values();
        let its = all.filter(|upload| upload.prefixes.contains(&prefix));
        its.map(|upload| upload.bytes).sum()
    }

    /// Forgets the uploads that are no longer under way. Returns whether there were any.
    ///
    /// One for which our acceptance never left can get no certificate from it, so its prefixes have their
    /// bytes back. Otherwise a few uploads that only their origins accept would close a range.
    pub fn settle(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        is_under_way: impl Fn(&Digest) -> bool,
    ) -> bool {
        let before = self.under_way.len();
        for (digest, over) in (self.under_way).extract_if(.., |digest, _| !is_under_way(digest)) {
            if !over.has_left && self.waiting.refund(effects, digest, &over.profile) {
                let is_still_spent = over.paid_at == cx.height();
                (self.budgets).refund(&over.profile, over.bytes, is_still_spent);
            }
        }
        self.under_way.len() < before
    }

    pub(super) fn handle_left(&mut self, descriptor: &SignedDescriptor) {
        if let Some(upload) = self.under_way.get_mut(&descriptor.digest()) {
            upload.has_left = true;
        }
    }
}

/// Whether `next` is another revision of a relay that stays, with the same policy and in the same ranges.
fn is_continued_by(earlier: &Profile, next: &Profile) -> bool {
    (earlier.identity, &earlier.policy) == (next.identity, &next.policy)
        && earlier.standing == Standing::Active
        && earlier.prefixes().eq(next.prefixes())
}

/// A refusal, with the time when the next document will have refilled the budget. Each relay has
/// its own moment in the half period after that, so that they don't all come back at once.
pub(super) fn over_budget(cx: &Context, id: Fingerprint, budget: OverBudget) -> UploadError {
    let (schedule, now) = (cx.network().schedule(), cx.now.wall);
    let round = schedule.round_at(now);
    let is_open = cx.is_round_running();
    let refilled = schedule.deadline(if is_open { round } else { round.next() });
    let spread = schedule.length / 512 * u32::from(id.0[0]);
    let longer = match budget {
        OverBudget::Delta { .. } => Duration::ZERO,
        OverBudget::Snapshot { .. } | OverBudget::Share { .. } | OverBudget::List => {
            schedule.length * PERIODS_FOR_ROOM
        }
    };
    UploadError::Budget {
        budget,
        wait: refilled.since(now) + spread + longer,
    }
}
