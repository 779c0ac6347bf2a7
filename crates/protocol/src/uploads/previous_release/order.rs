//! Release 0.5.1 ordered a key's uploads by its memory of acceptances and dates, and asks its peers for theirs.
//!
//! It gives no acceptance after a loss until they have answered. We hand on what we have accepted, since it would otherwise
//! acknowledge a restated farewell below a return that liars have kept. We have no dates, and say that we lack nothing.

use std::collections::BTreeMap;

use bytes::Bytes;
use lanternway_format::{Digest, Fingerprint, Height, Timestamp, binary};
use serde::{Deserialize, Serialize};

use crate::{
    Message, Stored,
    context::Context,
    effects::Effects,
    message::{Certificate, Question},
    records::{self, Record, SIGNATURE, StartError},
    uploads::{Holdings, Signatures, revisions::Key},
};

/// The descriptors that it had accepted, and the retirements.
const AUTHORSHIP: Record = Record::on_disk("authorship-");
const RETIREMENT: Record = Record::on_disk("retirement-");

/// Those, and the records that have nothing which we need.
const FORMER: [Record; 6] = [
    AUTHORSHIP,
    RETIREMENT,
    Record::on_disk("accepted-"),
    Record::on_disk("choice-"),
    Record::on_disk("recollection"),
    Record::on_disk("heir"),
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

/// Each key's highest revision that we have accepted, unless it is listed or a catch-up hands it on as stamped.
pub(crate) fn accepted(cx: &Context, held: &Holdings, signatures: &Signatures) -> Vec<Accepted> {
    if cx.all_send_signatures() {
        return Vec::new();
    }
    let is_open = |((relay, revision, digest), _): &(Key, Height)| {
        !(cx.newest_body()).is_some_and(|it| it.shows_rank(*relay, (*revision).into()))
            && !held.get(digest).is_some_and(|it| it.is_stamped())
    };
    let ascending = BTreeMap::from_iter(signatures.revisions().filter(is_open));
    let highest = BTreeMap::from_iter(ascending.into_iter().map(|(key, it)| (key.0, (key.2, it))));
    let signed = |(digest, height)| {
        let authorship = Authorship::Signed(signatures.get(&digest)?.clone());
        Some(Accepted { height, authorship })
    };
    highest.into_values().filter_map(signed).collect()
}

/// The answer that lets it go on, if the message is one of its other questions. None is much longer than its question.
pub(crate) fn answer(question: &Message) -> Option<Message> {
    Some(match *question {
        Message::AskTaken { question, .. } => Message::Taken {
            question,
            mask: u64::MAX,
        },
        Message::AskChoices(wanted) => Message::Choices(ChoicePage {
            wanted,
            choices: Vec::new(),
            next: None,
            is_whole: true,
        }),
        _ => return None,
    })
}

/// A descriptor that the sender has accepted, or was handed as such.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accepted {
    /// No batch in which it was accepted has a greater height.
    pub height: Height,
    /// The descriptor itself.
    pub authorship: Authorship,
}

/// A descriptor, with what shows that its relay made it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Authorship {
    /// As it was uploaded.
    Signed(Bytes),
    /// The certificate from which it was renewed.
    Certified(Box<Certificate>),
}

/// Which page of a peer's dates is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChoicesWanted {
    /// The same for every page.
    pub question: Question,
    /// What the page before gave as [`next`](ChoicePage::next).
    pub after: Option<(Fingerprint, u32, Digest)>,
    /// Whether a peer that lacks dates itself is to stay silent.
    pub needs_all: bool,
}

/// A page of an authority's dates.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChoicePage {
    /// What it answers.
    pub wanted: ChoicesWanted,
    /// Uploads, each after the time by which it was signed, and the greatest height of its batches. That time is before
    /// its own date if its relay's clock was fast.
    pub choices: Vec<(Timestamp, Height, Bytes)>,
    /// Where the next page begins, unless this is the last.
    pub next: Option<(Fingerprint, u32, Digest)>,
    /// Otherwise the sender still awaits dates itself.
    pub is_whole: bool,
}
