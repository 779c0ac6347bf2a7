//! The health page's sections on the list, and on the votes behind it.

use lanternway_net::wire::VOTES_PATH;
use maud::{Markup, html};

use crate::{Row, Rows, Status, Survey, Voter, census::SUPPLIES, list_alerts::oddness, plot::plot};

pub fn supplies(status: &Status) -> Markup {
    html! {
        section #supplies .plots {
            @for supply in &SUPPLIES {
                (plot(supply.name, &status.history, |it| Some((supply.of)(&it.census?) as i64), Some(0), |it| it.to_string()))
            }
        }
    }
}

pub fn votes(survey: Option<&Survey>) -> Markup {
    html! {
        section #votes {
            @if let Some(survey) = survey {
                h2 { "Votes for period " (survey.period) }
                (flags(survey))
                (settings(survey))
                (sanctions(survey))
            } @else {
                h2 { "Votes" }
                p { "This authority doesn't have the votes behind its newest list." }
            }
        }
    }
}

fn flags(survey: &Survey) -> Markup {
    let row = |column: usize, voter: &Voter| {
        html! {
            tr {
                th { (voter.name) }
                @for row in &survey.flags {
                    @let count = row.votes[column];
                    td.warning[oddness(survey, row, column).is_some()] {
                        (count.yes)
                        @if count.outvoted > 0 { small { "outvoted on " (count.outvoted) } }
                        @if count.abstained > 0 { small { "no opinion on " (count.abstained) } }
                    }
                }
                td { (voter.rejects) }
            }
        }
    };
    html! {
        div.scroll { table.grid #flags {
            tr { th { "Flags" } @for row in &survey.flags { th { (row.flag) } } th { "Rejects" } }
            tr.notice { th { "The list" } @for row in &survey.flags { td { (row.listed) } } td { "–" } }
            @for (column, voter) in survey.voters.iter().enumerate() { (row(column, voter)) }
        } }
        p.note { "Counted among the " (survey.relays) " relays that the previous list had at the same address." }
    }
}

fn settings(survey: &Survey) -> Markup {
    html! {
        h3 { "Parameters and versions" }
        (table("settings", &["Setting", "In the list", "Votes"], &survey.settings, |row| html! {
            th { (row.setting) } td { (row.listed) } td { (survey.camps(row)) }
        }))
    }
}

fn sanctions(survey: &Survey) -> Markup {
    let search = |id: String| String::from_iter(form_urlencoded::byte_serialize(id.as_bytes()));
    html! {
        h3 { "Sanctions" }
        (table("sanctions", &["Relay", "Sanction", "For", "Against"], &survey.sanctions, |row| html! {
            th { a href={ "/?q=" (search(row.id.to_string())) } { (row.nickname) } }
            td { (row.sanction) @if !row.in_force { ", not in force" } }
            td { (survey.names(&row.by)) }
            td { (survey.names(&row.against)) }
        }))
    }
}

fn table<T: Row>(
    id: &str,
    heads: &[&str],
    table: &Rows<T>,
    cells: impl Fn(&T) -> Markup,
) -> Markup {
    html! {
        div.scroll id=(id) {
            @if table.total == 0 { p { "None." } } @else {
                table {
                    tr { @for head in heads { th { (head) } } }
                    @for row in table.shown() { tr.warning[row.dissenters() > 0] { (cells(row)) } }
                }
            }
            @if table.hidden() > 0 {
                p.note { "And " (table.hidden()) " more. " a href=(VOTES_PATH) { "The JSON" } " has up to " (Survey::MAX_ROWS) " rows." }
            }
        }
    }
}
