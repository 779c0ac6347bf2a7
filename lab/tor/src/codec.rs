//! The `codec` command: one pair of consensuses through the codec.

use std::{fmt, fs, path::PathBuf};

use anyhow::Context;
use lanternway_codec::{decode_annex, decode_lean, encode_annex, encode_lean};
use lanternway_format::Document;
use serde::Serialize;

use crate::{Chain, Consensus, Microdescriptors};

/// Imports two Tor consensuses as successive documents, then encodes, decodes and compares
#[derive(Debug, clap::Args)]
#[command(
    after_help = "Example:\n  lanternway-lab codec 12-00-00-consensus-microdesc 13-00-00-consensus-microdesc --out /tmp/pair"
)]
pub struct Command {
    /// The consensus that a client holds
    pub old: PathBuf,
    /// The consensus that it wants
    pub new: PathBuf,
    /// Write the files `document`, `annex`, `delta` and `snapshot` into this folder
    #[arg(long, value_name = "DIR")]
    pub out: Option<PathBuf>,
    /// Take exit policies and families from this file of microdescriptors
    #[arg(long, value_name = "FILE")]
    pub microdescriptors: Option<PathBuf>,
}

/// Sizes are those of whole reply bodies, with nine signatures.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub delta_bytes: usize,
    pub snapshot_bytes: usize,
    pub document_bytes: usize,
    /// All that the new document lists.
    pub relays: usize,
    /// Those that the new consensus lists. The others have left since the old one.
    pub running: usize,
    /// Whether the delta and the snapshot each rebuilt the bytes of the document and its annex.
    pub exact: bool,
}

pub fn run(command: &Command) -> anyhow::Result<Report> {
    let microdescriptors = Microdescriptors::load_if_named(command.microdescriptors.as_deref())?;
    let mut chain = Chain::new(microdescriptors);
    let old = chain.push(&Consensus::load(&command.old)?);
    let new = chain.push(&Consensus::load(&command.new)?);
    let ((delta, delta_is_exact), (snapshot, snapshot_is_exact)) =
        (round_trip(Some(&old), &new), round_trip(None, &new));
    if let Some(folder) = &command.out {
        fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
        for (name, bytes) in [
            ("document", &new.text()[..]),
            ("annex", &new.annex_text()),
            ("delta", &delta),
            ("snapshot", &snapshot),
        ] {
            let path = folder.join(name);
            fs::write(&path, bytes).with_context(|| format!("cannot write {}", path.display()))?;
        }
    }
    Ok(Report {
        delta_bytes: delta.len(),
        snapshot_bytes: snapshot.len(),
        document_bytes: new.text().len(),
        relays: new.body().entries.len(),
        running: chain.relays().len(),
        exact: delta_is_exact && snapshot_is_exact,
    })
}

/// What a client is sent, and whether that and the annex's encoding rebuild both texts.
pub(crate) fn round_trip(base: Option<&Document>, target: &Document) -> (Vec<u8>, bool) {
    let (lean, body) = (base.map(|base| &***base), base.map(|base| &**base.body()));
    let bytes = encode_lean(lean, target);
    let exact = decode_lean(lean, &bytes)
        .and_then(|rebuilt| decode_annex(&rebuilt, body, &encode_annex(body, target)))
        .is_ok_and(|rebuilt| {
            rebuilt.text() == target.text() && rebuilt.annex_text() == target.annex_text()
        });
    (bytes, exact)
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "relays    {} ({} running)", self.relays, self.running)?;
        writeln!(f, "document  {} bytes", self.document_bytes)?;
        writeln!(
            f,
            "snapshot  {} bytes, {:.1} a relay",
            self.snapshot_bytes,
            self.snapshot_bytes as f64 / self.relays.max(1) as f64
        )?;
        writeln!(f, "delta     {} bytes", self.delta_bytes)?;
        write!(f, "exact     {}", if self.exact { "yes" } else { "NO" })
    }
}
