//! The bodies and annexes that a host saw served, kept small enough to fetch from many hosts.
//!
//! Each is compressed against the one before it. The product's own codec would be smaller still,
//! but a record that is to judge that codec mustn't depend on it.

use std::collections::HashSet;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use anyhow::{Context, ensure};
use lanternway_files::config;
use lanternway_format::{Digest, MAX_DOCUMENT_BYTES, Period};

use crate::record::Event;

const EXTENSION: &str = "zst";
const LEVEL: i32 = 1;
/// A window that holds the longest body.
const WINDOW_LOG: u32 = 27;

/// Writes files named `PERIOD-DIGEST.zst`, or `PERIOD-DIGEST-BASE.zst`.
pub struct Bodies {
    dir: PathBuf,
    documents: Mutex<Written>,
    annexes: Mutex<Written>,
}

#[derive(Default)]
struct Written {
    digests: HashSet<Digest>,
    newest: Option<(Period, Digest, Vec<u8>)>,
}

/// The `served` event for a document's text.
pub fn describe(period: Period, text: &[u8]) -> Event {
    let (body, signatures) = split(text);
    Event::Served {
        period,
        digest: Digest::of(body),
        signatures: String::from_utf8_lossy(signatures).into(),
        file: Digest::of(text),
    }
}

fn split(text: &[u8]) -> (&[u8], &[u8]) {
    let lines = text
        .strip_suffix(b"\n")
        .unwrap_or(text)
        .rsplit(|byte| *byte == b'\n');
    let block: usize = lines
        .take_while(|line| line.starts_with(b"signature "))
        .map(|line| line.len() + 1)
        .sum();
    text.split_at(text.len().saturating_sub(block))
}

impl Bodies {
    pub fn new(records: &Path) -> anyhow::Result<Self> {
        let dir = records.join("bodies");
        std::fs::create_dir_all(&dir).with_context(|| dir.display().to_string())?;
        Ok(Self {
            dir,
            documents: Mutex::default(),
            annexes: Mutex::default(),
        })
    }

    /// As [`describe`], and keeps the body.
    pub fn served(&self, period: Period, text: &[u8]) -> anyhow::Result<Event> {
        let (body, _) = split(text);
        self.keep(&self.documents, period, body)?;
        Ok(describe(period, text))
    }

    /// Keeps an annex, which the checker finds by the digest that its document names.
    pub fn annex(&self, period: Period, text: &[u8]) -> anyhow::Result<()> {
        self.keep(&self.annexes, period, text)
    }

    fn keep(&self, series: &Mutex<Written>, period: Period, body: &[u8]) -> anyhow::Result<()> {
        let digest = Digest::of(body);
        let mut written = series.lock().expect("no holder panics");
        if written.digests.insert(digest) {
            let base = written
                .newest
                .as_ref()
                .filter(|(older, ..)| *older < period);
            let mut encoder = zstd::Encoder::with_ref_prefix(
                Vec::new(),
                LEVEL,
                base.map_or(&[], |(.., body)| body),
            )?;
            encoder.set_pledged_src_size(Some(body.len() as u64))?;
            encoder.long_distance_matching(true)?;
            encoder.window_log(WINDOW_LOG)?;
            encoder.write_all(body)?;
            let base = base
                .map(|(_, base, _)| format!("-{base}"))
                .unwrap_or_default();
            config::write_atomically(
                &self
                    .dir
                    .join(format!("{period}-{digest}{base}.{EXTENSION}")),
                &encoder.finish()?,
            )?;
            written.newest = Some((period, digest, body.to_vec()));
        }
        Ok(())
    }
}

/// Writes the bodies among `files`, which may be any hosts', to `out`, each under its digest.
pub fn unpack(files: &[PathBuf], out: &Path) -> anyhow::Result<()> {
    std::fs::create_dir_all(out)?;
    let mut packed = Vec::new();
    for file in files.iter().filter(|file| {
        file.extension()
            .is_some_and(|extension| extension == EXTENSION)
    }) {
        let name = file.file_stem().unwrap_or_default().to_string_lossy();
        let mut parts = name.split('-');
        let (period, digest) = (
            parts.next().and_then(|period| period.parse::<u64>().ok()),
            parts
                .next()
                .and_then(|digest| digest.parse::<Digest>().ok()),
        );
        let (period, digest) = period
            .zip(digest)
            .with_context(|| format!("{} is not named as a body is", file.display()))?;
        packed.push((
            period,
            digest,
            parts.next().map(str::parse::<Digest>).transpose()?,
            file,
        ));
    }
    packed.sort();
    packed.dedup_by_key(|(_, digest, ..)| *digest);
    for (_, digest, base, file) in packed {
        let unpacked = || {
            let base = base
                .map(|base| std::fs::read(out.join(base.to_string())))
                .transpose()
                .context("its base is missing")?
                .unwrap_or_default();
            let (packed, mut body) = (std::fs::read(file)?, Vec::new());
            zstd::Decoder::with_ref_prefix(&packed[..], &base)?
                .take(MAX_DOCUMENT_BYTES as u64)
                .read_to_end(&mut body)?;
            ensure!(
                Digest::of(&body) == digest,
                "its content has another digest"
            );
            Ok(std::fs::write(out.join(digest.to_string()), body)?)
        };
        unpacked().with_context(|| file.display().to_string())?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_body_like_the_last_takes_little_room_and_comes_back_exactly() {
        let dir = tempfile::tempdir().unwrap();
        let first: String = (0..20_000)
            .map(|line| format!("relay {}\n", Digest::of_value(&line)))
            .collect();
        let second = format!("period 2\n{first}");
        let bodies = Bodies::new(dir.path()).unwrap();
        bodies
            .served(Period(1), format!("{first}signature a\n").as_bytes())
            .unwrap();
        let event = bodies
            .served(
                Period(2),
                format!("{second}signature a\nsignature b\n").as_bytes(),
            )
            .unwrap();
        let Event::Served {
            digest, signatures, ..
        } = event
        else {
            panic!("{event:?}")
        };
        assert_eq!(signatures, "signature a\nsignature b\n");

        let mut files: Vec<_> = std::fs::read_dir(&bodies.dir)
            .unwrap()
            .map(|entry| entry.unwrap().path())
            .collect();
        files.sort();
        assert!(files[1].metadata().unwrap().len() < 10_000);
        unpack(&files, &dir.path().join("out")).unwrap();
        assert!(
            std::fs::read_to_string(dir.path().join("out").join(digest.to_string())).unwrap()
                == second
        );
    }
}
