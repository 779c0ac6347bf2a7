//! What a cache says of itself, on its page and at `/health`.

use std::convert::Infallible;
use std::sync::{Arc, Mutex};

use lanternway_announce::{Description, Event};
use lanternway_server::{Archive, Checkup, Finding, Gate};
use maud::{DOCTYPE, PreEscaped, html};

pub(crate) struct Status {
    pub(crate) network_name: String,
    pub(crate) description: Description,
    pub(crate) archive: Archive,
    pub(crate) gate: Gate,
    pub(crate) checkup: Arc<Checkup>,
    /// What its uploads and the documents since have shown.
    pub(crate) listing: Mutex<Finding>,
}

impl Status {
    /// Takes note of what the agent reports.
    pub(crate) fn note(&self, event: &Event<'_>) {
        let finding = match event {
            Event::Acknowledged(_, acknowledgement) => Finding::good(format!(
                "it has a receipt, and is listed from {}",
                acknowledgement.listed_at
            )),
            Event::Failed {
                error, is_refusal, ..
            } => Finding::bad(match is_refusal {
                true => format!("the authorities refuse to list it: {error}"),
                false => format!("it can't get listed: {error}"),
            }),
            Event::Listed(..) => {
                Finding::good("it is listed, and the authorities' probes reach it")
            }
            Event::Unusable(_, reason) => {
                Finding::bad(format!("it is listed, but clients don't use it: {reason}"))
            }
            Event::Missing(period) => Finding::bad(format!("document {period} doesn't list it")),
            Event::Displaced { .. } => Finding::bad("another copy of its key is listed instead"),
            Event::Withdrawn(_) => Finding::bad("it was taken out of use; restart it to return"),
            Event::Retired(_) => Finding::bad("its key has been retired for good; make a new one"),
            Event::Outdated(_) => return,
        };
        *self.listing.lock().expect("no panic under the lock") = finding;
    }

    /// Whether it can serve clients, and the text for `/health`. Its first line says why.
    pub(crate) fn health(&self) -> (bool, String) {
        let (can_serve, current) = self.current();
        let others = self.other_findings().into_iter().flat_map(|(_, all)| all);
        let lines = [current.text]
            .into_iter()
            .chain(others.map(|each| each.to_string()));
        (can_serve, lines.collect::<Vec<_>>().join("\n"))
    }

    /// It has no script, and `maud` escapes every value that is put in it.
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
        let page = html! {
            (DOCTYPE)
            html lang="en" {
                head {
                    meta charset="utf-8";
                    meta name="viewport" content="width=device-width, initial-scale=1";
                    meta http-equiv="refresh" content="60";
                    title { (profile.nickname) " · " (self.network_name) " cache" }
                    link rel="icon" href="data:,";
                    style { (PreEscaped(include_str!("style.css"))) }
                }
                body {
                    h1 { (profile.nickname) }
                    p.note {
                        "A directory cache of the network " (self.network_name) ". It passes on "
                        "the signed list of relays, and carries nobody's traffic."
                    }
                    p #verdict .(class) { (verdict) }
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
            }
        };
        page.into_string()
    }

    fn current(&self) -> (bool, Finding) {
        if !self.gate.is_open() || self.archive.lacks_document_in_use() {
            return (false, Finding::bad("catching up"));
        }
        let (schedule, now) = (self.archive.schedule(), self.archive.now());
        let current = schedule.period_at(now);
        let Some(period) = self.archive.in_use(current) else {
            return (true, Finding::good("no document is in use yet"));
        };
        let serving = format!("serving period {period}");
        match schedule.check_usable(period, now) {
            Ok(()) if period == current => (true, Finding::good(serving)),
            Ok(()) => (
                true,
                Finding::bad(format!("{serving}, stale in period {current}")),
            ),
            Err(error) => (false, Finding::bad(error.to_string())),
        }
    }

    fn other_findings(&self) -> [(&'static str, Vec<Finding>); 3] {
        let mut listing = vec![
            self.listing
                .lock()
                .expect("no panic under the lock")
                .clone(),
        ];
        listing.extend(self.entry_findings());
        let mut reach = self.checkup.reach();
        if reach.is_empty() {
            reach.push(Finding::good("no address has been checked"));
        }
        [
            ("Listing", listing),
            ("Reach", reach),
            ("Load", vec![self.checkup.served()]),
        ]
    }

    /// What the authorities, which are outside the firewall, have found of a running cache.
    fn entry_findings(&self) -> Vec<Finding> {
        let (own, newest) = (self.description.get().profile, self.archive.newest());
        let entry = newest
            .as_ref()
            .and_then(|list| list.body().entry(&own.identity));
        let Some(entry) = entry.filter(|entry| entry.is_usable()) else {
            return Vec::new();
        };
        let capacity = match entry.weight {
            0 => Finding::bad("no clients are sent to it until it passes a test download"),
            weight => Finding::good(format!("its listed capacity is {weight} kB/s")),
        };
        let unconfirmed = (entry.profile.second_address())
            .filter(|_| !entry.second_confirmed)
            .map(|address| Finding::bad(format!("most authorities haven't reached {address}")));
        [capacity].into_iter().chain(unconfirmed).collect()
    }

    /// Logs each change in what [`health`](Self::health) says of the document and the entry. The
    /// agent and the checkup log the rest.
    pub(crate) async fn log_changes(&self) -> Infallible {
        let (schedule, mut told) = (self.archive.schedule(), Vec::new());
        loop {
            // Just after the top, when a missing document has begun to matter.
            let now = self.archive.now();
            let top = schedule.valid_until(schedule.period_at(now));
            tokio::time::sleep(top.since(now) + schedule.length / 60).await;
            let mut problems = self.entry_findings();
            problems.push(self.current().1);
            problems.retain(|finding| !finding.is_good);
            let news = problems.iter().filter(|finding| !told.contains(*finding));
            news.for_each(Finding::log);
            told = problems;
        }
    }
}
