//! An explanation, for people.

use std::fmt;

use lanternway_authority::insight::Grounds;
use lanternway_format::Flags;

use super::{Ballot, Explanation, Witness};
use crate::inspect::table::{or_dash, printable, table};

impl fmt::Display for Explanation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if let Some(nickname) = self.nickname {
            write!(f, "{nickname} ")?;
        }
        let is = if self.listed { "is" } else { "is not" };
        write!(
            f,
            "{} {is} listed in period {}:\n{}",
            self.id, self.period, self.reason
        )?;
        if let Some(weight) = &self.weight {
            let flags = self.flags.iter().map(|tally| {
                let counts = [tally.yes, tally.no].map(|count| count.to_string());
                let [yes, no] = counts;
                let has = if tally.set { "yes" } else { "no" };
                vec![tally.flag.into(), has.into(), yes, no, tally.reason.clone()]
            });
            write!(
                f,
                "\n\n{}",
                table(&["Flag", "Has", "For", "Against", "Why"], flags)
            )?;
            write!(f, "\n\nWeight {} kB/s: {}", weight.value, weight.reason)?;
        }
        if self.nickname.is_some() {
            let heads = [&["Signed vote"][..], &Flags::NAMES, &["Weight"]].concat();
            write!(f, "\n\n{}", table(&heads, self.votes.iter().map(ballot)))?;
        }
        self.write_grounds(f)
    }
}

impl Explanation {
    fn write_grounds(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let knows = |witness: &&Witness| {
            witness.grounds.known_periods > 0 || witness.grounds.own_figure.is_some()
        };
        if self.grounds.iter().any(|witness| knows(&witness)) {
            let heads = [
                "Authority",
                "Weight rests on",
                "Fast/Guard need",
                "Mean run",
                "Known for",
                "Up, %",
            ];
            write!(
                f,
                "\n\nWhat each authority says it knows now, unsigned, with what Stable and Guard need in brackets:\n"
            )?;
            f.write_str(&table(
                &heads,
                self.grounds.iter().filter(knows).map(witness),
            ))?;
        }
        for Witness { authority, grounds } in &self.grounds {
            if let Some(refused) = &grounds.refused_upload {
                let (revision, at, cause) =
                    (refused.revision, refused.at, printable(&refused.cause));
                write!(
                    f,
                    "\n{authority} says it refused revision {revision} at {at}: {cause}"
                )?;
            }
        }
        Ok(())
    }
}

fn ballot(vote: &Ballot) -> Vec<String> {
    let said = Flags::NAMES.map(|name| match () {
        () if vote.yes.contains(&name) => "yes".into(),
        () if vote.no.contains(&name) => "no".into(),
        () => "-".into(),
    });
    [
        &[vote.authority.to_string()][..],
        &said,
        &[or_dash(vote.weight)],
    ]
    .concat()
}

fn witness(Witness { authority, grounds }: &Witness) -> Vec<String> {
    let percent = |permille: u32| f64::from(permille) / 10.0;
    vec![
        authority.to_string(),
        weight_source(grounds),
        format!("{}/{}", grounds.fast_weight, grounds.guard_weight),
        format!(
            "{} ({})",
            grounds.mean_run_periods, grounds.stable_run_periods
        ),
        format!(
            "{} ({})",
            grounds.known_periods, grounds.guard_known_periods
        ),
        format!(
            "{} ({})",
            percent(grounds.up_permille),
            percent(grounds.guard_up_permille)
        ),
    ]
}

fn weight_source(grounds: &Grounds) -> String {
    let (own, cap) = (or_dash(grounds.own_figure), grounds.cap);
    match grounds.measured {
        Some(measured) => format!("measured {measured}"),
        None if grounds.measures => format!("not measured; own figure {own}, cap {cap}"),
        None => format!("no bandwidth file; own figure {own}, cap {cap} or as listed"),
    }
}
