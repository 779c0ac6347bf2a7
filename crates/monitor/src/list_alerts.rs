//! Decides what needs attention in the list itself, and in the votes behind it.
//!
//! `journal/design/watching-the-list.md` has the figures behind the thresholds.

use lanternway_format::Word;

use crate::{
    Alert, Census, FlagRow, Level, Row as _, Status, Survey, Value,
    census::{SUPPLIES, Supply, USUAL_LISTS},
    record::Record,
};

/// Each of this many settings gets an alert of its own, and one more counts the rest.
const NAMED_SETTINGS: usize = 4;

/// What an alert is about, as a metric's label.
pub const TOPICS: [&str; 6] = [UNUSABLE, FALL, SURGE, SETTINGS, SANCTIONS, FLAGS];
const UNUSABLE: &str = "unusable";
const FALL: &str = "fall";
const SURGE: &str = "surge";
const SETTINGS: &str = "settings";
const SANCTIONS: &str = "sanctions";
const FLAGS: &str = "flags";

pub fn raise(status: &Status, record: &Record) -> Vec<(&'static str, Alert)> {
    let mut alerts = Alerts(Vec::new());
    if let Some(census) = &status.list {
        alerts.on_unusable(census);
        let earlier = record.censuses.range(..status.newest).rev().map(|it| *it.1);
        let earlier = Vec::from_iter(earlier.take(USUAL_LISTS));
        for supply in &SUPPLIES {
            alerts.on_supply(supply, census, &earlier);
        }
    }
    // The newest list's survey comes a moment after it. An older one's complaints may have been mended.
    let newest = record
        .periods
        .get(&status.newest)
        .and_then(|it| it.published.as_ref());
    let is_current = |it: &&Survey| newest.is_none_or(|newest| it.period >= newest.parent);
    if let Some(survey) = record.survey.as_deref().filter(is_current) {
        let committee = record.trust.committee();
        alerts.on_settings(survey, committee.liars(), committee.members().len() / 2 + 1);
        alerts.on_sanctions(survey);
        if let Some(previous) = &record.previous_survey {
            alerts.on_flags(survey, previous);
        }
    }
    alerts.0
}

/// Whether `part` of `whole` is over a tenth, and also over twice the spread that chance gives
/// among so many entries of size `unit`.
fn stands_out(part: u64, whole: u64, unit: u64) -> bool {
    part > whole / 10 && part > (4 * whole * unit).isqrt()
}

/// Liars can dissent at will, and so can an operator who is within their rights.
fn level(is_contested: bool) -> Level {
    if is_contested {
        Level::Warning
    } else {
        Level::Notice
    }
}

struct Alerts(Vec<(&'static str, Alert)>);

impl Alerts {
    fn on_unusable(&mut self, census: &Census) {
        let (relays, invalid) = (census.active, census.invalid);
        let unusable = relays.saturating_sub(census.usable);
        // Founders upload early, and may start their relays much later.
        let counted = if census.is_strict && census.is_founding {
            invalid
        } else {
            unusable
        };
        if counted > relays / 2 {
            let causes = [
                (invalid, "lack Valid, by `reject` or a crowded address"),
                (unusable.saturating_sub(invalid), "aren't Running"),
            ];
            let causes = causes.iter().filter(|(count, _)| *count > 0);
            let causes = Vec::from_iter(causes.map(|(count, cause)| format!("{count} {cause}")));
            let text = format!(
                "clients can't use {unusable} of the {relays} relays: {}; `lanternway explain` says why",
                causes.join(", and ")
            );
            self.add(UNUSABLE, Level::Warning, text);
        }
    }

    fn on_supply(&mut self, supply: &Supply, census: &Census, earlier: &[Census]) {
        let Some(last) = earlier.first() else { return };
        // Everyone arrives during the founding, so its lists are no measure for later ones.
        let alike = earlier
            .iter()
            .filter(|it| it.is_founding == last.is_founding);
        let mut figures = Vec::from_iter(alike.map(supply.of));
        figures.sort_unstable();
        let (now, name) = ((supply.of)(census), supply.name);
        let usual = now.clamp(figures[(figures.len() - 1) / 2], figures[figures.len() / 2]);
        let is_sudden = stands_out(now.abs_diff(usual), now.max(usual), supply.unit);
        // However small a network is, it can't spare half.
        let has_halved = now <= usual / 2 && !census.is_founding;
        if now < usual && (is_sudden || has_halved) {
            self.add(
                FALL,
                Level::Warning,
                format!("{name} fell to {now}, from a usual {usual}"),
            );
        } else if now > usual && is_sudden && !last.is_founding {
            self.add(
                SURGE,
                Level::Warning,
                format!("{name} rose to {now}, from a usual {usual}; check who has come"),
            );
        }
    }

    fn on_settings(&mut self, survey: &Survey, liars: usize, needed: usize) {
        let disputed = survey
            .settings
            .rows
            .iter()
            .filter(|row| row.dissenters() > 0);
        for row in disputed.take(NAMED_SETTINGS) {
            let state = match &row.listed {
                Value::Unset => "is voted for, and isn't in the list".into(),
                value => format!("is {value} in the list, and some vote otherwise"),
            };
            let text = format!(
                "`{}` {state}: {}. A change takes {needed} votes alike",
                row.setting,
                survey.camps(row)
            );
            self.add(SETTINGS, level(row.dissenters() > liars), text);
        }
        if let more @ 1.. = survey.settings.disputed.saturating_sub(NAMED_SETTINGS) {
            let text =
                format!("votes differ from the list on {more} more of its parameters and versions");
            self.add(
                SETTINGS,
                level(survey.settings.contested > NAMED_SETTINGS),
                text,
            );
        }
    }

    fn on_sanctions(&mut self, survey: &Survey) {
        let table = &survey.sanctions;
        if let Some(row) = table.rows.iter().find(|row| row.dissenters() > 0) {
            let text = format!(
                "authorities disagree on {} of {} sanctions, such as `{}` for {} ({}), which {} in force: {} for, and {} against",
                table.disputed,
                table.total,
                row.sanction,
                row.nickname,
                row.id,
                if row.in_force { "is" } else { "isn't" },
                survey.names(&row.by),
                survey.names(&row.against),
            );
            self.add(SANCTIONS, level(table.contested > 0), text);
        }
    }

    /// It takes two lists, since relays that fail just at a cut divide honest authorities for one.
    fn on_flags(&mut self, survey: &Survey, previous: &Survey) {
        for voter in &survey.voters {
            let before = Vec::from_iter(odd_flags(previous, &voter.name).map(|(flag, _)| flag));
            let lasting = odd_flags(survey, &voter.name).filter(|(flag, _)| before.contains(flag));
            let flags = Vec::from_iter(lasting.map(|(flag, count)| format!("{flag} for {count}")));
            if !flags.is_empty() {
                let (name, flags, relays) = (&voter.name, flags.join(", "), survey.relays);
                self.add(
                    FLAGS,
                    Level::Warning,
                    format!("{name} doesn't vote as most do on {flags} of {relays} relays"),
                );
            }
        }
    }

    fn add(&mut self, topic: &'static str, level: Level, text: String) {
        self.0.push((
            topic,
            Alert {
                level,
                own: false,
                text,
            },
        ));
    }
}

/// The measured flags on which a voter is far from most, and for how many relays.
fn odd_flags<'a>(survey: &'a Survey, name: &Word) -> impl Iterator<Item = (&'a Word, u32)> {
    let column = survey.voters.iter().position(|it| it.name == *name);
    survey.flags.iter().filter_map(move |row| {
        let count = oddness(survey, row, column?)?;
        Some((&row.flag, count))
    })
}

/// For how many relays one vote on a flag is apart from most, if that is enough to matter.
pub fn oddness(survey: &Survey, row: &FlagRow, column: usize) -> Option<u32> {
    let (count, voters) = (row.votes[column], &survey.voters);
    let alike = (voters.iter())
        .filter(|it| it.measures == voters[column].measures)
        .count();
    let apart = match row.flag.as_str() {
        // Those go by weight, and measurements rank relays otherwise than their claims do.
        "Fast" | "Guard" if alike <= voters.len() / 2 => 0,
        // Those are the sanctions, which operators decide.
        "Valid" | "BadExit" => 0,
        // One that reaches no relay abstains. On other flags, so does one that is merely new.
        "Running" => count.outvoted + count.abstained,
        _ => count.outvoted,
    };
    stands_out(apart.into(), survey.relays.into(), 1).then_some(apart)
}
