//! How a short processor is divided.

use super::*;

/// The part of the time that turns get beside a common line of this length.
fn share_of_turns(line_s: f64) -> f64 {
    let mut link = Link::new();
    while (link.scheduler.backlog_bytes() as f64) < line_s * link.scheduler.bytes_per_s {
        link.ask_as_stranger(Class::Datagram, DELTA_BYTES).unwrap();
    }
    share_while_reading(&mut link.scheduler)
}

/// The part of the time that turns get while the socket never runs dry.
fn share_while_reading(scheduler: &mut Scheduler<usize>) -> f64 {
    let slices = (1000..2000).filter(|&step| {
        let is_owed = scheduler.owes_slice(TICK * step);
        if is_owed {
            scheduler.begin_slice();
            scheduler.end_slice(TICK);
        } else {
            scheduler.note_reading(TICK * step, TICK);
        }
        is_owed
    });
    slices.count() as f64 / 1000.0
}

#[test]
fn reading_goes_first_until_the_line_is_long() {
    for (line_s, share) in [(0.1, 0.25), (2.0, 0.5), (20.0, 0.875)] {
        assert!((share_of_turns(line_s) - share).abs() < 0.01, "{line_s}");
    }
}

#[test]
fn questions_pass_snapshots_which_keep_an_eighth_of_the_processor() {
    let mut link = Link::new();
    link.scheduler = Scheduler::new(u32::MAX);
    // Says how many turns each class had. Every slice takes 10 ms.
    let mut run = |slices| {
        let mut turns = [0_u32; Class::COUNT];
        for _ in 0..slices {
            link.scheduler.begin_slice();
            while let Some((class, _)) = link.scheduler.poll(link.now) {
                turns[class] += 1;
            }
            // The two are equal work.
            for (class, bytes) in [(Class::Large, 26_000), (Class::Datagram, 2000)].repeat(7) {
                let party = link.stranger();
                let mut ticket = link.scheduler.join(link.now, party, class);
                ticket.opens_question = class == Class::Datagram;
                (link.scheduler).request(link.now, &mut ticket, bytes, class as usize);
            }
            link.now += 10 * TICK;
            link.scheduler.end_slice(10 * TICK);
        }
        turns
    };
    let [_, in_a_rush, _, lasting] = [500, 500, 1500, 500].map(|slices| {
        let turns = run(slices);
        f64::from(turns[Class::Large as usize]) / f64::from(turns.iter().sum::<u32>())
    });
    assert!(in_a_rush < 0.001, "{in_a_rush}");
    assert!((0.11..0.14).contains(&lasting), "{lasting}");
}

/// A link with a long line of deltas.
fn lined_link() -> Link {
    let mut link = Link::new();
    for _ in 0..20_000 {
        link.ask_as_stranger(Class::Datagram, DELTA_BYTES).unwrap();
    }
    link
}

/// The seconds of the link that the server sends at once after such a pause.
fn burst_after(link: &mut Link, pause_ms: u32) -> f64 {
    let before_s = link.sent_s(|_| true);
    link.now += (pause_ms - 1) * TICK;
    link.idle(1);
    link.sent_s(|_| true) - before_s
}

#[test]
fn a_server_that_runs_only_now_and_then_fills_its_link_and_does_not_overfill_it() {
    for pause_ms in [30, 100] {
        let mut link = lined_link();
        let bursts = [(); 40].map(|()| burst_after(&mut link, pause_ms));
        let used = bursts[30..].iter().sum::<f64>() / (10 * pause_ms * TICK).as_secs_f64();
        assert!((0.98..1.02).contains(&used), "{used} at {pause_ms} ms");
    }
}

#[test]
fn one_long_pause_sets_off_no_long_burst_and_nor_do_pauses_that_are_over() {
    let mut link = lined_link();
    assert!(burst_after(&mut link, 5000) < 0.025);
    for _ in 0..20 {
        burst_after(&mut link, 100);
    }
    link.idle(4000);
    assert!(burst_after(&mut link, 100) < 0.03);
}

#[test]
fn side_lines_have_their_shares_of_the_processor_and_one_wide_range_has_one() {
    for (is_one_range, share) in [(false, 0.625), (true, 0.25)] {
        let mut link = Link::new();
        for host in 0..10 {
            let party = client([10, if is_one_range { 0 } else { host }, host, 1]);
            // It is in debt for longer than the test lasts.
            link.scheduler.charge_ranges(None, party, 1e9);
            for _ in 0..1000 {
                let ticket = link.scheduler.join(link.now, party, Class::Datagram);
                link.enter(ticket, DELTA_BYTES);
            }
        }
        let found = share_while_reading(&mut link.scheduler);
        assert!((found - share).abs() < 0.01, "{found} for {share}");
    }
}
