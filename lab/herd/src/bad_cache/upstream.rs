//! The real cache behind a bad one, and what the bad one makes from its documents.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::Bytes;
use lanternway_format::{Form, MAX_DOCUMENT_BYTES, UnverifiedLean};
use lanternway_net::http::{self, Request, Response};
use lanternway_net::seal::{Answer, Ask, Hint, Outline, SealingKey};
use lanternway_net::{Clock, Transport as _, wire};
use tokio::sync::Mutex;
use tokio::time::Instant;

use super::body::{self, FILLER};
use super::kind::{BadCache, Misconduct};
use crate::Medium;
use crate::path::Path;

const TIMEOUT: Duration = Duration::from_secs(30);
/// A true answer is used again for this long, so that lying costs one key agreement and not three.
const ANSWER_LIFE: Duration = Duration::from_millis(100);
/// A client's address gets one false range in this time.
const FALSE_RANGE_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Upstream {
    pub cache: SocketAddr,
    pub key: SealingKey,
    pub medium: Medium,
    path: Path,
    pub clock: Clock,
    /// Ports of this host that take connections and never answer.
    decoys: Vec<SocketAddr>,
    answers: Mutex<Vec<(Ask, Instant, Answer, Bytes)>>,
    /// What it sends in the place of the true snapshot of a period.
    pulled: Mutex<HashMap<Form, (BadCache, u64, Bytes)>>,
    forged: Mutex<HashMap<Form, Arc<Forged>>>,
    last_false_range: Mutex<HashMap<IpAddr, Instant>>,
}

/// A snapshot that the bad cache made itself.
pub(super) struct Forged {
    how: BadCache,
    pub snapshot: Bytes,
    pub outline: Outline,
}

impl Upstream {
    pub fn new(
        cache: SocketAddr,
        key: SealingKey,
        decoys: Vec<SocketAddr>,
        medium: &Medium,
        clock: Clock,
    ) -> Self {
        Self {
            cache,
            key,
            medium: medium.clone(),
            path: medium.from(None),
            clock,
            decoys,
            answers: Mutex::default(),
            pulled: Mutex::default(),
            forged: Mutex::default(),
            last_false_range: Mutex::default(),
        }
    }

    pub async fn ask(&self, request: Request<Bytes>) -> anyhow::Result<Response<Bytes>> {
        let cache = self.cache.into();
        Ok(http::exchange(&self.path, &cache, request, MAX_DOCUMENT_BYTES, TIMEOUT).await?)
    }

    /// What the real cache says to a sealed question.
    pub async fn true_answer(&self, ask: &Ask) -> anyhow::Result<(Answer, Bytes)> {
        let mut answers = self.answers.lock().await;
        answers.retain(|(_, since, ..)| since.elapsed() < ANSWER_LIFE);
        if let Some((_, _, answer, body)) = answers.iter().find(|(known, ..)| known == ask) {
            return Ok((answer.clone(), body.clone()));
        }
        drop(answers);
        let question = self.path.agree(&self.key.public())?.seal(ask);
        let request = http::post(wire::SEALED_PATH, question.bytes().to_vec().into());
        let (reply, mut reader) = (self.ask(request).await?, question.reader());
        ensure!(reply.status().is_success(), "status {}", reply.status());
        reader.push(reply.body())?;
        let (answer, body) = (
            reader.answer().context("no answer")?.clone(),
            reader.take_body(),
        );
        let kept = (ask.clone(), Instant::now(), answer.clone(), body.clone());
        self.answers.lock().await.push(kept);
        Ok((answer, body))
    }

    /// What it sends to a client that pulls the snapshot of `period`, if anything.
    pub async fn snapshot_to_pull(
        &self,
        conduct: &Misconduct,
        period: u64,
        form: Form,
    ) -> anyhow::Result<Option<Bytes>> {
        let how = conduct.how;
        if matches!(
            how,
            BadCache::FalseHints | BadCache::AlwaysBusy | BadCache::FalsePromises
        ) {
            return Ok(None);
        }
        if let Some(forged) = self.forged(conduct, 0, form).await? {
            return Ok((forged.outline.period == period).then(|| forged.snapshot.clone()));
        }
        let mut pulled = self.pulled.lock().await;
        if pulled
            .get(&form)
            .is_none_or(|(old, of, _)| (*old, *of) != (how, period))
        {
            let mut bytes = self.snapshot(period, form, usize::MAX).await?;
            if how == BadCache::Corrupt {
                bytes = body::corrupt_throughout(&bytes);
            }
            pulled.insert(form, (how, period, bytes));
        }
        Ok(pulled.get(&form).map(|(_, _, bytes)| bytes.clone()))
    }

    /// The caches that a bad one points to.
    pub fn hints(&self, conduct: &Misconduct) -> Vec<Hint> {
        let key = Some(self.key.public());
        let own = conduct.accomplices.iter().find(|cache| cache.key == key);
        let decoy = |decoy: &SocketAddr| {
            // A host that listens on all its addresses doesn't know which its clients reach.
            let mut address = *decoy;
            address.set_ip(own.map_or(address.ip(), |own| own.address.ip()));
            Hint {
                address,
                second: None,
                key,
            }
        };
        match conduct.how {
            BadCache::FalseHints => self.decoys.iter().map(decoy).collect(),
            BadCache::Accomplices | BadCache::Dawdling => conduct
                .accomplices
                .iter()
                .copied()
                .take(wire::MAX_HINTS)
                .collect(),
            _ => Vec::new(),
        }
    }

    /// Whether the range that this client is asking for is its false one.
    pub async fn takes_false_range(&self, client: IpAddr) -> bool {
        let mut last = self.last_false_range.lock().await;
        last.retain(|_, time| time.elapsed() < FALSE_RANGE_INTERVAL);
        let is_first = !last.contains_key(&client);
        last.entry(client).or_insert_with(Instant::now);
        is_first
    }

    /// What it offers a client that holds `held` in place of the true update, if it is bad in such a way.
    pub async fn forged(
        &self,
        conduct: &Misconduct,
        held: u64,
        form: Form,
    ) -> anyhow::Result<Option<Arc<Forged>>> {
        let still_serves = |old: &Forged| match conduct.how {
            BadCache::Stale => true,
            BadCache::Accomplices => old.outline.period == conduct.old_period,
            _ => old.outline.period > held.max(conduct.old_period),
        };
        if !matches!(
            conduct.how,
            BadCache::Stale | BadCache::Accomplices | BadCache::FiveSignatures | BadCache::Dawdling
        ) {
            return Ok(None);
        }
        // A client that wants only the time names the largest period, which has no next to forge.
        if held == u64::MAX && matches!(conduct.how, BadCache::FiveSignatures | BadCache::Dawdling)
        {
            return Ok(None);
        }
        let mut forged = self.forged.lock().await;
        if !forged
            .get(&form)
            .is_some_and(|old| old.how == conduct.how && still_serves(old))
        {
            forged.insert(form, Arc::new(self.forge(conduct, held, form).await?));
        }
        Ok(forged.get(&form).cloned())
    }

    async fn forge(&self, conduct: &Misconduct, held: u64, form: Form) -> anyhow::Result<Forged> {
        let (how, next) = (conduct.how, held.max(conduct.old_period).saturating_add(1));
        let (period, snapshot) = match how {
            BadCache::Dawdling => (next, Bytes::from_static(&FILLER)),
            BadCache::FiveSignatures => (next, self.snapshot(next, form, 5).await?),
            _ => (
                conduct.old_period,
                self.snapshot(conduct.old_period, form, usize::MAX).await?,
            ),
        };
        Ok(Forged {
            how,
            outline: Outline::of(period, &snapshot),
            snapshot,
        })
    }

    async fn snapshot(&self, period: u64, form: Form, signatures: usize) -> anyhow::Result<Bytes> {
        let text = self.ask(http::get(&wire::document_path(period))).await?;
        let document = UnverifiedLean::parse(text.body())?;
        let has_map = form == Form::Map && document.unverified_body().proves_keys();
        let document = has_map
            .then(|| document.to_map())
            .flatten()
            .unwrap_or(document);
        let kept = document
            .signatures()
            .iter()
            .take(signatures)
            .cloned()
            .collect();
        Ok(lanternway_codec::encode_lean(None, &document.with_signatures(kept)).into())
    }
}
