//! Both ends of a pull, over one line in virtual time.

use std::collections::BTreeMap;
use std::time::Duration;

use lanternway_net::datagram::DATAGRAM_BYTES;
use lanternway_net::pull::{News, Pull, Puller, Sender, Status, Verdict};

const BODY_BYTES: u32 = 480_000;
const SERVERS: u32 = 6;
const FRAMING_BYTES: usize = 42;
const STEP: Duration = Duration::from_micros(100);

/// The client's line, which all servers share.
#[derive(Clone, Copy)]
struct Line {
    bytes_per_s: f64,
    round_trip: Duration,
    /// The length of its queue, or with `is_policed` of the burst that it lets through at once.
    room_bytes: f64,
    is_policed: bool,
    /// One datagram in this many is lost, each way.
    lost_one_in: u64,
    /// The same for what server 0 sends.
    first_server_loses_one_in: u64,
    /// All that the servers send between these two times is lost.
    outage_ms: (u128, u128),
    /// One datagram in this many comes 40 ms late.
    late_one_in: u64,
    /// From this time on, another download adds a second's delay each second, up to two.
    rival_from_s: f64,
    /// The servers from this one on send no piece between these two times, as others have the turn.
    held: (u32, u128, u128),
    /// Until this time it has only a twentieth of its speed.
    slow_until_s: f64,
}

const FAST: Line = Line {
    bytes_per_s: 12_500_000.0,
    round_trip: Duration::from_millis(250),
    room_bytes: 250_000.0,
    is_policed: false,
    lost_one_in: u64::MAX,
    first_server_loses_one_in: u64::MAX,
    outage_ms: (0, 0),
    late_one_in: u64::MAX,
    rival_from_s: f64::INFINITY,
    held: (0, 0, 0),
    slow_until_s: 0.0,
};

struct Run {
    line: Line,
    now: Duration,
    random: u64,
    /// Until when the line is busy with what it has taken.
    busy_until_s: f64,
    /// By arrival and then order of sending: the server, whether it is for the client, and the bytes.
    flying: BTreeMap<(Duration, usize), (u32, bool, Vec<u8>)>,
    datagrams: usize,
    sent_bytes: usize,
    /// When each server's last byte came.
    finished: BTreeMap<u32, Duration>,
}

impl Run {
    /// Pulls an equal range from each server, and checks that each byte comes once.
    fn new(line: Line) -> Self {
        let mut run = Self {
            line,
            now: Duration::ZERO,
            random: 1,
            busy_until_s: 0.0,
            flying: BTreeMap::new(),
            datagrams: 0,
            sent_bytes: 0,
            finished: BTreeMap::new(),
        };
        let body: Vec<u8> = (0..BODY_BYTES)
            .map(|index| (index % 251 + 1) as u8)
            .collect();
        let (mut puller, mut senders) = (Puller::default(), BTreeMap::new());
        for server in 0..SERVERS {
            let share = BODY_BYTES / SERVERS;
            puller.open(server, [1; 4], 1);
            puller.want(server, server * share..(server + 1) * share);
        }
        let (mut copy, mut left_bytes) = (vec![0; body.len()], body.len());
        let mut wake = Some(Duration::ZERO);
        while left_bytes > 0 {
            assert!(
                run.now < Duration::from_secs(120),
                "{left_bytes} never came"
            );
            while let Some(next) = run
                .flying
                .first_entry()
                .filter(|next| next.key().0 <= run.now)
            {
                let (server, is_for_client, datagram) = next.remove();
                if !is_for_client {
                    run.hear(server, &datagram, &body, &mut senders);
                    continue;
                }
                wake = Some(run.now);
                if let Some(News::Bytes { offset, bytes }) =
                    puller.handle_datagram(run.now, server, &datagram)
                {
                    assert_eq!(copy[offset as usize], 0);
                    copy[offset as usize..][..bytes.len()].copy_from_slice(&bytes);
                    left_bytes -= bytes.len();
                    run.finished.insert(server, run.now);
                }
            }
            if wake.is_some_and(|wake| wake <= run.now) {
                for (server, pull) in puller.poll_transmit(run.now) {
                    run.fly(server, false, pull, Duration::ZERO);
                }
                wake = puller.poll_timeout();
                assert!(wake.is_none_or(|wake| wake > run.now), "it would spin");
            }
            run.serve(&body, &mut senders);
            run.now += STEP;
        }
        assert!(copy == body);
        run
    }

    fn hear(
        &mut self,
        server: u32,
        datagram: &[u8],
        body: &[u8],
        senders: &mut BTreeMap<u32, Sender>,
    ) {
        let pull = Pull::parse(datagram).unwrap();
        if pull.token == [0; 8] {
            let first = pull.unproved_run(datagram.len());
            first.inspect(|run| self.send(server, &run.datagrams(pull.id, body, None)));
            return self.send_status(server, first.map_or(0, |run| run.next_number()));
        }
        let sender = senders
            .entry(server)
            .or_insert(Sender::new(self.now, &pull));
        sender.handle(self.now, &pull);
        if pull.status_now {
            self.send_status(server, sender.sent_below());
        }
    }

    fn serve(&mut self, body: &[u8], senders: &mut BTreeMap<u32, Sender>) {
        senders.retain(|_, sender| self.now < sender.expiry());
        for (&server, sender) in senders {
            let (first, from_ms, until_ms) = self.line.held;
            let is_held = server >= first && (from_ms..until_ms).contains(&self.now.as_millis());
            if !is_held && sender.due().is_some_and(|due| due <= self.now) {
                let run = sender.take(self.now).unwrap();
                self.send(server, &run.datagrams([1; 4], body, None));
                if sender.owes_status() {
                    self.send_status(server, sender.sent_below());
                }
            }
        }
    }

    fn send_status(&mut self, server: u32, sent_below: u32) {
        let status = Status {
            id: [1; 4],
            token: [1; 8],
            sent_below,
            verdict: Verdict::Wait(0),
        };
        self.send(server, &status.to_bytes());
    }

    fn send(&mut self, server: u32, datagrams: &[u8]) {
        let (mut line, now_s) = (self.line, self.now.as_secs_f64());
        if now_s < line.slow_until_s {
            line.bytes_per_s /= 20.0;
        }
        for datagram in datagrams.chunks(DATAGRAM_BYTES) {
            self.sent_bytes += datagram.len();
            let takes_s = (datagram.len() + FRAMING_BYTES) as f64 / line.bytes_per_s;
            let leaves_s = self.busy_until_s.max(now_s) + takes_s;
            let is_lost = server == 0 && self.draws(line.first_server_loses_one_in)
                || (line.outage_ms.0..line.outage_ms.1).contains(&self.now.as_millis());
            if !is_lost && (leaves_s - now_s) * line.bytes_per_s <= line.room_bytes {
                self.busy_until_s = leaves_s;
                let queued_s = if line.is_policed {
                    0.0
                } else {
                    leaves_s - now_s
                };
                let is_late = line.late_one_in != u64::MAX && self.draws(line.late_one_in);
                let queued_s = queued_s
                    + 0.04 * f64::from(is_late)
                    + (now_s - line.rival_from_s).clamp(0.0, 2.0);
                self.fly(
                    server,
                    true,
                    datagram.to_vec(),
                    Duration::from_secs_f64(queued_s),
                );
            }
        }
    }

    fn fly(&mut self, server: u32, is_for_client: bool, datagram: Vec<u8>, queued: Duration) {
        self.datagrams += 1;
        if !self.draws(self.line.lost_one_in) {
            let arrives = self.now + queued + self.line.round_trip / 2;
            self.flying
                .insert((arrives, self.datagrams), (server, is_for_client, datagram));
        }
    }

    fn draws(&mut self, one_in: u64) -> bool {
        self.random = self
            .random
            .wrapping_mul(6_364_136_223_846_793_005)
            .wrapping_add(1);
        (self.random >> 32) % one_in == one_in - 1
    }

    /// The time taken, as a multiple of two round trips and the body's time on the line.
    fn slowness(&self) -> f64 {
        let least_s = f64::from(BODY_BYTES) / self.line.bytes_per_s
            + 2.0 * self.line.round_trip.as_secs_f64();
        self.now.as_secs_f64() / least_s
    }

    /// What the servers sent, as a multiple of the body.
    fn waste(&self) -> f64 {
        self.sent_bytes as f64 / f64::from(BODY_BYTES)
    }

    #[track_caller]
    fn assert_within(&self, slowness: f64, waste: f64) {
        let got = (self.slowness(), self.waste());
        assert!(got.0 <= slowness && got.1 <= waste, "{got:?}");
    }
}

fn at_each_round_trip(line: Line) -> [Run; 3] {
    let round_trips = [30, 100, 250].map(Duration::from_millis);
    round_trips.map(|round_trip| Run::new(Line { round_trip, ..line }))
}

#[test]
fn on_a_fast_line_the_body_takes_two_round_trips() {
    Run::new(FAST).assert_within(1.05, 1.01);
}

#[test]
fn a_slow_line_is_kept_full_and_not_flooded() {
    for (bytes_per_s, room_bytes) in [
        (16_000.0, 8_000.0),
        (125_000.0, 30_000.0),
        (1_250_000.0, 60_000.0),
    ] {
        let line = Line {
            bytes_per_s,
            room_bytes,
            ..FAST
        };
        at_each_round_trip(line)
            .iter()
            .for_each(|run| run.assert_within(1.2, 1.15));
    }
}

#[test]
fn a_line_that_gets_quicker_is_soon_filled() {
    let line = Line {
        bytes_per_s: 320_000.0,
        room_bytes: 8_000.0,
        slow_until_s: 5.0,
        ..FAST
    };
    let times = at_each_round_trip(line).map(|run| run.now);
    assert!(times.iter().all(|it| it.as_secs() < 12), "{times:?}");
}

/// One whose burst holds all the first flights looks like a fast line, and drops the body once.
#[test]
fn a_policer_is_found_though_it_delays_nothing() {
    for (room_bytes, waste) in [(10_000.0, 1.25), (32_000.0, 2.5)] {
        let line = Line {
            bytes_per_s: 32_000.0,
            room_bytes,
            is_policed: true,
            ..FAST
        };
        at_each_round_trip(line)
            .iter()
            .for_each(|run| run.assert_within(1.3, waste));
    }
}

#[test]
fn what_is_lost_either_way_is_fetched_again() {
    for (lost_one_in, slowness) in [(100, 2.0), (20, 5.0), (5, 120.0)] {
        let run = Run::new(Line {
            lost_one_in,
            ..FAST
        });
        run.assert_within(slowness, 1.02 + 1.5 / lost_one_in as f64);
    }
}

/// The first pull is repeated before its reply comes, which must not make the round trip look short.
#[test]
fn a_far_line_that_loses_at_random_keeps_a_modest_speed() {
    let line = Line {
        bytes_per_s: 32_000.0,
        room_bytes: 40_000.0,
        round_trip: Duration::from_millis(1200),
        lost_one_in: 14,
        ..FAST
    };
    Run::new(line).assert_within(1.7, 1.2);
}

#[test]
fn a_fast_line_keeps_its_speed_whatever_it_loses_at_random() {
    Run::new(Line {
        lost_one_in: 20,
        ..FAST
    })
    .assert_within(2.5, 1.1);
}

#[test]
fn pieces_that_are_overtaken_cost_neither_speed_nor_bytes() {
    let line = Line {
        bytes_per_s: 1_250_000.0,
        late_one_in: 4,
        ..FAST
    };
    at_each_round_trip(line)
        .iter()
        .for_each(|run| run.assert_within(1.5, 1.05));
}

/// With its first round trip's window it would take over a minute.
#[test]
fn a_round_trip_that_grows_does_not_starve_a_pull() {
    let line = Line {
        bytes_per_s: 125_000.0,
        round_trip: Duration::from_millis(40),
        rival_from_s: 0.3,
        ..FAST
    };
    Run::new(line).assert_within(2.5, 1.05);
}

#[test]
fn a_first_pull_is_not_repeated_before_the_quickest_server_could_have_answered() {
    let mut puller = Puller::default();
    for seconds in [12, 10] {
        puller.handle_round_trip(Duration::from_secs(seconds));
    }
    puller.open(0, [1; 4], 1);
    puller.want(0, 0..BODY_BYTES);
    assert_eq!(puller.poll_transmit(Duration::ZERO).len(), 1);
    assert_eq!(puller.poll_timeout(), Some(Duration::from_secs(15)));
}

/// Its backlog would pass for a queue, and each loss for congestion.
#[test]
fn a_server_that_fell_behind_is_soon_as_quick_as_before() {
    let line = Line {
        bytes_per_s: 125_000.0,
        room_bytes: 30_000.0,
        lost_one_in: 30,
        held: (0, 700, 1200),
        ..FAST
    };
    at_each_round_trip(line)
        .iter()
        .for_each(|run| run.assert_within(1.4, 1.15));
}

#[test]
fn servers_that_hold_back_leave_the_line_to_the_others() {
    let line = Line {
        bytes_per_s: 125_000.0,
        round_trip: Duration::from_millis(50),
        held: (1, 300, 5000),
        ..FAST
    };
    let finished = Run::new(line).finished[&0];
    assert!(finished < Duration::from_secs(2), "{finished:?}");
}

#[test]
fn one_servers_losses_slow_no_other() {
    let run = Run::new(Line {
        first_server_loses_one_in: 2,
        ..FAST
    });
    let mut others = run.finished.range(1..).map(|(_, finished)| *finished);
    assert!(
        others.all(|finished| finished < FAST.round_trip * 9 / 4),
        "{:?}",
        run.finished
    );
}

#[test]
fn a_fast_line_that_loses_one_burst_regains_its_speed_by_doubling() {
    let line = Line {
        outage_ms: (376, 400),
        ..FAST
    };
    Run::new(line).assert_within(3.0, 1.8);
}
