//! An explanation, for people.

use std::fmt;

use lanternway_format::Flags;
use lanternway_monitor::{Assessment, Ballot};

use super::{Report, Witness};
use crate::inspect::table::{joined, or_dash, printable, table};

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let it = &self.explanation;
        if let Some(nickname) = it.nickname {
            write!(f, "{nickname} ")?;
        }
        let is = if it.listed { "is" } else { "is not" };
        write!(
            f,
            "{} {is} listed in period {}:\n{}",
            it.id, it.period, it.reason
        )?;
        if let Some(weight) = &it.weight {
            let flags = it.flags.iter().map(|tally| {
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
        for limit in &it.limits {
            write!(f, "\n{limit}")?;
        }
        if it.nickname.is_some() {
            let heads = [&["Signed vote"][..], &Flags::NAMES, &["Weight"]].concat();
            write!(f, "\n\n{}", table(&heads, it.votes.iter().map(ballot)))?;
        }
        self.write_assessments(f)
    }
}

impl Report {
    fn write_assessments(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let knows = |witness: &&Witness| {
            witness.assessment.known_periods > 0 || witness.assessment.own_figure.is_some()
        };
        if self.assessments.iter().any(|witness| knows(&witness)) {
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
                self.assessments.iter().filter(knows).map(witness),
            ))?;
        }
        let mut receipts = Vec::new();
        for witness in &self.assessments {
            if let Some(receipt) = witness.assessment.acknowledged_upload {
                let (authority, revision, at) = (&witness.authority, receipt.revision, receipt.at);
                write!(
                    f,
                    "\n{authority} says it gave a receipt for revision {revision} at {at}, which a coming list will show"
                )?;
                receipts.push(receipt);
            }
        }
        for Witness {
            authority,
            assessment,
        } in &self.assessments
        {
            if let Some(why) = &assessment.held_back {
                write!(
                    f,
                    "\n{authority} says it gives less weight, as {}",
                    printable(why)
                )?;
            }
            if let Some(refused) = &assessment.refused_upload {
                let (revision, at, cause) =
                    (refused.revision, refused.at, printable(&refused.cause));
                // Nobody signs these, so one authority's word hides no other's.
                let is_earlier = receipts
                    .iter()
                    .any(|it| it.at >= at && it.revision >= revision);
                let when = if is_earlier {
                    ", before that receipt"
                } else {
                    ""
                };
                write!(
                    f,
                    "\n{authority} says it refused revision {revision} at {at}{when}: {cause}"
                )?;
            }
        }
        if !self.unanswered.is_empty() {
            let names = joined(&self.unanswered);
            write!(f, "\nnot checked: what {names} would say now")?;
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

fn witness(
    Witness {
        authority,
        assessment,
    }: &Witness,
) -> Vec<String> {
    let percent = |permille: u32| f64::from(permille) / 10.0;
    let needs = |figure: f64| or_dash((!assessment.is_before_first_vote).then_some(figure));
    vec![
        authority.to_string(),
        weight_source(assessment),
        format!(
            "{}/{}",
            needs(assessment.fast_weight.into()),
            needs(assessment.guard_weight.into())
        ),
        format!(
            "{} ({})",
            assessment.mean_run_periods,
            needs(assessment.stable_run_periods.into())
        ),
        format!(
            "{} ({})",
            assessment.known_periods,
            needs(assessment.guard_known_periods.into())
        ),
        format!(
            "{} ({})",
            percent(assessment.up_permille),
            needs(percent(assessment.guard_up_permille))
        ),
    ]
}

fn weight_source(assessment: &Assessment) -> String {
    let (own, cap) = (or_dash(assessment.own_figure), assessment.cap);
    match assessment.measured {
        Some(measured) => format!("measured {measured}"),
        None if assessment.measures => format!("not measured; own figure {own}, cap {cap}"),
        None => format!("no bandwidth file; own figure {own}, cap {cap} or as listed"),
    }
}
