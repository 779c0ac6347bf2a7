//! The parts of a Tor microdescriptor consensus that a Lanternway document has too.

use std::{
    collections::HashSet,
    net::{SocketAddr, SocketAddrV4, SocketAddrV6},
    path::Path,
};

use anyhow::{Context, bail, ensure};
use base64_simd::STANDARD_NO_PAD as BASE64;
use lanternway_format::{Flags, Nickname, PositionWeights, Timestamp, Word};

/// One hour's list of Tor's relays.
#[derive(Clone, Debug, Default)]
pub struct Consensus {
    pub valid_after: Timestamp,
    pub(crate) position_weights: PositionWeights,
    pub(crate) recommended_versions: Vec<Word>,
    pub(crate) routers: Vec<Router>,
}

#[derive(Clone, Debug)]
pub(crate) struct Router {
    /// In upper-case hexadecimal, as families spell it.
    pub fingerprint: String,
    pub nickname: Nickname,
    pub ipv4: SocketAddrV4,
    pub ipv6: Option<SocketAddrV6>,
    /// The digest of its microdescriptor, which holds its onion key, policy and family.
    pub microdescriptor: String,
    pub flags: Flags,
    pub version: Word,
    pub weight: u32,
}

impl Consensus {
    pub fn load(path: &Path) -> anyhow::Result<Self> {
        crate::load(path, Self::parse)
    }

    pub fn parse(text: &str) -> anyhow::Result<Self> {
        const FIRST_LINE: &str = "network-status-version 3 microdesc";
        let mut lines = (1..)
            .zip(text.lines())
            .skip_while(|(_, line)| line.starts_with('@'));
        ensure!(
            lines.next().is_some_and(|(_, line)| line == FIRST_LINE),
            "it doesn't start with `{FIRST_LINE}`"
        );
        let (mut consensus, mut complete) = (Self::default(), false);
        for (number, line) in lines {
            let words: Vec<_> = line.split_ascii_whitespace().collect();
            complete |= words == ["directory-footer"];
            consensus
                .read_line(&words)
                .with_context(|| format!("line {number}"))?;
        }
        ensure!(
            complete,
            "it is cut short: it has no `directory-footer` line"
        );
        ensure!(
            consensus.valid_after != Timestamp::default(),
            "it has no `valid-after` line"
        );
        consensus
            .routers
            .retain(|router| router.flags.contains(Flags::RUNNING));
        let mut seen = HashSet::new();
        if let Some(twin) = consensus
            .routers
            .iter()
            .find(|router| !seen.insert(&router.fingerprint))
        {
            bail!("it lists relay {} twice", twin.fingerprint);
        }
        Ok(consensus)
    }

    /// How many whole hours after `earlier` it is, and at least 1: any two consensuses can be successive documents.
    pub fn hours_after(&self, earlier: Timestamp) -> u64 {
        (self.valid_after.since(earlier).as_secs() / 3600).max(1)
    }

    fn read_line(&mut self, words: &[&str]) -> anyhow::Result<()> {
        match words {
            ["valid-after", date, time] => {
                self.valid_after = humantime::parse_rfc3339_weak(&format!("{date} {time}"))?.into();
                // The test keys that sign the import are certified until then.
                ensure!(
                    self.valid_after.as_secs() < u32::MAX.into(),
                    "`valid-after` is later than February 2106"
                );
            }
            ["server-versions", versions] => {
                self.recommended_versions = versions
                    .split(',')
                    .map(str::parse)
                    .collect::<Result<_, _>>()?;
            }
            ["bandwidth-weights", weights @ ..] => {
                let share = |name| value_of(name, weights).map_or(Ok(0), str::parse);
                self.position_weights = PositionWeights {
                    guard_as_guard: share("Wgg")?,
                    exit_as_exit: share("Wee")?,
                    both_as_guard: share("Wgd")?,
                    both_as_exit: share("Wed")?,
                };
            }
            [
                "r",
                nickname,
                identity,
                _date,
                _time,
                ip,
                port,
                _directory_port,
            ] => self.routers.push(Router {
                fingerprint: hex::encode_upper(
                    BASE64
                        .decode_to_vec(identity)
                        .context("the identity is not base64")?,
                ),
                nickname: nickname.parse()?,
                ipv4: SocketAddrV4::new(ip.parse()?, port.parse().context("the port is not one")?),
                ipv6: None,
                microdescriptor: String::new(),
                flags: Flags::empty(),
                version: "unknown".parse()?,
                weight: 0,
            }),
            ["r", ..] => bail!("an `r` line has seven fields"),
            ["a" | "m" | "s" | "v" | "w", ..] => {
                self.routers
                    .last_mut()
                    .context("it comes before any `r` line")?
                    .read_line(words)?;
            }
            _ => {}
        }
        Ok(())
    }
}

impl Router {
    fn read_line(&mut self, words: &[&str]) -> anyhow::Result<()> {
        match words {
            ["a", address] => {
                if let SocketAddr::V6(address) = address.parse()? {
                    ensure!(address.scope_id() == 0, "the address has a zone");
                    self.ipv6.get_or_insert(address);
                }
            }
            ["m", digest] => self.microdescriptor = (*digest).into(),
            ["s", flags @ ..] => {
                self.flags = flags
                    .iter()
                    .filter_map(|name| name.parse::<Flags>().ok())
                    .collect()
            }
            ["v", _software, version, ..] => self.version = version.parse()?,
            ["w", values @ ..] => {
                self.weight = value_of("Bandwidth", values)
                    .context("it has no bandwidth")?
                    .parse()?
            }
            _ => bail!("it has too few fields or too many"),
        }
        Ok(())
    }
}

fn value_of<'a>(name: &str, pairs: &[&'a str]) -> Option<&'a str> {
    pairs
        .iter()
        .find_map(|pair| pair.strip_prefix(name)?.strip_prefix('='))
}
