//! What a greedy party can take from the others.

use super::*;

#[test]
fn a_lasting_flood_of_small_replies_shortens_the_queue_of_large_ones() {
    let mut link = Link::new();
    link.run(30_000, |link, _| {
        let _refused = link.ask_as_stranger(Class::Small, 3 * DELTA_BYTES);
    });
    let queued_bytes = link.fill_with_snapshots().len() * SNAPSHOT_BYTES;
    let queued_s = queued_bytes as f64 / (link.scheduler.bytes_per_s / 8.0);
    assert!((60.0..61.0).contains(&queued_s), "{queued_s}");
}

#[test]
fn a_range_that_floods_in_any_class_takes_nothing_from_a_wave() {
    let calm = Link::new().wave(anyone, |_, _| {});
    let floods = [
        (Class::Urgent, 2000),
        (Class::Notice, 2000),
        (Class::Small, 12_288),
        (Class::Medium, 100_000),
        (Class::Large, 2_000_000),
    ];
    for (class, bytes) in floods {
        for [narrows, hosts] in [[1, 1], [1, 256], [256, 256]] {
            let flood = |link: &mut Link, tick: usize| {
                for number in 8 * tick..8 * tick + 8 {
                    let [narrow, host] = [number / 256 % narrows, number % hosts];
                    let _refused =
                        link.ask(client([10, 0, narrow as u8, host as u8]), class, bytes);
                }
            };
            let mut link = Link::new();
            link.run(3000, flood);
            let [warm, cold] = link.wave(anyone, flood);
            let case = format!("{class:?} from {narrows} x {hosts}: {warm}, {cold}; {calm:?}");
            assert!(warm < 0.02 && cold < calm[1] + 0.05, "{case}");
        }
    }
}

#[test]
fn a_range_that_starts_with_a_wave_gets_its_share_and_one_burst() {
    let (mut link, greedy) = (Link::new(), client([10, 0, 0, 1]));
    link.fill_with_snapshots();
    link.run(12_000, |link, _| _ = link.ask(greedy, Class::Small, 12_288));
    let sent_s = link.sent_s(|ticket| ticket.party == greedy);
    assert!(
        (sent_s - (12.0 + 1.5) * 3.0 / 64.0).abs() < 0.02,
        "{sent_s}"
    );
}

#[test]
fn a_range_whose_every_reply_is_worth_many_seconds_of_its_share_gets_no_more_than_that() {
    // Forty seconds of a wide range's share, as a text is on a tenth of this link.
    const LONG_BYTES: usize = 29_000_000;
    let (mut link, mut latest) = (Link::new(), None);
    link.run(120_000, |link, tick| {
        if link.scheduler.common.bytes() < 20 * SNAPSHOT_BYTES {
            link.ask_as_stranger(Class::Large, SNAPSHOT_BYTES).unwrap();
        }
        // It lets the debt for an idle link run out before it asks again.
        let has_rested = |index: usize| {
            link.replies[index].asked.as_secs_f64() + link.took_s(index) + 10.0
                < link.now.as_secs_f64()
        };
        if latest.is_none_or(has_rested) {
            let [.., third, fourth] = tick.to_be_bytes();
            latest = link
                .ask(client([10, 0, third, fourth]), Class::Large, LONG_BYTES)
                .ok();
        }
    });
    let is_greedy = |party| matches!(party, Party::Client(IpAddr::V4(it)) if it.octets()[0] == 10);
    let sent_s = link.sent_s(|ticket| is_greedy(ticket.party));
    let last_s = LONG_BYTES as f64 / link.scheduler.bytes_per_s;
    assert!(
        (120.0 / 16.0 - last_s..121.5 / 16.0 + last_s).contains(&sent_s),
        "{sent_s}"
    );
}

#[test]
fn a_flood_from_one_host_does_not_hold_up_its_neighbours() {
    let mut link = Link::new();
    let flood = |link: &mut Link, _| _ = link.ask(client([10, 0, 0, 1]), Class::Large, 2_000_000);
    link.run(3000, flood);
    link.fill_with_snapshots();
    link.run(15_000, flood);
    let neighbour = link.ask(client([10, 0, 0, 2]), Class::Small, DELTA_BYTES);
    link.idle(2);
    assert!(link.took_s(neighbour.unwrap()) < 0.003);
}

#[test]
fn the_lighter_of_two_greedy_ranges_has_the_spare_link_first() {
    let (mut link, heavy, light) = (Link::new(), client([10, 0, 0, 1]), client([11, 0, 0, 1]));
    let flood = |link: &mut Link, _| _ = link.ask(heavy, Class::Large, 2_000_000);
    link.run(3000, flood);
    let asked: Vec<_> = (0..7)
        .map(|_| link.ask(light, Class::Large, SNAPSHOT_BYTES))
        .collect();
    link.run(300, flood);
    assert!(
        asked
            .into_iter()
            .all(|index| link.took_s(index.unwrap()) < 0.3)
    );
}

#[test]
fn forged_datagrams_starve_no_stream_and_are_told_to_use_one() {
    let mut link = Link::new();
    link.fill_with_snapshots();
    let mut last = Ok(0);
    let mut flood = |link: &mut Link, _| {
        (0..20).for_each(|_| last = link.ask(Party::Unproved, Class::Datagram, 3648));
    };
    link.run(10_000, &mut flood);
    let large_s = |link: &Link| link.sent_s(|ticket| ticket.class == Class::Large);
    let (before_s, mut deltas) = (large_s(&link), Vec::new());
    link.run(2000, |link, tick| {
        flood(link, tick);
        if tick % 4 == 0 {
            deltas.push(link.ask_as_stranger(Class::Small, DELTA_BYTES).unwrap());
        }
    });
    link.idle(20);
    assert_eq!(last, Err(Refusal::UseStream));
    let longest_s = deltas.iter().map(|at| link.took_s(*at)).fold(0.0, f64::max);
    assert!(longest_s < 0.005, "{longest_s}");
    assert!(large_s(&link) - before_s > 0.75);
}

#[test]
fn one_range_cannot_fill_the_queue_of_proved_questions() {
    let (mut link, greedy) = (Link::new(), client([10, 0, 0, 1]));
    while link.ask(greedy, Class::Datagram, DELTA_BYTES).is_ok() {}
    let other = link.ask_as_stranger(Class::Datagram, DELTA_BYTES).unwrap();
    link.idle(200);
    assert!(link.took_s(other) < 0.15, "{}", link.took_s(other));
}

#[test]
fn followers_go_first_even_from_the_range_of_a_flood() {
    let mut link = Link::new();
    link.run(3000, |link, tick| {
        _ = link.ask(client([10, 0, tick as u8, 1]), Class::Small, 12_288);
        (0..8).for_each(|_| _ = link.ask_as_stranger(Class::Small, DELTA_BYTES));
    });
    let address = [10, 0, 0, 1].into();
    let followers = [Party::Cache(address), Party::Fallback(address, 1)];
    let asked = followers.map(|party| link.ask(party, Class::Follow, 50_000).unwrap());
    link.idle(15);
    assert!(asked.into_iter().all(|index| link.took_s(index) < 0.015));
}

#[test]
fn a_fallback_is_never_refused_where_another_cache_is() {
    let mut link = Link::new();
    let mut refusals = |class| {
        let is_refused = |_: &usize| link.ask_as_stranger(class, 500_000).is_err();
        (0..200).filter(is_refused).count()
    };
    assert_eq!(refusals(Class::Urgent), 0);
    assert!(refusals(Class::Follow) > 0);
}

#[test]
fn a_host_of_forty_fallbacks_leaves_half_of_the_link() {
    let (mut link, host) = (Link::new(), Party::Fallback([10, 0, 0, 1].into(), 40));
    link.fill_with_snapshots();
    link.run(10_000, |link, _| _ = link.ask(host, Class::Urgent, 15_000));
    // Its first second and a half may come at once.
    let sent_s = link.sent_s(|ticket| ticket.party == host);
    assert!((5.0..6.0).contains(&sent_s), "{sent_s}");
}

#[test]
fn a_flood_of_handshakes_leaves_half_of_the_link() {
    let mut link = Link::new();
    link.fill_with_snapshots();
    link.run(2000, |link, _| {
        (0..100).for_each(|_| _ = link.scheduler.charge(link.now, Unqueued::Handshake, 300));
    });
    assert!((0.98..1.03).contains(&link.sent_s(|_| true)));
}

/// A pull of one byte weighs 50, so a host's share lets it have any number of places in the common line.
#[test]
fn one_host_with_tiny_pulls_does_not_take_every_place() {
    let mut link = Link::new();
    for _ in 0..120 {
        link.ask_as_stranger(Class::Large, SNAPSHOT_BYTES).unwrap();
    }
    let (flooder, bytes) = (client([10, 0, 0, 1]), datagram_cost(10));
    let mut refused = [0; 2];
    link.run(3000, |link, _| {
        // 17,000 pulls a second are 10 Mbit/s.
        (0..17).for_each(|_| _ = link.ask(flooder, Class::Large, bytes));
        refused[0] += usize::from(link.ask_as_stranger(Class::Small, 1000).is_err());
        let cache = Party::Cache([11, 0, 0, 1].into());
        refused[1] += usize::from(
            link.scheduler
                .admit(link.now, cache, Class::Follow)
                .is_err(),
        );
    });
    assert_eq!(
        refused, [0; 2],
        "of 3,000 warm clients, and of 3,000 tries by a cache"
    );
}

/// A pull states its own `later_bytes`, so it can make a ticket look as if it had had a whole body.
#[test]
fn bytes_that_were_only_claimed_do_not_excuse_a_ranges_debt() {
    for capacity_kb_s in [12_500, 800] {
        let mut link = Link::new();
        link.scheduler = Scheduler::new(capacity_kb_s);
        let (flooder, turn_bytes) = (client([10, 0, 0, 1]), 14_000);
        let mut tickets = Vec::new();
        for _ in 0..100 {
            let mut ticket = link
                .scheduler
                .admit(link.now, flooder, Class::Large)
                .unwrap();
            ticket.turn_bytes = 50;
            link.scheduler
                .request(link.now, &mut ticket, SNAPSHOT_BYTES, usize::MAX);
            link.scheduler.cancel(&mut ticket);
            ticket.turn_bytes = turn_bytes;
            tickets.push((ticket, 0));
        }
        link.idle(1000);
        let honest = link.ask_as_stranger(Class::Large, SNAPSHOT_BYTES).unwrap();
        let mut is_waiting = false;
        while link.replies[honest].took_s.is_none() {
            while let Some((ticket, sent)) = tickets.last_mut().filter(|_| !is_waiting) {
                *sent += turn_bytes;
                is_waiting = link
                    .scheduler
                    .request(link.now, ticket, turn_bytes, usize::MAX)
                    .is_none();
                tickets.pop_if(|(_, sent)| *sent + turn_bytes > 2 * SNAPSHOT_BYTES);
            }
            link.now += TICK;
            match link.scheduler.poll(link.now) {
                Some((usize::MAX, _)) => is_waiting = false,
                Some((index, bytes)) => link.send(index, bytes),
                None => {}
            }
            link.ask_again();
        }
        // The first of the flooder's pulls is a lone download, and may have its two bodies.
        let alone_s = SNAPSHOT_BYTES as f64 / link.scheduler.bytes_per_s;
        assert!(
            link.took_s(honest) < 3.0 * alone_s + 0.1,
            "at {capacity_kb_s} kB/s"
        );
    }
}

/// One tick of as many unqueued packets as have room, and of unproved datagrams that ask for three
/// tenths of the link. One address can send all of it.
fn flood_with(kinds: &[Unqueued]) -> impl Fn(&mut Link, usize) {
    move |link, tick| {
        for kind in kinds {
            while link.scheduler.charge(link.now, *kind, 55) {}
        }
        let class = [Class::FirstFlight, Class::Datagram][tick % 2];
        let _refused = link.ask(Party::Unproved, class, 3648);
    }
}

const ALL_UNQUEUED: [Unqueued; 3] = [Unqueued::Handshake, Unqueued::Refusal, Unqueued::Wait];

/// How long a head, a delta and a snapshot's range take, each for an honest client.
fn rows_beside(kinds: &[Unqueued]) -> [f64; 3] {
    let mut link = Link::new();
    link.run(1000, flood_with(kinds));
    let asked = [
        (Class::Notice, 200),
        (Class::Small, DELTA_BYTES),
        (Class::Large, 20_000),
    ];
    let asked = asked.map(|(class, bytes)| link.ask_as_stranger(class, bytes).unwrap());
    link.run(10_000, flood_with(kinds));
    asked.map(|index| link.took_s(index))
}

/// How long a head takes once a minute's flood is over, with snapshots waiting.
fn head_after(kinds: &[Unqueued]) -> f64 {
    let mut link = Link::new();
    link.fill_with_snapshots();
    link.run(60_000, flood_with(kinds));
    let head = link.ask_as_stranger(Class::Notice, 200).unwrap();
    link.idle(20_000);
    link.took_s(head)
}

#[test]
fn control_every_row_moves_beside_handshakes_alone_and_after_them() {
    let took_s = rows_beside(&[Unqueued::Handshake]);
    assert!(took_s.iter().all(|took_s| *took_s < 0.1), "{took_s:?}");
    assert!(head_after(&[Unqueued::Handshake]) < 0.1);
}

#[test]
fn every_row_moves_beside_all_kinds_of_unqueued_packets() {
    let took_s = rows_beside(&ALL_UNQUEUED);
    assert!(took_s.iter().all(|took_s| *took_s < 0.5), "{took_s:?}");
}

#[test]
fn heads_go_first_again_as_soon_as_a_flood_is_over() {
    let took_s = head_after(&ALL_UNQUEUED);
    assert!(took_s < 0.1, "{took_s}");
}

#[test]
fn four_downloads_that_are_replaced_as_they_end_cost_any_part_only_a_few_times_their_length() {
    for start in [0, GROWN_BYTES / 2, GROWN_BYTES / 12 * 11] {
        let (mut link, mut others, mut part) = (Link::new(), [None; 4], 0);
        link.run(6000, |link, tick| {
            for other in &mut others {
                if other.is_none_or(|it| link.took_s(it).is_finite()) {
                    *other = Some(link.ask_for_part(0..GROWN_BYTES));
                }
            }
            if tick == 1000 {
                part = link.ask_for_part(start..start + GROWN_BYTES / 12);
            }
        });
        assert!(link.took_s(part) < 4.5, "{}", link.took_s(part));
    }
}

/// Gives how long a snapshot takes in so many parts, while others keep a line of 5 s with the first bytes of theirs.
fn snapshot_beside_starters_s(parts: usize) -> f64 {
    let (mut link, mut asked, bytes) = (Link::new(), Vec::new(), GROWN_BYTES / parts);
    link.run(15_000, |link, tick| {
        while link.scheduler.backlog_bytes() < 5 * link.scheduler.bytes_per_s as usize {
            link.ask_for_part(0..20_000);
        }
        if tick == 100 {
            let starts = (0..GROWN_BYTES).step_by(bytes);
            asked.extend(starts.map(|it| link.ask_for_part(it..it + bytes)));
        }
    });
    (asked.into_iter().map(|it| link.took_s(it))).fold(0.0, f64::max)
}

#[test]
fn asking_in_parts_gains_nothing_and_first_bytes_less_than_double_a_snapshots_wait() {
    let [whole_s, split_s] = [1, 50].map(snapshot_beside_starters_s);
    assert!(
        whole_s < 10.0 && split_s > whole_s - 0.1,
        "{whole_s}, {split_s}"
    );
}
