//! What one authority knows of one relay: what its vote on it rests on.

use lanternway_format::{PublicKey, Role, admission::params::UNMEASURED_WEIGHT};
use lanternway_judge::{Thresholds, earned};
use serde::{Deserialize, Serialize};

use crate::Observed;
use crate::recent_uploads::{AcknowledgedUpload, RecentUploads, RefusedUpload};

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
    /// The latest for which it gave a receipt, until a list shows that.
    #[serde(default)]
    pub acknowledged_upload: Option<AcknowledgedUpload>,
}

pub fn of(state: &Observed, uploads: &RecentUploads, identity: &PublicKey) -> Assessment {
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
    let news = uploads.of(&state.network, list.as_deref(), identity.id());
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
        refused_upload: news.refused,
        acknowledged_upload: news.acknowledged,
    }
}
