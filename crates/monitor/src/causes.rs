//! Why this authority votes as it does on each of a relay's flags, in words.

use lanternway_format::{Entry, Flags, Role, Span, Timestamp};
use lanternway_judge::{Measurement, Merits, Naming, is_exit, prober::Question};

use crate::Observed;

/// What this authority knows now that bears on one flag, or nothing if the tally says it all.
pub fn of(state: &Observed, entry: &Entry, flag: Flags, now: Timestamp) -> Option<String> {
    let (policy, profile) = (state.knowledge.policy.borrow().clone(), &entry.profile);
    let naming = |sanction| state.knowledge.naming(sanction, profile);
    let named = |list| {
        Some(match naming(flag)? {
            Naming::Now => format!("its `{list}` list names it"),
            Naming::Unsanctioned(pattern) => {
                format!("its `{list}` list has {pattern}, which names what it had")
            }
            Naming::Earlier(pattern) => {
                format!("its `{list}` list has {pattern}, which named it when it was sanctioned")
            }
        })
    };
    match flag {
        Flags::VALID => named("reject"),
        Flags::BAD_EXIT => named("bad_exits"),
        Flags::RUNNING => {
            let asked = (profile.identity, profile.address()?, Question::First);
            Some(match state.knowledge.findings.latest(asked) {
                Some((true, age)) if state.knowledge.findings.has_disowned(profile) => format!(
                    "it said {} ago that it no longer has the listed onion key",
                    Span::from(age)
                ),
                Some((true, age)) => format!("it answered a probe {} ago", Span::from(age)),
                Some((false, age)) => format!("it failed a probe {} ago", Span::from(age)),
                None => "it hasn't been probed lately".into(),
            })
        }
        _ if profile.role == Role::Cache => Some("a cache never has it".into()),
        Flags::EXIT => {
            (!is_exit(&profile.policy)).then(|| "it doesn't allow ports 80 and 443".into())
        }
        Flags::GUARD
            if entry.flags.contains(Flags::BAD_EXIT) || naming(Flags::BAD_EXIT).is_some() =>
        {
            Some("a bad exit is never a guard".into())
        }
        _ if !entry.is_usable() => Some("no opinion while it is out of use".into()),
        _ => {
            let (rules, file) = (state.knowledge.rules(), policy.fresh_measurements(now));
            let uptime = state.knowledge.history().of(&profile.identity);
            let (weight, age) = (entry.weight, rules.age(Some(entry)));
            let measurement = Measurement::of(&profile.identity, file);
            let merits = Merits::new(weight, uptime, age, measurement, &rules);
            let Some(thresholds) = *state.knowledge.thresholds.borrow() else {
                return Some("no opinion until its first vote since it started".into());
            };
            if thresholds.undecided(&merits).contains(flag) {
                return Some("no opinion until it has watched the relay for longer".into());
            }
            let demands = thresholds.demands(&merits);
            let unmet = demands
                .iter()
                .filter(|it| it.flags.contains(flag) && !it.is_met());
            let unmet: Vec<_> = unmet.map(ToString::to_string).collect();
            (!unmet.is_empty()).then(|| unmet.join("; "))
        }
    }
}
