//! Release 0.5.1 ordered a key's uploads by its memory of acceptances and dates. Only the signatures among those are needed.

use bytes::Bytes;
use lanternway_format::{Digest, Height, binary};
use serde::Deserialize;

use crate::{
    Stored,
    effects::Effects,
    message::Certificate,
    records::{self, Record, SIGNATURE, StartError},
    uploads::revisions::Key,
};

/// The descriptors that it had accepted, and the retirements.
const AUTHORSHIP: Record = Record::on_disk("authorship-");
const RETIREMENT: Record = Record::on_disk("retirement-");

/// Those, and the records that have nothing which we need.
const FORMER: [Record; 7] = [
    AUTHORSHIP,
    RETIREMENT,
    Record::on_disk("accepted-"),
    Record::on_disk("choice-"),
    Record::on_disk("recollection"),
    Record::on_disk("heir"),
    // Release 0.6 wrote this one.
    Record::on_disk("forgotten"),
];

#[derive(Deserialize)]
struct Accepted {
    height: Height,
    authorship: Authorship,
}

#[derive(Deserialize)]
enum Authorship {
    /// As it was uploaded.
    Signed(Bytes),
    /// The certificate from which it was renewed.
    Certified(#[expect(dead_code, reason = "it is read to be skipped")] Box<Certificate>),
}

/// Keeps the relays' signatures in its records, and forgets the rest. A crash on the way loses nothing.
pub(crate) fn migrate(effects: &mut Effects, stored: &mut Stored) -> Result<(), StartError> {
    let accepted = records::read_all::<(Key, Accepted, [bool; 2])>(stored, AUTHORSHIP)?;
    let accepted = (accepted.into_iter()).filter_map(|(_, (key, it, _))| match it.authorship {
        Authorship::Signed(bytes) => Some((key.2, (it.height, bytes))),
        Authorship::Certified(_) => None,
    });
    let retirements = records::read_all::<(Digest, (Height, Bytes))>(stored, RETIREMENT)?;
    for signed in accepted.chain(retirements.into_iter().map(|(_, it)| it)) {
        let (record, sealed) = (SIGNATURE.of(signed.0), Bytes::from(binary::seal(&signed)));
        stored.insert(record.clone().into_name(), sealed.clone());
        effects.store_sealed(record, sealed);
    }
    for kind in FORMER {
        records::all_of(stored, kind).for_each(|(record, _)| effects.forget(record));
    }
    Ok(())
}
