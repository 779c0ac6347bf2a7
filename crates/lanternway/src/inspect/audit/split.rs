//! `audit split`.

use std::path::{Path, PathBuf};

use anyhow::Context;
use clap::Args;
use lanternway_monitor::NoPass;

use crate::client::read_document;
use crate::inspect::{Split, source};
use crate::output::Output;

#[derive(Args)]
#[group(skip)]
pub struct Options {
    #[command(flatten)]
    source: source::Options,
    /// A list or a map, such as a client keeps as `split-N` in its state folder
    #[arg(value_name = "A")]
    list: PathBuf,
    /// Another of the same period; by default, the servers are asked for it
    #[arg(value_name = "B", conflicts_with_all = ["from", "save", "saved"])]
    twin: Option<PathBuf>,
}

pub async fn run(options: &Options, output: &Output) -> anyhow::Result<()> {
    let network = options.source.servers.network()?;
    let read = |path: &Path| {
        let list = Split::verify(&network, read_document(path)?);
        let list = list.with_context(|| format!("{} proves nothing", path.display()));
        anyhow::Ok(list.map_err(NoPass::failed)?)
    };
    let list = read(&options.list)?;
    let (twin, trust) = match &options.twin {
        Some(path) => (read(path)?, None),
        None => {
            let (source, newest) = options.source.open_despite_voidings().await?;
            (
                source.twin(list.id(), source::DOCUMENT).await?,
                Some(source.trust_at(&newest)),
            )
        }
    };
    let mut split = Split::of(&network, [&list, &twin]).map_err(NoPass::failed)?;
    let caveat = match trust.filter(|it| it.newest_period() > list.period()) {
        Some(trust) => {
            split.doubt(&trust);
            ""
        }
        None => {
            "\nNo later list was read, so it can't tell whether any of those keys has been revoked since"
        }
    };
    let [first, second] = split.digests;
    output.conclude(
        &split,
        format_args!(
            "This is a split: {split}\nThe lists' digests are:\n  {first}\n  {second}{caveat}"
        ),
        Ok(()),
    )
}
