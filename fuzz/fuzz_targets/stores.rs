//! The files that nodes keep: a cache's archive, a client's state, an authority's uptime history.

#![no_main]

use std::{fs, sync::LazyLock};

use lanternway_client::Client;
use lanternway_format::{Digest, Document, Period, PublicKey, testing::TestNetwork};
use lanternway_fuzz::{CLOSED, DOCUMENTS, GENESIS, OPEN, scratch_file};
use lanternway_judge::History;
use lanternway_net::Clock;
use lanternway_server::Archive;

/// Where an archive file has the digest of its snapshot.
const SNAPSHOT_DIGEST: std::ops::Range<usize> = 60..92;
/// Where it has the digest of all that comes before. The snapshot follows.
const HEADER_DIGEST: std::ops::Range<usize> = 92..124;

/// The only document that [`CLOSED`] has signed.
static SIGNED: LazyLock<Document> = LazyLock::new(|| {
    CLOSED.sign(CLOSED.body(Period(1), None, DOCUMENTS[0].body().entries.clone()))
});

fn with_right_digests(input: &[u8]) -> Vec<u8> {
    let mut file = input.to_vec();
    if let Some(snapshot) = input.get(HEADER_DIGEST.end..) {
        file[SNAPSHOT_DIGEST].copy_from_slice(&Digest::of(snapshot).0);
        let header = Digest::of(&file[..HEADER_DIGEST.start]);
        file[HEADER_DIGEST].copy_from_slice(&header.0);
    }
    file
}

/// The text of the list that a client uses when it starts with this file.
fn text_in_use(network: &TestNetwork, file: &[u8]) -> Option<Vec<u8>> {
    let path = scratch_file("state/document-1", file);
    let builder = Client::builder(network.network.clone()).clock(|| GENESIS);
    let client = builder.state_dir(path.parent().unwrap()).build();
    let directory = client.ok().and_then(|client| client.directory().ok());
    let text = directory.map(|it| it.document().unwrap().text().to_vec());
    // The next client may be of the other network.
    fs::remove_dir_all(path.parent().unwrap()).unwrap();
    text
}

/// The file in which a client keeps this document.
fn stored(network: &TestNetwork, document: &Document) -> Vec<u8> {
    let folder = tempfile::tempdir().unwrap();
    let client = Client::builder(network.network.clone()).holding(document.clone());
    client.state_dir(folder.path()).build().unwrap();
    let file = fs::read(folder.path().join("document-1")).unwrap();
    assert_eq!(text_in_use(network, &file).unwrap(), document.text()[..]);
    file
}

fn run(input: &[u8]) {
    let path = scratch_file("archive/1.snapshot", &with_right_digests(input));
    if let Ok(archive) = Archive::open(path.parent().unwrap(), &OPEN.network, Clock::system()) {
        assert!(
            archive
                .newest()
                .is_none_or(|document| document.period() == Period(1))
        );
    }

    if let Some(text) = text_in_use(&OPEN, input) {
        assert!(input.starts_with(b"lanternway stored list") || text == input);
    }
    if let Some(text) = text_in_use(&CLOSED, input) {
        assert!(text.starts_with(&SIGNED.text()[..SIGNED.body_bytes()]));
    }

    let path = scratch_file("uptime", input);
    if let Ok(mut history) = History::load(&path) {
        history.record(Period(9), [(PublicKey::default(), true)]);
        history.age_figures(|_| false);
        let uptime = history.of(&PublicKey::default());
        let _ = (uptime.mean_run_periods(), uptime.up_permille());
    }
}

fn seeds() -> [Vec<u8>; 5] {
    let folder = tempfile::tempdir().unwrap();
    let archive = Archive::open(folder.path(), &OPEN.network, Clock::system()).unwrap();
    archive.insert(DOCUMENTS[0].clone()).unwrap();
    let archived = fs::read(folder.path().join("1.snapshot")).unwrap();
    assert_eq!(archived, with_right_digests(&archived));

    let mut history = History::default();
    for period in 1..8 {
        history.record(Period(period), [(PublicKey::default(), period != 3)]);
    }
    let path = folder.path().join("uptime");
    history.save(&path).unwrap();
    [
        archived,
        stored(&OPEN, &DOCUMENTS[0]),
        stored(&CLOSED, &SIGNED),
        DOCUMENTS[0].text().to_vec(),
        fs::read(path).unwrap(),
    ]
}

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("stores", seeds()), |input: &[u8]| run(input));
