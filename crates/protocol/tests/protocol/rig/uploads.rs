//! What relays upload, and what peers make of it.

use std::collections::{BTreeSet, VecDeque};

use lanternway_format::{
    BatchHeader, Descriptor, Digest, Entry, Height, Period, Profile, Receipt, Seat,
    SignedDescriptor, Stamp, Timestamp, revision, testing,
};
use lanternway_protocol::{
    Action, Input, Message, Offence, UploadError,
    message::{Acceptance, Batch, Certificate, Date, Dated, Item},
};
use lanternway_world::World;

use super::{Rig, Stage as _, count, find, millis, probed};

/// Most tests number a key's uploads from 1, and need only their order. This is the revision for such a number: a
/// time that no floor ever reaches. A revision that is a time already stays as it is.
pub fn nth(number: u32) -> u32 {
    revision::time_of(number).map_or_else(|| 4_000_000_000 + number, |_| number)
}

/// A relay's entry after its first upload.
pub fn entry(relay: u32) -> Entry {
    let mut entry = testing::entry(relay);
    entry.profile.revision = nth(1);
    entry
}

/// Its first upload, before it is signed.
pub fn first_upload(relay: u32, published: Timestamp) -> Descriptor {
    let mut descriptor = testing::descriptor(relay, published);
    descriptor.profile.revision = nth(1);
    descriptor
}

impl Rig {
    /// A peer's word that it has stamped these, from this place in its roll on.
    pub fn told(&self, first: u32, stamped: Vec<Digest>) -> Message {
        let parent = self.newest().period();
        Message::Told(lanternway_protocol::message::Told {
            parent,
            first,
            stamped,
        })
    }

    /// The first descriptor of this relay, dated now.
    pub fn relay(&self, number: u32) -> SignedDescriptor {
        self.descriptor(number, |_| {})
    }

    pub fn relays(&self, numbers: impl IntoIterator<Item = u32>) -> Vec<SignedDescriptor> {
        (numbers.into_iter().map(|number| self.relay(number))).collect()
    }

    pub fn revision(&self, number: u32, revision: u32) -> SignedDescriptor {
        self.profile(number, |profile| profile.revision = revision)
    }

    pub fn profile(&self, number: u32, edit: impl FnOnce(&mut Profile)) -> SignedDescriptor {
        self.descriptor(number, |descriptor| edit(&mut descriptor.profile))
    }

    pub fn descriptor(&self, number: u32, edit: impl FnOnce(&mut Descriptor)) -> SignedDescriptor {
        let mut descriptor = testing::descriptor(number, self.time());
        edit(&mut descriptor);
        descriptor.profile.revision = nth(descriptor.profile.revision);
        descriptor.sign(&self.net.network, &testing::key("relay", number.into()))
    }

    /// Uploads these at once, and returns their tickets.
    pub fn post<'a>(&mut self, all: impl IntoIterator<Item = &'a SignedDescriptor>) -> Vec<u64> {
        let first = self.tickets;
        let upload = |descriptor: &SignedDescriptor| {
            self.tickets += 1;
            Input::Upload {
                ticket: self.tickets,
                sender: self.sender,
                bytes: descriptor.bytes().clone(),
            }
        };
        let uploads: Vec<_> = all.into_iter().map(upload).collect();
        self.give_all(uploads);
        (first + 1..=self.tickets).collect()
    }

    /// Uploads one descriptor, and waits for the reply.
    pub fn upload(&mut self, descriptor: &SignedDescriptor) -> Result<Receipt, UploadError> {
        let ticket = self.post([descriptor])[0];
        self.wait(millis(50));
        if !self.world.replies.contains_key(&ticket) {
            // Batches are further apart once several have gone in a row.
            self.wait(millis(250));
        }
        self.world.replies.remove(&ticket).expect("it has replied")
    }

    /// A batch of seat 1, as it would make it now.
    pub fn batch(&self, descriptors: &[SignedDescriptor]) -> Batch {
        Batch {
            header: BatchHeader {
                epoch: self.epoch(),
                origin: Seat(1),
                period: self.round().next(),
                height: self.height(),
                descriptors: descriptors.iter().map(SignedDescriptor::digest).collect(),
            },
            descriptors: (descriptors.iter().map(|each| each.bytes().clone())).collect(),
        }
    }

    /// Its origin passes a batch on. Returns what the authority accepts of it at once.
    pub fn offer(&mut self, batch: &Batch) -> Result<u64, Offence> {
        self.forget();
        self.hear(batch.header.origin.0, Message::Admit(batch.clone()))?;
        Ok(self.accepted(batch))
    }

    /// Whether it accepts a descriptor from seat 1.
    pub fn accepts(&mut self, descriptor: &SignedDescriptor) -> bool {
        let batch = self.batch(std::slice::from_ref(descriptor));
        self.offer(&batch).unwrap() == 1
    }

    /// The mask of its last acceptance of a batch.
    pub fn accepted(&self, of: &Batch) -> u64 {
        let (sent, digest) = (self.sent(of.header.origin.0), of.header.digest());
        find!(sent.iter().rev(), Message::Accept { batch, acceptance } if *batch == digest => acceptance.mask)
            .unwrap_or(0)
    }

    pub fn acceptance(&self, seat: u8, batch: &Batch, mask: u64) -> Acceptance {
        let (period, digest) = (batch.header.period, batch.header.digest());
        let statement = Acceptance::statement(&self.net.network, period, digest, mask);
        let endorsement = self.net.signers[usize::from(seat)].endorse(Seat(seat), &statement);
        Acceptance { mask, endorsement }
    }

    pub fn accept(&self, seat: u8, batch: &Batch, mask: u64) -> Message {
        Message::Accept {
            batch: batch.header.digest(),
            acceptance: self.acceptance(seat, batch, mask),
        }
    }

    pub fn stamp(&self, seat: u8, selection: Digest, from: Period) -> Message {
        let statement = Stamp::statement(&self.net.network, selection, from);
        let endorsement = self.net.signers[usize::from(seat)].endorse(Seat(seat), &statement);
        let stamp = Stamp { from, endorsement };
        Message::Stamp { selection, stamp }
    }

    /// The whole batch, accepted by seats 1 to 6.
    pub fn certify(&self, mut batch: Batch) -> Certificate {
        for slot in &mut batch.descriptors {
            slot.truncate(slot.len() - 64);
        }
        self.certify_signed(batch)
    }

    /// The same with its relays' signatures, as a stamper needs it that hasn't seen the batch.
    pub fn certify_signed(&self, batch: Batch) -> Certificate {
        let acceptances = (1..=6).map(|seat| self.acceptance(seat, &batch, whole(&batch)));
        Certificate {
            acceptances: acceptances.collect(),
            batch,
        }
    }

    /// A certificate for one descriptor, in a batch of this height.
    pub fn certificate_at(&self, height: Height, descriptor: SignedDescriptor) -> Certificate {
        let mut batch = self.batch(&[descriptor]);
        batch.header.height = height;
        self.certify(batch)
    }

    pub fn certificate(&self, descriptor: SignedDescriptor) -> Certificate {
        self.certificate_at(self.height(), descriptor)
    }

    /// Certificates for all these, in full batches.
    pub fn certify_all(&self, descriptors: &[SignedDescriptor]) -> Vec<Certificate> {
        let batches = descriptors.chunks(64).map(|some| self.batch(some));
        batches.map(|batch| self.certify(batch)).collect()
    }

    /// These peers answer each request as an honest one does, with a part of each certificate, until no
    /// more come. Returns the bytes that they sent.
    pub fn serve(&mut self, seats: &[u8], all: &[Certificate]) -> usize {
        let (mut answers, mut bytes, mut seen) = (VecDeque::new(), 0, 0);
        loop {
            for action in &self.actions[seen..] {
                if let Action::Send { to, bytes, .. } = action
                    && let Some(seat) = seats.iter().find(|seat| self.identity(**seat) == *to)
                    && let Ok(Message::Fetch { items, .. }) = Message::decode(bytes)
                {
                    let digest = |item| find!([item], Item::Descriptor(it) => it.descriptor);
                    let asked = items.into_iter().filter_map(digest).collect();
                    let parts = all.iter().filter_map(|whole| part_of(whole, &asked));
                    answers.extend(parts.map(|part| (*seat, Message::Certificate(part))));
                }
            }
            seen = self.actions.len();
            let Some((seat, answer)) = answers.pop_front() else {
                return bytes;
            };
            bytes += answer.encode().len();
            self.hear(seat, answer).unwrap();
        }
    }

    /// How many of these it gives to a peer that asks for them.
    pub fn held_of(&mut self, descriptors: &[SignedDescriptor]) -> usize {
        let carried = |message| find!([message], Message::Certificate(it) => it.batch.descriptors);
        let held = |some: &[SignedDescriptor]| {
            let items = Vec::from_iter(some.iter().map(|it| self.item(it.digest())));
            let answers = self.fetch(items).unwrap().into_iter();
            count!(answers.filter_map(carried).flatten(), slot if !slot.is_empty())
        };
        descriptors.chunks(512).map(held).sum()
    }

    /// Seat 1 asks it to hold a certificate. Returns the period of its stamp, if it gives one.
    pub fn hold(&mut self, certificate: &Certificate) -> Result<Option<Period>, Offence> {
        self.forget();
        self.hear(1, Message::Hold(certificate.clone()))?;
        let id = id_of(certificate);
        Ok(
            find!(self.sent(1), Message::Stamp { selection, stamp } if selection == id => stamp.from),
        )
    }

    /// The request for a descriptor that a vote on the newest document names.
    pub fn item(&self, descriptor: Digest) -> Item {
        let date = Date::oldest_on(Some(self.newest().body()), self.epoch());
        Item::Descriptor(Dated { descriptor, date })
    }

    /// The batches that it has passed on to seat 1.
    pub fn batches(&self) -> Vec<Batch> {
        let batch = |message| find!([message], Message::Admit(batch) => batch);
        self.sent(1).into_iter().filter_map(batch).collect()
    }

    pub fn answer_probe(&mut self, relay: &SignedDescriptor, reachable: bool) {
        let (identity, address) = (relay.profile().identity, relay.profile().address().unwrap());
        self.give(probed(identity, address, reachable)).unwrap();
    }

    pub fn probes(&self) -> usize {
        count!(&self.actions, Action::Probe { .. })
    }
}

fn part_of(whole: &Certificate, asked: &BTreeSet<Digest>) -> Option<Certificate> {
    let digests = &whole.batch.header.descriptors;
    let is_asked = digests.iter().any(|digest| asked.contains(digest));
    let mut part = is_asked.then(|| whole.clone())?;
    for (slot, digest) in part.batch.descriptors.iter_mut().zip(digests) {
        slot.truncate(slot.len() * usize::from(asked.contains(digest)));
    }
    Some(part)
}

/// What these certificates take on a link.
pub fn bytes_of(certificates: &[Certificate]) -> usize {
    let bytes = |each: &Certificate| Message::Certificate(each.clone()).encode().len();
    certificates.iter().map(bytes).sum()
}

/// The mask of all of a batch.
pub fn whole(batch: &Batch) -> u64 {
    (0..batch.descriptors.len().min(64)).fold(0, |mask, bit| mask | 1 << bit)
}

/// The digest of a certificate's first descriptor.
pub fn upload_of(certificate: &Certificate) -> Digest {
    certificate.batch.header.descriptors[0]
}

/// That descriptor, with the certificate's date.
pub fn dated(certificate: &Certificate) -> Dated {
    let (descriptor, date) = (upload_of(certificate), Date::of(&certificate.batch.header));
    Dated { descriptor, date }
}

/// What a stamp signs of a certificate: its batch, and the descriptors that six have accepted.
pub fn id_of(Certificate { batch, acceptances }: &Certificate) -> Digest {
    let has_six = |bit: &u64| count!(acceptances, each if each.mask & bit != 0) >= 6;
    let mask = (0..64).map(|bit| 1 << bit).filter(has_six).sum();
    BatchHeader::selection(batch.header.digest(), mask)
}

/// A descriptor as release 0.1 made them.
pub fn version_1() -> SignedDescriptor {
    let old = include_str!("../../../../format/tests/vectors/descriptor-v1.hex");
    let old: String = old.split_whitespace().collect();
    let byte = |at| u8::from_str_radix(&old[at..at + 2], 16).unwrap();
    SignedDescriptor::parse((0..old.len()).step_by(2).map(byte).collect()).unwrap()
}

/// What an agent of release 0.5 signed, whose revision is a counter.
pub fn counted(world: &World, relay: u32, edit: impl FnOnce(&mut Profile)) -> SignedDescriptor {
    let mut descriptor = testing::descriptor(relay, world.time());
    edit(&mut descriptor.profile);
    descriptor.sign(&world.net.network, &testing::key("relay", relay.into()))
}
