//! Which key a question to an authority is sealed to.

use crate::{Member, Network, PublicKey, Seat};

/// How an authority may be asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sealing {
    /// Only under this key.
    To(PublicKey),
    /// In plain text, since neither the network file nor the list has a key for its seat.
    Plain,
    /// Not at all. Its seat is vacant, or it was handed a seat that had a key, and its own isn't known yet.
    Unknown,
}

impl Network {
    /// How to ask the `member` in this seat, given the key that the newest document has `listed` for it.
    pub fn sealing(&self, seat: Seat, member: &Member, listed: Option<PublicKey>) -> Sealing {
        let founder = &self.founders().members()[seat.index()];
        let founders_key = self.sealing_key(&founder.url);
        let key = listed
            .or_else(|| self.sealing_key(&member.url))
            .or(founders_key.filter(|_| member.identity == founder.identity));
        match (key, founders_key) {
            _ if member.is_vacant() => Sealing::Unknown,
            (Some(key), _) => Sealing::To(key),
            (None, None) => Sealing::Plain,
            (None, Some(_)) => Sealing::Unknown,
        }
    }
}
