//! `lanternway archive`.

use std::path::PathBuf;

use clap::Args;
use lanternway_archive::Archive;
use lanternway_net::Endpoint;
use serde_json::json;

use crate::output::Output;
use crate::signals::until_stopped;

pub const EXAMPLE: &str =
    "Example:\n  lanternway archive --network network.toml --dir archive --listen 127.0.0.1:9040";

#[derive(Args)]
pub struct Options {
    /// The network file
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// Where to keep the history; it is made if need be
    #[arg(long, value_name = "DIR")]
    dir: PathBuf,
    /// Where to serve it, as HOST:PORT
    #[arg(long, value_name = "ADDR")]
    listen: String,
    /// Also ask this server, such as an older archive; it may be given many times
    #[arg(long, value_name = "URL")]
    also_from: Vec<Endpoint>,
}

pub async fn run(options: Options, output: &Output) -> anyhow::Result<()> {
    lanternway_server::raise_open_files_limit();
    let network = lanternway_files::read_network(&options.network)?.into();
    until_stopped(async {
        let archive =
            Archive::open(network, &options.dir, &options.listen, options.also_from).await?;
        let url = format!("http://{}", archive.address()?);
        output.report(
            &json!({ "url": url }),
            format_args!("The archive is at {url}/"),
        )?;
        match archive.run().await? {}
    })
    .await
}
