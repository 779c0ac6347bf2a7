//! How many caches see a client. In virtual time.

use std::collections::HashSet;

use lanternway_download::{Guards, Outcome, Witnesses};

use crate::sim::Conduct::{self, *};
use crate::sim::{Net, Request, WANTED};

const WITNESSES: usize = Witnesses::ALL.count;

/// 400 caches, of which the last 40 are fallbacks.
fn network(listed: Conduct, fallbacks: Conduct) -> Net {
    let mut net = Net::without_guards(&[vec![listed; 360], vec![fallbacks; 40]].concat());
    net.fallbacks = (360..400).collect();
    net
}

/// Who sees a client in this many periods, when `each` sets the scene for each.
fn seen_over(periods: u64, net: &mut Net, mut each: impl FnMut(&mut Net)) -> HashSet<usize> {
    let seen = (WANTED..WANTED + periods).flat_map(|period| {
        net.wanted = period;
        each(net);
        net.warm(period).seen_by
    });
    seen.collect()
}

#[test]
#[ignore = "long"]
fn a_hundred_calm_periods_show_a_client_to_one_cache_or_on_streams_to_two() {
    for (datagrams, most) in [(true, 1), (false, 2)] {
        let mut net = network(Honest, Honest);
        net.policy.datagrams = datagrams;
        assert_eq!(seen_over(100, &mut net, |_| {}).len(), most);
    }
}

#[test]
fn an_outage_shows_it_to_its_guards_and_eight_fallbacks_however_long_it_lasts() {
    let mut net = network(Frozen(99), Frozen(99));
    let seen: HashSet<_> = (0..50).flat_map(|seed| net.warm(seed).seen_by).collect();
    assert!(
        (WITNESSES..=Guards::ACTIVE + WITNESSES).contains(&seen.len()),
        "{seen:?}"
    );
}

#[test]
fn a_running_client_asks_its_witnesses_two_at_a_time_and_no_authority() {
    let mut net = network(Frozen(99), Frozen(99));
    net.listed.truncate(360);
    let mut asked = Vec::new();
    for (skip, requests) in [(0, 4), (2, 3), (4, 3), (6, 3)] {
        net.witnesses = Witnesses { skip, count: 2 };
        let run = net.warm(skip as u64);
        assert_eq!(
            (run.report.requests, run.seen_by.len()),
            (requests, requests as usize)
        );
        asked.extend(run.seen_by.into_iter().filter(|cache| *cache >= 360));
    }
    assert_eq!(HashSet::<_>::from_iter(asked).len(), WITNESSES);
}

#[test]
fn a_poll_asks_one_guard_and_the_next_poll_another() {
    let mut net = network(Frozen(99), Frozen(99));
    net.witnesses = Witnesses::NONE;
    let polled: Vec<_> = (0..8)
        .map(|seed| Vec::from_iter(net.warm(seed).seen_by))
        .collect();
    assert!(polled.iter().all(|seen| seen.len() == 1));
    assert_eq!(
        (HashSet::<_>::from_iter(&polled).len(), &polled[..4]),
        (Guards::ACTIVE, &polled[4..])
    );
}

#[test]
#[ignore = "long"]
fn bad_guards_show_it_to_no_more_than_the_sample_and_its_witnesses() {
    for conduct in [Busy, Silent, Corrupt, Dripping, Frozen(99)] {
        let mut net = network(conduct, Honest);
        net.listed.truncate(360);
        let seen = seen_over(30, &mut net, |_| {});
        let most = if conduct == Busy {
            Guards::ACTIVE
        } else {
            Guards::MAX_SAMPLE
        };
        let listed = seen.iter().filter(|cache| **cache < 360).count();
        assert!(
            listed <= most && seen.len() - listed <= WITNESSES,
            "{conduct:?}: {seen:?}"
        );
    }
}

#[test]
fn guards_that_leave_the_list_are_replaced_only_up_to_the_sample_until_their_time_is_up() {
    let mut net = network(Honest, Honest);
    let listed_seen = |net: &mut Net, wanted: u64| {
        net.wanted = wanted;
        net.listed = (0..30).map(|n| (wanted as usize * 30 + n) % 360).collect();
        net.conducts[..360].fill(Busy);
        let run = net.warm(wanted);
        assert_eq!(run.report.outcome, Outcome::Current);
        run.seen_by.into_iter().filter(|cache| *cache < 360)
    };
    let early: HashSet<_> = (100..112)
        .flat_map(|wanted| listed_seen(&mut net, wanted))
        .collect();
    assert_eq!(early.len(), Guards::MAX_SAMPLE);
    assert_eq!(
        listed_seen(&mut net, 102 + Guards::MIN_LIFETIME_PERIODS - 12).count(),
        0
    );
    assert_eq!(
        listed_seen(&mut net, 114 + 2 * Guards::MIN_LIFETIME_PERIODS).count(),
        Guards::ACTIVE
    );
}

#[test]
fn four_guards_that_all_withhold_the_list_earn_a_fifth() {
    let mut net = Net::of(&[Frozen(99), Corrupt, Corrupt, Frozen(99), Honest, Honest]);
    net.listed.truncate(5);
    assert_eq!(net.warm(0).seen_by, [0, 1, 2, 3, 5].into());
    assert_eq!(net.warm(1).seen_by, [4].into());
}

#[test]
fn guards_are_drawn_by_capacity() {
    use lanternway_download::Job;
    use lanternway_download::machine::{Action, Download};
    use lanternway_format::Period;
    use lanternway_net::seal::Hint;

    use crate::mock::address;

    let hint = |number| Hint {
        address: address(number),
        second: None,
        key: None,
    };
    let caches = Net::of(&[Honest])
        .caches(false)
        .with_listed([(hint(0), 1000), (hint(1), 3000)]);
    let asks_the_larger = |seed: &u64| {
        let job = Job {
            seed: *seed,
            ..Job::new(&caches, Some(Period(99)), Period(100))
        };
        let first = Download::new(job, &mut Guards::default()).poll_action();
        matches!(first, Some(Action::Connect { server, .. }) if server.endpoint == address(1).into())
    };
    assert!((700..800).contains(&(0..1000).filter(asks_the_larger).count()));
}

#[test]
fn a_hinted_cache_is_not_told_the_period_of_a_list_that_is_too_old_for_deltas() {
    let mut net = Net::without_guards(&[Honest, Frozen(300)]);
    (net.wanted, net.listed, net.snapshots_only) = (400, Vec::new(), true);
    net.hints.insert(1, vec![0]);
    let requests = net.download(Some(5), 0).requests;
    let mut to_hinted = requests.iter().filter(|(_, cache, _)| *cache == 0);
    assert!(matches!(to_hinted.next(), Some((.., Request::Sealed(0)))));
}
