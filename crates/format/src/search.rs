//! Finding an id in a long sorted list, where each entry that is looked at is a miss in the processor's cache.

use std::cmp::Ordering;

use crate::Fingerprint;

/// Random ids are found in about four guesses. Chosen ones can spoil every guess, so the rest is halved.
const MAX_GUESSES: usize = 6;

/// Ids are spread evenly, so the ids at the ends of a stretch show about where another lies.
pub(crate) fn position<T>(
    sorted: &[T],
    id: Fingerprint,
    id_of: impl Fn(&T) -> Fingerprint,
) -> Option<usize> {
    let value = |Fingerprint([a, b, c, d, ..])| u64::from(u32::from_be_bytes([a, b, c, d]));
    let (mut places, mut least, mut most) = (0..sorted.len(), 0, u64::from(u32::MAX));
    for _ in 0..MAX_GUESSES {
        if places.is_empty() {
            return None;
        }
        let offset = (value(id) - least) * places.len() as u64 / (most - least + 1);
        let guess = places.start + offset as usize;
        let found = id_of(&sorted[guess]);
        match found.cmp(&id) {
            Ordering::Equal => return Some(guess),
            Ordering::Less => (places.start, least) = (guess + 1, value(found)),
            Ordering::Greater => (places.end, most) = (guess, value(found)),
        }
    }
    Some(places.start + sorted[places].binary_search_by_key(&id, id_of).ok()?)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::{Digest, PublicKey};

    /// Lists every other id, and seeks all. Returns the mean and the most of the entries looked at.
    fn looks(ids: impl Iterator<Item = Fingerprint>) -> (usize, usize) {
        let mut all = Vec::from_iter(ids);
        all.sort();
        let listed = Vec::from_iter(all.iter().copied().step_by(2));
        let counts = all.iter().enumerate().map(|(index, id)| {
            let count = Cell::new(0);
            let id_of = |it: &Fingerprint| {
                count.set(count.get() + 1);
                *it
            };
            assert_eq!(
                position(&listed, *id, id_of),
                (index % 2 == 0).then_some(index / 2)
            );
            count.get()
        });
        let (sum, most) = counts.fold((0, 0), |(sum, most), it| (sum + it, it.max(most)));
        (sum / all.len(), most)
    }

    #[test]
    fn random_ids_take_a_few_looks_and_crowded_ones_six_more_than_halving() {
        let random = |number: u32| PublicKey(Digest::of_value(&number).0).id();
        assert!(looks((0..1 << 15).map(random)).0 < 5);
        for (first, step) in [(0, 1), (u128::MAX - (1 << 15) + 1, 1), (1 << 127, 1 << 96)] {
            let crowded = |number: u128| Fingerprint((first + number * step).to_be_bytes());
            assert!(looks((0..1 << 15).map(crowded)).1 <= 15 + MAX_GUESSES);
        }
        assert_eq!(position(&[], random(0), |it| *it), None);
    }
}
