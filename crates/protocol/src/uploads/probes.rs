//! Which uploads need a probe, the probes under way, and which origin waits for each.
//!
//! The prober has a queue for each origin, and a liar can fill its own. So no origin waits for another's
//! probe, and another's failure doesn't end its wait.

use std::collections::{BTreeMap, VecDeque};

use lanternway_format::{Entry, Flags, Profile, Seat, Standing};
use lanternway_merge::continues;

use super::Target;
use crate::{Action, context::Context, effects::Effects};

#[derive(Default)]
pub(crate) struct Probes(BTreeMap<Target, VecDeque<Probe>>);

/// They are in the order in which they were asked for.
struct Probe {
    origin: Option<Seat>,
    /// Whether another probe of its target has been answered meanwhile.
    is_needless: bool,
}

impl Probes {
    pub fn ask(
        &mut self,
        effects: &mut Effects,
        target: Target,
        probe_port: Option<u16>,
        origin: Option<Seat>,
    ) {
        if !self.is_awaited(&target, origin) {
            let (is_needless, (identity, address)) = (false, target);
            (self.0.entry(target).or_default()).push_back(Probe {
                origin,
                is_needless,
            });
            effects.act(Action::Probe {
                identity,
                address,
                probe_port,
            });
        }
    }

    pub fn is_awaited(&self, target: &Target, origin: Option<Seat>) -> bool {
        let mut all = self.0.get(target).into_iter().flatten();
        all.any(|probe| probe.origin == origin && !probe.is_needless)
    }

    /// An outcome doesn't say whose probe it was. An answer serves every origin. All probes have the same
    /// time, so one that ran out of it in a queue is the oldest; any other failure is the relay's own.
    pub fn handle_outcome(&mut self, target: &Target, reachable: bool) {
        let Some(probes) = self.0.get_mut(target) else {
            return;
        };
        probes.pop_front();
        (probes.iter_mut()).for_each(|probe| probe.is_needless |= reachable);
        if probes.is_empty() {
            self.0.remove(target);
        }
    }
}

/// Only a key that answers at an address may spend that address's budget. Otherwise a stranger or
/// a former tenant could use it up. `Running` is the authorities' word that it still answers.
///
/// Most farewells are spared, but that depends on what each authority has been sent before.
pub(super) fn needs_probe(cx: &Context, profile: &Profile) -> bool {
    let is_running =
        |it: &Entry| it.flags.contains(Flags::RUNNING) && continues(&it.profile, profile);
    profile.standing != Standing::Retired && !cx.listed(profile).is_some_and(is_running)
}
