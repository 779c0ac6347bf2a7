//! The servers that a client knows from its network file and its document together.

use crate::{Body, FallbackKeys, FallbackUrl, Fallbacks, MirrorUrl, Network};

impl Network {
    /// The URLs of its fallback caches and of those that this list adds, with their keys. Where both have one, the
    /// list's keys come first.
    pub fn fallbacks_with<E>(&self, list: Option<&Body<E>>) -> Vec<(String, FallbackKeys)> {
        let mut listed = Fallbacks::from_iter(self.reachable(list).filter(|it| !it.0.is_mirror()));
        let with_keys = |url: &String| {
            let newer = FallbackUrl::respelled(url)
                .ok()
                .and_then(|it| listed.remove(&it));
            let newer = newer.unwrap_or_default();
            let keys = FallbackKeys {
                sealing: newer.sealing.or(self.sealing_key(url)),
                identity: newer.identity.or(self.fallback_identity(url)),
            };
            (url.clone(), keys)
        };
        let mut all = Vec::from_iter(self.fallbacks().iter().map(with_keys));
        all.extend(listed.into_iter().map(|(url, keys)| (url.0, keys)));
        all
    }

    /// Its mirrors and those that this list adds, each once.
    pub fn mirrors_with<E>(&self, list: Option<&Body<E>>) -> Vec<MirrorUrl> {
        let listed = self.reachable(list).filter(|it| it.0.is_mirror());
        let added = listed.filter_map(|(url, _)| url.0.parse().ok());
        let added = added.filter(|it| !self.mirrors().contains(it));
        self.mirrors().iter().cloned().chain(added).collect()
    }

    /// No list may send clients to their own local networks.
    fn reachable<E>(
        &self,
        list: Option<&Body<E>>,
    ) -> impl Iterator<Item = (FallbackUrl, FallbackKeys)> {
        let listed = list.into_iter().flat_map(|it| &it.fallbacks);
        (listed.filter_map(|(url, keys)| Some((FallbackUrl::respelled(&url.0).ok()?, *keys))))
            .filter(|(url, _)| self.check_reachable(&url.0).is_ok())
    }
}
