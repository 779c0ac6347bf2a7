//! Both ends of a pull, over one line in virtual time.

use std::collections::BTreeMap;
use std::time::Duration;

use lanternway_net::datagram::DATAGRAM_BYTES;
use lanternway_net::pull::{
    FIRST_BYTES, FirstFlight, LEASE, Loss, News, Pull, Puller, Sender, Status, Tokens, Verdict,
};
use lanternway_net::seal::{Ask, Blocks, Outline, Question, SealingKey};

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

#[test]
fn a_piece_that_comes_after_it_was_given_up_is_taken_once_and_asked_for_no_more() {
    let ((mut puller, pull), at) = (proved(0), Duration::from_millis);
    let pieces = pull.runs[0].datagrams(pull.id, &vec![0; BODY_BYTES as usize], None);
    let pieces = Vec::from_iter(pieces.chunks(DATAGRAM_BYTES));
    let asks_again = |puller: &mut Puller<u8>, now| {
        let pull = Pull::parse(&puller.poll_transmit(now)[0].1).unwrap();
        pull.runs.iter().any(|run| run.start == FIRST_BYTES)
    };
    (1..40).for_each(|index| drop(puller.handle_datagram(at(200), 0, pieces[index])));
    assert!(asks_again(&mut puller, at(250)));
    let late = [(); 2].map(|()| puller.handle_datagram(at(260), 0, pieces[0]));
    assert!(matches!(
        late,
        [
            Some(News::Bytes {
                offset: FIRST_BYTES,
                ..
            }),
            None
        ]
    ));
    assert!(!asks_again(&mut puller, at(260)));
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

/// A puller that has had the first flight of one server, and has asked it for more.
fn proved(wait_ms: u16) -> (Puller<u8>, Pull) {
    let (mut puller, now) = (Puller::default(), Duration::from_millis(100));
    puller.open(0, [1; 4], 1);
    puller.want(0, 0..BODY_BYTES);
    let first = Pull::parse(&puller.poll_transmit(Duration::ZERO)[0].1).unwrap();
    assert_eq!(first.runs[0].length, FIRST_BYTES);
    let status = Status {
        id: first.id,
        token: [1; 8],
        sent_below: 3,
        verdict: Verdict::Wait(wait_ms),
    };
    let pieces = first.runs[0].datagrams(first.id, &[0; FIRST_BYTES as usize], None);
    for datagram in pieces
        .chunks(DATAGRAM_BYTES)
        .chain([&status.to_bytes()[..]])
    {
        assert!(puller.handle_datagram(now, 0, datagram).is_some());
    }
    let pull = Pull::parse(&puller.poll_transmit(now)[0].1).unwrap();
    (puller, pull)
}

#[test]
fn one_first_flight_earns_only_a_part_of_the_body() {
    let asked: u32 = proved(0).1.runs.iter().map(|run| run.length).sum();
    assert!((100_000..120_000).contains(&asked), "{asked}");
}

fn status(token: u8, wait_ms: u16) -> Vec<u8> {
    let status = Status {
        id: [1; 4],
        token: [token; 8],
        sent_below: 0,
        verdict: Verdict::Wait(wait_ms),
    };
    status.to_bytes()
}

#[test]
fn a_client_with_a_place_waits_in_silence_and_cancels_when_it_leaves() {
    let ((mut puller, pull), at) = (proved(8000), Duration::from_millis);
    // The pull may have been lost.
    assert!(puller.poll_timeout() < Some(at(1000)));
    let mut sender = Sender::new(at(150), &pull);
    puller.handle_datagram(at(200), 0, &status(1, 8000));
    assert_eq!(puller.poll_timeout(), Some(at(8200)));
    assert!(sender.take(at(8100)).is_some());
    assert_eq!(sender.expiry(), at(8100) + LEASE);

    sender.handle(at(8200), &Pull::parse(&puller.close(0).unwrap()).unwrap());
    // A pull that the cancellation overtook doesn't start it again.
    sender.handle(at(8200), &pull);
    assert_eq!(sender.due(), None);
}

#[test]
fn a_cut_in_the_rate_stops_the_server_for_a_second_at_most() {
    let (pull, now) = (proved(0).1, Duration::from_millis(150));
    let mut sender = Sender::new(now, &pull);
    assert!(sender.take(now).unwrap().length > 14_000);
    let slower = Pull {
        bytes_per_s: 2_500,
        ..pull
    };
    sender.handle(now, &slower);
    // At that rate the burst would take nearly six seconds.
    assert_eq!(sender.due(), Some(now + Duration::from_secs(1)));
}

/// The rate asked of a server whose first flight came whole, when so many of seven others lost a piece.
fn rate_beside_gaps(gaps: u8) -> u32 {
    let (mut puller, now) = (Puller::default(), Duration::from_millis(250));
    for server in 0..8 {
        puller.open(server, [1; 4], 1);
        puller.want(server, 0..BODY_BYTES);
    }
    for (server, pull) in puller.poll_transmit(Duration::ZERO) {
        let run = Pull::parse(&pull).unwrap().runs[0];
        let pieces = run.datagrams([1; 4], &[0; FIRST_BYTES as usize], None);
        let arrived = if server < gaps { 2 } else { 3 };
        for piece in pieces.chunks(DATAGRAM_BYTES).take(arrived) {
            puller.handle_datagram(now, server, piece);
        }
        let status = Status {
            sent_below: 3,
            ..Status::parse(&status(1, 0)).unwrap()
        };
        puller.handle_datagram(now, server, &status.to_bytes());
    }
    let (_, last) = puller.poll_transmit(now).pop().unwrap();
    Pull::parse(&last).unwrap().bytes_per_s
}

#[test]
fn gaps_in_first_flights_slow_the_other_servers_only_if_most_have_one() {
    let rates = [4, 5].map(rate_beside_gaps);
    assert!(rates[0] > 1_000_000 && rates[1] < 10_000, "{rates:?}");
}

#[test]
fn a_fast_line_that_loses_one_burst_regains_its_speed_by_doubling() {
    let line = Line {
        outage_ms: (376, 400),
        ..FAST
    };
    Run::new(line).assert_within(3.0, 1.8);
}

#[test]
fn a_first_pull_is_repeated_each_second_at_first_and_then_ever_more_seldom() {
    let mut puller = Puller::default();
    puller.open(0, [1; 4], 1);
    puller.want(0, 0..BODY_BYTES);
    for second in [0, 1, 2, 3, 5, 9, 17] {
        let now = Duration::from_secs(second);
        assert_eq!(puller.poll_timeout().unwrap_or_default(), now);
        assert_eq!(puller.poll_transmit(now).len(), 1);
    }
}

#[test]
fn tokens_that_are_never_taken_draw_no_stream_of_pulls() {
    let ((mut puller, _), now) = (proved(0), Duration::from_millis(101));
    let pulls = (2..100).map(|token| {
        puller.handle_datagram(now, 0, &status(token, 0));
        puller.poll_transmit(now).len()
    });
    assert!((1..=2).contains(&pulls.sum::<usize>()));
}

#[test]
fn what_is_withdrawn_is_asked_for_no_more() {
    let (mut puller, _) = proved(0);
    puller.withdraw(0, 50_000..BODY_BYTES);
    let pull = Pull::parse(&puller.poll_transmit(Duration::from_millis(101))[0].1).unwrap();
    assert!(pull.fits(50_000 + DATAGRAM_BYTES) && !pull.fits(49_999));
}

#[test]
fn a_token_proves_one_address_for_a_minute_or_two() {
    let (tokens, at) = (Tokens::generate(), Duration::from_secs);
    let [own, other_port] = ["192.0.2.1:1", "192.0.2.1:2"].map(|each| each.parse().unwrap());
    let token = tokens.issue(own, at(59));
    assert!(tokens.proves(token, own, at(119)) && !tokens.proves(token, own, at(120)));
    assert!(!tokens.proves(token, other_port, at(59)));
    assert!(!Tokens::generate().proves(token, own, at(59)));
}

/// Otherwise a server could refuse, take that back at once and be given the same blocks, for ever.
#[test]
fn after_a_refusal_a_server_is_not_heard_until_more_is_wanted_of_it() {
    let ((mut puller, _), now) = (proved(0), Duration::from_millis(101));
    let busy = Status {
        verdict: Verdict::Busy,
        ..Status::parse(&status(1, 0)).unwrap()
    };
    assert!(puller.handle_datagram(now, 0, &busy.to_bytes()).is_some());
    for again in [busy.to_bytes(), status(1, 0)] {
        assert_eq!(puller.handle_datagram(now, 0, &again), None);
    }
    puller.want(0, 0..1000);
    assert!(puller.handle_datagram(now, 0, &status(1, 0)).is_some());
}

#[test]
fn the_longest_wait_is_a_refusal_that_cannot_be_taken_back() {
    let ((mut puller, _), now) = (proved(0), Duration::from_millis(101));
    let refusal = Some(News::Verdict(Verdict::Busy));
    assert_eq!(
        puller.handle_datagram(now, 0, &status(1, u16::MAX)),
        refusal
    );
    assert_eq!(puller.handle_datagram(now, 0, &status(1, 0)), None);
}

#[test]
fn a_delta_that_is_offered_without_a_token_can_still_be_pulled() {
    let (key, now) = (SealingKey::from_secret([1; 32]), Duration::from_millis(100));
    let question = Question::new(&key.public(), &Ask::update(1)).unwrap();
    let blocks = Blocks {
        outline: Outline::of_parts(2, &[0; 100], 0, &[]),
        wait_ms: 0,
        token: [0; 8],
        range: 0..0,
        base: None,
    };
    let (mut puller, mut flight) = (Puller::default(), FirstFlight::new(Duration::ZERO, now));
    flight.add(now, DATAGRAM_BYTES);
    puller.open_sealed(0, [1; 4]);
    puller.handle_answer(now, 0, &question, &blocks, flight);
    puller.want(0, 0..100);
    let pull = Pull::parse(&puller.poll_transmit(now)[0].1).unwrap();
    let piece_key = key.open(&pull.question).unwrap().piece_key(&blocks.outline);
    let piece = pull.runs[0].datagrams(pull.id, &[0; 100], Some(&piece_key));
    assert!(puller.handle_datagram(now, 0, &piece).is_some());
}

/// The rate that an honest guard is asked for, after another has spread its answer like this.
fn rate_after_another_guard(spread_ms: u64, last_bytes: usize, own_bytes: usize) -> u32 {
    let (key, at) = (SealingKey::from_secret([1; 32]), Duration::from_millis);
    let blocks = Blocks {
        outline: Outline::of_parts(2, &[0; 130_000], 0, &[]),
        wait_ms: 0,
        token: [1; 8],
        range: 0..0,
        base: None,
    };
    let mut puller = Puller::default();
    for (link, sent, spread, last_bytes) in [(0, 0, spread_ms, last_bytes), (1, 500, 1, own_bytes)]
    {
        let question = Question::new(&key.public(), &Ask::update(1)).unwrap();
        let mut flight = FirstFlight::new(at(sent), at(sent + 100));
        flight.add(at(sent + 100), DATAGRAM_BYTES);
        flight.add(at(sent + 100 + spread), DATAGRAM_BYTES + last_bytes);
        puller.open_sealed(link, [1; 4]);
        puller.handle_answer(at(sent + 100 + spread), link, &question, &blocks, flight);
    }
    puller.close(0);
    puller.want(1, 0..130_000);
    let sent = puller.poll_transmit(at(700));
    Pull::parse(&sent[0].1).unwrap().bytes_per_s
}

#[test]
fn one_guard_does_not_choose_the_rate_that_another_is_asked_for() {
    let rates = [(1, 2432), (80, 12), (80, 333), (80, 777)];
    // An answer with a long wait is one datagram, which measures nothing.
    for own_bytes in [2432, 0] {
        let rates = rates.map(|(spread_ms, last_bytes)| {
            rate_after_another_guard(spread_ms, last_bytes, own_bytes)
        });
        assert!(rates.iter().all(|rate| *rate > 100_000), "{rates:?}");
    }
}

#[test]
fn the_server_hears_of_each_loss_once_and_of_no_more_than_it_sent() {
    let ((mut puller, pull), at) = (proved(0), Duration::from_millis);
    let mut sender = Sender::new(at(150), &pull);
    let burst = sender.take(at(150)).unwrap();
    let pieces = burst.datagrams(pull.id, &vec![0; BODY_BYTES as usize], None);
    for piece in pieces.chunks(DATAGRAM_BYTES).skip(2) {
        puller.handle_datagram(at(200), 0, piece);
    }
    let mut told = Pull::parse(&puller.poll_transmit(at(250))[0].1).unwrap();
    let (age, bytes) = (at(150), 2 * 1207);
    assert_eq!(sender.handle(at(300), &told), [Loss { age, bytes }]);
    assert_eq!(sender.handle(at(300), &told), []);
    told.lost.bytes = u32::MAX;
    let bytes = burst.length - bytes;
    assert_eq!(sender.handle(at(300), &told), [Loss { age, bytes }]);
}

/// How long the pieces take that a sender, at 1,000 a second, sends at once at `now_ms`.
fn sent_at_once_ms(sender: &mut Sender, now_ms: u64) -> u32 {
    let (now, before) = (Duration::from_millis(now_ms), sender.sent_below());
    while sender.due().is_some_and(|due| due <= now) {
        sender.take(now);
    }
    sender.sent_below() - before
}

#[test]
fn a_sender_makes_up_a_short_pause_but_not_a_wait_for_its_first_turn_or_for_a_pull() {
    let pull = |serial, pieces: u32| Pull {
        serial,
        bytes_per_s: 1207 * 1000,
        runs: vec![lanternway_net::pull::Run {
            number: 0,
            start: 0,
            length: 1207 * pieces,
        }],
        ..Pull::default()
    };
    let mut sender = Sender::new(Duration::ZERO, &pull(1, 210));
    let sent = [500, 590, 1000].map(|now_ms| sent_at_once_ms(&mut sender, now_ms));
    assert_eq!(sent, [10, 90, 110]);
    sender.handle(Duration::from_millis(1400), &pull(2, 1000));
    assert_eq!(sent_at_once_ms(&mut sender, 1400), 10);
}

#[test]
fn a_status_with_an_empty_token_leaves_nothing_due_for_ever() {
    use lanternway_net::pull::{Puller, Status, Verdict};
    let (mut puller, mut now) = (Puller::default(), Duration::ZERO);
    puller.open(0, [0; 4], 7);
    puller.want(0, 0..1_000_000);
    puller.poll_transmit(now);
    now += Duration::from_millis(100);
    for token in [[1; 8], [0; 8]] {
        let status = Status {
            id: [0; 4],
            token,
            sent_below: 0,
            verdict: Verdict::Wait(0),
        };
        // Each is taken: the first has the next pieces planned, and the second comes before those are due.
        assert!(puller.handle_datagram(now, 0, &status.to_bytes()).is_some());
        puller.poll_transmit(now);
    }
    for _ in 0..50 {
        puller.poll_transmit(now);
        let due = puller.poll_timeout().unwrap();
        assert!(due > now, "{due:?} is due at {now:?}");
        now = due;
    }
}

#[test]
fn a_piece_that_was_on_its_way_when_it_was_withdrawn_is_still_taken() {
    let mut puller = Puller::default();
    puller.open(0, [1; 4], 1);
    puller.want(0, 0..BODY_BYTES);
    let (_, pull) = puller.poll_transmit(Duration::ZERO).remove(0);
    let run = Pull::parse(&pull).unwrap().runs[0];
    puller.withdraw(0, 0..BODY_BYTES);
    let pieces = run.datagrams([1; 4], &[7; FIRST_BYTES as usize], None);
    let mut take = || puller.handle_datagram(STEP, 0, &pieces[..DATAGRAM_BYTES]);
    assert!(matches!(take(), Some(News::Bytes { offset: 0, .. })));
    assert_eq!(take(), None);
}
