//! Release 0.5.1 ordered a key's uploads by its memory of acceptances and dates, and asks its peers for theirs.
//!
//! It gives no acceptance after a loss until they have answered. We hand on what we have accepted, since it would otherwise
//! acknowledge a restated farewell below a return that liars have kept. We have no dates, and say that we lack none.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternway_format::{Digest, Height, MAX_BATCH_LEAD, binary};
use lanternway_merge::is_expired;

use crate::{
    Message, Stored,
    context::Context,
    effects::Effects,
    message::{Accepted, Authorship, ChoicePage, ChoicesWanted, Recall},
    records::{self, Record, SIGNATURE, StartError},
    uploads::{Holdings, Signatures, revisions::Key},
};

/// The descriptors that it had accepted, and the retirements.
const AUTHORSHIP: Record = Record::on_disk("authorship-");
const RETIREMENT: Record = Record::on_disk("retirement-");
/// That it had yet to get its seat's acceptances back.
const HEIR: Record = Record::on_disk("heir");
const FORGOTTEN: Record = Record::on_disk("forgotten");

/// Those, and the records that have nothing which we need.
const FORMER: [Record; 6] = [
    AUTHORSHIP,
    RETIREMENT,
    Record::on_disk("accepted-"),
    Record::on_disk("choice-"),
    Record::on_disk("recollection"),
    HEIR,
];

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

/// The greatest height of a batch that our seat may have accepted without our knowing. We take no acceptances back.
pub(crate) struct Forgotten(Option<Height>);

impl Forgotten {
    /// Until we have caught up.
    const UNKNOWN: Height = Height(u64::MAX);

    /// Must precede [`migrate`].
    pub fn restore(effects: &mut Effects, stored: &Stored) -> Result<Self, StartError> {
        let mut forgotten = Self(records::read(stored, FORGOTTEN)?);
        if stored.contains_key(&HEIR.into_name()) {
            forgotten.set(effects, Self::UNKNOWN);
        }
        Ok(forgotten)
    }

    pub fn note(&mut self, cx: &Context, effects: &mut Effects, recall: Recall) {
        if recall.is_lost() {
            self.set(effects, Self::UNKNOWN);
        } else if self.0 == Some(Self::UNKNOWN) {
            self.set(effects, cx.height().after(MAX_BATCH_LEAD));
        } else if (self.0.take_if(|it| is_expired(*it, cx.height()))).is_some() {
            effects.forget(FORGOTTEN);
        }
    }

    fn set(&mut self, effects: &mut Effects, height: Height) {
        if self.0.replace(height) != Some(height) {
            effects.store(FORGOTTEN, &height);
        }
    }

    /// Each key's highest revision that we have accepted, unless it is listed or a catch-up hands it on as stamped.
    ///
    /// There is no answer while we may lack some. The asker then waits for six other peers, or until those have expired.
    pub fn accepted(
        &self,
        cx: &Context,
        held: &Holdings,
        signatures: &Signatures,
    ) -> Option<Vec<Accepted>> {
        if cx.all_send_signatures() {
            return Some(Vec::new());
        } else if self.0.is_some() {
            return None;
        }
        let is_open = |((relay, revision, digest), _): &(Key, Height)| {
            !(cx.newest_body()).is_some_and(|it| it.shows_rank(*relay, (*revision).into()))
                && !held.get(digest).is_some_and(|it| it.is_stamped())
        };
        let ascending = BTreeMap::from_iter(signatures.revisions().filter(is_open));
        let highest =
            BTreeMap::from_iter(ascending.into_iter().map(|(key, it)| (key.0, (key.2, it))));
        let signed = |(digest, height)| {
            let authorship = Authorship::Signed(signatures.get(&digest)?.clone());
            Some(Accepted { height, authorship })
        };
        Some(highest.into_values().filter_map(signed).collect())
    }
}

/// The answer that ends its wait for dates.
pub(crate) fn no_dates(wanted: ChoicesWanted) -> Message {
    Message::Choices(ChoicePage {
        wanted,
        choices: Vec::new(),
        next: None,
        is_whole: true,
    })
}
