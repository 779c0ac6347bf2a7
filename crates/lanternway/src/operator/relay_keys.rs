//! `lanternway relay-keys`: what a relay's operator does on the offline machine.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use clap::{Args, Subcommand};
use lanternway_net::system_time;
use lanternway_relay::Master;
use serde_json::json;

use crate::output::Output;

pub const EXAMPLE: &str = "Examples:
  lanternway relay-keys init --family-key family.key offline/alpha offline/beta
  lanternway relay-keys renew --network network.toml --family-key family.key --out relays offline/*";

/// Below what authorities take, by more than a clock is likely to be off.
const MAX_LIFETIME: Duration = Duration::from_secs(366 * 86_400);

#[derive(Subcommand)]
pub enum Command {
    /// Make an identity key for each new relay
    #[command(after_help = EXAMPLE)]
    Init(Init),
    /// Make a signing key for each relay
    #[command(after_help = EXAMPLE)]
    Renew(Renew),
}

#[derive(Args)]
pub struct Init {
    /// Also make this family key, if it is missing
    #[arg(long, value_name = "FILE")]
    family_key: Option<PathBuf>,
    /// A folder for each relay, named as the relay is in its host's file
    #[arg(value_name = "DIR", required = true)]
    folders: Vec<PathBuf>,
}

#[derive(Args)]
pub struct Renew {
    /// The network file
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// Where to write a folder for each relay, to be copied into its host's data_dir
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    /// Also certify that each relay is in the family of this key
    #[arg(long, value_name = "FILE")]
    family_key: Option<PathBuf>,
    /// How long the signing keys last; at most a year
    #[arg(long, value_name = "TIME", default_value = "90d", value_parser = lifetime)]
    lifetime: Duration,
    /// Shut out all earlier signing keys of these relays, as after a theft
    #[arg(long)]
    revoke: bool,
    /// Each relay's offline folder, with identity.key or Tor's ed25519_master_id_secret_key
    #[arg(value_name = "DIR", required = true)]
    folders: Vec<PathBuf>,
}

pub fn run(command: Command, output: &Output) -> anyhow::Result<()> {
    match command {
        Command::Init(options) => init(&options, output),
        Command::Renew(options) => renew(&options, output),
    }
}

fn init(options: &Init, output: &Output) -> anyhow::Result<()> {
    if let Some(file) = options.folders.iter().find_map(|it| Master::key_file(it)) {
        bail!("{} exists already, so no key was made", file.display());
    }
    if let Some(path) = &options.family_key {
        lanternway_relay::read_or_create_family_key(path)?;
    }
    let (mut relays, mut lines) = (Vec::new(), Vec::new());
    for folder in &options.folders {
        let (id, dir) = (Master::create(folder)?.id(), folder.display().to_string());
        lines.push(format!("{dir} holds the identity key of relay {id}"));
        relays.push(json!({ "id": id, "dir": dir }));
    }
    output.report(&json!({ "relays": relays }), lines.join("\n"))
}

fn renew(options: &Renew, output: &Output) -> anyhow::Result<()> {
    let network = lanternway_files::read_network(&options.network)?;
    let family = options
        .family_key
        .as_deref()
        .map(lanternway_relay::read_family_key)
        .transpose()?;
    // All are read first, so that a slip in one name writes nothing.
    let (mut masters, mut outs) = (Vec::new(), BTreeSet::new());
    for folder in &options.folders {
        let (master, whole) = (Master::open(folder)?, std::path::absolute(folder)?);
        let name =
            (whole.file_name()).with_context(|| format!("{} ends in no name", folder.display()))?;
        let out = options.out.join(name);
        ensure!(
            outs.insert(out.clone()),
            "two folders are called {}; name each after its relay",
            name.display()
        );
        masters.push((master, out));
    }
    let (mut relays, mut lines) = (Vec::new(), Vec::new());
    for (mut master, out) in masters {
        let certificate = master.renew(
            &network,
            system_time(),
            options.lifetime,
            options.revoke,
            &out,
        )?;
        if let Some(family) = &family {
            master.join(&network, family, &out)?;
        }
        let (id, dir) = (master.id(), out.display().to_string());
        let expires = certificate.expires.to_string();
        lines.push(format!(
            "{dir} holds a signing key for relay {id}, which expires at {expires}"
        ));
        relays.push(
            json!({ "id": id, "dir": dir, "last_revision": certificate.last_revision, "expires": expires }),
        );
    }
    output.report(&json!({ "relays": relays }), lines.join("\n"))
}

fn lifetime(text: &str) -> anyhow::Result<Duration> {
    let lifetime = humantime::parse_duration(text)?;
    ensure!(
        (Duration::from_secs(1)..=MAX_LIFETIME).contains(&lifetime),
        "expected from a second to a year, such as 90d"
    );
    Ok(lifetime)
}
