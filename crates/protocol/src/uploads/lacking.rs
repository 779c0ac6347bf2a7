//! Uploads that one peer has named, in the order of their certificates, and which to ask it for now.

use std::collections::VecDeque;

/// The most that are asked for at once. Each tick goes through them all.
const MAX_ASKED: usize = 256;

/// A certificate's acceptances and header are twenty times as long as a descriptor, and come again with
/// each request that touches it. So neighbours are asked for together.
pub(crate) struct Lacking<T> {
    asked: Vec<T>,
    later: VecDeque<T>,
}

impl<T> Default for Lacking<T> {
    fn default() -> Self {
        Self {
            asked: Vec::new(),
            later: VecDeque::new(),
        }
    }
}

impl<T> Lacking<T> {
    pub fn extend(&mut self, more: impl IntoIterator<Item = T>) {
        self.later.extend(more);
    }

    pub fn len(&self) -> usize {
        self.asked.len() + self.later.len()
    }

    /// Drops the first that are no longer needed, and returns those to ask for.
    pub fn next(&mut self, mut is_needed: impl FnMut(&T) -> bool) -> &[T] {
        self.asked.retain(&mut is_needed);
        // If each answer drew a request for as many more, certificates would come in ever more pieces.
        if self.asked.len() <= MAX_ASKED / 2 {
            let room = MAX_ASKED - self.asked.len();
            let later = std::iter::from_fn(|| self.later.pop_front());
            self.asked.extend(later.filter(is_needed).take(room));
        }
        &self.asked
    }
}
