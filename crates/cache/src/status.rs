//! What a cache says of itself, on its page and at `/health`.

use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard};

use lanternway_announce::{Description, Event};
use lanternway_format::{Document, Flags, Period, Timestamp};
use lanternway_server::{Archive, Checkup, Finding, Gate};
use maud::{DOCTYPE, PreEscaped, html};

use crate::cap::{Cap, Mode};
use crate::parts_check::PartsCheck;

const USABLE: Flags = Flags::RUNNING.union(Flags::VALID);

/// The page loads itself again every half period, within these bounds.
const MIN_REFRESH_S: u64 = 5;
const MAX_REFRESH_S: u64 = 60;

pub(crate) struct Status {
    pub(crate) network_name: String,
    pub(crate) description: Description,
    pub(crate) archive: Archive,
    pub(crate) gate: Gate,
    pub(crate) checkup: Arc<Checkup>,
    pub(crate) listing: Mutex<Listing>,
    pub(crate) parts: PartsCheck,
    pub(crate) cap: Option<Arc<Cap>>,
}

/// What its uploads and the documents since have shown.
#[derive(Clone)]
pub(crate) enum Listing {
    /// The agent has said nothing yet, or doesn't run. This holds until it does.
    Untold(Finding),
    /// What the agent found at that time.
    Told(Finding, Timestamp),
    /// The agent has no complaint, and the newest document says the rest.
    Listed,
}

impl Status {
    /// Takes note of what the agent reports.
    pub(crate) fn note(&self, event: &Event<'_>) {
        let finding = match event {
            Event::Acknowledged(_, acknowledgement) => Finding::good(format!(
                "it has a receipt, and is to be listed from {}",
                acknowledgement.listed_at
            )),
            Event::Failed {
                error, is_refusal, ..
            } => Finding::bad(match is_refusal {
                true => format!("the authorities refuse to list it: {error}"),
                false => format!("it can't get listed: {error}"),
            }),
            Event::Listed(_, flags, _) if flags.contains(USABLE) => {
                return *self.listing() = Listing::Listed;
            }
            // The agent gives the reason, and doesn't repeat one that still holds.
            Event::Listed(..) => return,
            Event::Unusable(_, reason) => {
                Finding::bad(format!("it is listed, but clients don't use it: {reason}"))
            }
            Event::Missing(period) => Finding::bad(format!("document {period} doesn't list it")),
            Event::Displaced { .. } => Finding::bad("another copy of its key is listed instead"),
            Event::Withdrawn(_) => Finding::bad("it was taken out of use; restart it to return"),
            Event::MaybeWithdrawn(_) => {
                Finding::bad("it may have been taken out of use; restart it to return")
            }
            Event::CannotSign(cause) => Finding::bad(format!("it can't get listed: {cause}")),
            Event::Retired(_) => Finding::bad("its key has been retired for good; make a new one"),
            Event::Outdated(_) => return,
        };
        *self.listing() = Listing::Told(finding, self.archive.now());
    }

    fn listing(&self) -> MutexGuard<'_, Listing> {
        self.listing.lock().expect("no panic under the lock")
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
        let page = html! {
            (DOCTYPE)
            html lang="en" {
                head {
                    meta charset="utf-8";
                    meta name="viewport" content="width=device-width, initial-scale=1";
                    noscript { meta http-equiv="refresh" content=(refresh_s); }
                    title { (profile.nickname) " · " (self.network_name) " cache" }
                    link rel="icon" href="data:,";
                    style { (PreEscaped(include_str!("style.css"))) }
                    script data-refresh-s=(refresh_s) { (PreEscaped(include_str!("refresh.js"))) }
                }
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
            }
        };
        page.into_string()
    }

    fn is_closed(&self) -> bool {
        (self.cap.as_ref()).is_some_and(|it| it.mode() == Mode::Closed)
    }

    fn current(&self) -> (bool, Finding) {
        if self.is_closed() {
            return (
                false,
                Finding::bad("closed, to keep within its monthly cap on traffic"),
            );
        }
        if !self.gate.is_open() || self.archive.lacks_document_in_use() {
            return (false, Finding::bad("catching up"));
        }
        let (schedule, now) = (self.archive.schedule(), self.archive.now());
        let current = schedule.period_at(now);
        let newest = self.archive.periods().last().copied().unwrap_or_default();
        let in_use = self.archive.in_use(current);
        if newest > schedule.round_at(now).next() {
            let text = format!(
                "it holds period {newest}, which is in the future, and takes no earlier list; check its clock, or give it the network file that voids that period"
            );
            let is_usable = in_use.is_some_and(|it| schedule.check_usable(it, now).is_ok());
            return (is_usable, Finding::bad(text));
        }
        if let Some(signed) = self.archive.signed_ahead() {
            let text = format!(
                "the authorities have signed period {signed}, which is in the future by its clock; check that, or give it the network file that voids that period"
            );
            // If the clock is at fault, its own list has expired.
            let is_usable =
                in_use.is_some_and(|it| schedule.cut(signed) <= schedule.usable_until(it));
            return (is_usable, Finding::bad(text));
        }
        let Some(period) = in_use else {
            let text = "no document is in use yet".into();
            let is_good = current == Period(0);
            return (true, Finding { is_good, text });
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

    fn listing_findings(&self) -> Vec<Finding> {
        if self.cap.as_ref().is_some_and(|cap| cap.is_away()) {
            return vec![Finding::good(
                "it stays out of the list while it rests, and is back within three periods after that",
            )];
        }
        let listing = self.listing().clone();
        let told = match listing {
            Listing::Untold(finding) => Some(finding),
            Listing::Told(finding, at) => Some(finding.as_of(self.archive.now().since(at))),
            Listing::Listed => None,
        };
        let mut listing = Vec::new();
        if told.as_ref().is_none_or(|told| told.is_good) {
            // The agent speaks of receipts and of the newest list, and clients go by the one in use.
            listing.extend(self.disuse().into_iter().chain(self.probes()));
        }
        listing.extend(told);
        if let Some(list) = self.archive.document_in_use() {
            let age = (self.archive.now()).since(self.archive.schedule().cut(list.period()));
            listing.extend(
                self.entry_findings(&list)
                    .into_iter()
                    .map(|it| it.as_of(age)),
            );
        }
        listing
    }

    fn other_findings(&self) -> Vec<(&'static str, Vec<Finding>)> {
        let traffic = self.cap.as_ref().map(|cap| ("Traffic", cap.findings()));
        if self.is_closed() {
            return Vec::from_iter(traffic);
        }
        let mut reach = self.checkup.reach();
        if reach.is_empty() {
            reach.push(Finding::good("no address has been checked"));
        }
        let mut topics = vec![
            ("Listing", self.listing_findings()),
            ("Reach", reach),
            ("Load", vec![self.checkup.served()]),
        ];
        topics.extend(traffic);
        if self.archive.has_stalled() {
            let text = "the disk of its `data_dir` has stalled, so it serves its newest two documents from memory";
            topics.push(("Disk", vec![Finding::bad(text)]));
        } else if self.archive.has_write_failed() {
            let text = "it can't store documents, so clients that are behind get whole snapshots; its log has the cause";
            topics.push(("Disk", vec![Finding::bad(text)]));
        }
        if self.archive.has_seen_split() {
            let text = "two lists were signed for one period; give its file `split` to `lanternway audit split`, and then move that away";
            topics.push(("Split", vec![Finding::bad(text)]));
        }
        topics.extend(self.parts.finding().map(|it| ("Authorities", vec![it])));
        topics
    }

    /// What the newest list says of the probes, if they passed. That was so when the authorities voted on it.
    fn probes(&self) -> Option<Finding> {
        let (list, own) = (self.archive.newest()?, self.description.get().profile);
        list.body()
            .entry(&own.identity)
            .filter(|it| it.is_usable())?;
        let (schedule, now, period) = (self.archive.schedule(), self.archive.now(), list.period());
        let text =
            format!("it is listed in period {period}, and the authorities' probes reached it");
        let found = Finding::good(text).as_of(now.since(schedule.cut(period)));
        Some(match now < schedule.valid_until(period) {
            true => found,
            false => Finding::bad(format!("{}, but no later list has come", found.text)),
        })
    }

    /// Why the list in use sends no clients to it, if it lacks a usable entry.
    fn disuse(&self) -> Option<Finding> {
        let list = self.archive.document_in_use()?;
        let lack = match list.body().entry(&self.description.get().profile.identity) {
            Some(entry) if entry.is_usable() => return None,
            Some(entry) => format!("doesn't give it {}", USABLE - entry.flags),
            None => "doesn't have it".into(),
        };
        let period = list.period();
        Some(Finding::bad(format!(
            "clients don't pick it now: the list in use, of period {period}, {lack}"
        )))
    }

    /// What the authorities, which are outside the firewall, have found of a running cache.
    fn entry_findings(&self, list: &Document) -> Vec<Finding> {
        let own = self.description.get().profile;
        let Some(entry) = list.body().entry(&own.identity).filter(|it| it.is_usable()) else {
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
            let in_use = self.archive.document_in_use();
            let mut problems = in_use.map_or_else(Vec::new, |list| self.entry_findings(&list));
            problems.push(self.current().1);
            problems.retain(|finding| !finding.is_good);
            let news = problems.iter().filter(|finding| !told.contains(*finding));
            news.for_each(Finding::log);
            told = problems;
        }
    }
}
