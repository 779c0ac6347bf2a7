//! Takes relays' uploads, checks them, and gathers them into batches.

mod repeats;

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    net::IpAddr,
    time::Duration,
};

use bytes::Bytes;
use lanternway_format::{
    BatchHeader, Height, MAX_BATCH_DESCRIPTORS, Period, Seat, SignedDescriptor, Standing,
};

use super::{
    Ledger, Target,
    backing::too_few_holders,
    copies::Carried,
    dates::{MAX_DRIFT, highest_safe_date},
    ledger::{Admitted, Source},
    pace::Pacer,
    probes::needs_probe,
    queue::{Queue, Queued},
    quota::{OwnQuota, Purse},
    receipts::Receipts,
    senders::Sender,
    tickets::{NO_TICKET, Tickets},
};
use crate::{Pace, UploadError, context::Context, effects::Effects, message::Batch};
use repeats::Repeats;

/// The time between batches that aren't full, for each batch under way. A batch costs the same
/// signatures at any size, so slow peers get fewer and fuller ones.
const BATCH_INTERVAL: Duration = Duration::from_millis(50);

/// Under a steady trickle they are this far apart on average, since each also costs every authority a
/// sync and several wake-ups. A queue that was quiet may first send [`SAVED_BATCHES`] sooner.
const STEADY_BATCH_INTERVAL: Duration = Duration::from_millis(300);
const SAVED_BATCHES: u32 = 8;

/// The least room for which a batch goes, which holds 64 ordinary descriptors. If each freed byte were
/// filled at once, a long queue would go in tiny batches.
const LEAST_ROOM_BYTES: usize = 12_000;

/// How long an upload waits for those of its neighbours before it is sent to another authority.
const NEIGHBOURS_WAIT: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct Origin {
    unchecked: Vec<Upload>,
    probing: BTreeMap<Target, Vec<Upload>>,
    /// Those that wait for their neighbours' uploads, and whether each has been probed.
    deferred: VecDeque<(Upload, bool)>,
    /// Those that peers answer at once, and those that they may have to probe.
    queues: [Queue; 2],
    /// When each queue's last batch went.
    last_batches: [Duration; 2],
    /// When each queue may send its next at the steady pace.
    steady_turns: [Duration; 2],
    pub pacer: Pacer,
    quota: OwnQuota,
    tickets: Tickets,
    pub receipts: Receipts,
    pub repeats: Repeats,
    pub carried: Carried,
}

pub(super) struct Upload {
    ticket: u64,
    pub descriptor: SignedDescriptor,
    /// When it is refused if it has no receipt.
    pub until: Duration,
    deferred_until: Option<Duration>,
    /// Whether it may share an earlier upload's receipt, since no retirement can stand against it.
    may_repeat: bool,
}

impl Origin {
    pub fn handle_upload(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        ticket: u64,
        sender: Option<IpAddr>,
        bytes: Bytes,
    ) {
        let opened = SignedDescriptor::parse(bytes).map_err(UploadError::from);
        let opened = opened.and_then(|descriptor| {
            let profile = descriptor.profile();
            let (is_probed, entry) = (needs_probe(cx, profile), cx.listed(profile));
            let relay = (profile.identity.id(), entry);
            (self.tickets).open(ticket, Sender::new(sender), is_probed, relay)?;
            Ok(descriptor)
        });
        match opened {
            Ok(descriptor) => self.start(cx, ticket, descriptor),
            Err(error) => self.tickets.refuse(effects, ticket, error),
        }
    }

    fn start(&mut self, cx: &Context, ticket: u64, descriptor: SignedDescriptor) {
        self.unchecked.push(Upload {
            ticket,
            may_repeat: descriptor.profile().standing == Standing::Retired,
            descriptor,
            until: cx.after(cx.timing.upload),
            deferred_until: None,
        });
    }

    pub fn handle_probed(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        ledger: &mut Ledger,
        target: &Target,
        reachable: bool,
    ) {
        if ledger.probes.is_awaited(target, cx.seat()) {
            return;
        }
        self.tickets.forget_old_receipts(cx);
        for upload in self.probing.remove(target).unwrap_or_default() {
            if reachable {
                self.admit(cx, effects, ledger, upload, true);
            } else {
                let address = target.1;
                let error = match upload.descriptor.profile().probe_port {
                    Some(probe_port) => UploadError::EitherUnreachable {
                        address,
                        probe_port,
                    },
                    None => UploadError::Unreachable(address),
                };
                self.tickets.refuse(effects, upload.ticket, error);
            }
        }
    }

    pub fn handle_hang_up(&mut self, ticket: u64) {
        self.tickets.abandon(ticket);
    }

    pub fn handle_document(&mut self, cx: &Context) {
        self.quota.handle_document(cx.height());
        self.tickets.handle_document();
        self.carried = Carried::default();
    }

    /// `next` is the next period that this authority votes in, if it is ready for uploads. It may use
    /// `share_bytes` more of its [share](super::share).
    pub fn tick(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        ledger: &mut Ledger,
        share_bytes: usize,
        next: Option<Period>,
    ) {
        self.tickets.forget_old_receipts(cx);
        (self.tickets.too_frequent).extend(mem::take(&mut ledger.too_frequent));
        // After a hand-over nobody stamps the old committee's batches. Their uploads start again,
        // so that the relays notice only a delay.
        for bytes in self.receipts.withdraw(cx.committee.epoch()) {
            let descriptor = SignedDescriptor::parse(bytes).expect("read before");
            for ticket in self.tickets.take(descriptor.digest()) {
                self.start(cx, ticket, descriptor.clone());
            }
        }
        let heading = heading(cx, next);
        self.check(cx, effects, ledger, heading.as_ref().err());
        self.receipts.tick(cx, effects, &mut self.tickets, next);
        self.resume(cx, effects, ledger);
        for (mut upload, verdict) in self.repeats.tick(cx, effects) {
            upload.may_repeat = true;
            match verdict {
                Ok(()) => self.admit(cx, effects, ledger, upload, false),
                Err(error) => self.tickets.refuse(effects, upload.ticket, error),
            }
        }
        if heading.is_ok() {
            for retirement in ledger.due_retirements(cx, effects) {
                self.post_own(cx, effects, ledger, retirement);
            }
        }
        // The two queues take turns at the links' room.
        let first = self.last_batches[1] < self.last_batches[0];
        for probed in [first, !first] {
            for late in
                self.queues[usize::from(probed)].expire(effects, self.receipts.time_needed(cx))
            {
                if self.tickets.leave_queue(effects, &late) {
                    let digest = late.descriptor.digest();
                    self.tickets.fail(effects, digest, &too_few_holders(cx));
                }
            }
            while let Some(descriptors) = self.next_batch(cx, effects, share_bytes, probed) {
                self.open_batch(cx, effects, &heading, descriptors, probed);
            }
        }
        // One that is still in a queue is refused as it leaves that.
        ledger.overtaken.retain(|digest, &mut known| {
            (self.tickets).fail(effects, *digest, &UploadError::Revision { known });
            self.tickets.is_waiting(digest)
        });
        self.tickets.expire(effects, &too_few_holders(cx));
    }

    /// Passes on a retirement that no relay waits for here. Its key's reserve pays, so no sender loses room by it.
    fn post_own(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        ledger: &Ledger,
        descriptor: SignedDescriptor,
    ) {
        let queued = Queued {
            ticket: NO_TICKET,
            sender: Sender::new(None),
            until: cx.after(cx.timing.upload),
            descriptor,
        };
        let purse = (self.quota).find(cx, ledger.rules(), queued.sender, &queued.descriptor);
        if let Ok(purse @ (Purse::Reserve | Purse::Paid)) = purse
            && self.tickets.enter_queue(effects, &queued)
        {
            (self.quota).charge(cx, queued.sender, &queued.descriptor, purse);
            self.queues[0].push(queued, true);
        }
    }

    /// Checks the new uploads' signatures, many at a time, and admits those that are good.
    fn check(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        ledger: &mut Ledger,
        hindrance: Option<&UploadError>,
    ) {
        let uploads = mem::take(&mut self.unchecked);
        let descriptors: Vec<_> = uploads.iter().map(|upload| &upload.descriptor).collect();
        let verdicts: Vec<_> = (descriptors.chunks(MAX_BATCH_DESCRIPTORS))
            .flat_map(|some| SignedDescriptor::verify_each(some, cx.network()))
            .collect();
        for (upload, verdict) in uploads.into_iter().zip(verdicts) {
            let verdict = (verdict.map_err(UploadError::from))
                .and(hindrance.cloned().map_or(Ok(()), Err))
                .and_then(|()| self.tickets.handle_signed(upload.ticket));
            match verdict {
                Ok(()) => self.admit(cx, effects, ledger, upload, false),
                Err(error) => self.tickets.refuse(effects, upload.ticket, error),
            }
        }
    }

    /// Takes up the deferred uploads again, once some that they waited for are over.
    fn resume(&mut self, cx: &Context, effects: &mut Effects, ledger: &mut Ledger) {
        if ledger.settle(cx, effects, |digest| self.tickets.is_waiting(digest)) {
            for (upload, probed) in mem::take(&mut self.deferred) {
                self.admit(cx, effects, ledger, upload, probed);
            }
        }
        while let Some((late, _)) = (self.deferred).pop_front_if(|(upload, _)| {
            upload
                .deferred_until
                .is_some_and(|until| effects.wait_until(until))
        }) {
            self.tickets.refuse(effects, late.ticket, UploadError::Full);
        }
    }

    fn admit(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        ledger: &mut Ledger,
        mut upload: Upload,
        probed: bool,
    ) {
        let (sender, descriptor) = (self.tickets.sender(upload.ticket), &upload.descriptor);
        let verdict = self
            .quota
            .find(cx, ledger.rules(), sender, descriptor)
            .and_then(|purse| {
                let admitted =
                    ledger.admit(cx, effects, descriptor, probed, Source::Relay(sender))?;
                Ok((admitted, purse))
            });
        match verdict {
            Ok((Admitted::Now, _))
                if !upload.may_repeat && self.tickets.is_repeat(&descriptor.digest()) =>
            {
                self.repeats.push(upload)
            }
            Ok((Admitted::Now, purse)) => {
                let queue = usize::from(needs_probe(cx, descriptor.profile()));
                // Only its first try, or one that is made to fail could be urgent again and again.
                let is_urgent =
                    matches!(purse, Purse::Reserve) && ledger.is_rationed_by_key(descriptor);
                let queued = Queued {
                    ticket: upload.ticket,
                    descriptor: upload.descriptor,
                    sender,
                    until: upload.until,
                };
                if self.tickets.enter_queue(effects, &queued) {
                    self.quota.charge(cx, sender, &queued.descriptor, purse);
                    self.queues[queue].push(queued, is_urgent);
                }
            }
            Ok((Admitted::AfterNeighbours, _)) => {
                upload
                    .deferred_until
                    .get_or_insert(cx.after(NEIGHBOURS_WAIT));
                self.deferred.push_back((upload, probed));
            }
            Ok((Admitted::AfterProbe(target), _)) => {
                self.probing.entry(target).or_default().push(upload)
            }
            Err(error) => self.tickets.refuse(effects, upload.ticket, error),
        }
    }

    fn next_batch(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        share_bytes: usize,
        probed: bool,
    ) -> Option<Vec<SignedDescriptor>> {
        let kind = usize::from(probed);
        let (queue, last_batch) = (&mut self.queues[kind], &mut self.last_batches[kind]);
        if queue.len() == 0 {
            return None;
        }
        // The link and our share both go to whoever comes first. So no more is under way than they will soon
        // have dealt with, and the rest waits in the queue, where ranges take turns.
        let (open, open_bytes) = self.receipts.under_way(cx, probed);
        // The two queues have one share. Each overlooks one batch of the other, so that both get a turn.
        let (_, other_bytes) = self.receipts.under_way(cx, !probed);
        let share_bytes = share_bytes.saturating_sub(other_bytes.saturating_sub(LEAST_ROOM_BYTES));
        let room_bytes =
            (self.receipts.window_bytes(cx).min(share_bytes)).saturating_sub(open_bytes);
        if room_bytes < LEAST_ROOM_BYTES {
            effects.wake_at(cx.after(cx.timing.grace / 4));
            return None;
        }
        // A later report may give room, or end the wait of those that are held back.
        effects.wake_at(cx.after(Pace::INTERVAL));
        let room_bytes = room_bytes.min(self.pacer.room_bytes(cx, open_bytes, probed)?);
        let pause = BATCH_INTERVAL * open.max(1) as u32;
        if queue.len() < MAX_BATCH_DESCRIPTORS {
            let turn = &mut self.steady_turns[kind];
            let saved = turn.saturating_sub(STEADY_BATCH_INTERVAL * SAVED_BATCHES);
            if !effects.wait_until(saved.max(*last_batch + pause)) {
                return None;
            }
            *turn = cx.now.monotonic.max(*turn) + STEADY_BATCH_INTERVAL;
        }
        *last_batch = cx.now.monotonic;
        let are_slow = self.receipts.are_slow(cx);
        let is_held_back = |it: &Queued| are_slow && self.carried.is_under_way(cx, it);
        let batch = queue.take(room_bytes, is_held_back, |upload| {
            self.tickets.leave_queue(effects, upload)
        });
        self.pacer
            .spend(batch.iter().map(|it| it.bytes().len()).sum());
        Some(batch).filter(|batch| !batch.is_empty())
    }

    fn open_batch(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        heading: &Result<(Seat, Period, Height), UploadError>,
        uploads: Vec<SignedDescriptor>,
        probed: bool,
    ) {
        let digests = uploads.iter().map(SignedDescriptor::digest);
        let (origin, period, height) = match heading {
            Ok(heading) => *heading,
            Err(error) => return digests.for_each(|it| self.tickets.fail(effects, it, error)),
        };
        let batch = Batch {
            header: BatchHeader {
                epoch: cx.committee.epoch(),
                origin,
                period,
                height,
                descriptors: digests.collect(),
            },
            descriptors: uploads.iter().map(|each| each.bytes().clone()).collect(),
        };
        self.receipts.open(cx, effects, batch, probed);
    }
}

/// Our seat, and the period and height that we date a batch with, or why we can give no receipt.
pub(super) fn heading(
    cx: &Context,
    next: Option<Period>,
) -> Result<(Seat, Period, Height), UploadError> {
    let next = next.ok_or(UploadError::NotReady)?;
    let (_, seat) = cx.signer(next).ok_or(UploadError::NotReady)?;
    // After several gaps nobody stamps a batch of our own height, but peers accept one that is a little lower.
    let height = highest_safe_date(cx).map_or(cx.height(), |it| it.min(cx.height()));
    match cx.height() <= height.after(MAX_DRIFT) {
        true => Ok((seat, next, height)),
        false => Err(UploadError::Gaps),
    }
}
