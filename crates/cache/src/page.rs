//! A cache's page.

use lanternway_format::Timestamp;
use lanternway_server::{Finding, html_page};
use maud::{PreEscaped, html};

use crate::status::Status;

/// The page loads itself again every half period, within these bounds.
const MIN_REFRESH_S: u64 = 5;
const MAX_REFRESH_S: u64 = 60;

impl Status {
    /// It works without its script, and `maud` escapes every value that is put in it.
    pub(crate) fn page(&self) -> String {
        let profile = self.description.get().profile;
        let mut topics = vec![("Document", vec![self.current().1])];
        topics.extend(self.other_findings());
        let findings = topics.iter().flat_map(|(_, findings)| findings);
        let (class, verdict) = match findings.filter(|finding| !finding.is_good).count() {
            0 => ("good", "Nothing needs attention.".into()),
            1 => ("bad", "1 thing needs attention.".into()),
            count => ("bad", format!("{count} things need attention.")),
        };
        let half_period_s = self.archive.schedule().length.as_secs() / 2;
        let refresh_s = half_period_s.clamp(MIN_REFRESH_S, MAX_REFRESH_S);
        // A browser shows the old page for as long as the next one doesn't come.
        let expiry = format!("--expiry: {}s", 2 * refresh_s);
        let now = Timestamp::from_secs(self.archive.now().as_secs());
        let head = html! {
            noscript { meta http-equiv="refresh" content=(refresh_s); }
            style { (PreEscaped(include_str!("style.css"))) }
            script data-refresh-s=(refresh_s) { (PreEscaped(include_str!("refresh.js"))) }
        };
        let body = html! {
            body style=(expiry) {
                h1 { (profile.nickname) }
                p.note {
                    "A directory cache of the network " (self.network_name) ". It passes on "
                    "the signed list of relays, and carries nobody's traffic."
                }
                div #headline {
                    p #verdict .(class) { (verdict) }
                    p #lost .bad { "This cache doesn't answer. What follows is out of date." }
                }
                p #seen .note { "As seen at " (now) "." }
                @for (topic, findings) in &topics {
                    h2 { (topic) }
                    ul {
                        @for Finding { is_good, text } in findings {
                            @if *is_good { li { (text) } }
                            @else { li.bad { strong { "Problem: " } (text) } }
                        }
                    }
                }
                h2 { "Keys" }
                ul {
                    li { "Identity" br; code { (profile.identity) } }
                    li { "Sealing key" br; code { (profile.onion_key) } }
                }
                p.note {
                    a href="/v1/document" { "The list in use" } " · "
                    a href="/health" { "Health" } " · " a href="/metrics" { "Metrics" }
                }
            }
        };
        let title = format!("{} · {} cache", profile.nickname, self.network_name);
        html_page(&title, head, body).into_string()
    }
}
