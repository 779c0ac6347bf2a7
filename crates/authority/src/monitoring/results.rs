//! The health page's answer to a search.

use lanternway_format::{Body, Entry, PublicKey};
use maud::{Markup, html};

use super::{Explanation, Merged, RefusedUpload, search, search::as_key};

const MAX_RESULTS: usize = 20;

/// `merged` is `None` if this authority doesn't have the votes behind `list`.
pub fn render(
    list: Option<&Body>,
    merged: Option<&Merged>,
    query: &str,
    refusal_of: impl Fn(&PublicKey) -> Option<RefusedUpload>,
) -> Markup {
    let found = list.map(|list| search(list, query)).unwrap_or_default();
    let why = |identity: PublicKey, is_open| {
        html! {
            @if let Some(merged) = merged { (reasons(&merged.explain(identity), is_open)) }
            @if let Some(refusal) = refusal_of(&identity) {
                p.warning { "This authority refused revision " (refusal.revision) " at " (refusal.at) ": " (refusal.cause) }
            }
        }
    };
    html! {
        section #results {
            h2 { "Relays that match “" (query) "”" }
            @if found.is_empty() {
                p { "None in the newest list." }
                @if let Ok(identity) = as_key(query).parse() { (why(identity, false)) }
            }
            @for (index, (_, entry)) in found.iter().take(MAX_RESULTS).enumerate() {
                article { (facts(entry)) (why(entry.profile.identity, index == 0)) }
            }
            p.note {
                @if found.len() > MAX_RESULTS { "These are the first " (MAX_RESULTS) " of " (found.len()) ". " }
                @if merged.is_none() { "This authority lacks the votes behind this list. " }
                code { "lanternway explain" } " shows each vote, and asks every authority."
            }
        }
    }
}

fn facts(entry: &Entry) -> Markup {
    let profile = &entry.profile;
    html! {
        h3 { (profile.nickname) " " code { (entry.id()) } }
        p {
            @for address in profile.addresses() { code { (address) } " · " }
            (entry.flags.names().collect::<Vec<_>>().join(", ")) " · " (entry.weight) " kB/s · version " (profile.version)
        }
    }
}

fn reasons(explanation: &Explanation, is_open: bool) -> Markup {
    html! {
        p { b { @if explanation.listed { "Listed: " } @else { "Not listed: " } } (explanation.reason) "." }
        @if let Some(weight) = &explanation.weight {
            details open[is_open] {
                summary { "Why it has these flags and this weight" }
                div.scroll { table {
                    tr { th { "Flag" } th { "Has" } th { "Why" } }
                    @for tally in &explanation.flags {
                        tr {
                            th { (tally.flag) } td { @if tally.set { "yes" } @else { "no" } }
                            td { (tally.yes) " for, " (tally.no) " against; " (tally.reason) }
                        }
                    }
                } }
                p { "Weight " (weight.value) " kB/s: " (weight.reason) "." }
                @for limit in &explanation.limits { p { (limit) "." } }
            }
        }
    }
}
