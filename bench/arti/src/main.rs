//! Times a client from the bytes that it has downloaded to a list that it can use.
//!
//! Ours decodes, writes out and hashes the text, and checks nine signatures and their certificates. Arti's side is
//! spared its signature checks, and when warm the new microdescriptors, so the ratios are lower bounds.

use std::{
    collections::HashSet,
    fs,
    hint::black_box,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, ensure};
use clap::Parser;
use cpu_time::ThreadTime;
use lanternway_codec::{decode_lean, encode_lean};
use lanternway_format::Document;
use lanternway_tor::{Chain, Consensus, Microdescriptors};
use tor_checkable::{ExternallySigned, TimeBound};
use tor_consdiff::{DiffSizeStrictness, apply_diff, gen_cons_diff};
use tor_netdoc::{
    AllowAnnotations,
    doc::{microdesc::MicrodescReader, netstatus::MdConsensus},
};

const ROUNDS: usize = 51;

/// Of the compressions that Tor's caches offer, zstd is the quickest to undo.
const ZSTD_LEVEL: i32 = 9;

/// Client CPU from bytes to a usable list, beside Arti's tor-netdoc and tor-consdiff on the same relays
#[derive(Parser)]
enum Command {
    /// From nothing
    Cold {
        consensus: PathBuf,
        microdescriptors: PathBuf,
    },
    /// From the list before
    Warm { old: PathBuf, new: PathBuf },
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Cold {
            consensus,
            microdescriptors,
        } => cold(&read(&consensus)?, &read(&microdescriptors)?),
        Command::Warm { old, new } => warm(&read(&old)?, &read(&new)?),
    }
}

fn cold(consensus: &str, microdescriptors: &str) -> anyhow::Result<()> {
    let mut chain = Chain::new(Microdescriptors::parse(microdescriptors)?);
    let document = chain.push(&Consensus::parse(consensus)?);
    let wanted = wanted_microdescriptors(consensus, microdescriptors)?;
    compare(
        &chain,
        None,
        &document,
        [consensus, &wanted],
        |[consensus, microdescriptors]| {
            let reader =
                MicrodescReader::new(microdescriptors, &AllowAnnotations::AnnotationsNotAllowed)?;
            Ok((parse(consensus)?, reader.collect::<Result<Vec<_>, _>>()?))
        },
    )
}

/// Those that the consensus names, less the few that Arti refuses for having no Ed25519 key.
fn wanted_microdescriptors(consensus: &str, all: &str) -> anyhow::Result<String> {
    let named: HashSet<_> = parse(consensus)?
        .relays()
        .iter()
        .map(|relay| *relay.md_digest())
        .collect();
    let readable = MicrodescReader::new(all, &AllowAnnotations::AnnotationsNotAllowed)?.flatten();
    Ok(readable
        .filter(|each| named.contains(each.md().digest()))
        .filter_map(|each| each.within(all))
        .collect())
}

fn warm(old: &str, new: &str) -> anyhow::Result<()> {
    let mut chain = Chain::new(Microdescriptors::default());
    let (held, document) = (
        chain.push(&Consensus::parse(old)?),
        chain.push(&Consensus::parse(new)?),
    );
    let diff = gen_cons_diff(old, new, DiffSizeStrictness::None)?;
    compare(&chain, Some(&held), &document, [&diff], |[diff]| {
        let applied = apply_diff(old, diff, None, DiffSizeStrictness::None)?;
        applied.check_digest()?;
        Ok((parse(&applied.to_string())?, ()))
    })
}

fn parse(text: &str) -> anyhow::Result<MdConsensus> {
    Ok(MdConsensus::parse(text)?
        .2
        .dangerously_assume_timely()
        .dangerously_assume_wellsigned())
}

/// Runs the two in turn, so that both meet the same machine, and prints the medians.
fn compare<T, const N: usize>(
    chain: &Chain,
    base: Option<&Document>,
    document: &Document,
    downloads: [&str; N],
    arti: impl Fn([&str; N]) -> anyhow::Result<(MdConsensus, T)>,
) -> anyhow::Result<()> {
    let base = base.map(|base| &***base);
    let bytes = encode_lean(base, document);
    let rebuild = || decode_lean(base, &bytes);
    let compress = |text: &&str| zstd::encode_all(text.as_bytes(), ZSTD_LEVEL);
    let compressed = downloads
        .iter()
        .map(compress)
        .collect::<Result<Vec<_>, _>>()?;
    let decompress =
        |bytes: &Vec<u8>| anyhow::Ok(String::from_utf8(zstd::decode_all(&bytes[..])?)?);
    let (mut our_times, mut zstd_times, mut arti_times) = (Vec::new(), Vec::new(), Vec::new());
    for _ in 0..ROUNDS {
        let ours = timed(&mut our_times, || {
            Ok(chain.network().trust().verify(rebuild()?)?)
        })?;
        ensure!(
            ours.text() == document.text(),
            "the document was not rebuilt"
        );
        drop(ours);
        let texts: Vec<_> = timed(&mut zstd_times, || {
            compressed.iter().map(decompress).collect()
        })?;
        let (theirs, _) = timed(&mut arti_times, || {
            arti(std::array::from_fn(|index| &*texts[index]))
        })?;
        ensure!(
            theirs.relays().len() == chain.relays().len(),
            "the two sides have different relays"
        );
    }
    let [ours, zstd, arti] = [our_times, zstd_times, arti_times].map(|mut times| {
        times.sort();
        times[ROUNDS / 2].as_secs_f64() * 1000.0
    });
    println!("{} relays, median of {ROUNDS} rounds", chain.relays().len());
    println!("Lanternway          {ours:6.2} ms");
    println!(
        "Arti                {:6.2} ms, {:.1} times as much",
        zstd + arti,
        (zstd + arti) / ours
    );
    println!(
        "Arti, without zstd  {arti:6.2} ms, {:.1} times as much",
        arti / ours
    );
    Ok(())
}

fn timed<T>(
    times: &mut Vec<Duration>,
    work: impl FnOnce() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let start = ThreadTime::now();
    let result = black_box(work());
    times.push(start.elapsed());
    result
}

fn read(path: &Path) -> anyhow::Result<String> {
    fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
}
