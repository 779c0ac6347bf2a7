//! Checks the batches that origins send, and signs which descriptors are accepted.
//!
//! An acceptance says that a descriptor passed the checks. It promises nothing, so it waits for no store.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use lanternway_format::{
    BatchHeader, Digest, MAX_BATCH_DESCRIPTORS, Period, PublicKey, Seat, SignedDescriptor,
};

use super::{
    Holdings, Ledger, Reserve, Signatures, Target,
    dates::MAX_DRIFT,
    late::{self, Proven},
    ledger::{Admitted, Source},
    quota::PeerQuotas,
    tickets::MAX_OPEN_UPLOADS,
};
use crate::{
    CertificateError, Certified, Message,
    certified::check_shape,
    context::Context,
    effects::{Effects, Mark},
    message::{Acceptance, Batch, Certificate, Renewal},
    offence::{Offence, require},
    phase::Permit,
};

/// How long descriptors whose probes have answered wait for the rest of their batch.
const STRAGGLER_WAIT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Acceptor {
    /// Batches that wait for probes, or whose acceptance is yet to be sent.
    open: BTreeMap<Digest, Open>,
    probing: BTreeMap<Target, Vec<(Digest, usize, SignedDescriptor)>>,
    /// An honest origin has no more of these than it has uploads open.
    probes_by_origin: BTreeMap<Seat, usize>,
    quotas: PeerQuotas,
    /// The descriptors whose signatures we have checked since the newest document, until [`Signatures`] has them for a
    /// stamp. A relay that uploads to all nine, or an origin that asks again because we are slow, must not make us slower.
    signed: BTreeMap<Digest, Bytes>,
    /// The late ones that have been proven otherwise since then.
    excused: BTreeSet<Digest>,
}

struct Open {
    origin: Seat,
    source: Source,
    acceptance: Unsigned,
    probes: usize,
    /// When to send the bits that the origin hasn't been told of.
    tell: Option<Duration>,
}

/// An acceptance that is yet to be signed.
struct Unsigned {
    origin: PublicKey,
    batch: Digest,
    period: Period,
    /// A bit for each descriptor that we accept.
    mask: u64,
}

/// What an origin asks us to accept.
pub(crate) enum Offer<'a> {
    /// Descriptors with their relays' signatures.
    Signed(&'a Batch),
    /// Those of a certificate that is to be [renewed](super::reposter).
    Renewal {
        renewal: &'a Renewal,
        reserve: &'a mut Reserve,
        held: &'a Holdings,
    },
}

impl<'a> Offer<'a> {
    fn checked_header(&self) -> Result<&'a BatchHeader, CertificateError> {
        match *self {
            Self::Signed(batch) => check_shape(batch).map(|()| &batch.header),
            Self::Renewal { renewal, .. }
                if renewal.header.descriptors.len() <= MAX_BATCH_DESCRIPTORS =>
            {
                Ok(&renewal.header)
            }
            Self::Renewal { .. } => Err(CertificateError::Shape),
        }
    }
}

impl Acceptor {
    pub fn handle_batch(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        ledger: &mut Ledger,
        permit: &Permit,
        from: PublicKey,
        offer: Offer<'_>,
    ) -> Result<(), Offence> {
        let header = offer.checked_header()?;
        let BatchHeader {
            epoch,
            origin,
            period,
            height,
            descriptors: ref digests,
        } = *header;
        // A certificate's life is counted from its batch's height, and its keys are judged by that
        // height and period. A batch dated far ahead would never expire. Honest authorities are
        // often a document apart, though, so a small difference is allowed and a large one is no
        // offence.
        if epoch != cx.committee.epoch()
            || height
                .0
                .abs_diff(cx.height().0)
                .max(period.0.abs_diff(permit.next_vote().0))
                > MAX_DRIFT
        {
            return Ok(());
        }
        // Quotas go by origin, so a liar must not be able to spend another's.
        require(
            cx.committee.seat_of(&from) == Some(origin),
            Offence::OtherOrigin(origin),
        )?;
        let digest = header.digest();
        if let Some(open) = self.open.get_mut(&digest) {
            // The origin repeats a batch when our answer was lost. It isn't charged twice.
            open.tell = Some(cx.now.monotonic);
            return Ok(());
        }
        let mut open = Open {
            origin,
            source: Source::Peer {
                origin,
                height,
                is_renewal: matches!(offer, Offer::Renewal { .. }),
            },
            acceptance: Unsigned {
                origin: from,
                batch: digest,
                period,
                mask: 0,
            },
            probes: 0,
            tell: Some(cx.now.monotonic),
        };
        if from == cx.identity
            && let Offer::Signed(batch) = offer
        {
            // Each was admitted on its way into the batch.
            (self.signed).extend(digests.iter().copied().zip(batch.descriptors.clone()));
            open.acceptance.mask = (0..digests.len()).fold(0, |mask, bit| mask | 1 << bit);
        } else {
            require(self.quotas.charge(cx, origin, digests), Offence::PastQuota)?;
            let proven = match offer {
                Offer::Signed(batch) => {
                    well_signed(cx, (&mut self.signed, &ledger.signatures), batch)
                }
                Offer::Renewal {
                    renewal,
                    reserve,
                    held,
                } => {
                    let signed = well_signed(
                        cx,
                        (&mut self.signed, &ledger.signatures),
                        &late::batch_of(renewal),
                    );
                    let earlier = (&reserve.drops, &mut reserve.words);
                    let mut proven = late::admissible(cx, earlier, renewal, &signed)?;
                    (self.excused).extend(proven.iter().map(|it| it.descriptor.digest()));
                    proven.retain(|it| !ledger.is_replaced(held, &it.descriptor));
                    proven
                }
            };
            for Proven {
                bit,
                descriptor,
                is_probed,
            } in proven
            {
                let probes = self.probes_by_origin.entry(origin).or_default();
                match (*probes < MAX_OPEN_UPLOADS)
                    .then(|| ledger.admit(cx, effects, &descriptor, is_probed, open.source))
                {
                    Some(Ok(Admitted::Now)) => open.acceptance.mask |= 1 << bit,
                    Some(Ok(Admitted::AfterProbe(target))) => {
                        self.probing
                            .entry(target)
                            .or_default()
                            .push((digest, bit, descriptor));
                        open.probes += 1;
                        *probes += 1;
                    }
                    Some(Ok(Admitted::AfterNeighbours) | Err(_)) | None => {}
                }
            }
        }
        // Signing now counts against the origin's share of the thread. A tick counts against nobody's, and
        // a flood of tiny batches would make each step of the round wait for it.
        if open.probes == 0 {
            open.acceptance.send(cx, effects, permit);
        } else {
            self.open.insert(digest, open);
        }
        Ok(())
    }

    pub fn handle_probed(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        ledger: &mut Ledger,
        permit: Option<&Permit>,
        target: &Target,
        reachable: bool,
    ) {
        let all = self.probing.remove(target).unwrap_or_default().into_iter();
        let (waiting, ended): (Vec<_>, Vec<_>) = all.partition(|(digest, ..)| {
            (ledger.probes).is_awaited(target, Some(self.open[digest].origin))
        });
        if !waiting.is_empty() {
            self.probing.insert(*target, waiting);
        }
        for (digest, bit, descriptor) in ended {
            let open = self
                .open
                .get_mut(&digest)
                .expect("a batch stays open while it has probes");
            open.probes -= 1;
            if open.probes == 0 && open.acceptance.mask == 0 {
                open.tell = Some(cx.now.monotonic);
            }
            *self.probes_by_origin.entry(open.origin).or_default() -= 1;
            // We may have found out during the probe that we don't know which revisions are taken.
            if reachable
                && permit.is_some()
                && ledger.admit(cx, effects, &descriptor, true, open.source) == Ok(Admitted::Now)
            {
                open.acceptance.mask |= 1 << bit;
                // We sign again without waiting for every probe, so that one dead relay doesn't
                // hold up the rest of its batch.
                open.tell.get_or_insert(cx.after(STRAGGLER_WAIT));
            }
        }
    }

    /// Whether a batch has brought us this descriptor, well signed, since the newest document.
    pub fn has_seen(&self, descriptor: &Digest) -> bool {
        self.signed.contains_key(descriptor)
    }

    /// Keeps the signatures for a certificate that is to be stamped, from its batch or from itself. Returns whether it
    /// lacks none that its origin could send.
    pub fn keep_signatures(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        signatures: &mut Signatures,
        (certificate, certified): (&Certificate, &Certified),
    ) -> bool {
        let digests = || certified.descriptors.iter().map(SignedDescriptor::digest);
        for digest in digests() {
            if let Some(signed) = self.signed.remove(&digest)
                && signatures.get(&digest).is_none()
            {
                signatures.keep_checked(effects, digest, &signed, cx.height());
            }
        }
        signatures.keep_carried(cx, effects, certificate, |it, _| {
            digests().any(|own| own == *it)
        });
        !cx.all_send_signatures()
            || digests().all(|it| signatures.get(&it).is_some() || self.excused.contains(&it))
    }

    pub fn handle_document(&mut self) {
        self.quotas = PeerQuotas::default();
        self.signed.clear();
        self.excused.clear();
    }

    pub fn tick(&mut self, cx: &Context, effects: &mut Effects, permit: &Permit) {
        self.open.retain(|_, open| {
            let is_due = |at: &mut Duration| open.probes == 0 || effects.wait_until(*at);
            // The origin is told even of none, so that a batch which fails frees its place.
            if open.tell.take_if(is_due).is_some()
                && (open.acceptance.mask != 0 || open.probes == 0)
            {
                open.acceptance.send(cx, effects, permit);
            }
            open.probes > 0
        });
    }
}

impl Unsigned {
    fn send(&self, cx: &Context, effects: &mut Effects, _: &Permit) {
        let (batch, period, mask) = (self.batch, self.period, self.mask);
        if let Some((signer, seat)) = cx.signer(period) {
            let statement = Acceptance::statement(cx.network(), period, batch, mask);
            let endorsement = signer.endorse(seat, &statement);
            let acceptance = Acceptance { mask, endorsement };
            let message = Message::Accept { batch, acceptance };
            effects.send_after(Mark::NONE, &[self.origin], message);
        }
    }
}

/// The descriptors that are what the header names and whose signatures are good.
fn well_signed(
    cx: &Context,
    (signed, kept): (&mut BTreeMap<Digest, Bytes>, &Signatures),
    batch: &Batch,
) -> Vec<Proven> {
    let named = |(bit, bytes): (usize, &Bytes)| {
        let descriptor = SignedDescriptor::parse(bytes.clone()).ok()?;
        (descriptor.digest() == batch.header.descriptors[bit]).then_some((bit, descriptor))
    };
    let parsed = batch.descriptors.iter().enumerate().filter_map(named);
    // A digest doesn't cover the signature, so a liar can repeat it with a bad one.
    let (mut good, new): (Vec<_>, Vec<_>) = parsed.partition(|(_, each)| {
        [signed.get(&each.digest()), kept.get(&each.digest())].contains(&Some(each.bytes()))
    });
    let descriptors: Vec<_> = new.iter().map(|(_, descriptor)| descriptor).collect();
    let verdicts = SignedDescriptor::verify_each(&descriptors, cx.network());
    let checked = new.into_iter().zip(verdicts);
    good.extend(checked.filter_map(|(each, verdict)| verdict.is_ok().then_some(each)));
    signed.extend(
        good.iter()
            .map(|(_, each)| (each.digest(), each.bytes().clone())),
    );
    let proven = |(bit, descriptor)| Proven {
        bit,
        descriptor,
        is_probed: false,
    };
    good.into_iter().map(proven).collect()
}
