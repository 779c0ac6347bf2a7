//! Checks the `parts` line of each newest document.
//!
//! A document that fails is reported, and served all the same. A quorum has signed it, so clients that hold the text
//! must get it, or they would be split by which caches they ask. The check waits for the archive's thread, so followers get the document first.

use std::{convert::Infallible, future::pending};

use lanternway_server::{Archive, Finding};
use tokio::sync::watch;

/// What is wrong with the newest document that it has checked.
#[derive(Default)]
pub(crate) struct PartsCheck(watch::Sender<Option<Finding>>);

impl PartsCheck {
    pub(crate) async fn run(&self, archive: &Archive) -> Infallible {
        let mut news = archive.subscribe();
        loop {
            if let Some(document) = archive.newest() {
                let period = document.period();
                let checked = archive.work(move |it| it.check_parts(&document)).await;
                let finding = checked.err().map(|cause| {
                    Finding::bad(format!(
                        "period {period} is signed, but {cause}; tell the authorities' operators"
                    ))
                });
                self.0.send_replace(finding.inspect(Finding::log));
            }
            if news.changed().await.is_err() {
                return pending().await;
            }
        }
    }

    pub(crate) fn finding(&self) -> Option<Finding> {
        self.0.borrow().clone()
    }
}
