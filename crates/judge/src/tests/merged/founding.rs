//! Who is a guard in a new network.

use lanternway_format::admission::params::{FOUNDING_DOCUMENTS, FOUNDING_RANGES};

use super::*;

impl Chain {
    fn unfounded() -> Self {
        let mut chain = Self::new([]);
        let first = chain.net.body(Period(1), None, Vec::new());
        chain.parent = UnverifiedDocument::new(first, Vec::new());
        chain
    }

    /// A round in which these relays upload for the first time.
    async fn take_in(&mut self, relays: impl IntoIterator<Item = u32>) {
        let uploads = Vec::from_iter(relays.into_iter().map(|it| self.arrival(it, |_| {})));
        self.round(&uploads).await;
    }

    /// For how many more documents the window stays open if nobody else comes.
    async fn documents_until_founded(&mut self) -> u32 {
        let mut count = 0;
        while Rules::after(&self.net.network, Some(self.body())).is_founding() {
            self.round(&[]).await;
            count += 1;
            assert!(count < 1000, "it never closes");
        }
        count
    }
}

#[tokio::test(start_paused = true)]
async fn a_relay_that_comes_four_documents_before_all_others_is_not_the_only_guard() {
    for documents_early in [3, 4, 100] {
        let mut chain = Chain::unfounded();
        chain.take_in([0]).await;
        chain.rounds(documents_early - 1).await;
        chain.take_in(1..30).await;
        for _ in 0..10 {
            assert_eq!(chain.count(Flags::GUARD), 30, "{documents_early} early");
            chain.round(&[]).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_founder_that_comes_a_document_after_most_is_a_guard() {
    for (documents_late, guards) in [(1, 31), (3, 31), (4, 30)] {
        let mut chain = Chain::unfounded();
        chain.take_in(0..30).await;
        chain.rounds(documents_late - 1).await;
        chain.take_in([30]).await;
        for _ in 0..10 {
            assert_eq!(chain.count(Flags::GUARD), guards, "{documents_late} late");
            chain.round(&[]).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn founders_are_guards_at_once_though_the_authorities_have_long_run_alone() {
    let mut chain = Chain::unfounded();
    chain.rounds(300).await;
    chain.take_in(0..30).await;
    assert_eq!(chain.count(Flags::GUARD), 30);
}

#[tokio::test(start_paused = true)]
async fn an_early_founder_that_fails_after_the_founding_has_no_credit_from_it() {
    let mut chain = Chain::unfounded();
    chain.take_in([0]).await;
    chain.rounds(100).await;
    chain.take_in(1..30).await;
    chain.rounds(10).await;
    let early = chain.entry(0).profile.address();
    chain.finds = Box::new(move |_, at| Some(Some(at) != early));
    chain.round(&[]).await;
    chain.finds = Box::new(|_, _| Some(true));
    chain.rounds(2).await;
    assert!(chain.entry(0).is_usable() && !chain.entry(0).flags.contains(Flags::STABLE));
}

#[tokio::test(start_paused = true)]
async fn a_failure_in_the_founding_costs_no_vote_of_an_authority_that_misses_later_rounds() {
    let mut chain = Chain::unfounded();
    chain.take_in(0..19).await;
    chain.rounds(20).await;
    chain.take_in(19..21).await;
    let failing = chain.entry(0).profile.address();
    chain.finds = Box::new(move |seat, at| Some(seat != 0 || Some(at) != failing));
    chain.round(&[]).await;
    for (is_away, rounds) in [(false, 30), (true, 8), (false, 2)] {
        chain.finds = Box::new(move |seat, _| (seat != 0 || !is_away).then_some(true));
        chain.rounds(rounds).await;
    }
    let body = chain.body().clone();
    let subjects = Vec::from_iter(body.entries.iter().map(|it| Subject {
        profile: &it.profile,
        listed: Some(it),
    }));
    let wall = chain.net.network.schedule().cut(body.period.next());
    let opinions = chain.judges[0].opinions(
        &subjects,
        Now {
            wall,
            ..Now::default()
        },
    );
    assert!(
        opinions
            .iter()
            .all(|it| !(it.known - it.set).contains(Flags::STABLE))
    );
}

#[tokio::test(start_paused = true)]
async fn the_window_begins_to_close_with_relays_in_twenty_ranges_or_192_documents_after_the_first()
{
    let enough = FOUNDING_RANGES as u32;
    for (relays, documents) in [(enough, 3), (enough - 1, 195)] {
        let mut chain = Chain::unfounded();
        chain.take_in(0..relays).await;
        assert_eq!(chain.documents_until_founded().await, documents);
    }
}

#[tokio::test(start_paused = true)]
async fn neither_one_range_nor_caches_nor_relays_that_are_down_close_the_window() {
    let mut chain = Chain::unfounded();
    chain.finds = Box::new(|_, at| Some(at.port() == 1));
    let arrival = |number: u32| {
        chain.arrival(number, |it| match number % 3 {
            0 => it.profile.ipv4 = Some(SocketAddrV4::new([127, 0, number as u8, 1].into(), 1)),
            1 => it.profile.role = Role::Cache,
            _ => set_port(it, 2),
        })
    };
    chain.round(&Vec::from_iter((0..90).map(arrival))).await;
    assert_eq!(chain.body().founding_waits_since, Some(chain.body().height));
}

#[tokio::test(start_paused = true)]
async fn operators_who_set_the_windows_length_end_its_wait() {
    let mut chain = Chain::unfounded();
    chain.take_in([0]).await;
    chain.rounds(10).await;
    chain.take_in([1]).await;
    chain.set(4..9, |policy| {
        policy.settings.params = [(FOUNDING_DOCUMENTS.name.parse().unwrap(), 1)].into()
    });
    assert_eq!(chain.documents_until_founded().await, 1);
    chain.take_in([2]).await;
    let is_guard = |relay| chain.entry(relay).flags.contains(Flags::GUARD);
    assert_eq!([0, 1, 2].map(is_guard), [true, true, false]);
}
