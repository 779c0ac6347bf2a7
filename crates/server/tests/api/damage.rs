//! What happens to the data folder under a running server costs time, and never a right answer.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::{FileExt as _, PermissionsExt as _};
use std::path::PathBuf;

use http::StatusCode;
use lanternway_format::Period;
use lanternway_net::http::get;
use lanternway_server::Limits;

use crate::support::*;

/// The files without a name that the host has in its folder.
fn unnamed_files(host: &Host) -> Vec<PathBuf> {
    let start = format!("{}/#", host.folder.path().display());
    let links = fs::read_dir("/proc/self/fd")
        .unwrap()
        .flatten()
        .map(|it| it.path());
    let is_unnamed = |link: &PathBuf| {
        fs::read_link(link).is_ok_and(|it| it.to_string_lossy().starts_with(&start))
    };
    links.filter(is_unnamed).collect()
}

#[tokio::test]
async fn a_damaged_copy_is_never_served_and_is_made_again() {
    let test = network_at(2, |_| {});
    let documents = chain(&test, 1..=2, relays(1500));
    let host = Host::open(&test, &documents[..1], Limits::default());
    host.archive.build_ahead();
    host.archive.insert(documents[1].clone()).unwrap();
    let mut before = Vec::new();
    for path in ["/v1/update/0", "/v1/document/1", "/v1/annex/2"] {
        before.push((path, fetch(host.address, path).await.into_body()));
    }
    for link in unnamed_files(&host) {
        fs::set_permissions(&link, Permissions::from_mode(0o600)).unwrap();
        let file = File::options().write(true).open(link).unwrap();
        file.write_all_at(b"\0damage", file.metadata().unwrap().len() / 2)
            .unwrap();
    }
    let mut cut_short = 0;
    for (path, body) in before {
        match try_ask(host.address, get(path)).await {
            Some(reply) => assert!(*reply.body() == body, "{path} has other bytes"),
            None => cut_short += 1,
        }
        assert!(*fetch(host.address, path).await.body() == body, "{path}");
    }
    assert_eq!(cut_short, 2);
}

#[tokio::test]
async fn a_deleted_file_is_missed_when_asked_for_or_at_the_next_document() {
    let test = network_at(5, |_| {});
    let documents = chain(&test, 1..=6, relays(3));
    let host = Host::open(&test, &documents[..5], Limits::default());
    for period in [1, 2] {
        fs::remove_file(host.folder.path().join(format!("{period}.snapshot"))).unwrap();
    }
    let status = fetch(host.address, "/v1/document/1").await.status();
    assert_eq!(status, StatusCode::SERVICE_UNAVAILABLE);
    host.archive.insert(documents[5].clone()).unwrap();
    assert_eq!(host.archive.periods(), [3, 4, 5, 6].map(Period));
}
