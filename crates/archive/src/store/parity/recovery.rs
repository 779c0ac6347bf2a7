//! The Reed-Solomon code of a group of files.

use serde::{Deserialize, Serialize};

use super::Code;

/// The library codes each block of so many bytes by itself, and keeps the result the same from version to version.
const BLOCK_BYTES: usize = 64;
/// Payloads are padded to one length a stripe at a time, since one may be a thousand times as long as the others.
const STRIPE_BYTES: usize = 1024 * BLOCK_BYTES;

/// Two recovery shards.
#[derive(Serialize, Deserialize)]
pub struct Recovery([Vec<u8>; 2]);

impl Code for Recovery {
    const KIND: &str = "recovery";
    const LOSSES: usize = 2;

    fn of(payloads: &[Vec<u8>]) -> Self {
        let longest = payloads.iter().map(Vec::len).max().unwrap_or(0);
        let mut shards = [Vec::new(), Vec::new()];
        for stripe in stripes(longest.next_multiple_of(BLOCK_BYTES)) {
            let originals = payloads.iter().map(|payload| stripe(payload));
            let coded = reed_solomon_simd::encode(payloads.len(), Self::LOSSES, originals);
            let coded = coded.expect("there are few shards, of whole blocks");
            (shards.iter_mut().zip(coded)).for_each(|(shard, part)| shard.extend(part));
        }
        Self(shards)
    }

    fn restore(&self, payloads: &[Option<Vec<u8>>]) -> Option<Vec<Vec<u8>>> {
        let mut lost = vec![Vec::new(); payloads.iter().filter(|it| it.is_none()).count()];
        for stripe in stripes(self.0[0].len()) {
            let kept = payloads.iter().enumerate();
            let kept = kept.filter_map(|(place, it)| Some((place, stripe(it.as_ref()?))));
            let shards = self.0.iter().map(|shard| stripe(shard)).enumerate();
            let parts = reed_solomon_simd::decode(payloads.len(), Self::LOSSES, kept, shards);
            let mut parts = Vec::from_iter(parts.ok()?);
            parts.sort();
            (lost.iter_mut().zip(parts)).for_each(|(payload, (_, part))| payload.extend(part));
        }
        Some(lost)
    }
}

/// For each stripe of shards that are so long, what cuts it out of a payload.
fn stripes(shard_bytes: usize) -> impl Iterator<Item = impl Fn(&[u8]) -> Vec<u8>> {
    (0..shard_bytes).step_by(STRIPE_BYTES).map(move |start| {
        let bytes = STRIPE_BYTES.min(shard_bytes - start);
        move |payload: &[u8]| {
            let mut stripe = Vec::from_iter(payload.iter().skip(start).take(bytes).copied());
            stripe.resize(bytes, 0);
            stripe
        }
    })
}
