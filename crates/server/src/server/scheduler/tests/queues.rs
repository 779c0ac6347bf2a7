//! The order and the waits of honest replies.

use super::*;

#[test]
fn a_minute_of_large_replies_is_admitted_and_each_finishes_when_promised() {
    let mut link = Link::new();
    let admitted = link.fill_with_snapshots();
    let one_s = SNAPSHOT_BYTES as f64 / link.scheduler.bytes_per_s;
    assert!((60.0..60.1).contains(&(admitted.len() as f64 * one_s)));
    link.idle(61_000);
    for index in admitted {
        let promised_s = link.replies[index].ticket.expected_wait.as_secs_f64();
        assert!((link.took_s(index) - promised_s - one_s).abs() < 0.02);
    }
}

#[test]
fn a_small_reply_passes_a_full_queue_at_once() {
    let mut link = Link::new();
    link.fill_with_snapshots();
    link.idle(10);
    let delta = link.ask_as_stranger(Class::Small, DELTA_BYTES).unwrap();
    assert_eq!(link.took_s(delta), 0.0);
}

#[test]
fn three_times_too_many_small_replies_wait_little_and_leave_large_ones_an_eighth() {
    let mut link = Link::new();
    link.fill_with_snapshots();
    let mut admitted = Vec::new();
    link.run(2000, |link, _| {
        admitted.extend((0..8).flat_map(|_| link.ask_as_stranger(Class::Small, DELTA_BYTES)));
    });
    let large_s = link.sent_s(|ticket| ticket.class == Class::Large);
    assert!((0.24..0.28).contains(&large_s), "{large_s}");
    assert!((1.99..2.03).contains(&link.sent_s(|_| true)));
    link.idle(50);
    assert!(admitted.into_iter().all(|index| link.took_s(index) < 0.04));
}

#[test]
fn long_deltas_pass_snapshots_which_stand_back_in_a_rush_and_all_finish_when_promised() {
    let mut link = Link::new();
    let mut ask = |class, bytes| link.ask_as_stranger(class, bytes).unwrap();
    (0..100).for_each(|_| _ = ask(Class::Large, SNAPSHOT_BYTES));
    let mut asked: Vec<_> = (0..200).map(|_| ask(Class::Medium, 130_000)).collect();
    asked.push(ask(Class::Large, SNAPSHOT_BYTES));
    link.idle(2000);
    let large_s = link.sent_s(|ticket| ticket.class == Class::Large);
    assert!(large_s < 0.02, "{large_s}");
    link.idle(5000);
    for index in asked {
        let promised_s = link.replies[index].ticket.expected_wait.as_secs_f64();
        // The first deltas got their promises before there was a rush.
        let earliest_s = promised_s * if promised_s < 0.3 { 0.9 } else { 1.0 };
        assert!((earliest_s..promised_s * 1.2 + 0.05).contains(&link.took_s(index)));
    }
}

#[test]
fn snapshots_get_their_eighth_back_when_a_rush_lasts() {
    let mut link = Link::new();
    link.fill_with_snapshots();
    let [before_s, after_s] = [20_000, 2000].map(|ms| {
        link.run(ms, |link, tick| {
            if tick % 8 == 0 {
                link.ask_as_stranger(Class::Medium, 130_000).unwrap();
            }
        });
        link.sent_s(|ticket| ticket.class == Class::Large)
    });
    assert!(
        (0.24..0.28).contains(&(after_s - before_s)),
        "{before_s}, {after_s}"
    );
}

#[test]
fn a_reply_that_is_abandoned_costs_nothing() {
    let (mut link, party) = (Link::new(), client([10, 0, 0, 1]));
    link.fill_with_snapshots()
        .into_iter()
        .skip(100)
        .for_each(|index| {
            link.scheduler
                .cancel(&mut link.replies[index].ticket)
                .unwrap();
        });
    let backlog_bytes = link.scheduler.backlog_bytes();
    for _ in 0..1000 {
        let index = link.ask(party, Class::Large, SNAPSHOT_BYTES).unwrap();
        link.scheduler
            .cancel(&mut link.replies[index].ticket)
            .unwrap();
    }
    assert_eq!(link.scheduler.backlog_bytes(), backlog_bytes);
    assert_eq!(link.scheduler.place(party, Class::Large, 0, None), None);
}

#[test]
fn one_address_can_have_all_of_an_idle_link_and_its_small_replies_still_go_first() {
    let (mut link, proxy) = (Link::new(), client([10, 0, 0, 1]));
    let alone = link.wave(|_, _| proxy, |_, _| {});
    let calm = Link::new().wave(anyone, |_, _| {});
    assert!(
        alone[0] < 0.03 && alone[1] < calm[1] * 1.1,
        "{alone:?} {calm:?}"
    );
}

#[test]
fn one_address_is_not_refused_because_of_its_own_first_burst() {
    let (mut link, proxy) = (Link::new(), client([10, 0, 0, 1]));
    link.run(100, |link, _| {
        (0..12).for_each(|_| _ = link.ask(proxy, Class::Large, SNAPSHOT_BYTES).unwrap());
    });
}

#[test]
fn half_of_the_clients_behind_ten_addresses_wait_little_longer() {
    let calm = Link::new().wave(anyone, |_, _| {});
    let half = |link: &mut Link, number: usize| match number % 2 {
        0 => client([10, (number / 2 % 10) as u8, 0, 1]),
        _ => link.stranger(),
    };
    let shared = Link::new().wave(half, |_, _| {});
    assert!(
        shared[0] < 0.1 && shared[1] < calm[1] + 0.6,
        "{shared:?} {calm:?}"
    );
}

#[test]
fn one_long_download_is_not_put_aside_halfway() {
    let mut link = Link::new();
    let long = link
        .ask_as_stranger(Class::Large, 10 * SNAPSHOT_BYTES)
        .unwrap();
    link.run(500, |link, _| {
        _ = link.ask_as_stranger(Class::Large, 20_000)
    });
    assert!(link.took_s(long) < 0.41, "{}", link.took_s(long));
}

#[test]
fn a_proved_question_may_wait_a_minute_where_an_unproved_one_is_refused() {
    let mut link = Link::new();
    let ask = |link: &mut Link| link.ask_as_stranger(Class::Datagram, DELTA_BYTES).ok();
    let last = std::iter::from_fn(|| ask(&mut link)).last().unwrap();
    assert!(link.ask(Party::Unproved, Class::Datagram, 100).is_err());
    // A cold client can still measure its line.
    let flight = link.ask(Party::Unproved, Class::FirstFlight, 3648).unwrap();
    link.idle(60_100);
    assert!(link.took_s(flight) < 0.01);
    assert!((59.98..60.02).contains(&link.took_s(last)));
}

#[test]
fn unproved_questions_that_have_had_an_idle_link_keep_their_share_beside_snapshots() {
    let mut link = Link::new();
    let ask = |link: &mut Link| link.ask(Party::Unproved, Class::Datagram, DELTA_BYTES);
    link.run(10_000, |link, _| {
        (0..2).for_each(|_| _ = ask(link).unwrap())
    });
    link.fill_with_snapshots();
    let mut asked = Vec::new();
    link.run(2000, |link, _| asked.push(ask(link).unwrap()));
    link.idle(10);
    assert!(asked.into_iter().all(|index| link.took_s(index) < 0.01));
}

/// A hundred ask for a grown snapshot within a second. Says when the last, whose line is slow, has all of it.
fn last_of_a_crowd_ends_s(goes_by_offset: bool) -> f64 {
    const SLOW_BYTES_PER_MS: usize = 200;
    let (mut link, mut last) = (Link::new(), 0);
    link.run(1000, |link, tick| {
        if tick % 10 == 0 {
            last = match goes_by_offset {
                true => link.ask_for_part(0..GROWN_BYTES),
                false => link.ask_as_stranger(Class::Large, GROWN_BYTES).unwrap(),
            };
        }
    });
    // It can be sent more at once than its line carries, so this is a bound.
    let mut ends_ms = 0;
    link.run(30_000, |link, tick| match link.replies[last].left_bytes {
        0 => {}
        left_bytes => ends_ms = ends_ms.max(tick + left_bytes / SLOW_BYTES_PER_MS),
    });
    ends_ms as f64 / 1000.0
}

#[test]
fn a_slow_line_that_comes_last_in_a_crowd_ends_soon_after_the_link_has_sent_all() {
    let all_s = (100 * GROWN_BYTES) as f64 / Link::new().scheduler.bytes_per_s;
    let [by_arrival_s, by_offset_s] = [false, true].map(last_of_a_crowd_ends_s);
    assert!(by_arrival_s > all_s + 13.0, "{by_arrival_s}");
    assert!(by_offset_s < all_s + 3.0, "{by_offset_s}");
}

#[test]
fn a_short_line_of_snapshots_goes_in_order_of_arrival() {
    let mut link = Link::new();
    let asked = [(); 20].map(|()| link.ask_for_part(0..SNAPSHOT_BYTES));
    link.idle(1000);
    let one_s = SNAPSHOT_BYTES as f64 / link.scheduler.bytes_per_s;
    for (index, ahead) in asked.into_iter().zip(1..) {
        assert!(link.took_s(index) < one_s * f64::from(ahead) + 0.01);
    }
}

#[test]
fn one_range_gets_true_promises_while_unproved_questions_fill_the_link() {
    let mut link = Link::new();
    let mut asked = Vec::new();
    link.run(14_000, |link, tick| {
        (0..3).for_each(|_| _ = link.ask(Party::Unproved, Class::Datagram, DELTA_BYTES));
        if (3000..6000).contains(&tick) && tick % 10 == 0 {
            let host = client([10, 0, 0, (tick / 10 % 32) as u8]);
            asked.push(link.ask(host, Class::Large, 15_000).unwrap());
        }
    });
    let last = *asked.last().unwrap();
    let promised_s = link.replies[last].ticket.expected_wait.as_secs_f64();
    assert!(
        promised_s > 1.0 && (link.took_s(last) / promised_s - 1.0).abs() < 0.1,
        "{promised_s}, {}",
        link.took_s(last)
    );
}

#[test]
fn a_flood_of_probes_leaves_room_to_refuse_three_times_what_the_link_serves() {
    Link::new().run(1000, |link, _| {
        while (link.scheduler).charge(link.now, Unqueued::Wait, datagram_cost(11)) {}
        for _ in 0..20 {
            assert!((link.scheduler).charge(link.now, Unqueued::Refusal, datagram_cost(9)));
        }
    });
}

/// The turn that opens a question sends nothing, so it must not be taken from its row's eighth.
#[test]
fn sealed_streams_keep_their_eighth_beside_a_flood_of_refusals() {
    use lanternway_net::datagram::PART_BYTES;
    let (mut link, mut opening, mut replies) = (Link::new(), Vec::new(), Vec::new());
    link.run(2000, |link, _| {
        (0..50).for_each(|_| _ = link.ask_as_stranger(Class::Notice, 300));
        opening.extend((0..8).flat_map(|_| link.ask_as_stranger(Class::Small, PART_BYTES)));
        opening.retain(|&index| {
            let Reply { ticket, took_s, .. } = link.replies[index];
            if took_s.is_some() {
                link.scheduler.settle(&ticket, PART_BYTES, 0);
                replies.push(link.enter(ticket, 1000));
            }
            took_s.is_none()
        });
    });
    let sent = replies.iter().filter(|it| link.took_s(**it).is_finite());
    let sent_s = sent.count() as f64 / f64::from(CAPACITY_KB_S);
    assert!(sent_s > 0.22, "sealed replies had only {sent_s} s of 2");
}
