//! `lanternway found` and `go-on`: the ways out of a lost authority's wait for a quorum of peers.

use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use anyhow::{bail, ensure};
use lanternway_files::order::Order;
use serde_json::json;

use crate::output::Output;

pub const FOUND_EXAMPLE: &str = "\
Example:
  lanternway found --keys /var/lib/lanternway/authority-keys --first-host";

pub const GO_ON_EXAMPLE: &str = "\
Example:
  lanternway go-on --keys /var/lib/lanternway/authority-keys --accept-loss";

const WHAT_MAY_BE_LOST: &str = "uploads that have a receipt and are not yet listed, and lists that only \
    the missing peers have seen, with all that those lists changed, retirements and revocations included";

/// An authority looks into its key folder every second.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Found {
    /// The key folder of the running authority
    #[arg(long, value_name = "DIR")]
    keys: PathBuf,
    /// This authority has never run on another host, or with other folders. Without this, the command only says why that matters
    #[arg(long)]
    first_host: bool,
}

#[derive(clap::Args)]
pub struct GoOn {
    /// The key folder of the running authority
    #[arg(long, value_name = "DIR")]
    keys: PathBuf,
    /// Give up whatever only the missing peers hold. Without this, the command only says what that may be
    #[arg(long)]
    accept_loss: bool,
}

pub fn found(options: &Found, output: &Output) -> anyhow::Result<()> {
    ensure!(
        options.first_host,
        "an authority that has run before may have promised what its new folders lack, and must not found the network again. If it has only ever run with these folders, add --first-host"
    );
    give(Order::Found, &options.keys)?;
    let text = "The authority has the order, until it next stops. It now founds the network with any other founders that make a quorum with it, unless its folders or a list show that the network has begun. /health shows what it waits for.";
    output.report(&json!({ "order": "found" }), text)
}

pub fn go_on(options: &GoOn, output: &Output) -> anyhow::Result<()> {
    ensure!(
        options.accept_loss,
        "going on may lose {WHAT_MAY_BE_LOST}. If those peers can't be brought back, add --accept-loss"
    );
    give(Order::GoOn, &options.keys)?;
    let may_be_lost = WHAT_MAY_BE_LOST;
    let text = format!(
        "The authority has the order. If it has lost its data, peers of any kind will now do, once they make a quorum with it, and /health shows when it has caught up. This may lose {may_be_lost}. One that has kept its data goes on waiting for as many peers that aren't lost, so the order must go to those that are."
    );
    output.report(&json!({ "may_be_lost": may_be_lost }), text)
}

/// Waits until the authority has taken it.
fn give(order: Order, keys: &Path) -> anyhow::Result<()> {
    let (path, _lock) = (order.path(keys), order.give(keys)?);
    let given = Instant::now();
    while path.exists() && given.elapsed() < PATIENCE {
        thread::sleep(Duration::from_millis(50));
    }
    match fs::remove_file(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        // The authority takes the order by removing the file.
        _ => bail!(
            "no running authority took the order from {}, so nothing was changed",
            keys.display()
        ),
    }
}
