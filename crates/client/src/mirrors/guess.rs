//! A server that the user named may be a mirror, since one at the root of a plain web server is written just like a
//! cache.
//!
//! The status that suggests this may be the path's, and a mirror is asked in plain text. So a guess shows the path no
//! more than a refusal of the sealed question can.

use lanternway_format::LeanDocument;
use lanternway_net::Endpoint;

use crate::{Client, Mirror};

impl Client {
    /// The mirrors to try in place of those servers that lack a cache's paths.
    pub(crate) fn guess_mirrors(&self, lacks_paths: impl Fn(&Endpoint) -> bool) -> Vec<Mirror> {
        let (held, mut guessed) = (&mut *self.held(), Vec::new());
        let is_usable =
            |it: &&LeanDocument| self.now() <= self.schedule().usable_until(it.period());
        for server in self.0.settings.only.iter().flatten() {
            if !lacks_paths(server) || self.seals_to(server, held.lists.newest().filter(is_usable))
            {
                continue;
            }
            // The key is from an expired list, and the cache may have made way for a mirror since.
            if self.seals_to(server, held.guide())
                && let Some(base) = held.base().map(|it| it.id())
            {
                held.mirrors.hide(base);
            }
            guessed.extend(format!("http://{server}").parse::<Mirror>());
        }
        guessed
    }

    /// Comes before any mirror is asked, since a list may have brought the key of a server that had none.
    pub(crate) fn forget_sealed_guesses(&self) {
        let held = &mut *self.held();
        let is_sealed = |it: &mut Mirror| self.seals_to(&(&*it).into(), held.lists.newest());
        for mirror in held.mirrors.guessed.extract_if(.., is_sealed) {
            held.mirrors.named.retain(|it| *it != mirror);
        }
    }

    fn seals_to(&self, server: &Endpoint, list: Option<&LeanDocument>) -> bool {
        self.0.settings.policy.sealed && self.caches(list).describe(server).key.is_some()
    }
}
