//! Uploads that one peer has named, in the order of their certificates, and which to ask it for now.

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
};

/// The smallest part that a peer is asked for, where several share the work.
const LEAST_PART: usize = 32;

/// A certificate's acceptances and header are twenty times as long as a descriptor, and come again with
/// each request that touches it. So neighbours are asked for together, and `MAX_ASKED` at once. Each tick goes
/// through all of those.
pub(crate) struct Lacking<T, const MAX_ASKED: usize = 256> {
    asked: Vec<T>,
    later: VecDeque<T>,
}

impl<T, const MAX_ASKED: usize> Default for Lacking<T, MAX_ASKED> {
    fn default() -> Self {
        Self {
            asked: Vec::new(),
            later: VecDeque::new(),
        }
    }
}

impl<T, const MAX_ASKED: usize> Lacking<T, MAX_ASKED> {
    pub fn extend(&mut self, more: impl IntoIterator<Item = T>) {
        self.later.extend(more);
    }

    pub fn len(&self) -> usize {
        self.asked.len() + self.later.len()
    }

    /// Puts these in the place of all. Those that have been asked for stay so, or their answers would be lost.
    pub fn replace(&mut self, all: Vec<T>)
    where
        T: Ord,
    {
        let mut asked = BTreeSet::from_iter(mem::take(&mut self.asked));
        let (kept, later): (Vec<_>, _) = all.into_iter().partition(|it| asked.remove(it));
        (self.asked, self.later) = (kept, later.into());
    }

    /// As [`Self::next`], where so many peers name much the same, and each is asked for its part.
    ///
    /// Those that another has taken come last, and only once this peer has given the rest of its part. So
    /// copies don't crowd a slow link, and a liar holds up no more than the part that it has taken.
    pub fn next_part(
        &mut self,
        peers: usize,
        mut is_needed: impl FnMut(&T) -> bool,
        is_taken: impl Fn(&T) -> bool,
    ) -> &[T] {
        self.asked.retain(&mut is_needed);
        let part = (self.len().div_ceil(peers.max(1))).clamp(LEAST_PART, MAX_ASKED);
        if self.asked.len() > part / 2 {
            return &self.asked;
        }
        let mut taken = Vec::new();
        while self.asked.len() < part
            && let Some(next) = self.later.pop_front()
        {
            match is_needed(&next) {
                true if is_taken(&next) => taken.push(next),
                true => self.asked.push(next),
                false => {}
            }
        }
        if self.asked.is_empty() {
            self.asked.extend(taken.drain(..part.min(taken.len())));
        }
        self.later.extend(taken);
        &self.asked
    }

    /// Drops the first that are no longer needed, and returns those to ask for.
    pub fn next(&mut self, is_needed: impl FnMut(&T) -> bool) -> &[T] {
        self.next_if(true, is_needed)
    }

    /// The same, but it takes up further ones only if it may.
    pub fn next_if(&mut self, may_add: bool, mut is_needed: impl FnMut(&T) -> bool) -> &[T] {
        self.asked.retain(&mut is_needed);
        // If each answer drew a request for as many more, certificates would come in ever more pieces.
        if may_add && self.asked.len() <= MAX_ASKED / 2 {
            let room = MAX_ASKED - self.asked.len();
            let later = std::iter::from_fn(|| self.later.pop_front());
            self.asked.extend(later.filter(is_needed).take(room));
            if self.later.is_empty() {
                self.later.shrink_to_fit();
            }
        }
        &self.asked
    }
}
