//! What an authority shows a cache with a probe or a test download, so that no stranger can imitate those.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{
    Digest, Network, PublicKey, Purpose, Seat, Signer, Timestamp, Trust, binary,
    testimony::{Said, Signed},
};

/// How far the two clocks may differ. Only the path can copy a pass meanwhile, and that could as well drop the test.
const TERM: Duration = Duration::from_secs(3600);

/// An authority's word to one cache that it is the one who asks.
#[derive(Serialize, Deserialize)]
pub struct Pass {
    authority: PublicKey,
    time: Timestamp,
}

impl Said for Pass {
    const PURPOSE: Purpose = Purpose::Pass;

    fn clock(&self) -> Timestamp {
        self.time
    }
}

impl Pass {
    /// One for the cache with this identity, in hexadecimal digits.
    pub fn issue(network: &Network, signer: &Signer, cache: &PublicKey, time: Timestamp) -> String {
        let authority = signer.identity;
        let pass = Self { authority, time };
        hex::encode(Signed::seal(pass, network, signer, &Digest(cache.0)))
    }

    /// The seat of the member that has lately issued this to the `cache`, if any has.
    pub fn verify(text: &[u8], trust: &Trust, cache: &PublicKey, now: Timestamp) -> Option<Seat> {
        let bytes = hex::decode(text).ok()?;
        let Self { authority, time } = binary::open::<Signed<Self>>(&bytes).ok()?.said;
        let seat = trust.committee().seat_of(&authority)?;
        (time.as_secs().abs_diff(now.as_secs()) <= TERM.as_secs()).then_some(())?;
        let live_in = trust.network().schedule().period_at(now);
        Signed::<Self>::open(&bytes, trust, seat, &Digest(cache.0), live_in).map(|_| seat)
    }
}
