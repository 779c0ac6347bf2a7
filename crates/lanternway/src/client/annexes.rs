//! Keeps the annex beside the list that `--out` holds.

use std::convert::Infallible;
use std::time::Duration;

use lanternway_files::config::read_bytes;
use lanternway_format::limits::{MAX_ANNEX_BYTES, MAX_DOCUMENT_BYTES};
use lanternway_format::{Document, LeanDocument, Trust, UnverifiedDocument};
use tokio::sync::watch;

use super::annex_beside;
use super::out::Out;

/// Before a stale list's annex is asked for. If the refresh finds a later list, nobody has this one's.
const REFRESH_HEAD_START: Duration = Duration::from_secs(1);
/// Before an annex is asked for again. It doubles from there.
const MAX_FIRST_PAUSE: Duration = Duration::from_secs(60);

/// Only the changes from the last annex are fetched, be that this run's or an earlier one's.
pub struct Annexes<'a> {
    out: &'a Out<'a>,
    /// The list and the annex that an earlier run left. They are parsed only if they are needed.
    left: Option<[Vec<u8>; 2]>,
    last: Option<Document>,
}

impl<'a> Annexes<'a> {
    /// `None` if none is wanted. It must come before the list is replaced or removed.
    pub fn of(out: Option<&'a Out<'a>>) -> Option<Self> {
        let out = out.filter(|it| it.has_annex)?;
        let annex = annex_beside(out.path);
        let read = || {
            // To read a pipe would wait for a writer.
            (out.path.is_file() && annex.is_file()).then_some(())?;
            let list = read_bytes(out.path, MAX_DOCUMENT_BYTES as u64).ok()?;
            Some([list, read_bytes(&annex, MAX_ANNEX_BYTES as u64).ok()?])
        };
        let (left, last) = (read(), None);
        Some(Self { out, left, last })
    }

    /// Apart from the lists, so that a server that withholds an annex delays none of them.
    pub async fn deliver_each(
        mut self,
        mut delivered: watch::Receiver<Option<LeanDocument>>,
    ) -> anyhow::Result<Infallible> {
        let client = self.out.client;
        loop {
            let document = delivered.borrow_and_update().clone();
            let deliver = async {
                if let Some(document) = &document {
                    if client.now() >= document.body().valid_until {
                        tokio::time::sleep(REFRESH_HEAD_START).await;
                    }
                    // A stale list's annex can be asked for only once a second source has confirmed the list.
                    let mut pause = (client.network().schedule().length / 8).min(MAX_FIRST_PAUSE);
                    while !self.deliver(document).await {
                        tokio::time::sleep(pause).await;
                        pause = pause.saturating_mul(2);
                    }
                }
                std::future::pending::<Infallible>().await
            };
            tokio::select! {
                biased;
                changed = delivered.changed() => changed?,
                never = deliver => match never {},
            }
        }
    }

    /// Returns whether the annex is now beside the list. The list is usable without it.
    pub async fn deliver(&mut self, document: &LeanDocument) -> bool {
        let (out, client) = (self.out, self.out.client);
        if out.has_annex_of(document) {
            return true;
        }
        let in_use = client.directory().ok();
        let Some(directory) = in_use.filter(|it| it.period() == document.period()) else {
            return false;
        };
        if let Some([list, annex]) = self.left.take() {
            let trust = Trust::new(client.network().clone());
            let left = UnverifiedDocument::parse(&list, &annex).ok();
            self.last = left.and_then(|it| trust.verify(it).ok());
        }
        let delivered = match client.with_annex(&directory, self.last.as_ref()).await {
            Ok(whole) => out.deliver_annex(self.last.insert(whole)).await,
            Err(error) => Err(error.into()),
        };
        delivered.unwrap_or_else(|error| {
            tracing::warn!("{error:#}");
            false
        })
    }
}
