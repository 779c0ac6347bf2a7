//! What each authority voted for, as the authorities report it.

use std::fmt;

use futures_util::future::join_all;
use lanternway_monitor::{FlagCount, Row, Rows, Survey};
use lanternway_net::wire::VOTES_PATH;

use crate::inspect::{
    accounts::{Account, Accounts},
    source::report,
    table::table,
};

/// The newest survey that some honest authority gives, if enough have answered to tell.
pub async fn gather(accounts: &Accounts, agreed: &Account) -> Option<Survey> {
    let asked = accounts
        .answered()
        .map(|(server, _)| report::<Survey>(server, VOTES_PATH));
    let answers = join_all(asked).await;
    let liars = agreed.sitting.liars();
    let needed = if answers.len() > 2 * liars {
        liars + 1
    } else {
        1
    };
    let surveys = answers.into_iter().flatten();
    let surveys = Vec::from_iter(surveys.filter(|it| it.fits(agreed.sitting.members().len())));
    let support = |survey: &Survey| surveys.iter().filter(|it| *it == survey).count();
    let shared = surveys.iter().filter(|it| support(it) >= needed);
    shared
        .max_by_key(|it| (support(it).min(liars + 1), it.period))
        .cloned()
}

pub fn write(f: &mut fmt::Formatter<'_>, survey: &Survey) -> fmt::Result {
    write_flags(f, survey)?;
    write_rows(
        f,
        &["Setting", "In the list", "Votes"],
        &survey.settings,
        |row| {
            vec![
                row.setting.to_string(),
                row.listed.to_string(),
                survey.camps(row),
            ]
        },
    )?;
    write_rows(
        f,
        &["Relay", "Id", "Sanction", "In force", "For", "Against"],
        &survey.sanctions,
        |row| {
            vec![
                row.nickname.to_string(),
                row.id.to_string(),
                row.sanction.to_string(),
                if row.in_force { "yes" } else { "no" }.into(),
                survey.names(&row.by),
                survey.names(&row.against),
            ]
        },
    )
}

fn write_flags(f: &mut fmt::Formatter<'_>, survey: &Survey) -> fmt::Result {
    let title = format!("Votes for {}", survey.period);
    let flags = survey.flags.iter().map(|row| row.flag.as_str());
    let heads = Vec::from_iter([title.as_str()].into_iter().chain(flags).chain(["Rejects"]));
    let mut listed = vec!["the list".to_string()];
    listed.extend(survey.flags.iter().map(|row| row.listed.to_string()));
    let cell = |count: FlagCount| {
        let notes = [(count.outvoted, "outvoted"), (count.abstained, "unjudged")].into_iter();
        let notes = notes.filter(|(relays, _)| *relays > 0);
        notes.fold(count.yes.to_string(), |cell, (relays, how)| {
            format!("{cell} ({relays} {how})")
        })
    };
    let voters = survey.voters.iter().enumerate().map(|(column, voter)| {
        let mut cells = vec![voter.name.to_string()];
        cells.extend(survey.flags.iter().map(|row| cell(row.votes[column])));
        cells.push(voter.rejects.to_string());
        cells
    });
    writeln!(f, "{}\n", table(&heads, [listed].into_iter().chain(voters)))
}

fn write_rows<T: Row>(
    f: &mut fmt::Formatter<'_>,
    heads: &[&str],
    rows: &Rows<T>,
    cells: impl Fn(&T) -> Vec<String>,
) -> fmt::Result {
    if rows.shown().is_empty() {
        return Ok(());
    }
    writeln!(f, "{}", table(heads, rows.shown().iter().map(cells)))?;
    if let more @ 1.. = rows.hidden() {
        writeln!(
            f,
            "and {more} more; --json has up to {} rows",
            Survey::MAX_ROWS
        )?;
    }
    writeln!(f)
}
