//! Questions without a key agreement, which would be most of a simulation's work.
//!
//! Such a question has the usual length. Its ask is in plain text, its first bytes are also the
//! secret of the reply, and the start of the server's key stands in the place of the tag.

use lanternway_format::PublicKey;

use super::{ASK_BYTES, Agreement, KEY_BYTES, SealingKey, TAG_BYTES};

impl Agreement {
    /// Hides nothing, and lets anyone forge the reply. `id` must differ for each question.
    pub fn dangerously_unsealed(server: &PublicKey, id: [u8; KEY_BYTES]) -> Self {
        let server = server.0;
        Self(Box::new(move |ask| {
            let question = [&id[..], ask, &server[..TAG_BYTES]].concat();
            (question.try_into().expect("the lengths are fixed"), id)
        }))
    }
}

impl SealingKey {
    /// The same key, which opens only questions from [`Agreement::dangerously_unsealed`].
    #[must_use]
    pub fn dangerously_unsealed(self) -> Self {
        let public = self.public;
        Self {
            open: Box::new(move |question| {
                let (id, rest) = question.split_first_chunk::<KEY_BYTES>()?;
                let (ask, tag) = rest.split_first_chunk::<ASK_BYTES>()?;
                public.0.starts_with(tag).then_some((*ask, *id))
            }),
            ..self
        }
    }

    /// The same key, which calls `count` wherever a real one would make a key agreement.
    #[must_use]
    pub fn counted_by(self, count: impl Fn() + Send + Sync + 'static) -> Self {
        let open = self.open;
        Self {
            open: Box::new(move |question| {
                count();
                open(question)
            }),
            ..self
        }
    }
}
