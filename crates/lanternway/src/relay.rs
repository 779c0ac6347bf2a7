//! `lanternway relay`: a relay's directory agent.

mod host;
mod status;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use clap::{ArgGroup, Args};
use lanternway_format::{Capabilities, Contact, ExitPolicy, Fingerprint, Nickname, Standing, Word};
use lanternway_net::Endpoint;
use lanternway_relay::{HostConfig, Margin, Outcome, RelayConfig, Settings};
use serde_json::json;

use crate::output::{Output, remark};
use crate::signals;

pub const EXAMPLE: &str = "Examples:
  lanternway relay --network demo/network.toml --dir my-relay --listen 127.0.0.1:9001 --once
  lanternway relay --config /etc/lanternway/relays.toml";

const OF_ONE_RELAY: [&str; 18] = [
    "network",
    "dir",
    "listen",
    "addresses",
    "probe_port",
    "identity_key",
    "onion_key",
    "second_key",
    "capabilities",
    "relay_version",
    "contact",
    "nickname",
    "bandwidth",
    "exit_policy",
    "family_key",
    "authority",
    "ending",
    "timeout",
];

#[derive(Args)]
#[command(group(ArgGroup::new("ending").args(["once", "leave", "retire"])))]
pub struct Options {
    /// Run all the relays in this file, which takes the place of the other options
    #[arg(long, value_name = "FILE", conflicts_with_all = OF_ONE_RELAY)]
    config: Option<PathBuf>,
    /// Only check that its relays could start, as this user, and show what it says of each. It changes nothing
    #[arg(long, requires = "config", conflicts_with_all = OF_ONE_RELAY)]
    check: bool,
    /// The network file
    #[arg(long, value_name = "FILE", required_unless_present = "config")]
    network: Option<PathBuf>,
    /// The folder for the relay's keys and its last receipt; made if it is missing
    #[arg(long, required_unless_present = "config")]
    dir: Option<PathBuf>,
    /// Where to answer probes: HOST:PORT, where port 0 is any free one
    #[arg(long, value_name = "ADDR", value_parser = Settings::parse_listen, required_unless_present_any = ["config", "leave", "retire"])]
    listen: Option<String>,
    /// The address to announce, if not --listen. Give it twice for IPv4 and IPv6
    #[arg(long = "address", value_name = "ADDR")]
    addresses: Vec<Endpoint>,
    /// Run beside a relay that has the port of --address: be probed on this one, by default that
    /// of --listen
    #[arg(long, value_name = "PORT", num_args = 0..=1, default_missing_value = "0", requires = "addresses")]
    probe_port: Option<u16>,
    /// The relay's existing Ed25519 key: PKCS#8, or Tor's ed25519_master_id_secret_key
    #[arg(long, value_name = "FILE")]
    identity_key: Option<PathBuf>,
    /// The public half of the relay's X25519 key, which is read again when it changes
    #[arg(long, value_name = "FILE")]
    onion_key: Option<PathBuf>,
    /// Another public key of 32 bytes, in base64 or hexadecimal, which is read again when it changes
    #[arg(long, value_name = "FILE")]
    second_key: Option<PathBuf>,
    /// What the relay's software can do, such as flow.2,udp. A client's path can require these
    #[arg(long, value_name = "NAMES")]
    capabilities: Option<Capabilities>,
    /// The version of the relay's own software, if not this program's
    #[arg(long, value_name = "VERSION")]
    relay_version: Option<Word>,
    /// How to reach the operator. It is public
    #[arg(long, value_name = "TEXT")]
    contact: Option<Contact>,
    /// Up to 19 letters and digits
    #[arg(long, default_value = "Unnamed")]
    nickname: Nickname,
    /// What the relay can carry, in kB/s
    #[arg(long, value_name = "KB/S", default_value_t = Settings::DEFAULT_BANDWIDTH)]
    bandwidth: u32,
    /// The ports that it connects to as an exit, such as accept:80,443
    #[arg(long, value_name = "POLICY", default_value = "reject:1-65535")]
    exit_policy: ExitPolicy,
    /// The key that all relays of one operator share; made if it is missing
    #[arg(long, value_name = "FILE")]
    family_key: Option<PathBuf>,
    /// Upload to this authority, and to another only if it fails
    #[arg(long, value_name = "NAME")]
    authority: Option<Word>,
    /// Exit at the receipt, or with 1 if there is none within --timeout
    #[arg(long)]
    once: bool,
    /// Take the relay out of use from the next document, until it is started again, and exit
    #[arg(long)]
    leave: bool,
    /// Retire the relay's key for good, and exit. Name the relay, to show that you mean it
    #[arg(long, value_name = "ID")]
    retire: Option<Fingerprint>,
    /// How long --once, --leave and --retire keep trying
    #[arg(long, value_name = "TIME", default_value = "20s", value_parser = humantime::parse_duration, requires = "ending")]
    timeout: Duration,
}

pub async fn run(options: Options, output: &Output) -> anyhow::Result<()> {
    // A flood of connections must leave it files for its key proofs.
    lanternway_server::raise_open_files_limit();
    if let Some(file) = &options.config {
        return match options.check {
            true => host::check(file, output).await,
            false => host::run(HostConfig::load(file)?, output).await,
        };
    }
    let margin = Margin::default();
    let work = options.run(output, margin.clone());
    if !options.runs_until_stopped() {
        return signals::deferring(work, async move { margin.wait().await }).await;
    }
    let result = signals::until_stopped(work).await;
    margin.wait().await;
    result
}

impl Options {
    pub fn runs_until_stopped(&self) -> bool {
        !self.once && !self.check && self.standing() == Standing::Active
    }

    async fn run(&self, output: &Output, margin: Margin) -> anyhow::Result<()> {
        let (network, dir) = (self.network.as_ref().zip(self.dir.clone())).expect("required");
        let (network, standing) = (lanternway_files::read_network(network)?, self.standing());
        let config = RelayConfig {
            dir,
            identity_key: self.identity_key.clone(),
            second_key: self.second_key.clone(),
            capabilities: self.capabilities.clone().unwrap_or_default(),
            authority: self.authority.clone(),
            settings: self.settings(),
        };
        let relay = config.open(network, standing == Standing::Active).await?;
        let relay = relay.keeping(margin);
        if let Some(named) = self.retire {
            let id = relay.id();
            ensure!(
                named == id,
                "this is the key of relay {id}, not of {named}; nothing was retired"
            );
        }
        let outcome = if standing != Standing::Active {
            relay
                .withdraw(standing, self.addresses.clone(), self.timeout)
                .await?
        } else if self.once {
            relay.list_once(&config.settings, self.timeout).await?
        } else {
            let report = |outcome| report(&outcome, standing, output);
            match relay.stay_listed(&config.settings, report).await? {}
        };
        report(&outcome, standing, output);
        Ok(())
    }

    fn standing(&self) -> Standing {
        match (self.leave, self.retire) {
            (_, Some(_)) => Standing::Retired,
            (true, None) => Standing::Leaving,
            (false, None) => Standing::Active,
        }
    }

    fn settings(&self) -> Settings {
        Settings {
            listen: self.listen.clone().unwrap_or_default(),
            addresses: self.addresses.clone(),
            probe_port: self.probe_port,
            nickname: self.nickname,
            bandwidth: self.bandwidth,
            exit_policy: self.exit_policy.clone(),
            version: self.relay_version.clone(),
            contact: self.contact.clone(),
            onion_key: self.onion_key.clone(),
            family_key: self.family_key.clone(),
        }
    }
}

/// The upload has taken effect, so it is no failure if this can't be printed.
fn report(outcome: &Outcome, standing: Standing, output: &Output) {
    let Outcome {
        identity,
        revision,
        authority,
        listed_from,
        listed_at,
    } = outcome;
    let id = identity.id();
    let state = match standing {
        Standing::Active => "listed",
        Standing::Leaving => "out of use",
        Standing::Retired => "retired for good",
    };
    let printed = output.report(
        &json!({
            "id": id,
            "identity": identity,
            "listed_from": listed_from,
            "listed_at": listed_at.to_string(),
            "standing": standing,
            "revision": revision,
            "authority": authority,
        }),
        format_args!("Relay {id} is {state} from period {listed_from}, at {listed_at}: {authority} gave a receipt"),
    );
    if let Err(error) = printed {
        // Not a log line: the exit code doesn't tell, so no log level may hide it.
        remark(format_args!("warning: relay {id} is {state}: {error:#}"));
    }
}
