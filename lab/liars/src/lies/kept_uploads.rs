//! The liars keep every signed descriptor that they see, and have any of them certified at any later time, as a new
//! upload or as a late one. They also lose half of the uploads that come to them, so that they hold descriptors which
//! nobody else has seen.

use lanternway_format::{Digest, PublicKey};
use lanternway_protocol::{
    Input, Message,
    message::{Batch, Renewal},
};
use rand::{Rng as _, seq::IndexedRandom as _};

use super::misdated_batches::{deliver, note_acceptance};
use crate::{
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
    withheld::Withheld,
};

/// Half of its picks are among so many of the newest, which are the likeliest to outrank an acknowledged one.
const NEWEST: usize = 6;

pub(super) struct KeptUploads;

impl Behaviour for KeptUploads {
    fn beat(&mut self, cabal: &mut Cabal) -> Vec<Letter> {
        let among = if cabal.rng.random() {
            NEWEST
        } else {
            usize::MAX
        };
        let kept = &cabal.descriptors[cabal.descriptors.len().saturating_sub(among)..];
        let picked = kept.choose(&mut cabal.rng).cloned();
        let picked = picked.filter(|_| cabal.rng.random_ratio(1, 4));
        let Some(batch) = picked.and_then(|it| cabal.batch(&[it])) else {
            return Vec::new();
        };
        let mut withheld = Withheld::new(batch.clone(), cabal.victims(), cabal.period);
        withheld.accept_by_liars(cabal);
        withheld.keep(cabal);
        let renewal = renewal(cabal, &batch)
            .map(Box::new)
            .filter(|_| cabal.rng.random());
        cabal.to_victims([renewal.map_or(Message::Admit(batch), Message::Renew)])
    }

    fn hear(&mut self, cabal: &mut Cabal, _: PublicKey, message: &Message) -> Vec<Letter> {
        // A refusal would take a place among the six.
        if matches!(message, Message::Accept { acceptance, .. } if acceptance.mask != 0) {
            note_acceptance(cabal, message);
        }
        deliver(cabal, |_, _| true)
    }

    fn ignores(&self, input: &Input) -> bool {
        matches!(input, Input::Upload { bytes, .. } if Digest::of(bytes).0[0].is_multiple_of(2))
    }
}

/// Passes a batch of one descriptor off as late, if that has ever had a certificate.
fn renewal(cabal: &Cabal, batch: &Batch) -> Option<Renewal> {
    let header = batch.header.clone();
    let old = cabal.certificates.values().find_map(|it| {
        let mut named = it.batch.header.descriptors.iter();
        let place = named.position(|it| *it == header.descriptors[0])?;
        let mut old = it.clone();
        old.batch.descriptors[place].clone_from(&batch.descriptors[0]);
        Some(old)
    })?;
    let held_since = old.batch.header.period;
    let statement = Renewal::statement(cabal.network(), &header, &old, held_since);
    Some(Renewal {
        word: cabal.signer.endorse(header.origin, &statement),
        header,
        old,
        held_since,
    })
}
