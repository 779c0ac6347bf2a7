//! Uploads that one peer has named, in the order of their certificates, and which to ask it for now.

use std::collections::VecDeque;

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
        }
        &self.asked
    }
}
