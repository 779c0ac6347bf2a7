//! Documents that the peers make without the authority, and what operators sign.

use lanternway_format::{
    Body, Document, Entry, Epoch, Handover, Height, Period, Rank, RankedHandover, Seat, Signer,
    Word, testing,
};
use lanternway_protocol::Input;

use super::Rig;

impl Rig {
    pub fn newest(&self) -> &Document {
        self.newest.as_ref().expect("it has a document")
    }

    pub fn height(&self) -> Height {
        self.newest().body().height
    }

    pub fn epoch(&self) -> Epoch {
        self.trust.committee().epoch()
    }

    /// A child of its newest document that changes nothing.
    pub fn child(&self, period: Period) -> Body {
        let parent = self.newest();
        Body {
            period,
            valid_after: self.schedule().valid_after(period),
            valid_until: self.schedule().valid_until(period),
            height: parent.body().height.next(),
            parent: Some(parent.id()),
            ..Body::clone(parent.body())
        }
    }

    /// Gives it the document of the round that is open, or else of the next, at the cut.
    pub fn publish(&mut self, edit: impl FnOnce(&mut Body)) {
        if self.newest().period() >= self.round() {
            self.wait_for_cut();
        }
        let mut body = self.child(self.round());
        edit(&mut body);
        let document = self.net.sign_by(body, 0..9);
        self.give(Input::Document(document.clone())).unwrap();
        assert_eq!(self.newest().id(), document.id());
    }

    /// Gives it this many documents that change nothing.
    pub fn pass(&mut self, documents: u64) {
        (0..documents).for_each(|_| self.publish(|_| {}));
    }

    /// The signing key of a seat with this serial, which revokes all before it.
    pub fn revoking_key(&self, seat: u8, serial: u32) -> Signer {
        testing::signer(&self.net.identities[usize::from(seat)], serial, serial)
    }

    /// Publishes a document that revokes a seat's first key. The seat goes on using that key.
    pub fn publish_revocation(&mut self, seat: u8) {
        let certificate = self.revoking_key(seat, 2).certificate;
        self.publish(|body| {
            let record = &mut body.keys[usize::from(seat)];
            (record.revoked_below, record.revoked_since) = (2, body.height);
            record.certificate = certificate;
        });
    }

    /// The next hand-over, with six approvals. It gives seat 8 another address.
    pub fn handover(&self, from: u64, rank: u64) -> RankedHandover {
        let mut member = testing::member(8, &self.net.identities[8]);
        member.peer = format!("127.0.0.1:{}", 1000 + rank);
        let handover = Handover {
            epoch: self.epoch().next(),
            from: Period(from),
            seat: Seat(8),
            member,
            approvals: Vec::new(),
        };
        self.approved(handover, rank)
    }

    /// The hand-over with the approvals of seats 1 to 6.
    pub fn approved(&self, handover: Handover, number: u64) -> RankedHandover {
        let approvals = Vec::new();
        let rank = Rank { number, approvals };
        let mut ranked = RankedHandover { handover, rank };
        for seat in 1..=6 {
            let identity = &self.net.identities[usize::from(seat)];
            ranked.approve(self.net.network.id(), Seat(seat), identity);
        }
        ranked
    }

    /// Publishes the first document of the next epoch.
    pub fn publish_handover(&mut self) {
        let handover = self.handover(self.newest().period().0 + 1, 0).handover;
        self.publish(|body| body.handovers.push(handover));
    }
}

/// Lists these relays, as running.
/// Lists these by a counter, which is below every time.
pub fn list_counted(body: &mut Body, relays: impl IntoIterator<Item = u32>) {
    body.entries.extend(relays.into_iter().map(testing::entry));
    body.entries.sort_by_key(Entry::id);
}

pub fn list(body: &mut Body, relays: impl IntoIterator<Item = u32>) {
    body.entries.extend(relays.into_iter().map(super::entry));
    body.entries.sort_by_key(Entry::id);
}

/// The name of the founder in this seat.
pub fn name(seat: u8) -> Word {
    format!("authority{seat}").parse().unwrap()
}
