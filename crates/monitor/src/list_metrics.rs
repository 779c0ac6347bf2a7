//! The list and the votes behind it, in Prometheus's terms.

use lanternway_server::Families;

use crate::{Alert, Census, Level, Survey, Value, list_alerts::TOPICS};

pub fn of_census(families: &Families, census: &Census) {
    for (name, help, value) in [
        (
            "usable_relays",
            "Relays with Running and Valid.",
            census.usable,
        ),
        ("invalid_relays", "Relays without Valid.", census.invalid),
        ("guards", "Usable guards.", census.guards),
        ("exits", "Usable exits that aren't bad.", census.exits),
        (
            "cache_capacity_bytes_per_second",
            "What the usable caches can send.",
            census.cache_capacity * 1000,
        ),
    ] {
        families.gauge(name, help, Some(value as f64));
    }
}

pub fn of_alerts(families: &Families, alerts: &[(&str, Alert)]) {
    let family = families.gauges(
        "list_warnings",
        "Warnings about the list and its votes on the health page.",
        &["about"],
    );
    for topic in TOPICS {
        let raised = (alerts.iter())
            .filter(|(about, alert)| *about == topic && alert.level != Level::Notice);
        family
            .with_label_values(&[topic])
            .set(raised.count() as f64);
    }
}

pub fn of_survey(families: &Families, survey: &Survey) {
    let family = |name, help, label| families.gauges(name, help, &["authority", label]);
    let flags = family(
        "vote_flags",
        "Relays to which its vote gave a flag.",
        "flag",
    );
    let sanctions = family(
        "vote_sanctions",
        "Relays that its vote sanctioned.",
        "sanction",
    );
    let lost = family(
        "vote_dissents",
        "Relays, or settings, on which it was outvoted.",
        "about",
    );
    for (column, voter) in survey.voters.iter().enumerate() {
        let name = voter.name.as_str();
        for row in &survey.flags {
            let (labels, count) = ([name, row.flag.as_str()], row.votes[column]);
            flags.with_label_values(&labels).set(count.yes.into());
            lost.with_label_values(&labels).set(count.outvoted.into());
        }
        for (family, label, count) in [
            (&lost, "settings", voter.unmet_settings),
            (&sanctions, "reject", voter.rejects),
            (&sanctions, "bad-exit", voter.bad_exits),
        ] {
            family.with_label_values(&[name, label]).set(count as f64);
        }
    }
    of_parameters(families, survey);
}

/// Voters choose these labels, and each new one is a series in every operator's Prometheus. So there are few.
fn of_parameters(families: &Families, survey: &Survey) {
    let listed = families.gauges("parameter", "A parameter's value in the list.", &["name"]);
    let help = "A value that it voted for, and that the list doesn't have.";
    let unmet = families.gauges("vote_unmet_parameter", help, &["authority", "name"]);
    let mut room = 0..Survey::SHOWN_ROWS;
    for row in survey.settings.shown() {
        let name = row.setting.to_string();
        if let Value::Number(value) = row.listed {
            listed.with_label_values(&[&name]).set(value as f64);
        }
        for camp in row.unmet() {
            let Value::Number(value) = camp.value else {
                continue;
            };
            for (voter, _) in camp.by.iter().zip(&mut room) {
                unmet
                    .with_label_values(&[voter.as_str(), &name])
                    .set(value as f64);
            }
        }
    }
}
