//! Clients fetch parts of one delta from several servers, so its bytes mustn't depend on how a server came by its base.

use std::fs;
use std::net::SocketAddr;

use lanternway_codec::{decode_within, encode_from, encode_lean};
use lanternway_format::testing::{TestNetwork, prove_keys};
use lanternway_format::{Document, Form, Period, UnverifiedLean};
use lanternway_net::{Clock, wire};
use lanternway_server::{Archive, Limits, Server};
use lanternway_testnet::swarm::{Addressing, Churn, Population};
use rand::rngs::StdRng;
use rand::{SeedableRng as _, seq::SliceRandom as _};
use tempfile::TempDir;

use crate::support::*;

/// Every kind of change, at many times its usual rate. Every seventh period has no document.
fn churning(test: &TestNetwork, last: u64) -> Vec<Document> {
    let churn = Churn {
        join: 0.01,
        leave: 0.02,
        key: 0.01,
        flag: 0.03,
        ..Churn::default()
    };
    let mut population = Population::new(600, [2; 32], Addressing::unserved());
    let mut documents = Vec::new();
    for period in (1..=last).filter(|period| period % 7 != 0) {
        population.step(&churn);
        let mut body = test.body(Period(period), documents.last(), population.entries());
        prove_keys(&mut body);
        // A cache decodes each from the last, so that they share what hasn't changed.
        let last = documents.last().map(|last: &Document| &**last);
        let decoded = decode_within(last, &encode_from(last, &test.sign(body)), usize::MAX);
        documents.push(test.trust().verify(decoded.unwrap()).unwrap());
    }
    documents
}

async fn assert_deltas(address: SocketAddr, bases: &[Document], target: &Document) {
    let forms: [UnverifiedLean; 2] = [target.to_lean(), target.to_lean().to_map().unwrap()];
    for base in bases {
        for (form, target) in [Form::List, Form::Map].into_iter().zip(&forms) {
            let path = wire::in_form(&format!("/v1/update/{}", base.period()), form);
            let reply = fetch(address, &path).await;
            assert!(*reply.body() == encode_lean(Some(base), target), "{path}");
        }
    }
}

#[tokio::test]
#[ignore = "long"]
async fn every_delta_has_the_codecs_bytes_in_whatever_order_documents_and_requests_come() {
    let test = network_at(40, |_| {});
    let documents = churning(&test, 40);
    for seed in 0..3 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (mut held, newest) = (documents.clone(), &documents[documents.len() - 3..]);
        held.truncate(documents.len() - newest.len());
        held.shuffle(random);
        let mut late = held.split_off(20);
        let host = Host::open(&test, &held, Limits::default());
        for target in newest {
            host.archive.insert(target.clone()).unwrap();
            assert_deltas(host.address, &held, target).await;
            for old in late.drain(..4) {
                host.archive.insert(old.clone()).unwrap();
                held.push(old);
            }
            held.push(target.clone());
            held.shuffle(random);
        }
    }
}

#[tokio::test]
async fn a_cache_builds_every_delta_unasked_and_reads_no_old_file_for_a_new_document() {
    let (test, folder) = (network_at(40, |_| {}), TempDir::new().unwrap());
    let documents = churning(&test, 40);
    let (newest, older) = documents.split_last().unwrap();
    let (archive, worker) =
        Archive::open_stepped(folder.path(), &test.network, Clock::system()).unwrap();
    archive.build_ahead();
    for document in older {
        archive.insert(document.clone()).unwrap();
    }
    worker.catch_up();
    for document in older {
        let name = format!("{}.snapshot", document.period());
        fs::write(folder.path().join(name), b"").unwrap();
    }
    archive.insert(newest.clone()).unwrap();
    worker.catch_up();
    // The worker does no more, so a delta that isn't ready is never sent.
    assert_deltas(serve(archive), older, newest).await;
}

#[tokio::test]
async fn a_cache_that_restarts_beside_the_next_document_builds_the_deltas_to_the_one_in_use() {
    let test = network_at(19, |_| {});
    let documents = churning(&test, 20);
    let [older @ .., in_use, _next] = &documents[..] else {
        unreachable!("there are many");
    };
    let before = Host::open(&test, &documents, Limits::default());
    let (archive, worker) =
        Archive::open_stepped(before.folder.path(), &test.network, Clock::system()).unwrap();
    archive.build_ahead();
    worker.catch_up();
    assert_deltas(serve(archive), older, in_use).await;
}

fn serve(archive: Archive) -> SocketAddr {
    let server = Server::bind(free_address(), archive, Limits::default()).unwrap();
    let address = server.local_addr();
    server.gate().open();
    let no_routes = |_| async { http::Response::default() };
    tokio::spawn(async move { match server.serve(no_routes).await {} });
    address
}
