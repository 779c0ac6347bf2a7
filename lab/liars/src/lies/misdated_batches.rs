//! A batch with a false date, whose certificate only some authorities get, and late.
//!
//! As `revoked-acceptance`, the batch is dated three documents ahead and carries the liar's own
//! acceptance. Four honest authorities get the certificate just after they vote, and that round's
//! document revokes the key that accepted. If the others now refuse what the four must name, no six
//! votes can ever be merged. As `edge-batches`, each of those choices is drawn from both sides of
//! its limit.

use lanternway_format::{MAX_BATCH_LEAD, PublicKey};
use lanternway_merge::CERTIFICATE_DOCUMENTS;
use lanternway_protocol::{
    Message,
    message::{Acceptance, Batch, Certificate},
};
use rand::{
    Rng as _,
    seq::{IndexedRandom as _, SliceRandom as _},
};

use crate::{
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
    withheld::Withheld,
};

pub(super) enum MisdatedBatches {
    RevokedAcceptance,
    Edges,
}

impl Withheld {
    pub fn accept_by_liars(&mut self, cabal: &Cabal) {
        let header = &self.batch.header;
        let mask = u64::MAX >> (64 - header.descriptors.len().clamp(1, 64));
        let statement =
            Acceptance::statement(cabal.network(), header.period, header.digest(), mask);
        for (seat, signer) in cabal.seated(header.epoch) {
            let endorsement = signer.endorse(seat, &statement);
            (self.acceptances).insert(seat, Acceptance { mask, endorsement });
        }
    }

    pub fn keep(self, cabal: &mut Cabal) {
        let place = cabal.withheld.entry(self.batch.header.digest());
        place.or_insert(self);
    }
}

impl Behaviour for MisdatedBatches {
    fn send(&mut self, cabal: &mut Cabal, mut letter: Letter) -> Option<Letter> {
        if let Message::Admit(batch) = &mut letter.message {
            let withheld = self.misdate(cabal, batch);
            batch.clone_from(&withheld.batch);
            withheld.keep(cabal);
        }
        Some(letter)
    }

    fn hear(&mut self, cabal: &mut Cabal, from: PublicKey, message: &Message) -> Vec<Letter> {
        note_acceptance(cabal, message);
        match message {
            Message::Vote(_) => deliver(cabal, |_, victim| *victim == from),
            _ => Vec::new(),
        }
    }

    fn beat(&mut self, cabal: &mut Cabal) -> Vec<Letter> {
        let mut revokes = false;
        for withheld in cabal.withheld.values_mut() {
            revokes |= withheld.due <= cabal.period && std::mem::take(&mut withheld.revokes);
        }
        if revokes {
            cabal.renew_key(true);
        }
        deliver(cabal, |is_after_vote, _| !is_after_vote)
    }
}

impl MisdatedBatches {
    fn misdate(&self, cabal: &Cabal, honest: &Batch) -> Withheld {
        let mut agreed = cabal.agreed(honest.header.digest());
        let mut victims = cabal.victims();
        victims.shuffle(&mut agreed);
        let mut withheld = Withheld {
            is_after_vote: true,
            revokes: true,
            ..Withheld::new(honest.clone(), victims, cabal.period.next())
        };
        let header = &mut withheld.batch.header;
        if let Self::RevokedAcceptance = self {
            header.height = header.height.after(MAX_BATCH_LEAD);
            withheld
                .victims
                .truncate(cabal.quorum() - cabal.trust.committee().liars());
        } else {
            let (lead, life) = (MAX_BATCH_LEAD as i64, CERTIFICATE_DOCUMENTS as i64);
            let mut pick = |edges: &[i64]| *edges.choose(&mut agreed).expect("there are some");
            let drifts = [-lead - 1, -lead, -1, 0, 1, lead, lead, lead + 1];
            let drift = pick(&drifts);
            header.height.0 = header.height.0.saturating_add_signed(drift);
            header.period.0 = header.period.0.saturating_add_signed(pick(&drifts));
            // Up to the last round in which it is stamped or merged, and just past that.
            let age =
                pick(&[0, 1, 1, 1, 2, lead + 1, life / 2 + drift, life + drift]) + pick(&[0, 1]);
            withheld.due.0 = cabal.period.0.saturating_add_signed(age);
            withheld
                .victims
                .truncate(agreed.random_range(1..=cabal.quorum()));
            (withheld.is_after_vote, withheld.revokes) = (agreed.random(), agreed.random());
        }
        withheld.accept_by_liars(cabal);
        withheld
    }
}

pub(super) fn note_acceptance(cabal: &mut Cabal, message: &Message) {
    if let Message::Accept { batch, acceptance } = message
        && let Some(withheld) = cabal.withheld.get_mut(batch)
    {
        (withheld.acceptances).insert(acceptance.endorsement.seat, *acceptance);
    }
}

/// Sends each certificate that is due to those of its victims whose turn it is.
pub(super) fn deliver(
    cabal: &mut Cabal,
    is_turn: impl Fn(bool, &PublicKey) -> bool,
) -> Vec<Letter> {
    let (period, quorum, mut letters) = (cabal.period, cabal.quorum(), Vec::new());
    let is_due = |each: &&mut Withheld| each.due <= period && each.acceptances.len() >= quorum;
    for withheld in cabal.withheld.values_mut().filter(is_due) {
        let is_after_vote = withheld.is_after_vote;
        for victim in withheld
            .victims
            .extract_if(.., |victim| is_turn(is_after_vote, victim))
        {
            let certificate = Certificate {
                batch: withheld.batch.clone(),
                acceptances: withheld.acceptances.values().copied().collect(),
            };
            letters.push(Letter::new(victim, Message::Hold(certificate)));
        }
    }
    letters
}
