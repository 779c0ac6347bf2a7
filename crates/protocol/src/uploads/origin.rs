//! Takes relays' uploads, checks them, and gathers them into batches.

use std::{collections::BTreeMap, mem, time::Duration};

use bytes::Bytes;
use lanternway_format::{
    BatchHeader, Digest, MAX_BATCH_DESCRIPTORS, Period, Seat, SignedDescriptor,
};

use super::{Ledger, Target, ledger::Admitted, receipts::Receipts};
use crate::{Action, UploadError, context::Context, message::Batch};

/// The least time between batches that aren't full. A batch costs the same signatures at any size.
const BATCH_INTERVAL: Duration = Duration::from_millis(20);

/// Uploads that may wait for probes.
const MAX_PROBES: usize = 12_288;

/// Receipts for one descriptor between two documents. Descriptors are public, so without this
/// anyone could use up the quota by replaying one.
const MAX_REPEATS: u32 = 8;

#[derive(Default)]
pub(crate) struct Origin {
    unchecked: Vec<Upload>,
    probing: BTreeMap<Target, Vec<Upload>>,
    probes: usize,
    /// Those that needed no probe, and those that did: peers answer the first kind at once.
    ready: [Vec<Upload>; 2],
    next_batch: Duration,
    repeats: BTreeMap<Digest, u32>,
    pub receipts: Receipts,
}

struct Upload {
    ticket: u64,
    descriptor: SignedDescriptor,
}

impl Origin {
    pub fn handle_upload(&mut self, cx: &mut Context, ticket: u64, bytes: Bytes) {
        match SignedDescriptor::parse(bytes) {
            Ok(descriptor) => self.unchecked.push(Upload { ticket, descriptor }),
            Err(error) => refuse(cx, ticket, error.into()),
        }
    }

    pub fn handle_probed(
        &mut self,
        cx: &mut Context,
        ledger: &mut Ledger,
        target: &Target,
        reachable: bool,
    ) {
        for upload in self.probing.remove(target).unwrap_or_default() {
            self.probes -= 1;
            if reachable {
                self.admit(cx, ledger, upload, true);
            } else {
                refuse(cx, upload.ticket, UploadError::Unreachable(target.1));
            }
        }
    }

    pub fn handle_document(&mut self) {
        self.repeats.clear();
    }

    /// `next` is the next period that this authority votes in, if it is ready for uploads.
    pub fn tick(&mut self, cx: &mut Context, ledger: &mut Ledger, next: Option<Period>) {
        for (ticket, bytes) in self.receipts.withdraw(cx.committee.epoch()) {
            self.handle_upload(cx, ticket, bytes);
        }
        let standing = next.and_then(|next| Some((cx.signer(next)?.1, next)));
        for uploads in chunks(mem::take(&mut self.unchecked)) {
            let descriptors: Vec<_> = uploads.iter().map(|upload| &upload.descriptor).collect();
            let verdicts = SignedDescriptor::verify_each(&descriptors, cx.network());
            for (upload, verdict) in uploads.into_iter().zip(verdicts) {
                match verdict {
                    Err(error) => refuse(cx, upload.ticket, error.into()),
                    Ok(()) if standing.is_none() => {
                        refuse(cx, upload.ticket, UploadError::NotReady)
                    }
                    Ok(()) => self.admit(cx, ledger, upload, false),
                }
            }
        }
        let any_ready = self.ready.iter().any(|ready| !ready.is_empty());
        let partial_too = any_ready && cx.repeats(&mut self.next_batch, BATCH_INTERVAL);
        for kind in 0..self.ready.len() {
            let ready = &mut self.ready[kind];
            let count = ready.len()
                - if partial_too {
                    0
                } else {
                    ready.len() % MAX_BATCH_DESCRIPTORS
                };
            for uploads in chunks(ready.drain(..count).collect()) {
                self.open_batch(cx, ledger, standing, uploads);
            }
        }
        self.receipts.tick(cx, next);
    }

    fn admit(&mut self, cx: &mut Context, ledger: &mut Ledger, upload: Upload, probed: bool) {
        let digest = upload.descriptor.digest();
        let verdict = if self
            .repeats
            .get(&digest)
            .is_some_and(|repeats| *repeats >= MAX_REPEATS)
        {
            Err(UploadError::TooOften)
        } else if self.probes >= MAX_PROBES
            && cx
                .newest_body()
                .is_none_or(|body| body.entry(&upload.descriptor.profile().identity).is_none())
        {
            Err(UploadError::Full)
        } else {
            ledger.admit(cx, &upload.descriptor, probed)
        };
        match verdict {
            Ok(Admitted::Now) => {
                *self.repeats.entry(digest).or_default() += 1;
                self.ready[usize::from(probed)].push(upload);
            }
            Ok(Admitted::AfterProbe(_)) if self.probes >= 2 * MAX_PROBES => {
                refuse(cx, upload.ticket, UploadError::Full)
            }
            Ok(Admitted::AfterProbe(target)) => {
                self.probing.entry(target).or_default().push(upload);
                self.probes += 1;
            }
            Err(error) => refuse(cx, upload.ticket, error),
        }
    }

    fn open_batch(
        &mut self,
        cx: &mut Context,
        ledger: &mut Ledger,
        standing: Option<(Seat, Period)>,
        uploads: Vec<Upload>,
    ) {
        let Some((origin, period)) =
            standing.filter(|(seat, _)| ledger.room(cx, *seat) >= uploads.len())
        else {
            let error = if standing.is_some() {
                UploadError::Full
            } else {
                UploadError::NotReady
            };
            return uploads
                .iter()
                .for_each(|upload| refuse(cx, upload.ticket, error.clone()));
        };
        ledger.charge(origin, uploads.len());
        let digests = uploads
            .iter()
            .map(|upload| upload.descriptor.digest())
            .collect();
        let header = BatchHeader {
            epoch: cx.committee.epoch(),
            origin,
            period,
            height: cx.height(),
            descriptors: digests,
        };
        let descriptors = uploads
            .iter()
            .map(|upload| upload.descriptor.bytes().clone())
            .collect();
        self.receipts.open(
            cx,
            Batch {
                header,
                descriptors,
            },
            uploads.iter().map(|upload| upload.ticket),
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

pub(super) fn refuse(cx: &mut Context, ticket: u64, error: UploadError) {
    cx.actions.push_back(Action::Reply {
        ticket,
        result: Err(error),
    });
}
