//! Late uploads that were stamped without their relays' signatures, which release 0.5.1 doesn't send with a certificate.
//!
//! Once their accepting keys no longer count, only their holders can prove them. Each gives its *word* with a renewal, and
//! one of three is honest. That release marked what its holder may have been deceived about as *hearsay*. We can't tell, so we
//! give our word only for the rest of what it left us, and take a word only once none can come from that release.
//!
//! We also give it for what we have stamped or recovered ourselves while its keys proved it. We may have been cut off from
//! their revocations then, so that waits for a list from that period.

use std::collections::{BTreeMap, BTreeSet};

use lanternway_format::{BatchHeader, Digest, Period, Revoked, Seat, SignedDescriptor, Standing};

use super::drops::WATCH;
use crate::{
    Certified, Stored,
    context::Context,
    effects::Effects,
    message::{Certificate, Renewal},
    offence::{Offence, require},
    records::{self, RESERVE, Record, Reserved, STAMPED, StartError},
};

/// The uploads that we give our word for.
const OWN: Record = Record::on_disk("words");
/// A certificate of uploads that we may give it for, after the period in which it came.
const UNSIGNED: Record = Record::on_disk("unsigned-");
const HEARSAY: Record = Record::on_disk("hearsay-");

/// Those, and the records that dated them.
const FORMER: [Record; 3] = [
    HEARSAY,
    Record::on_disk("settled-"),
    Record::on_disk("history"),
];

/// What a renewal without a word has for the period since which it was held. Release 0.5.1 then counts the request only
/// where the old certificate's keys are unrevoked today.
const NO_WORD: Period = Period(u64::MAX);

#[derive(Default)]
pub(crate) struct Words {
    own: BTreeSet<Digest>,
    unsigned: BTreeMap<Record, (Period, Certificate)>,
    /// The uploads noted since the newest document. A liar could otherwise have each subset of a certificate stored.
    noted: BTreeSet<Digest>,
    /// Who has spoken for each upload since the newest document. Origins' quotas bound it.
    heard: BTreeMap<Digest, BTreeSet<Seat>>,
}

impl Words {
    /// Must precede [`Drops::restore`](super::drops::Drops::restore), which removes the sign of that release's data.
    pub fn restore(
        cx: &Context,
        effects: &mut Effects,
        stored: &Stored,
    ) -> Result<Self, StartError> {
        let own = match records::read(stored, OWN)? {
            None if stored.contains_key(&WATCH.into_name()) => {
                let own = left_by_that_release(cx, stored)?;
                effects.store(OWN, &own);
                own
            }
            known => known.unwrap_or_default(),
        };
        for kind in FORMER {
            records::all_of(stored, kind).for_each(|(record, _)| effects.forget(record));
        }
        Ok(Self {
            own,
            unsigned: records::read_all(stored, UNSIGNED)?.into_iter().collect(),
            noted: BTreeSet::new(),
            heard: BTreeMap::new(),
        })
    }

    /// Whether we give our word for this upload.
    pub fn has(&self, descriptor: &Digest) -> bool {
        self.own.contains(descriptor)
    }

    /// Notes those of a checked certificate's uploads that are to be stamped without a signature.
    pub fn note_unsigned(
        &mut self,
        cx: &Context,
        effects: &mut Effects,
        certified: &Certified,
        unsigned: impl Iterator<Item = Digest>,
    ) {
        let new = unsigned.filter(|it| !self.own.contains(it) && certified.proves(cx, *it));
        let new = BTreeSet::from_iter(new.filter(|it| self.noted.insert(*it)));
        if new.is_empty() {
            return;
        }
        let record = UNSIGNED.of(Digest::of_value(&new));
        self.unsigned.entry(record.clone()).or_insert_with(|| {
            let certificate = certified.certificate().clone().carrying(new);
            let noted = (cx.open_round(), certificate.seated_by(&certified.handovers));
            effects.store(record, &noted);
            noted
        });
    }

    /// Gives our word for what was noted by the newest list's period, unless its acceptors' keys have been given up.
    pub fn settle(&mut self, cx: &Context, effects: &mut Effects) {
        // A void period may be far ahead.
        let is_due = |it: Period| it <= cx.newest_period() || cx.network().is_void(it);
        let due = Vec::from_iter(self.unsigned.extract_if(.., |_, it| is_due(it.0)));
        let known = self.own.len();
        for (_, (_, certificate)) in &due {
            let certified = Certified::unchecked(certificate, cx.committee.quorum());
            for certified in certified.iter() {
                let all = certified.descriptors.iter().map(SignedDescriptor::digest);
                (self.own).extend(all.filter(|it| certified.proved_until_expiry(cx, *it)));
            }
        }
        if self.own.len() > known {
            effects.store(OWN, &self.own);
        }
        due.into_iter().for_each(|it| effects.forget(it.0));
    }

    /// Forgets our word for all that we no longer have, as `kept` names it.
    pub fn handle_document(&mut self, effects: &mut Effects, kept: impl Iterator<Item = Digest>) {
        self.heard.clear();
        self.noted.clear();
        if self.own.is_empty() {
            return;
        }
        let kept = BTreeSet::from_iter(kept.filter(|it| self.has(it)));
        if kept.len() < self.own.len() {
            self.own = kept;
            effects.store(OWN, &self.own);
        }
    }

    /// Our request to renew a certificate. `is_sure` says that we have each upload's signature, or give our word for it.
    pub fn renewal(cx: &Context, header: BatchHeader, old: Certificate, is_sure: bool) -> Renewal {
        let held_since = match is_sure && cx.all_send_signatures() {
            true => old.batch.header.period,
            false => NO_WORD,
        };
        let (signer, seat) = cx.signer(header.period).expect("it has a heading");
        let statement = Renewal::statement(cx.network(), &header, &old, held_since);
        Renewal {
            word: signer.endorse(seat, &statement),
            header,
            old,
            held_since,
        }
    }

    /// Checks a request's signature. Returns its origin, if it gives its word under a key that counts.
    pub fn giver(cx: &Context, renewal: &Renewal) -> Result<Option<Seat>, Offence> {
        let Renewal { header, word, .. } = renewal;
        require(word.seat == header.origin, Offence::OtherOrigin(word.seat))?;
        let statement = Renewal::statement(cx.network(), header, &renewal.old, renewal.held_since);
        (cx.trust).check(header.epoch, Revoked::Ignored, [(statement, word)])?;
        let counts = renewal.held_since != NO_WORD
            && cx.all_send_signatures()
            && cx.key_counts(&cx.identity_of(word.seat), &word.certificate);
        Ok(counts.then_some(word.seat))
    }

    /// Whether more seats than the liars now speak for an upload, by their words or by acceptances whose keys count.
    pub fn prove(
        &mut self,
        cx: &Context,
        old: &Certified,
        descriptor: &SignedDescriptor,
        giver: Option<Seat>,
    ) -> bool {
        // All retirements of a key say the same, and its holders may each have kept another.
        let subject = match descriptor.profile().standing {
            Standing::Retired => Digest::of_value(&descriptor.profile().identity),
            Standing::Active | Standing::Leaving => descriptor.digest(),
        };
        let speakers = self.heard.entry(subject).or_default();
        speakers.extend(old.speakers(cx, descriptor.digest()).chain(giver));
        speakers.len() > cx.committee.liars()
    }
}

/// The uploads that it had stamped or reserved, and that are neither listed nor hearsay.
fn left_by_that_release(cx: &Context, stored: &Stored) -> Result<BTreeSet<Digest>, StartError> {
    let unlisted = |certificate: Certificate| {
        let certified = Certified::unchecked(&certificate, cx.committee.quorum());
        let all = certified.into_iter().flat_map(|it| it.descriptors);
        all.filter(|it| {
            !cx.newest_body()
                .is_some_and(|body| body.supersedes(it.profile()))
        })
        .map(move |it| (it.digest(), certificate.batch.header.period))
    };
    let [stamped, hearsay] = [STAMPED, HEARSAY].map(|it| records::read_all(stored, it));
    let hearsay = BTreeSet::from_iter(hearsay?.into_iter().flat_map(|(_, it)| unlisted(it)));
    let reserved = records::read_all::<Reserved>(stored, RESERVE)?.into_iter();
    let all = (reserved.map(|(_, (.., it))| it)).chain(stamped?.into_iter().map(|(_, it)| it));
    let sure = all.flat_map(unlisted).filter(|it| !hearsay.contains(it));
    Ok(sure.map(|(digest, _)| digest).collect())
}
