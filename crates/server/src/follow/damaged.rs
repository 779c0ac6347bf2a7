//! An authority fetches its newest document again at its start, if the file is damaged.

use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt as _;
use lanternway_fetch::Search;
use lanternway_format::{Document, Network, Period};
use tokio::time::timeout;

use super::{Answer, Follower, Patience};
use crate::archive::log_failure;
use crate::{Archive, Gate};

/// About what it takes to catch up without the document.
const PATIENCE: Duration = Duration::from_secs(10);

/// Puts back the newest document, if its file was found damaged or unreadable and another server sends it soon.
///
/// Without the document that it last voted on, an authority must wait for one as new. A period has one
/// document, so with that it is as before. A later one is not stored, since the protocol must judge it.
pub async fn refetch_damaged(network: Arc<Network>, archive: Archive) {
    let Some(period) = archive.damaged_newest() else {
        return;
    };
    let follower = Follower::new(network, archive, Gate::default(), None);
    match timeout(PATIENCE, follower.fetch_again(period)).await {
        Ok(Some(document)) => follower.put_back(document).await,
        _ => tracing::warn!("no server has sent the document of period {period} again"),
    }
}

impl Follower {
    async fn put_back(&self, document: Document) {
        let period = document.period();
        tracing::info!("the document of period {period} was fetched again");
        // The authority will count on it, so this waits for the disk however long that takes.
        let insert = |archive: &Archive| {
            archive.remove_twin_of_parent(&document);
            archive.insert(document).inspect_err(log_failure)
        };
        let _served_from_memory = self.archive.work(insert).await;
    }

    async fn fetch_again(&self, period: Period) -> Option<Document> {
        let (held, link) = (self.learn_newest(), &self.link());
        let (held, order) = (held.as_ref(), self.sources().search(&mut self.rng()));
        // Keys that have expired could make another document for the period.
        let is_sure = |it: &Document| !self.archive.trust().may_be_forged(it, self.current());
        let mut search = Search::new(move |source| {
            let ask = async move {
                let newest = self.ask_next(link, &source, held, Patience::None);
                Answer::Ok((newest.await?).filter(|it| it.period() >= period && is_sure(it)))
            };
            ask.boxed()
        });
        // Its peers may be starting too.
        let (_, mut document) = loop {
            if let Some(found) = search.pass(order.clone(), self.step(), true).await {
                break found;
            }
            if let Some(found) = search.rest(self.step()).await {
                break found;
            }
        };
        // They may have completed the round in which it stopped.
        while document.period() > period {
            (_, document) = self.fetch_parent(&document, &order).await.ok()?;
        }
        (document.period() == period).then_some(document)
    }
}
