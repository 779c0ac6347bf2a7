//! Two requests are one short of pulling anyone along, so the first honest timeout completes them.

use lanternway_protocol::{Topic, View};
use rand::Rng as _;

use crate::{
    behaviour::Behaviour,
    cabal::{Cabal, Letter},
};

pub(super) struct ViewRush;

impl Behaviour for ViewRush {
    fn beat(&mut self, cabal: &mut Cabal) -> Vec<Letter> {
        let mut requests = Vec::new();
        for view in [1, 2, cabal.agreed("view").random_range(3..20), u64::MAX] {
            let subject = cabal.random_digest();
            let lock = cabal.claim(Topic::Prepare(View(view - 1)), subject);
            let prepared = cabal
                .rng
                .random_ratio(1, 3)
                .then(|| cabal.counterfeit_quorum(lock));
            requests.extend(cabal.request_view(lock, View(view), prepared));
        }
        cabal.to_victims(requests)
    }
}
