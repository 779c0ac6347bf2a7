//! `lanternway keys`: the offline identity key, and the signing keys that it certifies.

use std::fmt::Write as _;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use clap::{Args, Subcommand};
use lanternway_files::create_private_dir;
use lanternway_files::keyring::{CACHE_IDENTITY_FILE, CertificateFile, Keyring};
use lanternway_files::{config, founding};
use lanternway_format::{
    Committee, KeyCertificate, Member, PublicKey, SecretKey, Signer, Timestamp, Word,
};
use lanternway_net::seal::SealingKey;
use lanternway_net::{Endpoint, system_time};
use serde_json::json;
use tracing::warn;

use super::{
    handover::Current,
    identity::{self, Identity},
    passphrase::Passphrase,
};
use crate::{
    new_files::check_absent,
    output::{Output, remark},
};

pub const EXAMPLE: &str = "Example:
  lanternway keys init --name alpha --url http://alpha.example.org:9030 \\
      --peer alpha.example.org:9031 --identity offline/identity.key --keys keys";

const USUAL_LIFETIME: Duration = Duration::from_secs(365 * 24 * 3600);

#[derive(Subcommand)]
pub enum Command {
    /// Make a new authority's identity key, its first signing key, and the file that it publishes
    #[command(after_help = EXAMPLE)]
    Init(Init),
    /// Certify a new signing key. The authority takes it up once it is in its key folder
    #[command(
        after_help = "Example:\n  lanternway keys rotate --identity offline/identity.key --keys keys"
    )]
    Rotate(Renew),
    /// Show the network that you still have your identity key, by certifying a new signing key as `rotate` does
    #[command(
        after_help = "Example:\n  lanternway keys prove --identity offline/identity.key --keys keys"
    )]
    Prove(Renew),
    /// Write a copy of an identity key with a new passphrase, or with none. The file itself is never changed
    #[command(
        after_help = "Example:\n  lanternway keys passphrase --identity offline/identity.key --out offline/protected.key"
    )]
    Passphrase(Protect),
    /// Certify a new signing key that revokes all earlier ones
    #[command(
        after_help = "Example:\n  lanternway keys revoke --identity offline/identity.key --keys keys \\\n      --network network.toml --document current.txt"
    )]
    Revoke(Renew),
    /// Print the key that clients seal their requests to, first making one if there is none
    #[command(after_help = "Example:\n  lanternway keys sealing --keys keys")]
    Sealing {
        /// The key folder of a cache or an authority
        #[arg(long, value_name = "DIR")]
        keys: PathBuf,
        /// Make a new key, which the server takes up when it restarts. It goes on opening the old one
        #[arg(long)]
        replace: bool,
    },
    /// Print a cache's sealing key and identity for `network assemble --fallback`, first making any that is missing
    #[command(after_help = "Example:\n  lanternway keys fallback --keys keys")]
    Fallback {
        /// The cache's key folder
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
    /// Ask for a passphrase that protects the identity key. --passphrase-file sets one too
    #[arg(long)]
    protect: bool,
    #[command(flatten)]
    certify: Certify,
}

#[derive(Args)]
pub struct Protect {
    #[command(flatten)]
    identity: Identity,
    /// Read the new passphrase from this file, and not from the terminal
    #[arg(long, value_name = "FILE")]
    new_passphrase_file: Option<PathBuf>,
    /// Give the copy no passphrase
    #[arg(long, conflicts_with = "new_passphrase_file")]
    remove: bool,
    /// The file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

#[derive(Args)]
pub struct Certify {
    #[command(flatten)]
    identity: Identity,
    /// The folder for the signing key, which goes to the server
    #[arg(long, value_name = "DIR")]
    keys: PathBuf,
    /// How long the signing key is good for [default: 365days, and for `revoke` without --document at least as long as the revoked keys]
    #[arg(long, value_name = "TIME", value_parser = lifetime)]
    lifetime: Option<Duration>,
}

#[derive(Args)]
pub struct Renew {
    #[command(flatten)]
    certify: Certify,
    /// The network file
    #[arg(long, value_name = "FILE", requires = "document")]
    network: Option<PathBuf>,
    /// A recent document, which tells of keys that this machine doesn't remember
    #[arg(long, value_name = "FILE", requires = "network")]
    document: Option<PathBuf>,
}

pub fn run(command: Command, output: &Output) -> anyhow::Result<()> {
    match command {
        Command::Init(init) => init.run(output),
        Command::Fallback { keys } => {
            let key = sealing_key(&keys)?;
            let identity = config::read_or_create_key(&keys.join(CACHE_IDENTITY_FILE))?.public();
            let object = json!({ "sealing_key": key, "identity": identity });
            output.report(&object, format_args!("{key},{identity}"))
        }
        Command::Sealing { keys, replace } => {
            let retired = replace.then(|| Keyring::new(&keys).replace_sealing_secret());
            let (retired, key) = (retired.transpose()?, sealing_key(&keys)?);
            if let Some(retired) = retired {
                remark(format_args!(
                    "Restart the server to use the new key. Keep {} for as long as any network file in use names the old one.",
                    retired.display()
                ));
            }
            output.report(&json!({ "sealing_key": key }), key)
        }
        Command::Rotate(renew) => renew.run(false, output),
        Command::Prove(renew) => {
            renew.run(false, output)?;
            remark("Every authority's status shows the proof once a document has that key.");
            Ok(())
        }
        Command::Passphrase(protect) => protect.run(output),
        Command::Revoke(renew) => renew.run(true, output),
    }
}

fn sealing_key(keys: &Path) -> anyhow::Result<PublicKey> {
    Ok(SealingKey::from_secret(Keyring::new(keys).sealing_secret()?).public())
}

impl Init {
    fn run(self, output: &Output) -> anyhow::Result<()> {
        let Certify {
            identity:
                Identity {
                    path: identity_file,
                    passphrase_file,
                },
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
        check_absent(identity_file).map_err(|error| {
            anyhow!("{error}. If an earlier try was cut short, `keys rotate` makes the signing key that it lacks")
        })?;
        check_absent(&public_file).map_err(|error| {
            anyhow!("{error}. If an earlier try was cut short before it made an identity key, delete this file")
        })?;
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

        let is_protected = self.protect || passphrase_file.is_some();
        let passphrase =
            (is_protected.then(|| Passphrase::choose(passphrase_file.as_deref()))).transpose()?;

        // The identity and signing keys are never overwritten, so write them last. A wrong path then leaves
        // no file that would block a second try.
        create_private_dir(keys)?;
        identity_file.parent().map(create_private_dir).transpose()?;
        let public_text = founding::public_text(&member, Some(sealing_key(keys)?));
        config::write_atomically(&public_file, public_text.as_bytes())?;
        identity::create(identity_file, &identity, passphrase.as_ref())
            .inspect_err(|_| drop(std::fs::remove_file(&public_file)))?;
        let (signing_file, signer) = self.certify.issue(&identity, &[], Purpose::Sign)?;
        let until = Timestamp::from_secs(signer.certificate.until);
        output.report(
            &json!({
                "identity": identity.public(),
                "public_file": public_file.to_string_lossy(),
                "signing_file": signing_file.to_string_lossy(),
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

impl Protect {
    fn run(&self, output: &Output) -> anyhow::Result<()> {
        check_absent(&self.out)?;
        let key = self.identity.open()?;
        let choose = || Passphrase::choose(self.new_passphrase_file.as_deref());
        let passphrase = (!self.remove).then(choose).transpose()?;
        self.out.parent().map(create_private_dir).transpose()?;
        identity::create(&self.out, &key, passphrase.as_ref())?;
        if let Err(error) = self.identity.copy_records_to(&self.out) {
            warn!(
                "{error:#}; copy the .toml files beside the old key by hand, under the new one's name"
            );
        }
        output.report(
            &json!({ "identity": key.public(), "file": self.out.to_string_lossy(), "protected": !self.remove }),
            format_args!(
                "Wrote {}, a copy of identity {} {} a passphrase.\n{} is unchanged. Destroy it and its backups only once `keys prove` has opened the copy, and that is backed up.",
                self.out.display(),
                key.public(),
                if self.remove { "without" } else { "with" },
                self.identity.path.display(),
            ),
        )
    }
}

impl Renew {
    fn run(&self, revoke: bool, output: &Output) -> anyhow::Result<()> {
        let identity = self.certify.identity.open()?;
        let earlier = self.earlier_keys(&identity.public(), revoke)?;
        let purpose = match (revoke, &self.document) {
            (false, _) => Purpose::Sign,
            (true, Some(_)) => Purpose::Revoke,
            (true, None) => Purpose::RevokeByAnyClock,
        };
        let (signing_file, signer) = self.certify.issue(&identity, &earlier, purpose)?;
        let KeyCertificate {
            serial,
            revokes_below,
            from,
            until,
            ..
        } = signer.certificate;
        let [from, until] = [from, until].map(|time| Timestamp::from_secs(time).to_string());
        let mut text = format!(
            "Copy to the server's key folder: {} (good from {from} until {until})",
            signing_file.display()
        );
        let revocation_file = revoke
            .then(|| Keyring::new(&self.certify.keys).add_revocation(&CertificateFile::of(&signer)))
            .transpose()?;
        if let Some(file) = &revocation_file {
            write!(
                text,
                "\nIt revokes every key with a serial below {serial}, from the next document after that.\n\
                 If the server is lost, any other operator can put this in their key folder: {}",
                file.display()
            )?;
        }
        output.report(
            &json!({
                "signing_file": signing_file.to_string_lossy(),
                "revocation_file": revocation_file.as_deref().map(Path::to_string_lossy),
                "serial": serial,
                "revokes_below": revokes_below,
                "highest_earlier_serial": earlier.iter().map(|key| key.serial).max(),
                "from": from,
                "until": until,
            }),
            text,
        )
    }

    /// The identity's earlier keys, as far as the folder, the record beside the identity key and the
    /// document tell. Any of them may be lost or old.
    fn earlier_keys(
        &self,
        identity: &PublicKey,
        revoke: bool,
    ) -> anyhow::Result<Vec<KeyCertificate>> {
        let (folder, record) = (&self.certify.keys, self.certify.record());
        let signers = Keyring::new(folder).signers()?.into_iter();
        let skip = |error: &_| warn!("{error}; going on without it");
        let (own, others): (Vec<_>, Vec<_>) = signers
            .filter_map(|signer| signer.inspect_err(skip).ok())
            .partition(|signer| signer.identity == *identity);
        if let ([], [.., other]) = (&own[..], &others[..]) {
            bail!(
                "{}: its keys are those of {}, and the identity key is {identity}",
                folder.display(),
                other.identity,
            );
        }
        let mut earlier: Vec<_> = own.iter().map(|signer| signer.certificate).collect();
        match record.exists().then(|| CertificateFile::read(&record)) {
            Some(Ok(file)) if file.identity == *identity => earlier.push(file.certificate),
            Some(Err(error)) => skip(&error),
            _ => {}
        }
        // A key from a clock that was ahead of this one has a higher serial, and wouldn't be revoked.
        let is_blind = revoke && earlier.is_empty();
        let unknown = "nothing was revoked: this machine knows of no earlier key, so it can't tell which serial to pass";
        ensure!(
            !is_blind || self.document.is_some(),
            "{unknown}. Add --network, and a current --document"
        );
        if let Some((network, document)) = self.network.clone().zip(self.document.clone()) {
            let (trust, document) = Current { network, document }.load_with_document()?;
            // The new key is dated by this clock, and it will be the only one that counts.
            let (now, then) = (system_time(), document.body().valid_after);
            ensure!(
                !revoke || now.since(then).max(then.since(now)) <= KeyCertificate::BACKDATING,
                "nothing was revoked: this machine's clock reads {now} and the document is of {then}, which is over a day apart. Set the clock, or fetch a current document"
            );
            let expiry = trust.network().schedule().usable_until(document.period());
            ensure!(
                !is_blind || now <= expiry,
                "{unknown}, and by its clock the document expired at {expiry}. Fetch a current one"
            );
            let seat = (trust.committee().seat_of(identity))
                .with_context(|| format!("{identity} is not one of the authorities"))?;
            let listed = document
                .body()
                .keys
                .iter()
                .filter(|record| record.seat == seat);
            earlier.extend(listed.map(|record| record.certificate));
        }
        Ok(earlier)
    }
}

/// What a new signing key is for.
#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Sign,
    /// It also revokes all earlier keys, so it will be the only one that counts.
    Revoke,
    /// The same, where no document has vouched for this machine's clock.
    RevokeByAnyClock,
}

impl Certify {
    fn issue(
        &self,
        identity: &SecretKey,
        earlier: &[KeyCertificate],
        purpose: Purpose,
    ) -> anyhow::Result<(PathBuf, Signer)> {
        let now = system_time();
        // Serials follow the clock, so that they rise even when every earlier key is forgotten. But a
        // clock may once have been ahead, so they also pass every serial that is known.
        let serial =
            (earlier.iter().map(|key| u64::from(key.serial) + 1)).fold(now.as_secs(), u64::max);
        let serial = u32::try_from(serial)
            .with_context(|| format!("no serial is left; this machine's clock reads {now}"))?;
        let inherited = (earlier.iter().map(KeyCertificate::revokes).max()).unwrap_or(0);
        let revokes_below = match purpose {
            Purpose::Sign => inherited,
            Purpose::Revoke | Purpose::RevokeByAnyClock => serial,
        };
        let key = SecretKey::generate();
        let mut span =
            now - KeyCertificate::BACKDATING..now + self.lifetime.unwrap_or(USUAL_LIFETIME);
        if purpose == Purpose::RevokeByAnyClock {
            // Whatever the time is, the new key can sign if one that it revokes could have.
            for revoked in earlier.iter().filter(|it| it.serial >= inherited) {
                span.start = span.start.min(Timestamp::from_secs(revoked.from));
                if self.lifetime.is_none() {
                    span.end = span.end.max(Timestamp::from_secs(revoked.until));
                }
                let made = Timestamp::from_secs(revoked.from) + KeyCertificate::BACKDATING;
                ensure!(
                    self.lifetime.is_none() || made < span.end,
                    "nothing was revoked: this machine's clock reads {now}, and the new key would end before an earlier one was made. Set the clock, or leave out --lifetime"
                );
            }
        }
        let signer = Signer {
            identity: identity.public(),
            certificate: KeyCertificate::issue(identity, key.public(), serial, revokes_below, span),
            key,
        };
        let file = Keyring::new(&self.keys).add_signer(&signer)?;
        // The identity key may be on a medium that can't be written.
        if let Err(error) = CertificateFile::of(&signer).write(&self.record()) {
            warn!("{error}; pass --document when you next revoke a key");
        }
        Ok((file, signer))
    }

    /// Where the newest certificate is remembered, for when the key folder is lost or stolen.
    fn record(&self) -> PathBuf {
        self.identity.path.with_added_extension("newest.toml")
    }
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
