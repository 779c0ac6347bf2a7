//! The health page. `maud` escapes every value that is put in it, and its one script only keeps it current.

use std::time::Duration;

use http::Uri;
use lanternway_format::Timestamp;
use lanternway_net::wire::{DOCUMENT_PATH, METRICS_PATH, PROOF_PREFIX, STATUS_PATH, STYLE_PATH};
use lanternway_protocol::Step;
use maud::{DOCTYPE, Markup, html};

use super::{
    Level, Outcome, Outlook, Part, Round, Span, Status, Survey, list_page, plot::plot, step_noun,
};

pub const SCRIPT_PATH: &str = "/live.js";

const MAX_QUERY_CHARS: usize = 80;
const MIN_REFRESH_S: u64 = 5;
const MAX_REFRESH_S: u64 = 60;
const MAX_REFUSALS: usize = 8;

/// What the search form asked for.
pub fn query(uri: &Uri) -> String {
    let mut pairs = form_urlencoded::parse(uri.query().unwrap_or("").as_bytes());
    let (_, query) = pairs.find(|(name, _)| name == "q").unwrap_or_default();
    // These would turn round the page's own text after the query.
    let sets_direction = |c: &char| matches!(c, '\u{202a}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
    let query: String = query.chars().filter(|c| !sets_direction(c)).collect();
    query.trim().chars().take(MAX_QUERY_CHARS).collect()
}

/// Which page of its results, from 1.
pub fn number(uri: &Uri) -> usize {
    let mut pairs = form_urlencoded::parse(uri.query().unwrap_or("").as_bytes());
    let number = pairs.find(|(name, _)| name == "page");
    number.and_then(|(_, it)| it.parse().ok()).unwrap_or(1)
}

/// The page, with the `results` of a search if there was one. It updates itself after each `refresh`.
pub fn render(
    status: &Status,
    survey: Option<&Survey>,
    query: &str,
    results: Option<Markup>,
    refresh: Duration,
) -> Markup {
    let own = status
        .authorities
        .iter()
        .find(|peer| peer.identity == status.identity);
    let name = own.map_or("An unseated authority", |peer| peer.name.as_str());
    html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { (name) " · " (status.network_name) " health" }
                link rel="stylesheet" href=(STYLE_PATH);
                link rel="icon" href="data:,";
                script src=(SCRIPT_PATH) defer {}
            }
            body data-refresh-seconds=(refresh.as_secs().clamp(MIN_REFRESH_S, MAX_REFRESH_S)) {
                header {
                    div {
                        h1 { (name) }
                        p #seen { "Network " (status.network_name) ", period " (status.period) ", as seen at " (unbroken(whole_seconds(status.now))) }
                    }
                    form action="/" role="search" {
                        input type="search" name="q" value=(query) maxlength=(MAX_QUERY_CHARS)
                            aria-label="Relay" placeholder="Nickname, id or address";
                        button { "Find a relay" }
                    }
                }
                noscript { p.note { "Without JavaScript this page doesn't update itself." } }
                p #lost .critical role="alert" hidden { "This authority doesn't answer. What follows is out of date." }
                main {
                    (outlook(&status.outlook))
                    (alerts(status))
                    @if let Some(results) = results { (results) }
                    p #reboot { "This authority is " (unbroken(status.reboot_advice())) "." }
                    (plots(status))
                    (list_page::supplies(status))
                    (rounds(status))
                    (list_page::votes(survey))
                    (authorities(status))
                    (caches(status))
                    section #port {
                        h2 { "Public port" }
                        @for finding in &status.port { p .warning[!finding.is_good] { (finding.text) } }
                    }
                    (conduct(status))
                }
                footer {
                    "This is one authority's own account. "
                    a href=(STATUS_PATH) { "JSON" } " · " a href=(METRICS_PATH) { "Metrics" } " · "
                    a href=(DOCUMENT_PATH) { "The list" }
                }
            }
        }
    }
}

fn outlook(outlook: &Outlook) -> Markup {
    let tone = outlook
        .level()
        .map_or("good".into(), |level| level.to_string());
    html! { p #outlook class=(tone) { (unbroken(outlook)) } }
}

fn alerts(status: &Status) -> Markup {
    html! {
        ul #alerts {
            @if status.outlook.level().is_none() && status.alerts.iter().all(|alert| alert.level == Level::Notice) {
                li.good { b { "well" } "Nothing needs attention." }
            }
            @for alert in &status.alerts {
                li class=(alert.level) {
                    b { (alert.level) } @if alert.own { "This authority: " } (alert.text)
                }
            }
        }
    }
}

fn plots(status: &Status) -> Markup {
    let history = &status.history;
    html! {
        section #plots .plots {
            (plot("Relays listed", history, |sample| sample.relays.map(|count| count as i64), None, |count| count.to_string()))
            (plot("Published ahead of the deadline by", history, |sample| sample.margin_ms, Some(0), |ms| Span(ms).to_string()))
        }
    }
}

fn rounds(status: &Status) -> Markup {
    let troubled = status
        .rounds
        .iter()
        .find(|round| round.lapses().next().is_some());
    html! {
        section #rounds {
            h2 { "Rounds" }
            div.scroll { table.grid #seats {
                tr { th { "Period" } th { "Document" } th.narrow { "Late or missing" } @for peer in &status.authorities { th { (peer.name) } } }
                @for round in &status.rounds {
                    tr {
                        th { (round.period) }
                        td class=(tone(round.outcome)) {
                            (round.outcome)
                            @if let Some(ms) = round.published_ms { small { "after " (Span(ms)) } }
                        }
                        td.narrow { (round.lapse_summary()) }
                        @for part in &round.seats { (cell(round, part)) }
                    }
                }
            } }
            p.note { "✓ voted and signed. ★ led a view. Times count from the cut, when votes are due." }
            @if let Some(round) = troubled.or(status.rounds.first()) { (steps(round)) }
        }
    }
}

fn tone(outcome: Outcome) -> &'static str {
    match outcome {
        Outcome::OnTime => "good",
        Outcome::Late => "warning",
        Outcome::Overdue | Outcome::Missed => "critical",
        Outcome::Open | Outcome::Unseen | Outcome::Void => "notice",
    }
}

fn cell(round: &Round, part: &Part) -> Markup {
    let star = if round.leaders.contains(&part.name) {
        " ★"
    } else {
        ""
    };
    html! {
        @match part.lapse {
            Some(lapse) if lapse.missing => td.critical {
                "no " (step_noun(lapse.step)) (star) small { "in " (Span(lapse.ms as i64)) }
            },
            Some(lapse) => td.warning {
                (step_noun(lapse.step)) (star) small { (Span(lapse.ms as i64)) " late" }
            },
            None if part.voted && part.signed => td.good { "✓" (star) },
            None => td {
                @match part.steps_ms.keys().rfind(|step| **step != Step::ViewChange) {
                    Some(step) => (step_noun(*step)),
                    None => "–",
                }
                (star)
            },
        }
    }
}

fn steps(round: &Round) -> Markup {
    use Step::{Commit, Prepare, Propose, Sign, ViewChange, Vote};
    let steps = [Vote, Propose, Prepare, Commit, ViewChange, Sign];
    html! {
        details #steps {
            summary { "Period " (round.period) ", step by step" }
            div.scroll { table.grid {
                tr { td {} @for part in &round.seats { th { (part.name) } } }
                @for step in steps {
                    tr {
                        th { (step_noun(step)) }
                        @for part in &round.seats { td { (or_dash(part.steps_ms.get(&step).copied().map(Span))) } }
                    }
                }
            } }
        }
    }
}

fn authorities(status: &Status) -> Markup {
    html! {
        section #authorities {
            h2 { "Authorities" }
            div.scroll { table {
                (head(&["Name", "Link", "Clock ahead by", "Round trip", "Last seen key expires in", "Identity key last proved"]))
                @for peer in &status.authorities {
                    tr {
                        th { (peer.name) }
                        @if peer.identity == status.identity { td { "itself" } }
                        @else if peer.is_vacant() { td { "vacant" } }
                        @else if peer.connected { td { "up" } } @else { td.critical { "down" } }
                        td { (or_dash(peer.clock_offset_ms.map(Span))) }
                        td { (or_dash(peer.round_trip_ms.map(|ms| Span(ms as i64)))) }
                        td.warning[peer.key_due] title=[peer.key_until] { (or_dash(peer.key_until.map(|until| Span::between(status.now, until)))) }
                        td.warning[peer.is_proof_due(status.now)] title=[peer.identity_proved_at] { (or_dash(peer.last_proved(status.now))) }
                    }
                }
            } }
        }
    }
}

fn caches(status: &Status) -> Markup {
    let lagging: Vec<_> = status
        .caches
        .iter()
        .filter(|cache| !cache.keeps_up())
        .collect();
    html! {
        section #caches {
            h2 { "Caches" }
            p { (status.cache_summary()) "." }
            @if !lagging.is_empty() {
                div.scroll { table {
                    (head(&["Address", "Nickname", "When asked"]))
                    @for cache in lagging {
                        tr { th { (cache.address) } td { (or_dash(cache.nickname.as_ref())) } td.warning { (cache) } }
                    }
                } }
            }
        }
    }
}

fn conduct(status: &Status) -> Markup {
    html! {
        section #conduct {
            h2 { "Conduct" }
            @if status.proofs.is_empty() { p { "No authority is known to have signed conflicting messages." } }
            @for proof in &status.proofs {
                p {
                    b { (proof.accused) } " signed two different " (proof.purpose.label())
                    " messages for period " (proof.period) ": "
                    a href={ (PROOF_PREFIX) (proof.id) } download="proof" { "proof" }
                }
            }
            @if !status.refusals.is_empty() {
                div.scroll { table {
                    (head(&["Message refused at", "From", "Cause"]))
                    @for refusal in status.refusals.iter().take(MAX_REFUSALS) {
                        tr { td { (whole_seconds(refusal.at)) } td { (or_dash(refusal.from.as_ref())) } td { (refusal.cause) } }
                    }
                } }
            }
        }
    }
}

/// Keeps each date on one line.
fn unbroken(text: impl ToString) -> Markup {
    html! {
        @for word in text.to_string().split_inclusive(' ') {
            @if word.contains('-') { span.date { (word.trim_end()) } (&word[word.trim_end().len()..]) } @else { (word) }
        }
    }
}

fn head(columns: &[&str]) -> Markup {
    html! { tr { @for column in columns { th { (column) } } } }
}

fn or_dash(value: Option<impl ToString>) -> String {
    value.map_or("–".into(), |value| value.to_string())
}

fn whole_seconds(time: Timestamp) -> Timestamp {
    Timestamp::from_secs(time.as_secs())
}
