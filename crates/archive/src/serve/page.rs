//! The archive's page: a search, and each relay's history. It has no script, and `maud` escapes every value.

use http::StatusCode;
use lanternway_format::{Flags, Period, Schedule};
use lanternway_net::system_time;
use lanternway_net::wire::{STYLE_PATH, document_path};
use maud::{DOCTYPE, Markup, html};

use super::summary::Summary;
use super::{
    plot::plot,
    queries::{RELAYS_PATH, RELAYS_TABLE_PATH, TOTALS_TABLE_PATH, find},
};
use crate::{Found, MAX_CHANGES, Query, Relay, SUMMARY_PATH, follow::Shared};

const FIELDS: [(&str, &str); 5] = [
    ("nickname", "Nickname"),
    ("address", "Address or range"),
    ("contact", "Contact"),
    ("family", "Family"),
    ("id", "Id"),
];
/// No contact is longer. A longer query would be refused before the page could say why.
const MAX_FIELD_LETTERS: usize = 256;
const MAX_ROWS_OF_CHANGES: usize = 50;

pub fn render(shared: &Shared, query: &str) -> (StatusCode, Markup) {
    let mut parsed = query.parse::<Query>();
    let is_about_one = parsed.as_ref().is_ok_and(|it| it.id.is_some());
    let is_among_listed = parsed
        .as_ref()
        .is_ok_and(|it| it.id.is_none() && it.is_listed);
    let mut until = Period(u64::MAX);
    if let Ok(parsed) = &mut parsed {
        parsed.history = if is_about_one { MAX_CHANGES } else { 0 };
        until = parsed.until;
    }
    let (found, summary) = (find(shared, parsed), Summary::of(shared));
    let network = shared.store.network();
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "Archive of " (network.file().name) }
                link rel="stylesheet" href=(STYLE_PATH);
                link rel="icon" href="data:,";
            }
            body {
                h1 { a href="/" { "Archive of " (network.file().name) } }
                p.note { "As of " (system_time()) ": " (summary) " " a href=(SUMMARY_PATH) { "Details" } }
                p.note { "As CSV: " a href=(TOTALS_TABLE_PATH) { "totals over time" } " · " a href=(RELAYS_TABLE_PATH) { "all relays" } }
                @for problem in &summary.problems { p.problem { "Problem: " (problem) "." } }
                // With the id left in it, no further search would find anything.
                (form(if is_about_one { "" } else { query }))
                main {
                    @match &found {
                        Err((_, cause)) => p.problem { bdi { (cause) } },
                        Ok(found) => {
                            @if !found.complete { p.note { "Lists are still being fetched or indexed, so histories and former relays may be missing." } }
                            @match &found.relays[..] {
                                [relay] if is_about_one => (history(relay, found.period.min(until), network.schedule())),
                                _ => (table(found, query)),
                            }
                            @if found.relays.is_empty() && is_among_listed {
                                p { a href=(link(query, "listed", false)) { "Search the former relays" } }
                            }
                            p { a href={ (RELAYS_PATH) "?" (query) } { "JSON" } }
                        }
                    }
                }
            }
        }
    };
    (
        found.map_or_else(|(status, _)| status, |_| StatusCode::OK),
        page,
    )
}

fn form(query: &str) -> Markup {
    let given = |wanted: &str| {
        let mut pairs = form_urlencoded::parse(query.as_bytes());
        pairs.find(|(name, _)| name == wanted).unwrap_or_default().1
    };
    html! {
        form action="/" role="search" {
            @for (name, label) in FIELDS { label { (label) input name=(name) maxlength=(MAX_FIELD_LETTERS) value=(given(name)); } }
            label { "Flag" select name="flag" {
                option value="" { "any" }
                @for flag in Flags::NAMES { option selected[given("flag") == flag] { (flag) } }
            } }
            label { "Among" select name="listed" {
                option value="true" { "listed relays" }
                option value="false" selected[given("listed") == "false"] { "former relays" }
            } }
            button { "Search" }
        }
    }
}

/// The page for `query`, with one parameter set.
fn link(query: &str, name: &str, value: impl ToString) -> String {
    let others = form_urlencoded::parse(query.as_bytes()).filter(|(other, _)| other != name);
    let mut link = form_urlencoded::Serializer::for_suffix(String::from("/?"), 2);
    link.extend_pairs(others)
        .append_pair(name, &value.to_string())
        .finish()
}

fn words(flags: Flags) -> String {
    Vec::from_iter(flags.names()).join(" ")
}

fn table(found: &Found, query: &str) -> Markup {
    html! {
        @if found.relays.is_empty() {
            p { "No relay matches" @if found.next.is_some() { " on this page" } "." }
        } @else {
            div.scroll { table {
                tr { th { "Relay" } th { "Addresses" } th { "Flags" } th { "kB/s" } th { "Last listed" } th { "Contact" } }
                @for relay in &found.relays {
                    tr {
                        td { a href=(link("", "id", relay.id)) { (relay.nickname) } }
                        td { @for address in &relay.addresses { code { (address) } br; } }
                        td { (words(relay.flags)) }
                        td { (relay.weight) }
                        td { (relay.last_listed) }
                        td.free { bdi { (relay.contact.as_deref().unwrap_or("")) } }
                    }
                }
            } }
        }
        @if let Some(next) = found.next { p { a rel="next" href=(link(query, "after", next)) { "Next page" } } }
    }
}

fn history(relay: &Relay, last: Period, schedule: &Schedule) -> Markup {
    html! {
        h2 { (relay.nickname) " " code { (relay.id) } }
        dl {
            dt { "Listed" } dd { @if relay.listed { "Yes, in period " } @else { "No, last in period " } (relay.last_listed) }
            dt { "Addresses" } dd { @for address in &relay.addresses { code { (address) } " " } }
            dt { "Version" } dd { (relay.version) }
            @if let Some(contact) = &relay.contact { dt { "Contact" } dd { bdi { (contact) } } }
            @if let Some(family) = relay.family {
                dt { "Family" } dd { a href=(link("", "family", family)) { code { (family) } } }
            }
        }
        (plot(&relay.history, last, schedule))
        h3 { "Latest changes" }
        div.scroll { table {
            tr { th { "Period" } th { "From" } th { "kB/s" } th { "Flags" } }
            @for point in relay.history.iter().rev().take(MAX_ROWS_OF_CHANGES) {
                tr {
                    td { a href=(document_path(point.period.0)) { (point.period) } }
                    td.date { (point.time) }
                    @if point.listed { td { (point.weight) } td { (words(point.flags)) } } @else { td {} td { "not listed" } }
                }
            }
        } }
        @if let Some(point) = relay.history.iter().nth_back(MAX_ROWS_OF_CHANGES) {
            p { a href={ (link("", "id", relay.id)) "&until=" (point.period) } { "Earlier changes" } }
        }
    }
}
