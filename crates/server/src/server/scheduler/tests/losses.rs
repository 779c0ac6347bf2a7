//! What clients' reports of losses do to the pace.

use std::cell::Cell;
use std::collections::VecDeque;

use super::*;

/// How long a client takes to report a loss.
const REPORTED_AFTER: Duration = Duration::from_millis(200);

/// Clients pull all that the scheduler allows, each from the wide range that `who` gives for the
/// millisecond. `loss` is given that and the pace as a share of the stated rate. Returns the last pace.
fn pull(
    link: &mut Link,
    ms: usize,
    who: impl Fn(usize) -> usize,
    loss: impl Fn(usize, f64) -> f64,
) -> f64 {
    let stated = Link::new().scheduler.bytes_per_s;
    let mut reports = VecDeque::new();
    link.run(ms, |link, tick| {
        let (now, scheduler, range) = (link.now, &mut link.scheduler, who(tick));
        let party = client([20, range as u8, 0, 1]);
        let bytes = scheduler.bytes_per_s * TICK.as_secs_f64();
        let mut ticket = scheduler.join(now, party, Class::Large);
        let turn = scheduler.request(now, &mut ticket, bytes as usize, 0);
        scheduler.note_pulled(now, party, turn.expect("the link has room") as u32);
        let lost = (bytes * loss(range, scheduler.bytes_per_s / stated)) as u32;
        reports.extend((lost > 0).then_some((now + REPORTED_AFTER, party, lost)));
        while let Some((_, party, bytes)) = reports.pop_front_if(|it| it.0 <= now) {
            let age = REPORTED_AFTER;
            scheduler.note_lost(now, party, Loss { age, bytes });
        }
    });
    link.scheduler.bytes_per_s / stated
}

#[test]
fn an_overstated_link_is_found_within_a_second_and_tried_again_later() {
    for real in [0.7, 0.5, 0.2] {
        let (mut link, dropped) = (Link::new(), |_, pace| 1.0 - real / pace);
        for ms in [1000, 20_000] {
            let pace = pull(&mut link, ms, |tick| tick % 40, dropped);
            assert!((pace - real).abs() < 0.03, "{pace} of {real}");
        }
        link.idle(60_000);
        assert_eq!(pull(&mut link, 1, |_| 0, dropped), 1.0);
    }
}

#[test]
fn light_losses_and_those_of_a_minority_change_nothing() {
    let everyone = |tick| tick % 40;
    assert_eq!(pull(&mut Link::new(), 900, everyone, |_, _| 0.15), 1.0);
    let some = |range, _| f64::from(range < 19);
    assert_eq!(pull(&mut Link::new(), 900, everyone, some), 1.0);
}

#[test]
fn a_cut_that_does_not_end_the_losses_is_taken_back() {
    let after = |ms| pull(&mut Link::new(), ms, |tick| tick % 40, |_, _| 0.3);
    assert!(after(900) < 0.8);
    assert_eq!([after(2000), after(30_000)], [1.0; 2]);
}

#[test]
fn liars_idle_no_more_than_their_shares_and_nothing_while_they_use_those() {
    let lied_to = || {
        let mut link = Link::new();
        let pace = pull(&mut link, 350, |tick| tick % 4, |_, _| 1.0);
        assert!(pace >= 0.75, "{pace}");
        link
    };
    let (honest, mixed) = (|tick| 4 + tick % 40, |tick| tick % 16);
    assert!((0.75..0.76).contains(&pull(&mut lied_to(), 3000, honest, |_, _| 0.0)));
    assert_eq!(pull(&mut lied_to(), 4100, honest, |_, _| 0.0), 1.0);
    assert!(pull(&mut lied_to(), 1500, mixed, |_, _| 0.0) > 0.99);
}

/// The pace must be whole again so many `ms` after each outage began.
fn assert_recovers_in(ms: usize, outages: [(usize, usize); 4]) {
    for (sound_ms, out_ms) in outages {
        let (mut link, now) = (Link::new(), Cell::new(0));
        let everyone = |tick| {
            now.set(tick);
            tick % 40
        };
        let loss = |_, _| f64::from((sound_ms..sound_ms + out_ms).contains(&now.get()));
        let pace = pull(&mut link, sound_ms + ms, everyone, loss);
        assert!(pace > 0.95, "{pace} after {out_ms} ms");
    }
}

#[test]
fn a_moments_outage_does_not_slow_a_link_that_has_just_carried_more() {
    assert_recovers_in(1200, [(3000, 100), (3000, 250), (3000, 700), (600, 250)]);
}

#[test]
fn an_outage_at_the_start_of_a_rush_slows_a_link_for_only_a_moment() {
    assert_recovers_in(2500, [(0, 250), (200, 250), (0, 1100), (0, 1500)]);
}

/// A host's burst is most of a span, and on most lines a packet is lost now and then.
#[test]
fn one_liar_cannot_borrow_the_light_losses_of_others() {
    for others in [3, 30] {
        let who = |tick| match tick % 100 {
            turn if turn < others => 1 + (tick / 100 * others + turn) % 200,
            _ => 0,
        };
        let loss = |range, _| if range == 0 { 1.0 } else { 0.02 };
        let pace = pull(&mut Link::new(), 900, who, loss);
        assert!(pace >= 15.0 / 16.0, "{pace} beside {others}");
    }
}

#[test]
fn one_liar_hardly_deepens_a_true_cut() {
    let who = |tick| if tick % 10 < 3 { tick % 100 } else { 0 };
    let loss = |range, pace| if range == 0 { 1.0 } else { 1.0 - 0.5 / pace };
    let pace = pull(&mut Link::new(), 900, who, loss);
    assert!(pace > 0.5 - 1.0 / 16.0, "{pace}");
}

#[test]
fn liars_that_rest_and_then_flood_do_not_get_their_shares_twice() {
    let mut link = Link::new();
    pull(&mut link, 350, |tick| tick % 8, |_, _| 1.0);
    link.idle(5000);
    let pace = pull(&mut link, 1000, |tick| tick % 16, |_, _| 0.0);
    assert!(pace > 0.9, "{pace}");
}
