//! Each end of a pull by itself, one datagram at a time.

use std::time::Duration;

use lanternway_net::datagram::DATAGRAM_BYTES;
use lanternway_net::pull::{
    FIRST_BYTES, FirstFlight, LEASE, Loss, News, Pull, Puller, Sender, Status, Tokens, Verdict,
};
use lanternway_net::seal::{Ask, Blocks, Outline, Question, SealingKey};

const BODY_BYTES: u32 = 480_000;
const STEP: Duration = Duration::from_micros(100);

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
