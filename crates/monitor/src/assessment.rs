//! What one authority knows of one relay: what its vote on it rests on.

use std::{
    collections::VecDeque,
    sync::{Mutex, MutexGuard},
};

use bytes::Bytes;
use lanternway_format::{
    PublicKey, Role, SignedDescriptor, Timestamp, admission::params::UNMEASURED_WEIGHT,
};
use lanternway_judge::{Thresholds, earned};
use serde::{Deserialize, Serialize};

use crate::Observed;

const MAX_REFUSED_UPLOADS: usize = 512;

/// An authority's present knowledge of a relay, on its own word. Weights are in kB/s.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Assessment {
    /// Whether it has a bandwidth file that is recent enough to use.
    pub measures: bool,
    /// That file's figure for the relay.
    pub measured: Option<u32>,
    /// The relay's own figure.
    pub own_figure: Option<u32>,
    /// The most that it gives on the relay's own word, at the relay's age.
    pub cap: u32,
    /// Why its latest vote gave less than that.
    pub held_back: Option<String>,
    /// In how many periods it has seen the relay, up or down.
    pub known_periods: u32,
    /// The relay's mean run of uptime.
    pub mean_run_periods: u32,
    /// The share of time that it was up, in thousandths.
    pub up_permille: u32,
    /// Whether it hasn't voted since its start. The next five are then the figures that are always enough.
    pub is_before_first_vote: bool,
    /// The weight that its latest vote needed for `Fast`.
    pub fast_weight: u32,
    /// The mean run for `Stable`.
    pub stable_run_periods: u32,
    /// The weight for `Guard`.
    pub guard_weight: u32,
    /// The periods known for `Guard`.
    pub guard_known_periods: u32,
    /// The share of time up for `Guard`.
    pub guard_up_permille: u32,
    /// The relay's latest upload that it refused, if that was lately.
    pub refused_upload: Option<RefusedUpload>,
}

/// An upload that a relay really signed, and why it got no receipt.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RefusedUpload {
    /// When.
    pub at: Timestamp,
    /// The descriptor's revision.
    pub revision: u32,
    /// What the relay was told.
    pub cause: String,
}

/// The latest refusals. Signatures are checked when one is asked for, so that a flood of forged
/// uploads costs no more than it did, and can't speak for a relay.
#[derive(Default)]
pub struct RefusedUploads(Mutex<VecDeque<(SignedDescriptor, RefusedUpload)>>);

impl RefusedUploads {
    pub fn add(&self, upload: &[u8], cause: &[u8], at: Timestamp) {
        // A copy, since the request's buffer is much larger.
        let Ok(descriptor) = SignedDescriptor::parse(Bytes::copy_from_slice(upload)) else {
            return;
        };
        let refusal = RefusedUpload {
            at,
            revision: descriptor.profile().revision,
            cause: String::from_utf8_lossy(cause).trim_end().into(),
        };
        let mut latest = self.latest();
        latest.truncate(MAX_REFUSED_UPLOADS - 1);
        latest.push_front((descriptor, refusal));
    }

    pub fn of(&self, state: &Observed, identity: &PublicKey) -> Option<RefusedUpload> {
        let is_its =
            |(upload, _): &&(SignedDescriptor, _)| upload.profile().identity.id() == identity.id();
        let claimed: Vec<_> = self.latest().iter().filter(is_its).cloned().collect();
        let mut claimed = claimed.into_iter();
        let (_, refusal) = claimed.find(|(upload, _)| upload.verify(&state.network).is_ok())?;
        Some(refusal)
    }

    fn latest(&self) -> MutexGuard<'_, VecDeque<(SignedDescriptor, RefusedUpload)>> {
        self.0.lock().expect("no holder panics")
    }
}

pub fn of(state: &Observed, refused: &RefusedUploads, identity: &PublicKey) -> Assessment {
    let policy = state.knowledge.policy.borrow().clone();
    let list = state.list.borrow().clone();
    let entry = list.as_ref().and_then(|list| list.entry(identity));
    let role = entry.map_or(Role::Relay, |entry| entry.profile.role);
    let file = (policy.fresh_measurements(state.clock.now())).filter(|_| role == Role::Relay);
    let rules = state.knowledge.rules();
    let cap = earned(&rules, rules.age(entry), policy.cap(role));
    let cap = file.map_or(cap, |_| cap.min(rules.get(UNMEASURED_WEIGHT)));
    let voted_by = *state.knowledge.thresholds.borrow();
    let thresholds = voted_by.unwrap_or(Thresholds::ENOUGH);
    let (uptime, own_figure) = {
        let history = state.knowledge.history();
        (history.of(identity), history.own_figure(identity))
    };
    Assessment {
        measures: file.is_some(),
        measured: file.and_then(|file| file.get(identity)),
        own_figure,
        cap,
        held_back: (state.knowledge.held_back.borrow().get(identity)).map(|why| (*why).into()),
        known_periods: uptime.known_periods(),
        mean_run_periods: uptime.mean_run_periods(),
        up_permille: uptime.up_permille(),
        is_before_first_vote: voted_by.is_none(),
        fast_weight: thresholds.fast_weight,
        stable_run_periods: thresholds.stable_run_periods,
        guard_weight: thresholds.guard_weight,
        guard_known_periods: thresholds.guard_known_periods,
        guard_up_permille: thresholds.guard_up_permille,
        refused_upload: refused.of(state, identity),
    }
}
