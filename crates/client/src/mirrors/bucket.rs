//! What mirrors have been told of the client's base.

use lanternway_codec::mirror;
use lanternway_format::{DocumentId, LeanDocument, Period};

use crate::{
    Client,
    known_mirrors::{Bucket, History},
};

impl Client {
    /// It is stored before any mirror hears of it.
    pub(super) async fn floor_of(&self, base: DocumentId, wanted: Period) -> Option<Period> {
        if let Some(bucket) = self.held().mirrors.bucket_of(base) {
            bucket.history.first_wanted.get_or_insert(wanted);
            return bucket.floor;
        }
        let floor = mirror::floor(base.period, wanted);
        // A client that keeps up has nothing to hide.
        if base.period.next() < wanted {
            let history = History {
                first_wanted: Some(wanted),
                is_disputed: false,
            };
            self.held().mirrors.bucket = Some(Bucket {
                base,
                floor,
                history,
            });
            // The save at the end of the download reports any failure.
            let _ = self.save().await;
        }
        floor
    }

    /// Whether nobody in the bucket of this `base` can have held the list of this period.
    pub(super) fn is_new_to_bucket(&self, base: DocumentId, period: Period) -> bool {
        let bucket = self.held().mirrors.bucket_of(base).copied();
        let first = bucket.and_then(|it| it.history.first_wanted);
        first.is_some_and(|first| period > mirror::ceiling(base.period, first))
    }

    /// Whether the only source has just given this list to the whole bucket. Naming it then tells that source nothing.
    pub(crate) fn is_stale_news(&self, list: &LeanDocument) -> bool {
        let present = self.schedule().period_at(self.now());
        self.held().mirrors.stale_news == Some((list.id(), present))
    }

    /// Whether a `stale` list from mirrors may take the place of the `base`. A mirror that always lags would otherwise
    /// send ever longer deltas, and then only snapshots.
    ///
    /// The list must be new to the whole bucket, or the mirror would see which of its deltas the client had needed. And
    /// it must be agreed, unless it is the very one that the client's own clock first asked for.
    pub(super) fn may_move_base(
        &self,
        base: Option<DocumentId>,
        stale: Option<Period>,
        is_agreed: bool,
    ) -> bool {
        let Some(base) = base else { return is_agreed };
        let first = (self.held().mirrors.bucket_of(base)).and_then(|it| it.history.first_wanted);
        first.is_some() && (stale == first || stale > first && is_agreed)
    }
}
