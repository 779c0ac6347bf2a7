//! A lying peer's messages, fed to live authorities. See [`Run`] for what must hold.

#![no_main]

use bytes::Bytes;
use lanternway_format::{Digest, SignedDescriptor};
use lanternway_fuzz::{
    DOCUMENTS, SEATS,
    run::{Recorder, Run, Tamper},
};
use lanternway_protocol::{
    Equivocation, Message,
    message::{Certificate, Encoded, SignedVote},
};
use libfuzzer_sys::Corpus;
use rand::prelude::*;
use serde_json::Value;

const PURPOSES: [&str; 7] = [
    "Vote",
    "Proposal",
    "Prepare",
    "Commit",
    "ViewChange",
    "Document",
    "Release",
];

/// An input is the liar's seat and then lies, with this between them.
const SEPARATOR: &[u8] = b"<lie>";
const MAX_LIES: usize = 16;

/// Says `message` in place of, or before, `count` of the liar's own from the one numbered `first`.
struct Lie {
    first: usize,
    count: usize,
    keeps_own: bool,
    message: Bytes,
}

struct Liar {
    lies: Vec<Lie>,
    sent: usize,
}

fn run(input: &[u8]) -> Option<()> {
    let (seat, mut rest) = input.split_first()?;
    let mut lies = Vec::new();
    while let [high, low, how, tail @ ..] = rest
        && lies.len() < MAX_LIES
    {
        let end = separator(tail);
        lies.push(Lie {
            first: u16::from_be_bytes([*high, *low]).into(),
            count: usize::from(how >> 1) + 1,
            keeps_own: how & 1 == 1,
            message: with_right_digests(&tail[..end.unwrap_or(tail.len())])?,
        });
        rest = end.map_or(&[], |end| &tail[end + SEPARATOR.len()..]);
    }
    Run::play(seat % SEATS, &mut Liar { lies, sent: 0 });
    Some(())
}

fn separator(bytes: &[u8]) -> Option<usize> {
    bytes
        .windows(SEPARATOR.len())
        .position(|bytes| bytes == SEPARATOR)
}

impl Tamper for Liar {
    fn send(&mut self, own: Bytes) -> Vec<Bytes> {
        let number = self.sent;
        self.sent += 1;
        let lies = self
            .lies
            .iter()
            .filter(|lie| (lie.first..lie.first + lie.count).contains(&number));
        let own = lies.clone().all(|lie| lie.keeps_own).then_some(own);
        lies.map(|lie| lie.message.clone()).chain(own).collect()
    }
}

/// A liar can compute digests, which a fuzzer can't. What is no message isn't worth a whole run.
fn with_right_digests(bytes: &[u8]) -> Option<Bytes> {
    let mut message = Message::decode(bytes).ok()?;
    match &mut message {
        Message::Vote(SignedVote {
            signed,
            parent,
            content,
        }) => {
            signed.claim.subject =
                SignedVote::subject(signed.seat(), signed.claim.period, *parent, content);
        }
        Message::Admit(batch) | Message::Hold(Certificate { batch, .. }) => {
            for (digest, bytes) in batch.header.descriptors.iter_mut().zip(&batch.descriptors) {
                *digest = SignedDescriptor::parse(bytes.clone())
                    .map_or(*digest, |parsed| parsed.digest());
            }
        }
        Message::ViewChange(change) => {
            change.request.signed.claim.subject = Digest::of_value(&change.request.prepared);
        }
        _ => {}
    }
    Some(message.encode())
}

/// Changes fields of the first lie. Most changes to its bytes only hit a signature, or end its decoding.
fn with_changed_fields(input: &[u8], rng: &mut StdRng) -> Option<Vec<u8>> {
    let (head, rest) = input.split_at_checked(4)?;
    let (message, rest) = rest.split_at(separator(rest).unwrap_or(rest.len()));
    let mut fields = serde_json::to_value(Message::decode(message).ok()?).ok()?;
    change(&mut fields, rng);
    let message: Message = serde_json::from_value(fields).ok()?;
    Some([head, &message.encode(), rest].concat())
}

fn change(value: &mut Value, rng: &mut StdRng) {
    match value {
        Value::Number(number) => {
            let old = number.as_u64().unwrap_or(0);
            let near = [
                old.wrapping_add(1),
                old.wrapping_sub(1),
                rng.random_range(0..6),
            ];
            let far = [
                255,
                u32::MAX.into(),
                i64::MAX as u64,
                u64::MAX - 1,
                u64::MAX,
            ];
            *value = (*[&near[..], &far].concat().choose(rng).unwrap()).into();
        }
        Value::Array(items) if !items.is_empty() => {
            let index = rng.random_range(0..items.len());
            match rng.random_range(0..6) {
                0 => items.truncate(index),
                1 => items.push(items[index].clone()),
                _ => change(&mut items[index], rng),
            }
        }
        Value::Object(fields) if rng.random_ratio(15, 16) => {
            fields
                .values_mut()
                .choose(rng)
                .into_iter()
                .for_each(|field| change(field, rng));
        }
        Value::String(text) if text.len() == 64 => *text = Digest::default().to_string(),
        Value::String(text) => *text = (*PURPOSES.choose(rng).unwrap()).into(),
        _ => *value = Value::Null,
    }
}

libfuzzer_sys::fuzz_mutator!(|input: &mut [u8], size: usize, limit: usize, seed: u32| {
    let mut rng = StdRng::seed_from_u64(seed.into());
    let mut tries =
        (0..rng.random_range(0..6)).map(|_| with_changed_fields(&input[..size], &mut rng));
    match tries.find_map(|changed| changed.filter(|changed| changed.len() <= limit)) {
        Some(changed) => {
            input[..changed.len()].copy_from_slice(&changed);
            changed.len()
        }
        None => libfuzzer_sys::fuzzer_mutate(input, size, limit),
    }
});

/// Each thing that the liar says when honest, as a lie to all who were told it.
fn seeds() -> Vec<Vec<u8>> {
    let mut seeds = Vec::new();
    for seat in 0..SEATS {
        let mut first = 0;
        for same in Recorder::of(seat).sent.chunk_by(PartialEq::eq) {
            let [high, low] = u16::to_be_bytes(first);
            let how = (same.len() as u8 - 1) << 1;
            let lie =
                |message: &Message| [&[high, low, how], &message.encode()[..], SEPARATOR].concat();
            for messages in variations(Message::decode(&same[0]).unwrap()) {
                seeds.push(
                    [seat]
                        .into_iter()
                        .chain(messages.iter().flat_map(lie))
                        .collect(),
                );
            }
            first += same.len() as u16;
        }
    }
    seeds
}

/// The message itself, and kinds that an honest run has no need to send.
fn variations(message: Message) -> Vec<Vec<Message>> {
    let other = match &message {
        Message::Hold(certificate) => vec![Message::Certificate(certificate.clone())],
        Message::Claim(first) => {
            let (first, mut second) = (*first, *first);
            second.claim.subject = Digest::default();
            vec![Message::Equivocation(Box::new(Equivocation {
                first,
                second,
            }))]
        }
        Message::Published { .. } => {
            let (id, encoded) = (
                DOCUMENTS[2].id(),
                lanternway_codec::encode(None, &DOCUMENTS[2]).into(),
            );
            vec![
                Message::Published {
                    id,
                    signatures: Vec::new(),
                },
                Message::Body {
                    digest: id.digest,
                    signatures: DOCUMENTS[2].signatures().to_vec(),
                    encoded: Encoded::Whole(encoded),
                },
            ]
        }
        _ => return vec![vec![message]],
    };
    vec![vec![message], other]
}

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("peer", seeds()), |input: &[u8]| -> Corpus { run(input).map_or(Corpus::Reject, |()| Corpus::Keep) });
