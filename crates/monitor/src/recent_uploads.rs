//! What has lately come of uploads here, for a relay that no list explains yet.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};

use bytes::Bytes;
use lanternway_format::{Body, Entry, Fingerprint, Network, Profile, SignedDescriptor, Timestamp};
use serde::{Deserialize, Serialize};

use crate::search;

const MAX_REFUSED: usize = 512;
/// More than a period brings, but for a network's first.
const MAX_ACKNOWLEDGED: usize = 4096;

/// An upload that a relay really signed, and why it got no receipt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefusedUpload {
    /// When.
    pub at: Timestamp,
    /// The descriptor's revision.
    pub revision: u32,
    /// What the relay was told.
    pub cause: String,
}

/// An upload that has a receipt, and that the newest list doesn't show yet.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct AcknowledgedUpload {
    /// When.
    pub at: Timestamp,
    /// The descriptor's revision.
    pub revision: u32,
}

/// What is left to say of one relay's uploads.
#[derive(Default)]
pub struct News {
    pub acknowledged: Option<AcknowledgedUpload>,
    pub refused: Option<RefusedUpload>,
}

/// The latest first. A refused one's signature is checked when it is asked for, so that a flood of forged
/// uploads costs no more than it did, and can't speak for a relay.
#[derive(Default)]
pub struct RecentUploads(Mutex<Latest>);

#[derive(Default)]
struct Latest {
    refused: VecDeque<(SignedDescriptor, RefusedUpload)>,
    acknowledged: VecDeque<(Fingerprint, AcknowledgedUpload)>,
}

impl RecentUploads {
    /// Notes a refusal for this cause, or else a receipt.
    pub fn add(&self, upload: &[u8], refusal: Option<&[u8]>, at: Timestamp) {
        // A copy, since the request's buffer is much larger.
        let Ok(descriptor) = SignedDescriptor::parse(Bytes::copy_from_slice(upload)) else {
            return;
        };
        let (revision, mut latest) = (descriptor.profile().revision, self.latest());
        let Some(cause) = refusal else {
            let id = descriptor.profile().identity.id();
            latest.acknowledged.truncate(MAX_ACKNOWLEDGED - 1);
            return (latest.acknowledged).push_front((id, AcknowledgedUpload { at, revision }));
        };
        let cause = String::from_utf8_lossy(cause).trim_end().into();
        latest.refused.truncate(MAX_REFUSED - 1);
        (latest.refused).push_front((
            descriptor,
            RefusedUpload {
                at,
                revision,
                cause,
            },
        ));
    }

    /// Leaves out what the `list` has overtaken.
    pub fn of(&self, network: &Network, list: Option<&Body>, id: Fingerprint) -> News {
        let (claimed, acknowledged) = {
            let latest = self.latest();
            let refused = latest.refused.iter();
            let claimed = refused.filter(|(upload, _)| upload.profile().identity.id() == id);
            let acknowledged = latest.acknowledged.iter().find(|it| it.0 == id);
            (
                Vec::from_iter(claimed.cloned()),
                acknowledged.map(|it| it.1),
            )
        };
        let listed = list.and_then(|list| {
            let entry = list.find(id).map(|it| it.profile.revision);
            let left = || list.left().flat_map(|it| it.entries);
            entry.or_else(|| left().filter(|it| it.0 == id).map(|it| it.1).max())
        });
        let refused = (claimed.into_iter()).find(|(upload, _)| upload.verify(network).is_ok());
        // A refusal of what is too low still tells why that upload failed.
        let is_overtaken = |it: &RefusedUpload| {
            let is_retried =
                |then: AcknowledgedUpload| then.at >= it.at && then.revision >= it.revision;
            listed == Some(it.revision) || acknowledged.is_some_and(is_retried)
        };
        let is_retired = list.is_some_and(|it| it.retired.contains_key(&id));
        News {
            acknowledged: acknowledged.filter(|it| Some(it.revision) > listed && !is_retired),
            refused: refused.map(|it| it.1).filter(|it| !is_overtaken(it)),
        }
    }

    /// Up to `most` relays whose refused uploads match a search.
    pub fn search(&self, network: &Network, query: &str, most: usize) -> Vec<Profile> {
        let uploads = Vec::from_iter(self.latest().refused.iter().map(|it| it.0.clone()));
        let mut found = Vec::<Profile>::new();
        for upload in uploads {
            let profile = upload.profile();
            let alone = Body {
                entries: [Entry::new(profile.clone())].into_iter().collect(),
                ..Body::default()
            };
            let is_new =
                found.len() < most && found.iter().all(|it| it.identity != profile.identity);
            if is_new && !search(&alone, query).is_empty() && upload.verify(network).is_ok() {
                found.push(profile.clone());
            }
        }
        found
    }

    fn latest(&self) -> MutexGuard<'_, Latest> {
        self.0.lock().expect("no holder panics")
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lanternway_format::{Period, testing};

    use super::*;

    const NOW: Timestamp = Timestamp(1_800_000_000_000);

    #[test]
    fn a_receipt_replaces_a_refusal_until_a_list_shows_it() {
        let net = testing::TestNetwork::new(NOW, Duration::from_secs(60));
        let upload = testing::descriptor(0, NOW).sign(&net.network, &testing::key("relay", 0));
        let (recent, entry) = (
            RecentUploads::default(),
            Entry::new(upload.profile().clone()),
        );
        let news = |list| {
            let news = recent.of(&net.network, list, entry.id());
            (news.refused.is_some(), news.acknowledged.is_some())
        };
        let list = net.body(Period(1), None, vec![entry.clone()]);
        recent.add(upload.bytes(), Some(b"closed"), NOW);
        assert_eq!(
            [None, Some(&list)].map(news),
            [(true, false), (false, false)]
        );
        recent.add(upload.bytes(), None, NOW);
        assert_eq!(
            [None, Some(&list)].map(news),
            [(false, true), (false, false)]
        );
    }

    #[test]
    fn a_refused_relay_is_found_once_by_its_nickname_or_address_and_a_forgery_is_not() {
        let net = testing::TestNetwork::new(NOW, Duration::from_secs(60));
        let (recent, own) = (
            RecentUploads::default(),
            testing::descriptor(0, NOW).profile,
        );
        for (relay, signer) in [(0, 0), (0, 0), (1, 0)] {
            let upload =
                testing::descriptor(relay, NOW).sign(&net.network, &testing::key("relay", signer));
            recent.add(upload.bytes(), Some(b"closed"), NOW);
        }
        for query in ["relay".into(), own.address().unwrap().to_string()] {
            assert_eq!(
                recent.search(&net.network, &query, 20),
                std::slice::from_ref(&own)
            );
        }
        assert_eq!(recent.search(&net.network, "another", 20), []);
    }
}
