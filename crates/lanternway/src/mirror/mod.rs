//! `mirror`: follows the documents as a cache does, and keeps a folder of static files.

mod folder;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Context as _;
use clap::Args;
use lanternway_net::{Backoff, Clock};
use lanternway_server::{Archive, Follower, Gate};
use tokio::time::{Instant, sleep, timeout};

use self::folder::{Folder, Published};
use crate::output::Output;
use crate::signals::until_stopped;

pub const EXAMPLE: &str =
    "Example:\n  lanternway mirror --network network.toml --out /var/www/html/lists";

/// `--once` gives up when no document has come for this long, and waits no longer for the history.
const PATIENCE: Duration = Duration::from_secs(60);
const GATE_POLL: Duration = Duration::from_millis(10);
/// How soon a folder that was deleted is made anew.
const FOLDER_POLL: Duration = Duration::from_secs(2);
/// The pauses after the folder couldn't be written.
const FIRST_RETRY: Duration = Duration::from_secs(1);
const LAST_RETRY: Duration = Duration::from_secs(60);

#[derive(Args)]
pub struct Options {
    /// The network file
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The folder for a web server to serve; made if it is missing
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Bring the folder up to date, and exit
    #[arg(long)]
    pub once: bool,
}

pub async fn run(options: Options, output: &Output) -> anyhow::Result<()> {
    let network = Arc::new(lanternway_files::read_network(&options.network)?);
    let folder = Folder::open(&options.out, &network)?;
    let archive = Archive::open(&folder.history(), &network, Clock::system())?;
    let gate = Gate::default();
    let follower = Follower::new(network, archive.clone(), gate.clone(), None);
    let work = async {
        while let Err(error) = catch_up(&archive, &gate).await {
            anyhow::ensure!(!options.once, error);
            tracing::warn!("{error}");
        }
        match options.once {
            true => once(folder, &archive, &follower, output).await,
            false => keep(folder, &archive, output).await,
        }
    };
    let both = async {
        tokio::select! {
            never = follower.run() => match never {},
            done = work => done,
        }
    };
    if options.once {
        both.await
    } else {
        until_stopped(both).await
    }
}

async fn catch_up(archive: &Archive, gate: &Gate) -> anyhow::Result<()> {
    let (mut held, mut since) = (archive.periods(), Instant::now());
    while !gate.is_open() {
        sleep(GATE_POLL).await;
        if std::mem::replace(&mut held, archive.periods()) != held {
            since = Instant::now();
        }
        anyhow::ensure!(
            since.elapsed() < PATIENCE,
            "no authority or cache has sent a document for {} s, so the folder is as it was",
            PATIENCE.as_secs()
        );
    }
    Ok(())
}

async fn publish(
    mut folder: Folder,
    archive: &Archive,
) -> (anyhow::Result<Option<Published>>, Folder) {
    let work = move |archive: &Archive| (folder.publish(archive), folder);
    archive.work(work).await
}

async fn once(
    folder: Folder,
    archive: &Archive,
    follower: &Follower,
    output: &Output,
) -> anyhow::Result<()> {
    // The newest list waits for no older ones. But the long deltas need those, and no later run may have time for them.
    let held = archive.periods();
    let (mut published, mut folder) = publish(folder, archive).await;
    let _either = timeout(PATIENCE, follower.history()).await;
    if archive.periods() != held {
        (published, folder) = publish(folder, archive).await;
    }
    archive.wait_for_writes().await;
    drop(folder);
    let published = published?.context("the network has published no list yet")?;
    let is_usable = archive.now() <= archive.schedule().usable_until(published.period);
    anyhow::ensure!(
        is_usable,
        "the newest list, of period {}, has expired",
        published.period
    );
    output.report(&published, &published)
}

/// A full disk may be freed, and what is there stays good meanwhile. So no failure to write ends it.
async fn keep(mut folder: Folder, archive: &Archive, output: &Output) -> anyhow::Result<()> {
    let (mut newest, mut retry) = (archive.subscribe(), Backoff::new(FIRST_RETRY, LAST_RETRY));
    loop {
        newest.mark_unchanged();
        let result;
        (result, folder) = publish(folder, archive).await;
        match result {
            Ok(published) => {
                published.iter().try_for_each(|it| output.report(it, it))?;
                retry.reset();
                if !archive.lacks_document_in_use() {
                    while timeout(FOLDER_POLL, newest.changed()).await.is_err()
                        && !(published.is_some() && folder.was_deleted())
                    {}
                    continue;
                }
            }
            Err(error) => tracing::error!("can't write the mirror: {error:#}"),
        }
        let _either = timeout(retry.pause(1.0), newest.changed()).await;
    }
}
