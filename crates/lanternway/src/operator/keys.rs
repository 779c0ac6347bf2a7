//! `lanternway keys`: the offline identity key, and the signing keys that it certifies.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use lanternway_files::keyring::{Keyring, create_private_dir};
use lanternway_files::{config, founding};
use lanternway_format::{Committee, KeyCertificate, Member, SecretKey, Signer, Timestamp, Word};
use lanternway_net::Endpoint;
use lanternway_net::seal::SealingKey;
use serde_json::json;

use super::check_absent;
use crate::output::Output;

pub const EXAMPLE: &str = "Example:
  lanternway keys init --name alpha --url http://alpha.example.org:9030 \\
      --peer alpha.example.org:9031 --identity offline/identity.key --keys keys";

/// A certificate starts this long before it is made, since an offline machine's clock drifts.
const BACKDATING: Duration = Duration::from_secs(24 * 3600);

#[derive(Subcommand)]
pub enum Command {
    /// Make a new authority's identity key, its first signing key, and the file that it publishes
    #[command(after_help = EXAMPLE)]
    Init(Init),
    /// Certify a new signing key. The authority takes it up once it is in its key folder
    #[command(
        after_help = "Example:\n  lanternway keys rotate --identity offline/identity.key --keys keys"
    )]
    Rotate(Certify),
    /// Certify a new signing key that revokes all earlier ones
    #[command(
        after_help = "Example:\n  lanternway keys revoke --identity offline/identity.key --keys keys"
    )]
    Revoke(Certify),
    /// Print the key that clients seal their requests to, first making one if there is none
    #[command(after_help = "Example:\n  lanternway keys sealing --keys keys")]
    Sealing {
        /// The key folder of a cache or an authority
        #[arg(long, value_name = "DIR")]
        keys: PathBuf,
    },
}

#[derive(Args)]
pub struct Init {
    /// The authority's name, unique in its network
    #[arg(long)]
    name: Word,
    /// Where relays and caches will reach it: http://HOST:PORT
    #[arg(long)]
    url: Endpoint,
    /// Where the other authorities will reach it
    #[arg(long, value_name = "HOST:PORT")]
    peer: Endpoint,
    /// The file to publish [default: NAME.toml]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    certify: Certify,
}

#[derive(Args)]
pub struct Certify {
    /// The identity key, which stays offline
    #[arg(long, value_name = "FILE")]
    identity: PathBuf,
    /// The folder for the signing key, which goes to the server
    #[arg(long, value_name = "DIR")]
    keys: PathBuf,
    /// How long the signing key is good for
    #[arg(long, value_name = "TIME", default_value = "365days", value_parser = lifetime)]
    lifetime: Duration,
}

pub fn run(command: Command, output: &Output) -> anyhow::Result<()> {
    match command {
        Command::Init(init) => init.run(output),
        Command::Sealing { keys } => {
            let key = sealing_key(&keys)?;
            output.report(&json!({ "sealing_key": key }), key)
        }
        Command::Rotate(certify) => certify.renew(false, output),
        Command::Revoke(certify) => certify.renew(true, output),
    }
}

fn sealing_key(keys: &Path) -> anyhow::Result<lanternway_format::PublicKey> {
    Ok(SealingKey::from_secret(Keyring::new(keys).sealing_secret()?).public())
}

impl Init {
    fn run(self, output: &Output) -> anyhow::Result<()> {
        let Certify {
            identity: identity_file,
            keys,
            ..
        } = &self.certify;
        let identity = SecretKey::generate();
        let public_file = self
            .out
            .unwrap_or_else(|| format!("{}.toml", self.name).into());
        let member = Member {
            name: self.name,
            identity: identity.public(),
            url: format!("http://{}", self.url),
            peer: self.peer.to_string(),
        };
        Committee::found(vec![member.clone()], 1, 0)?;
        check_absent(identity_file)?;
        check_absent(&public_file)?;
        ensure!(
            Keyring::new(keys).find_signer()?.is_none(),
            "{}: holds a signing key already",
            keys.display()
        );
        ensure!(
            !std::path::absolute(identity_file)?.starts_with(std::path::absolute(keys)?),
            "the identity key must stay offline, so it can't be in the server's folder {}",
            keys.display()
        );

        // The secrets that are never made twice come last: if a path is wrong, nothing is left that blocks a second try.
        create_private_dir(keys)?;
        identity_file.parent().map(create_private_dir).transpose()?;
        let public_text = founding::public_text(&member, Some(sealing_key(keys)?));
        config::write_atomically(&public_file, public_text.as_bytes())?;
        config::create_key(identity_file, &identity)
            .inspect_err(|_| drop(std::fs::remove_file(&public_file)))?;
        let (signing_file, certificate) = self.certify.issue(&identity, false)?;
        let until = Timestamp::from_secs(certificate.until);
        output.report(
            &json!({
                "identity": identity.public(),
                "public_file": public_file,
                "signing_file": signing_file,
                "until": until.to_string(),
            }),
            format_args!(
                "Identity {}\nKeep offline:       {}\nCopy to the server: {} (good until {until}), and sealing.key beside it\nPublish:            {}",
                identity.public(),
                identity_file.display(),
                signing_file.display(),
                public_file.display(),
            ),
        )
    }
}

impl Certify {
    fn renew(&self, revoke: bool, output: &Output) -> anyhow::Result<()> {
        let identity = config::read_key(&self.identity)?;
        let (
            file,
            KeyCertificate {
                serial,
                revokes_below,
                until,
                ..
            },
        ) = self.issue(&identity, revoke)?;
        let until = Timestamp::from_secs(until).to_string();
        let revocation = if revoke {
            "\nIt revokes every earlier key, from the first document that it votes for."
        } else {
            ""
        };
        output.report(
            &json!({ "signing_file": file, "serial": serial, "revokes_below": revokes_below, "until": until }),
            format_args!("Copy to the server's key folder: {} (good until {until}){revocation}", file.display()),
        )
    }

    fn issue(
        &self,
        identity: &SecretKey,
        revoke: bool,
    ) -> anyhow::Result<(PathBuf, KeyCertificate)> {
        let keyring = Keyring::new(&self.keys);
        let previous = previous_certificate(&keyring, identity, &self.keys)?;
        let now = Timestamp::now();
        // Serials follow the clock, so that they rise even when every earlier key is lost.
        let serial = now
            .as_secs()
            .max(previous.map_or(0, |previous| u64::from(previous.serial) + 1));
        let serial =
            u32::try_from(serial).with_context(|| format!("this machine's clock reads {now}"))?;
        let revokes_below = if revoke {
            serial
        } else {
            previous.map_or(0, |previous| previous.revokes_below)
        };
        let key = SecretKey::generate();
        let span = now - BACKDATING..now + self.lifetime;
        let certificate =
            KeyCertificate::issue(identity, key.public(), serial, revokes_below, span);
        Ok((
            keyring.add_signer(&Signer {
                identity: identity.public(),
                key,
                certificate,
            })?,
            certificate,
        ))
    }
}

fn previous_certificate(
    keyring: &Keyring,
    identity: &SecretKey,
    dir: &Path,
) -> anyhow::Result<Option<KeyCertificate>> {
    let Some(signer) = keyring.find_signer()? else {
        return Ok(None);
    };
    ensure!(
        signer.identity == identity.public(),
        "{}: its keys are those of {}, and the identity key is {}",
        dir.display(),
        signer.identity,
        identity.public()
    );
    Ok(Some(signer.certificate))
}

fn lifetime(text: &str) -> anyhow::Result<Duration> {
    const MAX_SECONDS: u64 = 10 * 366 * 24 * 3600;
    let lifetime = humantime::parse_duration(text)?;
    ensure!(
        (1..=MAX_SECONDS).contains(&lifetime.as_secs()),
        "it must be from a second to ten years"
    );
    Ok(lifetime)
}
