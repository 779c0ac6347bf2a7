//! Stores where the authorities probe from. A cache that starts in a crowd would otherwise drop their handshakes before it
//! could learn that.

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::time::Duration;

use lanternway_files::{Draft, checked};
use lanternway_format::{PublicKey, binary};
use lanternway_server::{ProberHosts, Probers};
use tokio::sync::oneshot;

const NAME: &str = "probers";
const MAX_BYTES: u64 = 16 * 1024;
/// An authority may come from a new address each time.
const PAUSE: Duration = Duration::from_secs(10);

/// The file only saves time, so one that can't be read counts as empty.
pub(crate) fn read(data_dir: &Path, cache: PublicKey) -> Probers {
    let path = data_dir.join(NAME);
    Draft::cancel_others(&path, &[]);
    let bytes = checked::read(&path, MAX_BYTES).ok();
    let hosts = bytes.and_then(|bytes| binary::open(&bytes).ok());
    Probers::new(cache, hosts.unwrap_or_default())
}

/// Writes the file after each change, and again if that fails.
pub(crate) async fn keep(data_dir: &Path, probers: &Probers) -> Infallible {
    let mut hosts = probers.hosts();
    let mut stored = hosts.borrow().clone();
    loop {
        let _never_closed = hosts.wait_for(|it| *it != stored).await.map(drop);
        let latest = hosts.borrow().clone();
        if write(data_dir.join(NAME), &latest).await {
            stored = latest;
        }
        tokio::time::sleep(PAUSE).await;
    }
}

/// On a thread that nobody joins, so that a hung disk holds up no stop.
async fn write(path: PathBuf, hosts: &ProberHosts) -> bool {
    let (bytes, (sender, outcome)) = (binary::seal(hosts), oneshot::channel());
    let write = move || sender.send(checked::write(&path, &bytes).is_ok());
    drop(std::thread::Builder::new().name(NAME.into()).spawn(write));
    outcome.await == Ok(true)
}

#[tokio::test]
async fn a_start_knows_the_hosts_that_were_stored() {
    let (folder, cache) = (tempfile::tempdir().unwrap(), PublicKey([1; 32]));
    let known = || read(folder.path(), cache).hosts().borrow().clone();
    assert_eq!(known(), ProberHosts::new());
    let hosts = ProberHosts::from([((lanternway_format::Seat(3), false), [192, 0, 2, 1].into())]);
    assert!(write(folder.path().join(NAME), &hosts).await);
    assert_eq!(known(), hosts);
}
