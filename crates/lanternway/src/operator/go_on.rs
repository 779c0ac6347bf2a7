//! The way out of a lost authority's wait for six peers.

use std::{
    fs,
    io::ErrorKind,
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use anyhow::{bail, ensure};
use lanternway_files::{config::FileError, go_on};
use serde::Serialize;

use crate::output::Output;

pub const EXAMPLE: &str = "\
Example:
  lanternway go-on --keys /var/lib/lanternway/authority-keys --accept-loss";

const WHAT_MAY_BE_LOST: &str = "uploads that have a receipt and are not yet listed, and lists that only \
    the missing peers have seen, with all that those lists changed, retirements and revocations included";

/// An authority looks into its key folder every second.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Options {
    /// The key folder of the running authority
    #[arg(long, value_name = "DIR")]
    keys: PathBuf,
    /// Give up whatever only the missing peers hold. Without this, the command only says what that may be
    #[arg(long)]
    accept_loss: bool,
}

#[derive(Serialize)]
struct Told {
    may_be_lost: &'static str,
}

pub fn run(options: Options, output: &Output) -> anyhow::Result<()> {
    ensure!(
        options.accept_loss,
        "going on may lose {WHAT_MAY_BE_LOST}. If those peers can't be brought back, add --accept-loss"
    );
    let path = go_on::path(&options.keys);
    let _order = go_on::give(&options.keys).map_err(|error| FileError::new(&path, error))?;
    let given = Instant::now();
    while path.exists() && given.elapsed() < PATIENCE {
        thread::sleep(Duration::from_millis(50));
    }
    match fs::remove_file(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => {}
        // The authority takes the order by removing the file.
        _ => bail!(
            "no running authority took the order from {}, so nothing was changed",
            options.keys.display()
        ),
    }
    let may_be_lost = WHAT_MAY_BE_LOST;
    let text = format!(
        "The authority has the order. If it has lost its data, five peers of any kind will now do, and /health shows when it has caught up. This may lose {may_be_lost}. One that has kept its data goes on waiting for five peers that aren't lost, so the order must go to those that are."
    );
    output.report(&Told { may_be_lost }, text)
}
