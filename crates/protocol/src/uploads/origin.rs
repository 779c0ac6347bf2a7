//! Takes relays' uploads, checks them, and gathers them into batches.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    time::Duration,
};

use bytes::Bytes;
use lanternway_format::{BatchHeader, MAX_BATCH_DESCRIPTORS, Period, Seat, SignedDescriptor};

use super::{
    Ledger, Target,
    ledger::{Admitted, Source},
    receipts::Receipts,
    tickets::{Tickets, refuse},
};
use crate::{UploadError, context::Context, effects::Effects, message::Batch};

/// The time between batches that aren't full, for each batch under way. A batch costs the same
/// signatures at any size, so slow peers get fewer and fuller ones.
const BATCH_INTERVAL: Duration = Duration::from_millis(20);

/// Batches of one queue that may be under way. This bounds the work that waits at slow peers.
const MAX_OPEN_BATCHES: usize = 48;

/// The same while a round runs against its deadline, so that its steps don't queue behind uploads.
const MAX_OPEN_BATCHES_IN_A_ROUND: usize = 3;

/// Uploads that may wait for probes.
const MAX_PROBES: usize = 12_288;

/// How long an upload waits for those of its neighbours before it is sent to another authority.
const NEIGHBOURS_WAIT: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(crate) struct Origin {
    unchecked: Vec<Upload>,
    probing: BTreeMap<Target, Vec<Upload>>,
    probes: usize,
    /// Those that wait for their neighbours' uploads, and whether each has been probed.
    deferred: VecDeque<(Upload, bool)>,
    /// Those that needed no probe, and those that did: peers answer the first kind at once.
    queues: [Queue; 2],
    tickets: Tickets,
    pub receipts: Receipts,
}

/// Admitted descriptors, each with the time until which it waits for a batch.
#[derive(Default)]
struct Queue {
    ready: VecDeque<(SignedDescriptor, Duration)>,
    last_batch: Duration,
}

struct Upload {
    ticket: u64,
    descriptor: SignedDescriptor,
    deferred_until: Option<Duration>,
}

impl Origin {
    pub fn handle_upload(&mut self, effects: &mut Effects, ticket: u64, bytes: Bytes) {
        match SignedDescriptor::parse(bytes) {
            Ok(descriptor) => self.unchecked.push(Upload {
                ticket,
                descriptor,
                deferred_until: None,
            }),
            Err(error) => refuse(effects, ticket, error.into()),
        }
    }

    pub fn handle_probed(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        ledger: &mut Ledger,
        target: &Target,
        reachable: bool,
    ) {
        for upload in self.probing.remove(target).unwrap_or_default() {
            self.probes -= 1;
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
                refuse(effects, upload.ticket, error);
            }
        }
    }

    pub fn handle_document(&mut self) {
        self.tickets.handle_document();
    }

    /// `next` is the next period that this authority votes in, if it is ready for uploads.
    pub fn tick(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        ledger: &mut Ledger,
        next: Option<Period>,
    ) {
        // After a hand-over nobody stamps the old committee's batches. Their uploads start again,
        // so that the relays notice only a delay.
        for (digest, bytes) in self.receipts.withdraw(cx.committee.epoch()) {
            for ticket in self.tickets.take(digest) {
                self.handle_upload(effects, ticket, bytes.clone());
            }
        }
        // Our seat and the next period that we vote in, if we are ready to give receipts.
        let ready = next.and_then(|next| Some((cx.signer(next)?.1, next)));
        for uploads in chunks(mem::take(&mut self.unchecked)) {
            let descriptors: Vec<_> = uploads.iter().map(|upload| &upload.descriptor).collect();
            let verdicts = SignedDescriptor::verify_each(&descriptors, cx.network());
            for (upload, verdict) in uploads.into_iter().zip(verdicts) {
                match verdict {
                    Err(error) => refuse(effects, upload.ticket, error.into()),
                    Ok(()) if ready.is_none() => {
                        refuse(effects, upload.ticket, UploadError::NotReady)
                    }
                    Ok(()) => self.admit(cx, effects, ledger, upload, false),
                }
            }
        }
        self.receipts.tick(cx, effects, &mut self.tickets, next);
        self.resume(cx, effects, ledger);
        for probed in [false, true] {
            while let Some(descriptors) = self.next_batch(cx, effects, probed) {
                self.open_batch(cx, effects, ledger, ready, descriptors, probed);
            }
        }
    }

    /// Takes up the deferred uploads again, once some that they waited for are over.
    fn resume(&mut self, cx: &Context, effects: &mut Effects, ledger: &mut Ledger) {
        if ledger.settle(|digest| self.tickets.is_waiting(digest)) {
            for (upload, probed) in mem::take(&mut self.deferred) {
                self.admit(cx, effects, ledger, upload, probed);
            }
        }
        while let Some((late, _)) = (self.deferred).pop_front_if(|(upload, _)| {
            upload
                .deferred_until
                .is_some_and(|until| effects.wait_until(until))
        }) {
            refuse(effects, late.ticket, UploadError::Full);
        }
    }

    fn next_batch(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        probed: bool,
    ) -> Option<Vec<SignedDescriptor>> {
        let queue = &mut self.queues[usize::from(probed)];
        while let Some((late, _)) = queue
            .ready
            .pop_front_if(|(_, until)| effects.wait_until(*until))
        {
            self.tickets
                .fail(effects, late.digest(), &UploadError::NoQuorum);
        }
        let count = queue.ready.len().min(MAX_BATCH_DESCRIPTORS);
        let open = self.receipts.open_batches(probed);
        let most = if cx.is_round_running() {
            MAX_OPEN_BATCHES_IN_A_ROUND
        } else {
            MAX_OPEN_BATCHES
        };
        let pause = BATCH_INTERVAL * open.max(1) as u32;
        if count == 0
            || open >= most
            || count < MAX_BATCH_DESCRIPTORS && !effects.wait_until(queue.last_batch + pause)
        {
            return None;
        }
        queue.last_batch = cx.now.monotonic;
        Some(
            queue
                .ready
                .drain(..count)
                .map(|(descriptor, _)| descriptor)
                .collect(),
        )
    }

    fn admit(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        ledger: &mut Ledger,
        mut upload: Upload,
        probed: bool,
    ) {
        // Keys are free, so newcomers can fill the queue of probes. They are turned away at half
        // its size, which leaves room for listed relays that have moved.
        let verdict = if self.probes >= MAX_PROBES
            && cx
                .newest_body()
                .is_none_or(|body| body.entry(&upload.descriptor.profile().identity).is_none())
        {
            Err(UploadError::Full)
        } else {
            ledger.admit(cx, effects, &upload.descriptor, probed, Source::Relay)
        };
        match verdict {
            Ok(Admitted::Now) => {
                if self
                    .tickets
                    .join(effects, upload.descriptor.digest(), upload.ticket)
                {
                    let until = cx.after(cx.timing.upload);
                    self.queues[usize::from(probed)]
                        .ready
                        .push_back((upload.descriptor, until));
                }
            }
            Ok(Admitted::AfterNeighbours) => {
                upload
                    .deferred_until
                    .get_or_insert(cx.after(NEIGHBOURS_WAIT));
                self.deferred.push_back((upload, probed));
            }
            Ok(Admitted::AfterProbe(_)) if self.probes >= 2 * MAX_PROBES => {
                refuse(effects, upload.ticket, UploadError::Full)
            }
            Ok(Admitted::AfterProbe(target)) => {
                self.probing.entry(target).or_default().push(upload);
                self.probes += 1;
            }
            Err(error) => refuse(effects, upload.ticket, error),
        }
    }

    fn open_batch(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        ledger: &mut Ledger,
        ready: Option<(Seat, Period)>,
        uploads: Vec<SignedDescriptor>,
        probed: bool,
    ) {
        let digests: Vec<_> = uploads.iter().map(SignedDescriptor::digest).collect();
        let Some((origin, period)) =
            ready.filter(|(seat, _)| ledger.room(cx, *seat) >= uploads.len())
        else {
            let error = ready.map_or(UploadError::NotReady, |_| UploadError::Full);
            return digests
                .into_iter()
                .for_each(|digest| self.tickets.fail(effects, digest, &error));
        };
        ledger.charge(origin, uploads.len());
        let header = BatchHeader {
            epoch: cx.committee.epoch(),
            origin,
            period,
            height: cx.height(),
            descriptors: digests,
        };
        let descriptors = uploads
            .iter()
            .map(|upload| upload.bytes().clone())
            .collect();
        self.receipts.open(
            cx,
            effects,
            Batch {
                header,
                descriptors,
            },
            probed,
        );
    }
}

fn chunks(uploads: Vec<Upload>) -> impl Iterator<Item = Vec<Upload>> {
    let mut uploads = uploads.into_iter();
    std::iter::from_fn(move || {
        Some(
            uploads
                .by_ref()
                .take(MAX_BATCH_DESCRIPTORS)
                .collect::<Vec<_>>(),
        )
        .filter(|chunk| !chunk.is_empty())
    })
}
