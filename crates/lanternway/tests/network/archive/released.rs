//! A folder that the archive of release 0.5 wrote beside `lanternway up --period 2s --relays 4`, with its index and parity.

use std::fs;
use std::process::Command;

use lanternway_files::read_network;
use serde_json::json;

use super::Running;
use crate::stand_in::GONE;
use crate::support::succeed;

const PACKED: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/tests/fixtures/archive-0.5.tar.xz"
);

#[test]
fn a_folder_of_release_0_5_opens_whole_and_its_parity_mends_it() {
    let folder = tempfile::tempdir().unwrap();
    let dir = folder.path();
    let unpacked = Command::new("tar")
        .args(["-xf", PACKED])
        .current_dir(dir)
        .status();
    assert!(unpacked.unwrap().success());
    // Other tests may have the ports that it names.
    let mut file = read_network(&dir.join("network.toml"))
        .unwrap()
        .file()
        .clone();
    file.fallbacks.clear();
    (file.authorities.iter_mut()).for_each(|it| it.url = GONE.into());
    fs::write(dir.join("network.toml"), file.to_toml()).unwrap();
    let mut files = fs::read_dir(dir.join("archive/lists/0")).unwrap().flatten();
    let is_victim = |name: &str| name.starts_with("5-") && name.ends_with(".votes");
    let victim = files.find(|it| is_victim(it.file_name().to_str().unwrap()));
    fs::remove_file(victim.unwrap().path()).unwrap();

    let archive = Running::start(dir, "--dir archive");
    let summary = archive.await_json("/v1/archive", |it| it["with_votes"] == 30);
    assert!(summary["lists"] == 30 && summary["missing"] == json!([]));
    let found = archive.await_json("/v1/relays", |it| it["complete"] == true);
    assert_eq!(found["relays"].as_array().unwrap().len(), 4);
    let source = "--network network.toml --saved archive";
    assert_eq!(
        succeed(dir, &format!("audit chain {source}"))["documents"],
        30
    );
    for period in 1..=30 {
        succeed(dir, &format!("audit merge {source} --period {period}"));
    }
}
