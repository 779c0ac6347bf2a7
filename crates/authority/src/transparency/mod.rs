//! `GET /v1/log/`: checkpoints and tiles of all final documents. No round and no client waits for any of it.

mod folder;
mod heads;
mod keeper;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    net::IpAddr,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use http::{HeaderValue, Response, StatusCode, header};
use lanternway_files::keyring::Keyring;
use lanternway_format::{DocumentId, Epoch, Height, Log, PublicKey, SecretKey, Trust};
use lanternway_log::{Bundle, Leaves, Origin};
use lanternway_net::{Backoff, Endpoint, Tcp, http::exchange, wire};
use lanternway_server::{Allowance, Archive, text_reply};
use rand::seq::SliceRandom as _;
use tokio::{
    sync::{mpsc, watch},
    time::timeout,
};

use crate::{Config, replies::binary_reply, state::State};
pub use folder::Folder as LogFolder;
use heads::SignedHeads;
use keeper::{Keeper, Sources};

const FIRST_RETRY: Duration = Duration::from_millis(500);
/// A full bundle takes 2 s at 100 kbit/s.
const BUNDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// The logs that an authority serves.
pub struct Logs {
    state: Arc<State>,
    /// `None` if it can't be read. A key that lasted for one run would be of no use to a witness.
    key: Option<SecretKey>,
    /// By the height at which each begins. There is one, unless the network was ordered back to merge version 4.
    published: watch::Sender<BTreeMap<Height, Published>>,
    allowance: Allowance,
}

const SHORTER: &str = "the log is shorter than a checkpoint that it signed, so it signs none. If the network has lost final lists, void their periods";

#[derive(Clone)]
struct Published {
    leaves: Arc<Leaves>,
    /// The origin under which their head is stored. Without one they may not be signed.
    origin: Option<Origin>,
}

impl Logs {
    /// Also returns the task that keeps them current, which blocks its thread for the disk.
    pub fn open(
        state: Arc<State>,
        archive: Archive,
    ) -> (Arc<Self>, impl Future<Output = ()> + Send) {
        let config = state.config.borrow().clone();
        let Config { keys, data_dir, .. } = &*config;
        let key = Keyring::new(keys).checkpoint_key().map_err(|error| {
            format!("{error}; no checkpoint is signed. Restore the file, or delete it to have a new one made, and restart")
        });
        let key = state.record().note("checkpoint key", key);
        (state.knowledge.checkpoint_key).send_replace(key.as_ref().map(SecretKey::public));
        let logs = Arc::new(Self {
            state,
            key,
            published: watch::Sender::default(),
            allowance: Allowance::default(),
        });
        let (data_dir, heads) = (data_dir.clone(), SignedHeads::in_folder(keys));
        (logs.clone(), async move {
            let keeper = Keeper::open(&data_dir, &logs.state.network);
            let identity = logs.state.signer.borrow().identity;
            let mut lost = heads.all(&logs.state.network, &identity);
            lost.retain(|first, head| !keeper.has(*first, *head));
            let (state, (found, recovered)) = (logs.state.clone(), mpsc::channel(1));
            let surroundings = Surroundings { state, archive };
            tokio::join!(
                logs.keep(keeper, heads, &surroundings, recovered),
                surroundings.recover_ended(lost, found)
            );
        })
    }

    /// `path` is what follows the prefix. It may start with the height at which the log begins.
    pub fn reply(&self, path: &str, asker: IpAddr) -> Response<Bytes> {
        if !self.allowance.admit(asker) {
            return text_reply(StatusCode::SERVICE_UNAVAILABLE, wire::BUSY);
        }
        let published = self.published.borrow().clone();
        let named =
            (path.split_once('/')).and_then(|(first, rest)| Some((first.parse().ok()?, rest)));
        let (log, path) = match named {
            Some((first, rest)) => (published.get(&Height(first)), rest),
            None => (published.values().next_back(), path),
        };
        let mut reply = match log {
            Some(log) if let Some(reply) = self.signed(log, path) => reply,
            Some(log) if let Some(tile) = log.leaves.tile(path) => binary_reply(tile),
            _ => text_reply(
                StatusCode::NOT_FOUND,
                "this authority has no such checkpoint or tile",
            ),
        };
        // A voiding can change even a full tile.
        (reply.headers_mut()).insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
        reply
    }

    fn signed(&self, log: &Published, path: &str) -> Option<Response<Bytes>> {
        let since = match path {
            wire::CHECKPOINT => None,
            _ => Some(path.strip_prefix(wire::SINCE_PREFIX)?.parse().ok()?),
        };
        let key = self.key.as_ref()?;
        // The key folder may have come back from a backup too.
        let Some(origin) = log
            .origin
            .as_ref()
            .filter(|_| self.state.record().caught_up)
        else {
            let cause = "this authority signs no checkpoint until its log has caught up with the last that it signed";
            return Some(text_reply(StatusCode::SERVICE_UNAVAILABLE, cause));
        };
        let proof = since.map_or(Some(String::new()), |size| log.leaves.proof_since(size))?;
        let text = [proof.into(), origin.sign(log.leaves.head(), key)].concat();
        Some(text_reply(StatusCode::OK, "").map(|_| text.into()))
    }

    /// Serves these logs, and signs those whose heads could be stored.
    fn publish(
        &self,
        logs: BTreeMap<Height, Arc<Leaves>>,
        heads: &SignedHeads,
    ) -> Result<(), String> {
        let (identity, mut outcome) = (self.state.signer.borrow().identity, Ok(()));
        // Before it has caught up, a short log is no news.
        let current = (logs.keys().next_back().copied()).filter(|_| self.state.record().caught_up);
        let published = logs.into_iter().map(|(first, leaves)| {
            let origin = Origin::new(&self.state.network, &identity, first);
            let advance = |key: &SecretKey| heads.advance(&origin, &leaves, key.public());
            let advanced = self.key.as_ref().map(advance);
            match &advanced {
                Some(Err(error)) => outcome = Err(error.to_string()),
                Some(Ok(None)) if Some(first) == current => outcome = Err(SHORTER.into()),
                _ => {}
            }
            let origin = advanced.and_then(Result::ok).flatten();
            (first, Published { leaves, origin })
        });
        self.published.send_replace(published.collect());
        outcome
    }

    async fn keep(
        &self,
        mut keeper: Keeper,
        heads: SignedHeads,
        surroundings: &Surroundings,
        mut recovered: mpsc::Receiver<Leaves>,
    ) {
        let archive = &surroundings.archive;
        let period = archive.schedule().length;
        let (mut newest, mut retry) = (archive.subscribe(), Backoff::new(FIRST_RETRY, period));
        loop {
            let mut outcome = Ok(());
            if let Some(document) = archive.newest() {
                let header = document.body().with_entries(Vec::new());
                drop(document);
                outcome = keeper.follow(&header, surroundings).await;
                outcome = outcome.and(self.publish(keeper.published(&header), &heads));
                outcome = outcome.and(keeper.save().map_err(|error| error.to_string()));
            }
            if self.state.record().note("log", outcome).is_some() {
                retry.reset();
                tokio::select! {
                    _outlives_us = newest.changed() => {}
                    Some(log) = recovered.recv() => keeper.restore(log),
                }
            } else {
                let _either = timeout(retry.pause(rand::random()), newest.changed()).await;
            }
        }
    }
}

struct Surroundings {
    state: Arc<State>,
    archive: Archive,
}

impl Surroundings {
    /// No list vouches for a log that has ended, but the authority's own last checkpoint does. The present log waits
    /// for none of this.
    async fn recover_ended(&self, mut lost: BTreeMap<Height, Log>, found: mpsc::Sender<Leaves>) {
        let mut retry = Backoff::new(FIRST_RETRY, self.archive.schedule().length);
        while !lost.is_empty() {
            for (first, head) in lost.clone() {
                let has_ended =
                    (self.archive.newest()).is_some_and(|it| keeper::has_ended(first, it.body()));
                if has_ended && let Some(log) = keeper::recover(first, head, self).await {
                    lost.remove(&first);
                    let _outlives_us = found.send(log).await;
                }
            }
            tokio::time::sleep(retry.pause(rand::random())).await;
        }
    }
}

impl Sources for Surroundings {
    fn parent_of(&self, child: DocumentId) -> Option<DocumentId> {
        let held = self.archive.load(child.period).ok()??;
        held.body().parent.filter(|_| held.id() == child)
    }

    /// In random order, so that a slow liar isn't always first.
    fn peers(&self) -> Vec<Endpoint> {
        let epoch = (self.archive.newest()).map_or(Epoch::FOUNDING, |it| it.body().epoch());
        let record = self.state.record();
        let mut peers = Vec::from_iter(peers_of(record.identity, &record.trust, epoch));
        peers.shuffle(&mut rand::rng());
        peers
    }

    async fn get(&self, peer: &Endpoint, path: &str) -> Option<Bytes> {
        let patiently = async {
            loop {
                let request = lanternway_net::http::get(path);
                let reply = exchange(&Tcp, peer, request, Bundle::MAX_BYTES, BUNDLE_TIMEOUT)
                    .await
                    .ok()?;
                match reply.status() {
                    StatusCode::OK => return Some(reply.into_body()),
                    StatusCode::SERVICE_UNAVAILABLE => tokio::time::sleep(FIRST_RETRY).await,
                    _ => return None,
                }
            }
        };
        timeout(BUNDLE_TIMEOUT, patiently).await.ok()?
    }
}

/// The members that sit in `epoch`, and those that are to follow them. A hand-over may never take place.
fn peers_of(identity: PublicKey, trust: &Trust, epoch: Epoch) -> BTreeSet<Endpoint> {
    let others = trust
        .members_to_link(epoch)
        .filter(|it| it.identity != identity);
    others
        .filter_map(|member| member.url.parse().ok())
        .collect()
}
