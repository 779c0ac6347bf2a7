//! A host that gets new documents by itself, as an authority does, fetches those that it missed.

use std::time::Duration;

use lanternway_format::{Period, testing::TestNetwork};
use lanternway_server::{Limits, fill_history};

use crate::support::*;

/// The host holds period 7 and skips to 9 while 8 is in use. Its one source gets 9 only later.
async fn skips_the_document_in_use(is_starting: bool) {
    let address = free_address();
    let test: TestNetwork = network_at(8, |file| {
        file.fallbacks = vec![format!("http://{address}").parse().unwrap()];
    });
    let documents = chain(&test, 7..=9, relays(10));
    let source = Host::closed(address, &test, &documents[..2], Limits::default());
    source.gate.open();
    let host = Host::closed(free_address(), &test, &documents[..1], Limits::default());
    let skip = || host.archive.insert(documents[2].clone()).unwrap();
    if is_starting {
        skip();
    }
    let filling = fill_history(
        test.network.clone(),
        host.archive.clone(),
        host.gate.clone(),
    );
    let filling = tokio::spawn(async { match filling.await {} });
    if !is_starting {
        eventually("the gate opens", async || host.gate.is_open()).await;
        skip();
    }
    tokio::time::sleep(Duration::from_millis(500)).await;
    assert_eq!(host.gate.is_open(), !is_starting);
    source.archive.insert(documents[2].clone()).unwrap();
    eventually("it serves the document in use", async || {
        host.gate.is_open() && host.archive.in_use(Period(8)) == Some(Period(8))
    })
    .await;
    filling.abort();
}

#[tokio::test]
async fn a_host_that_starts_on_the_next_document_answers_only_once_it_has_the_one_in_use() {
    skips_the_document_in_use(true).await;
}

#[tokio::test]
async fn a_host_that_skips_the_document_in_use_asks_for_it_until_a_source_can_send_it() {
    skips_the_document_in_use(false).await;
}
