//! The `log` line and its frontier.

use std::time::Duration;

use ct_merkle::mem_backed_tree::MemoryBackedTree;
use lanternway_format::{
    Body, Document, LogError, Period, Timestamp, UnverifiedDocument, testing::TestNetwork,
};

fn network() -> TestNetwork {
    TestNetwork::new(Timestamp::from_secs(1 << 30), Duration::from_secs(60))
}

/// Documents of every second period.
fn chain(length: u64) -> Vec<Document> {
    let (test, mut chain) = (network(), Vec::<Document>::new());
    for height in 1..=length {
        let mut body = test.body(Period(2 * height), chain.last(), Vec::new());
        body.continue_log(chain.last().map(|parent| &**parent));
        chain.push(test.sign(body));
    }
    chain
}

#[test]
fn each_log_is_the_rfc_6962_tree_of_the_documents_ancestors() {
    let mut stock = MemoryBackedTree::<sha2::Sha256, String>::new();
    for document in chain(70) {
        let read = UnverifiedDocument::parse(document.text(), &document.annex_text()).unwrap();
        let log = read.unverified_body().log.unwrap();
        assert_eq!(log.size, stock.len());
        assert_eq!(log.root.0[..], stock.root().as_bytes()[..]);
        stock.push(format!("{} {}\n", document.period(), document.digest()));
    }
}

#[test]
fn a_log_must_continue_the_parents() {
    let chain = chain(5);
    assert_eq!(chain[0].body().check_log(None), Ok(()));
    assert_eq!(chain[4].body().check_log(Some(&chain[3])), Ok(()));
    for parent in [None, Some(&*chain[2])] {
        assert_eq!(chain[4].body().check_log(parent), Err(LogError::Parent));
    }
}

#[test]
fn a_broken_frontier_is_reported_and_begins_a_new_log() {
    let chain = chain(4);
    let faults: [fn(&mut Body); 4] = [
        |body| body.unknown_annex_lines.reverse(),
        |body| body.unknown_annex_lines.clear(),
        |body| body.unknown_annex_lines[0].push('x'),
        |body| body.log.as_mut().unwrap().size = 7,
    ];
    for fault in faults {
        let mut body = Body::clone(chain[3].body());
        fault(&mut body);
        assert_eq!(body.check_log(Some(&chain[2])), Err(LogError::Frontier));
        let mut child = Body::default();
        child.continue_log(Some(&network().sign(body)));
        assert_eq!(child.log.unwrap().size, 1);
    }
}
