//! `lanternway network`: from the founders' public files to one network file.

use std::collections::BTreeMap;
use std::fmt::Write as _;
use std::path::PathBuf;
use std::time::Duration;

use clap::{Args, Subcommand};
use lanternway_files::{config, founding};
use lanternway_format::{
    Committee, Member, MirrorUrl, Network, NetworkFile, Period, PublicKey, STALE_PERIODS, Seat,
    Timestamp, VoidPeriods, Word,
};
use lanternway_net::{Endpoint, system_time};
use serde_json::json;

use crate::values;
use crate::{new_files::check_absent, output::Output};

pub const EXAMPLE: &str = "Example:
  lanternway network assemble --name lanternway --genesis 2030-01-01T00:00:00Z \\
      --fallback http://cache.example.org:9030 founders/*.toml";

const FOUNDED_ONCE: &str = "Assembling again with another name, genesis, period or founder makes another network. \
     To change a fallback or an address, edit the file; to replace an authority, use `handover`.";

const USUAL_SEATS: usize = 9;

#[derive(Subcommand)]
pub enum Command {
    /// Found a network: make its file from those that the founders published, in any order
    ///
    /// Assembling again with another name, genesis, period or founder makes another network, whose
    /// programs refuse this one's documents. To change a fallback or an address, edit the file.
    #[command(after_help = EXAMPLE)]
    Assemble(Assemble),
    /// Check a network file, and print the fingerprint that all founders compare
    #[command(after_help = "Example:\n  lanternway network fingerprint network.toml")]
    Fingerprint {
        /// The network file
        file: PathBuf,
    },
    /// Declare periods void that were signed ahead of time under wrong clocks, or that hold a rival chain
    #[command(
        after_help = "Example:\n  lanternway network void --first 8784 --last 8785 --out new.toml network.toml"
    )]
    Void(Void),
}

#[derive(Args)]
pub struct Void {
    /// The first period to declare void
    #[arg(long, value_name = "N")]
    first: u64,
    /// The last. With --rival-chain, the one in which all authorities stop; the next is void too, since its list is signed then
    #[arg(long, value_name = "N")]
    last: u64,
    /// The periods are past, and hold a rival chain that has stopped publication. All their lists are given up
    #[arg(long)]
    rival_chain: bool,
    /// The new network file, for every authority, cache and client
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// The network file in use
    file: PathBuf,
}

#[derive(Args)]
pub struct Assemble {
    /// The network's name
    #[arg(long)]
    name: Word,
    /// When the first period starts; an authority that first starts later may need `lanternway found`
    #[arg(long, value_name = "RFC3339")]
    genesis: Timestamp,
    /// The length of a period
    #[arg(long, value_name = "TIME", default_value = "1h", value_parser = values::period)]
    period: Duration,
    /// A cache that new clients start from; repeat it for each. KEYS is what `keys fallback` prints
    /// for it, without which new clients ask it in plain text. A URL with https or a path is a mirror
    #[arg(long = "fallback", value_name = "URL[=KEYS]", value_parser = fallback)]
    fallbacks: Vec<Fallback>,
    /// Accept relays at private addresses, and any number at one address
    // It sets `NetworkFile::test_network`, which says what it gains and when to use it.
    #[arg(long)]
    test_network: bool,
    /// How many seats to add for authorities that join later. Each counts as down until a hand-over fills it
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = clap::value_parser!(u8).range(..Committee::MAX_MEMBERS as i64))]
    vacant: u8,
    /// The file to write
    #[arg(long, value_name = "FILE", default_value = "network.toml")]
    out: PathBuf,
    /// Each founder's public file
    #[arg(required = true, value_name = "FILE")]
    founders: Vec<PathBuf>,
}

#[derive(Clone)]
struct Fallback {
    url: String,
    sealing_key: Option<PublicKey>,
    identity: Option<PublicKey>,
}

fn fallback(text: &str) -> anyhow::Result<Fallback> {
    // A key may have a slash.
    if MirrorUrl::is_meant_by(text.split('=').next().unwrap_or(text)) {
        return Ok(Fallback {
            url: text.parse::<MirrorUrl>()?.to_string(),
            sealing_key: None,
            identity: None,
        });
    }
    let (url, keys) = text
        .split_once('=')
        .map_or((text, None), |(url, keys)| (url, Some(keys)));
    let mut keys = keys
        .into_iter()
        .flat_map(|keys| keys.splitn(2, ','))
        .map(str::parse);
    Ok(Fallback {
        url: format!("http://{}", url.parse::<Endpoint>()?),
        sealing_key: keys.next().transpose()?,
        identity: keys.next().transpose()?,
    })
}

pub fn run(command: Command, output: &Output) -> anyhow::Result<()> {
    let network = match command {
        Command::Assemble(assemble) => assemble.run()?,
        Command::Void(void) => void.run()?,
        Command::Fingerprint { file } => {
            let network = lanternway_files::read_network(&file)?;
            (network.check_sealing_names())
                .map_err(|error| config::FileError::new(&file, error))?;
            network
        }
    };
    if let Err(error) = network.check_all_reachable() {
        tracing::warn!("{error}");
    }
    let NetworkFile {
        name,
        genesis,
        period,
        quorum,
        liars,
        authorities,
        ..
    } = network.file();
    let fallbacks = network.fallbacks();
    let (kind, size) = (
        if network.is_test() {
            "Test network"
        } else {
            "Network"
        },
        authorities.len(),
    );
    let mut text = format!(
        "{kind} {name}: periods of {} from {genesis}\n",
        humantime::format_duration(*period)
    );
    writeln!(
        text,
        "{quorum} of these {size} authorities sign a document, and {liars} may lie:"
    )?;
    let width = authorities
        .iter()
        .map(|member| member.name.as_str().len())
        .max()
        .unwrap_or(0);
    for member in network.founders().holders() {
        writeln!(
            text,
            "  {:width$}  {}  {}  {}",
            member.name, member.identity, member.url, member.peer
        )?;
    }
    let vacant = authorities.iter().filter(|it| it.is_vacant());
    for member in vacant {
        writeln!(
            text,
            "  {:width$}  nobody, so it counts as down",
            member.name
        )?;
    }
    writeln!(
        text,
        "Fallback caches: {}",
        if fallbacks.is_empty() {
            "none".into()
        } else {
            fallbacks.join(" ")
        }
    )?;
    for mirror in network.mirrors() {
        writeln!(
            text,
            "Mirror, for which release 0.4 refuses this file: {mirror}"
        )?;
    }
    for VoidPeriods { first, last } in &network.file().void {
        let schedule = network.schedule();
        let (from, until) = (schedule.valid_after(*first), schedule.valid_until(*last));
        writeln!(
            text,
            "Void: periods {first} to {last}, from {from} until {until}"
        )?;
    }
    let servers = authorities
        .iter()
        .map(|member| &member.url)
        .chain(fallbacks);
    let plain: Vec<&str> = servers
        .map(String::as_str)
        .filter(|url| network.sealing_key(url).is_none())
        .collect();
    if !plain.is_empty() {
        writeln!(
            text,
            "No sealing key, so asked in plain text: {}",
            plain.join(" ")
        )?;
    }
    let unmatched = network.unmatched_sealing_keys();
    for name in &unmatched {
        writeln!(
            text,
            "No server of this file matches {name:?} in `sealing_keys`; unless it came by a hand-over, check the spelling"
        )?;
    }
    writeln!(text, "Identity    {}", network.id())?;
    write!(text, "Fingerprint {}", network.fingerprint())?;
    let object = json!({
        "fingerprint": network.fingerprint(),
        "id": network.id(),
        "quorum": quorum,
        "liars": liars,
        "authorities": authorities,
        "without_sealing_key": plain,
        "unmatched_sealing_keys": unmatched,
    });
    output.report(&object, text)
}

impl Void {
    fn run(self) -> anyhow::Result<Network> {
        check_absent(&self.out)?;
        let before = lanternway_files::read_network(&self.file)?;
        anyhow::ensure!(self.first <= self.last, "--last is before --first");
        // Each list is signed in the period before its own, and one that builds on a void list must be void.
        let last = Period(self.last.saturating_add(self.rival_chain.into()));
        let first = Period(self.first);
        let void = VoidPeriods { first, last };
        // A second table would change the fingerprint, and what hand-overs sign.
        anyhow::ensure!(
            before.lacks_void(&[void]).is_some(),
            "{} declares periods {first} to {last} void already, so it is the file to use",
            self.file.display()
        );
        let mut file = before.file().clone();
        file.void.push(void);
        let network = Network::new(file)?;
        let schedule = network.schedule();
        let current = schedule.period_at(system_time());
        anyhow::ensure!(
            first > current || self.rival_chain,
            "period {first} isn't in the future: by this machine's clock it is period {current}"
        );
        // Uploads go on getting receipts while nothing is published. Authorities recover such an upload after
        // a lost disk only if its period shows that it may rest on a void document.
        anyhow::ensure!(
            void.last_batch() > schedule.round_at(system_time()),
            "period {last} is too long ago, and uploads since then could be lost: set --last to the period in which the authorities will stop, {current} or later"
        );
        if last.0 - first.0 >= u64::from(STALE_PERIODS) {
            let (from, until) = (
                schedule.usable_until(first.previous()),
                schedule.valid_until(last),
            );
            tracing::warn!("clients will have no usable list from {from} until {until}");
        }
        config::write_atomically(&self.out, network.file().to_toml().as_bytes())?;
        Ok(network)
    }
}

impl Assemble {
    fn run(self) -> anyhow::Result<Network> {
        check_absent(&self.out).map_err(|error| anyhow::anyhow!("{error}. {FOUNDED_ONCE}"))?;
        let founders = self
            .founders
            .iter()
            .map(|path| founding::read_founder(path))
            .collect::<Result<Vec<_>, _>>()?;
        let of_founders = founders
            .iter()
            .map(|(member, key)| (member.url.clone(), key));
        let of_caches = self.fallbacks.iter().flat_map(|cache| {
            let identity = (NetworkFile::identity_name(&cache.url), &cache.identity);
            [(cache.url.clone(), &cache.sealing_key), identity]
        });
        let mut sealing_keys = BTreeMap::new();
        for (url, key) in of_founders.chain(of_caches) {
            if let Some(key) = *key {
                let first = *sealing_keys.entry(url.clone()).or_insert(key);
                anyhow::ensure!(first == key, "{url} is given two sealing keys");
            }
        }
        let mut authorities: Vec<_> = founders.into_iter().map(|(member, _)| member).collect();
        // Sorted, so that each founder can assemble the same file and needn't trust another's.
        authorities.sort_by(|a, b| a.name.cmp(&b.name));
        for _ in 0..self.vacant {
            let seat = authorities.len().min(Committee::MAX_MEMBERS);
            let vacancy = Member::vacancy(Seat(seat as u8));
            sealing_keys.insert(vacancy.url.clone(), Member::vacant_sealing_key());
            authorities.push(vacancy);
        }
        let mut fallbacks: Vec<_> = self
            .fallbacks
            .iter()
            .map(|cache| cache.url.clone())
            .collect();
        fallbacks.sort();
        fallbacks.dedup();
        let (quorum, liars) = founding::usual_thresholds(authorities.len());
        let network = Network::new(NetworkFile {
            format: NetworkFile::FORMAT,
            name: self.name,
            test_network: self.test_network,
            genesis: self.genesis,
            period: self.period,
            quorum,
            liars,
            fallbacks,
            void: Vec::new(),
            sealing_keys,
            authorities,
        })?;
        network.founders().check_vacancies()?;
        let reachable = network.check_all_reachable();
        reachable.map_err(|error| anyhow::anyhow!("{error}; to rehearse, add --test-network"))?;
        config::write_atomically(&self.out, network.file().to_toml().as_bytes())?;
        crate::output::remark(format_args!("{FOUNDED_ONCE}\n"));
        if let seats @ ..USUAL_SEATS = network.founders().members().len() {
            crate::output::remark(format_args!(
                "This network can never have more than {seats} authorities. If it may grow, found it with all its seats, \
                 shared or --vacant; see \"Fewer founders than seats\" in the manual.\n"
            ));
        }
        Ok(network)
    }
}
