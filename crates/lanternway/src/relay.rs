//! `lanternway relay`: a relay's directory agent.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::ensure;
use clap::{ArgGroup, Args};
use lanternway_format::{Capabilities, Contact, ExitPolicy, Fingerprint, Nickname, Standing, Word};
use lanternway_net::Endpoint;
use lanternway_relay::{Margin, Outcome, Relay, Settings};
use serde_json::json;

use crate::output::{Output, remark};
use crate::signals;

pub const EXAMPLE: &str = "Example:
  lanternway relay --network demo/network.toml --dir my-relay --listen 127.0.0.1:9001 --once";

#[derive(Args)]
#[command(group(ArgGroup::new("ending").args(["once", "leave", "retire"])))]
pub struct Options {
    /// The network file
    #[arg(long, value_name = "FILE")]
    network: PathBuf,
    /// The folder for the relay's keys and its last receipt; made if it is missing
    #[arg(long)]
    dir: PathBuf,
    /// Where to answer probes: HOST:PORT, where port 0 is any free one
    #[arg(long, value_name = "ADDR", value_parser = host_and_port, required_unless_present_any = ["leave", "retire"])]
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
    #[arg(long, value_name = "KB/S", default_value_t = 1000)]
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
        !self.once && self.standing() == Standing::Active
    }

    async fn run(&self, output: &Output, margin: Margin) -> anyhow::Result<()> {
        let (network, standing) = (
            lanternway_files::read_network(&self.network)?,
            self.standing(),
        );
        let key = self.identity_key.as_deref();
        let mut relay = Relay::open(network, &self.dir, key, standing == Standing::Active)?
            .keeping(margin)
            .capabilities(self.capabilities.clone().unwrap_or_default());
        if let Some(file) = &self.second_key {
            relay = relay.second_key(file);
        }
        if let Some(name) = &self.authority {
            relay.prefer(name.clone()).await?;
        }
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
            relay.list_once(&self.settings(), self.timeout).await?
        } else {
            let report = |outcome| report(&outcome, standing, output);
            match relay.stay_listed(&self.settings(), report).await? {}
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

fn host_and_port(text: &str) -> anyhow::Result<String> {
    let is_complete = |(host, port): (&str, &str)| !host.is_empty() && port.parse::<u16>().is_ok();
    ensure!(
        text.rsplit_once(':').is_some_and(is_complete),
        "expected HOST:PORT, such as 127.0.0.1:9001 or [::1]:9001"
    );
    Ok(text.to_owned())
}
