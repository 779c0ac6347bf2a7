//! One authority's imperfect view of the relays.

use std::fmt::Write as _;

use lanternway_format::{Digest, PublicKey, Timestamp};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;
use serde::Serialize;

use super::Relay;

/// The bandwidth scanner of one authority.
#[derive(Clone, Debug, PartialEq)]
pub struct Scanner {
    /// The authority's name. Errors are independent from one name to another.
    pub authority: String,
    /// The standard deviation of its error, as a share of the true weight.
    pub noise: f64,
}

impl Scanner {
    /// The noise of a scanner, unless a scenario says otherwise.
    pub const NOISE: f64 = 0.1;

    /// What it measures, in kB/s. The error is drawn anew only when the true weight changes.
    pub fn measure(&self, relay: &Relay) -> u32 {
        let error: f64 =
            lot(&(&self.authority, relay.profile.identity, relay.weight)).sample(StandardNormal);
        (f64::from(relay.weight) * (1.0 + self.noise * error))
            .round()
            .max(relay.weight.min(1).into()) as u32
    }

    /// Its measurements, in Tor's bandwidth file format.
    pub fn file<'a>(&self, relays: impl IntoIterator<Item = &'a Relay>, now: Timestamp) -> String {
        let mut text = format!("{}\nversion=1.4.0\n=====\n", now.as_secs());
        for relay in relays {
            let _ = writeln!(
                text,
                "bw={} master_key_ed25519={}",
                self.measure(relay),
                relay.profile.identity
            );
        }
        text
    }
}

/// Whether this relay is in the `share` of all that this authority can't reach.
pub(crate) fn is_out_of_reach(authority: &str, relay: &PublicKey, share: f64) -> bool {
    share > 0.0 && lot(&(authority, relay)).random_bool(share)
}

fn lot(subject: &impl Serialize) -> SmallRng {
    SmallRng::from_seed(Digest::of_value(subject).0)
}
