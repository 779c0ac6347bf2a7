//! Building clients' updates to a document that has left memory.

use std::sync::{Arc, OnceLock};

use lanternway_codec::{encode_map, encode_with_lean};
use lanternway_format::parts::Map;
use lanternway_format::{
    Digest, Form as Asked, LeanBody, Period, UnverifiedDocument, UnverifiedLean,
};

/// A document that has left memory, in the forms that replies to it are built from.
pub(super) struct OldTarget {
    pub document: UnverifiedDocument,
    pub lean: Arc<LeanBody>,
    pub map: OnceLock<Option<UnverifiedLean>>,
}

impl OldTarget {
    pub(super) fn period(&self) -> Period {
        self.document.period()
    }

    pub(super) fn proves_keys(&self) -> bool {
        self.lean.proves_keys()
    }

    /// `None` if its map is asked for, and it has none.
    pub(super) fn delta_from(
        &self,
        base: Option<(&LeanBody, Digest)>,
        asked: Asked,
    ) -> Option<Vec<u8>> {
        if asked == Asked::List {
            return Some(encode_with_lean(base, &self.lean, &self.document));
        }
        let map = (self.map.get_or_init(|| self.document.to_lean().to_map())).as_ref()?;
        let base = base.map(|(list, digest)| (Map::of(list), digest));
        Some(encode_map(base.as_ref().map(|it| (&it.0, it.1)), map))
    }
}
