//! The health page's answer to a search.

use lanternway_format::{Body, Entry, Flags, Profile, PublicKey};
use maud::{Markup, html};

use super::{Explanation, Merged, named_key, search};
use crate::recent_uploads::News;

pub const PAGE_RESULTS: usize = 20;

/// `merged` is `None` if this authority doesn't have the votes behind `list`. `cause_of` gives its
/// own grounds for a flag. `refused` are relays whose refused uploads match.
pub fn render(
    list: Option<&Body>,
    merged: Option<&Merged>,
    query: &str,
    page: usize,
    refused: &[Profile],
    news_of: impl Fn(&PublicKey) -> News,
    cause_of: impl Fn(&Entry, Flags) -> Option<String>,
) -> Markup {
    let found = list.map(|list| search(list, query)).unwrap_or_default();
    // The list may have shrunk since the link was made.
    let pages = found.len().div_ceil(PAGE_RESULTS).max(1);
    let page = page.clamp(1, pages);
    let shown = found
        .iter()
        .skip((page - 1) * PAGE_RESULTS)
        .take(PAGE_RESULTS);
    let keys = Vec::from_iter(shown.clone().map(|(_, entry)| entry.profile.identity));
    let explain = merged.map(|merged| merged.explainer(&keys));
    let typed = String::from_iter(form_urlencoded::byte_serialize(query.as_bytes()));
    let why = |identity: PublicKey, is_open| {
        html! {
            @if let Some(explain) = &explain {
                @let entry = list.and_then(|list| list.entry(&identity));
                (reasons(&explain(identity), is_open, |flag| cause_of(entry?, flag)))
            }
            (news(&news_of(&identity)))
        }
    };
    let is_unlisted = |it: &Profile| {
        named_key(query).is_none() && list.is_none_or(|list| list.entry(&it.identity).is_none())
    };
    html! {
        section #results {
            h2 { "Relays that match “" bdi { (query) } "”" @if let Some(list) = list { " in the list of period " (list.period) } }
            @if found.is_empty() {
                p { @if list.is_some() { "None." } @else { "This authority has no list." } }
                @if let Some(identity) = named_key(query) { (why(identity, false)) }
                @else { p.note { "To learn why a relay isn't listed, search for its id, which its agent logs at each start." } }
            }
            @for (index, (_, entry)) in shown.enumerate() {
                article { (facts(entry)) (why(entry.profile.identity, index == 0)) }
            }
            @for profile in refused.iter().filter(|it| page == pages && is_unlisted(it)) {
                article {
                    h3 { (profile.nickname) " " code { (profile.identity.id()) } }
                    p { @for address in profile.addresses() { code { (address) } " · " } "not listed" }
                    (news(&news_of(&profile.identity)))
                }
            }
            @if pages > 1 {
                nav aria-label="Pages" {
                    "Page " (page) " of " (pages) ", of " (found.len()) " results"
                    @if page > 1 { " · " a rel="prev" href={ "/?q=" (typed) "&page=" (page - 1) } { "Previous" } }
                    @if page < pages { " · " a rel="next" href={ "/?q=" (typed) "&page=" (page + 1) } { "Next" } }
                }
            }
            p.note {
                @if merged.is_none() { "This authority lacks the votes behind this list. " }
                code { "lanternway explain" } " shows each vote, and asks every authority."
            }
        }
    }
}

fn news(news: &News) -> Markup {
    html! {
        @if let Some(receipt) = &news.acknowledged {
            p { "This authority gave a receipt for revision " (receipt.revision) " at " (receipt.at) ", which a coming list will show." }
        }
        @if let Some(refusal) = &news.refused {
            p.warning { "This authority refused revision " (refusal.revision) " at " (refusal.at) ": " (refusal.cause) }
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

fn reasons(
    explanation: &Explanation,
    is_open: bool,
    cause_of: impl Fn(Flags) -> Option<String>,
) -> Markup {
    html! {
        p { b { @if explanation.listed { "Listed: " } @else { "Not listed: " } } (explanation.reason) "." }
        @if let Some(weight) = &explanation.weight {
            details id=(explanation.id) open[is_open] {
                summary { "Why it has these flags and this weight" }
                div.scroll { table {
                    tr { th { "Flag" } th { "Has" } th { "Why" } }
                    @for (tally, flag) in explanation.flags.iter().zip(Flags::all()) {
                        tr {
                            th { (tally.flag) } td { @if tally.set { "yes" } @else { "no" } }
                            td {
                                @if let Some(cause) = cause_of(flag) { "This authority's view now: " (cause) "." }
                                small { (tally.yes) " for, " (tally.no) " against; " (tally.reason) }
                            }
                        }
                    }
                } }
                p.note { "A flag follows the votes behind this list. One authority's view may differ from them, and counts only in later lists." }
                p { "Weight " (weight.value) " kB/s: " (weight.reason) "." }
                @for limit in &explanation.limits { p { (limit) "." } }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lanternway_format::{Period, Role, Seat, admission::params::PRODUCTION_RULES, testing};
    use lanternway_merge::Vote;

    use super::*;

    /// What a search finds when one vote, which has no opinions, led from `before` to `after`.
    fn page(before: Vec<Entry>, after: Vec<Entry>, query: &str) -> String {
        page_with(before, after, query, |_| {})
    }

    fn page_with(
        before: Vec<Entry>,
        after: Vec<Entry>,
        query: &str,
        edit: impl FnOnce(&mut Body),
    ) -> String {
        let net = testing::TestNetwork::new(
            lanternway_net::Clock::system().now(),
            Duration::from_secs(60),
        );
        let parent = net.sign(net.body(Period(1), None, before));
        let mut body = net.body(Period(2), Some(&parent), after);
        body.params = [(PRODUCTION_RULES.name.parse().unwrap(), 1)].into();
        edit(&mut body);
        let document = net.sign(body);
        let merged = Merged {
            votes: vec![(Seat(0), Vote::new(net.signers[0].certificate))],
            uploads: Vec::new(),
            document,
            parent: Some(parent),
            trust: net.trust(),
        };
        render(
            Some(merged.document.body()),
            Some(&merged),
            query,
            1,
            &[],
            |_| News::default(),
            |_, _| None,
        )
        .into_string()
    }

    #[test]
    fn the_pages_of_a_search_show_each_result_once() {
        let list = Body {
            entries: (0..41).map(testing::entry).collect(),
            ..Body::default()
        };
        let page = |number| {
            render(
                Some(&list),
                None,
                "relay 127.",
                number,
                &[],
                |_| News::default(),
                |_, _| None,
            )
            .into_string()
        };
        let all = [1, 2, 3].map(page).concat();
        for entry in &list.entries {
            assert_eq!(all.matches(&entry.id().to_string()).count(), 1);
        }
        assert!(page(1).contains(r#"rel="next" href="/?q=relay+127.&amp;page=2""#));
        assert!(!page(1).contains("Previous") && !page(3).contains("Next"));
        assert_eq!([0, usize::MAX].map(page), [1, 3].map(page));
    }

    #[test]
    fn each_result_states_its_own_ranges_bytes() {
        let mut entries = Vec::from_iter((0..3).map(testing::entry));
        for (entry, address) in entries
            .iter_mut()
            .zip(["10.1.1.1:1", "10.1.2.1:1", "10.2.1.1:1"])
        {
            entry.profile.ipv4 = Some(address.parse().unwrap());
        }
        let taken = |query: &str, range: &str| {
            let page = page(Vec::new(), entries.clone(), query);
            let rest = page.split_once(&format!("{range} takes ")).unwrap().1;
            rest.split_once(' ').unwrap().0.parse::<u32>().unwrap()
        };
        for (alone, range) in [("10.1.1.1", "10.1.0.0/16"), ("10.2.1.1", "10.2.0.0/16")] {
            assert_eq!(taken("10.", range), taken(alone, range));
        }
        assert!(taken("10.1.1.1", "10.1.0.0/16") > taken("10.1.1.1", "10.1.1.0/24"));
    }

    #[test]
    fn an_unlisted_relay_is_explained_by_its_id_as_by_its_key() {
        let (entry, key) = (testing::entry(0), testing::entry(0).profile.identity);
        for query in [key.to_string(), key.id().to_string()] {
            let page = page(vec![entry.clone()], Vec::new(), &query);
            assert!(page.contains("it was dropped with this document"), "{page}");
        }
    }

    #[test]
    fn a_relay_that_was_dropped_earlier_is_said_to_have_been() {
        let (id, period) = (testing::entry(0).id(), Period(1));
        let left = [lanternway_format::admission::Left {
            period,
            entries: vec![(id, 7)],
        }];
        let page = page_with(Vec::new(), Vec::new(), &id.to_string(), |it| {
            it.add_left(Period(0), &left)
        });
        assert!(
            page.contains("it was dropped in period 1 or shortly before, with revision 7"),
            "{page}"
        );
    }

    #[test]
    fn flags_that_the_merge_gives_without_a_majority_are_not_said_to_be_taken_away() {
        let mut new = testing::entry(0);
        new.flags = Flags::VALID | Flags::EXIT;
        let id = new.id().to_string();
        let page = page(Vec::new(), vec![new], &id);
        assert!(!page.contains("taken away"), "{page}");
        assert!(page.contains("given: votes that missed its upload impose no sanction"));
        assert!(page.contains("follows from the policy in its upload"));
    }

    #[test]
    fn flags_that_outlast_a_change_of_role_are_unchanged() {
        let mut cache = testing::entry(0);
        (cache.profile.role, cache.flags) = (Role::Cache, Flags::VALID | Flags::BAD_EXIT);
        let mut relay = testing::entry(0);
        relay.flags = cache.flags;
        let id = relay.id().to_string();
        let page = page(vec![cache], vec![relay], &id);
        assert_eq!(
            page.matches("unchanged").count(),
            Flags::NAMES.len(),
            "{page}"
        );
    }
}
