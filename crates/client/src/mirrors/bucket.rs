//! What mirrors have been told of the client's base.

use lanternway_codec::mirror;
use lanternway_format::{DocumentId, Period};

use crate::{Client, known_mirrors::Bucket};

impl Client {
    /// It is stored before any mirror hears of it.
    pub(super) async fn floor_of(&self, base: DocumentId, wanted: Period) -> Option<Period> {
        if let Some(bucket) = self.held().mirrors.bucket.filter(|it| it.base == base) {
            return bucket.floor;
        }
        let floor = mirror::floor(base.period, wanted);
        // A client that keeps up has nothing to hide, and a new one nothing to keep.
        if floor.is_some() && base.period.next() < wanted {
            self.held().mirrors.bucket = Some(Bucket { base, floor });
            // The save at the end of the download reports any failure.
            let _ = self.save().await;
        }
        floor
    }
}
