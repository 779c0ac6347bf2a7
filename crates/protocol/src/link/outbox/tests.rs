use super::*;

const START: Duration = Duration::from_secs(100);

fn drain(outbox: &mut Outbox) -> Vec<Bytes> {
    std::iter::from_fn(|| outbox.start_next(START, 0)).collect()
}

#[test]
fn a_repeat_is_sent_only_after_the_first_was_acknowledged() {
    let (mut outbox, now) = (Outbox::default(), START);
    outbox.push("vote".into(), now);
    assert_eq!(drain(&mut outbox), ["vote"]);
    outbox.push("vote".into(), now);
    assert!(!outbox.acknowledge(7, now, MAX_AGE));
    assert!(drain(&mut outbox).is_empty());
    assert!(outbox.acknowledge(8, now, MAX_AGE));
    outbox.push("vote".into(), now);
    assert_eq!(drain(&mut outbox), ["vote"]);
}

#[test]
fn a_new_connection_carries_only_recent_undelivered_messages() {
    let (mut outbox, start) = (Outbox::default(), START);
    let later = start + Duration::from_secs(10);
    for (message, at) in [("read", later), ("old", start), ("lost", later)] {
        outbox.push(message.into(), at);
    }
    drain(&mut outbox);
    outbox.acknowledge(8, later, MAX_AGE);
    outbox.push("unsent".into(), later);
    outbox.restart(later, PeerVersion::default());
    assert_eq!(drain(&mut outbox), ["lost", "unsent"]);
}

#[test]
fn a_peer_that_never_acknowledges_holds_bounded_memory() {
    let (mut outbox, now) = (Outbox::default(), START);
    for number in 0..200_000_u32 {
        outbox.push(number.to_be_bytes().to_vec().into(), now);
        drain(&mut outbox);
    }
    let held = (outbox.waiting.len() + outbox.in_flight.len()) * MESSAGE_OVERHEAD_BYTES;
    assert!(held <= MAX_WAITING_BYTES + MAX_IN_FLIGHT_BYTES);
    let newest = &outbox.waiting.back().unwrap().bytes;
    assert_eq!(newest[..], 199_999_u32.to_be_bytes());
}

const ROUND_TRIP: Duration = Duration::from_millis(100);
const STEP: Duration = Duration::from_millis(10);

/// The uploads' lane with messages without end, behind a buffer without end.
struct Path {
    outbox: Outbox,
    now: Duration,
    carried: u64,
    acknowledgements: VecDeque<(Duration, u64)>,
    messages: u32,
}

impl Path {
    /// Returns the share of this rate that was used, and for how many seconds the buffer is then full.
    fn run(&mut self, bytes_a_second: u64, seconds: u64) -> (f64, f64) {
        let before = self.carried;
        for _ in 0..100 * seconds {
            self.now += STEP;
            while self.outbox.waiting.is_empty() || self.outbox.start_next(self.now, 0).is_some() {
                self.messages += 1;
                (self.outbox).push(self.messages.to_be_bytes().repeat(50).into(), self.now);
            }
            self.carried = (self.carried + bytes_a_second / 100).min(self.outbox.started_bytes);
            (self.acknowledgements).push_back((self.now + ROUND_TRIP, self.carried));
            if let Some((_, read)) = self.acknowledgements.pop_front_if(|it| it.0 <= self.now) {
                self.outbox.acknowledge(read, self.now, MAX_AGE);
            }
        }
        let time = |bytes: u64| bytes as f64 / bytes_a_second as f64;
        let buffered = self.outbox.started_bytes - self.carried;
        (time(self.carried - before) / seconds as f64, time(buffered))
    }
}

#[test]
fn uploads_fill_a_link_of_any_speed_and_not_its_buffers() {
    for bytes_a_second in [2000, 20_000, 500_000] {
        let mut path = Path {
            outbox: Outbox::new(Lane::Uploads),
            now: START,
            carried: 0,
            acknowledgements: VecDeque::new(),
            messages: 0,
        };
        path.run(bytes_a_second, 1);
        let (used, buffered) = path.run(bytes_a_second, 10);
        assert!(used > 0.95 && buffered < 0.8, "{used}, {buffered} s");
        let (used, buffered) = path.run(bytes_a_second / 2, 300);
        assert!(used > 0.95 && buffered < 3.0, "{used}, {buffered} s");
    }
}

#[test]
fn uploads_wait_for_the_round_and_are_dropped_unless_they_are_repeated() {
    let (mut outbox, start) = (Outbox::new(Lane::Uploads), START);
    let late = start + MAX_AGE + STEP;
    for (message, at) in [("stale", start), ("wanted", start), ("wanted", late)] {
        outbox.push(message.into(), at);
    }
    assert_eq!(outbox.start_next(late, 5000), None);
    assert_eq!([5000, 0].map(|it| outbox.room_bytes(it)), [0, 1400]);
    assert_eq!(outbox.start_next(late, 0).unwrap(), "wanted");
}

#[test]
fn the_rounds_messages_wait_for_nothing_and_never_expire() {
    let (mut outbox, start) = (Outbox::new(Lane::Round), START);
    (0..2).for_each(|it| _ = outbox.push(vec![it; 100_000].into(), start));
    assert!((0..2).all(|_| outbox.start_next(start + 2 * MAX_AGE, 200_000).is_some()));
}

#[test]
fn what_has_just_crossed_a_full_link_is_repeated_only_as_a_sign_of_life() {
    let messages = [1, 2, 3].map(|it| Bytes::from(vec![it; 250]));
    for (wait_ms, pause, repeated) in [(400, STEP, 3), (401, STEP, 1), (401, MAX_AGE, 3)] {
        let (mut outbox, mut now) = (Outbox::new(Lane::Round), START);
        for took in [ROUND_TRIP, ROUND_TRIP + Duration::from_millis(wait_ms)] {
            messages
                .iter()
                .for_each(|it| _ = outbox.push(it.clone(), now));
            while outbox.start_next(now, 0).is_some() {}
            now += took;
            outbox.acknowledge(outbox.started_bytes, now, MAX_AGE);
        }
        (messages.iter()).for_each(|it| _ = outbox.push(it.clone(), now + pause));
        assert_eq!(drain(&mut outbox).len(), repeated);
    }
}

#[test]
fn a_link_is_thin_for_20_s_after_it_was_full_at_a_small_window() {
    for (bytes, took_ms, is_thin) in [
        (30_000, 1000, true),
        (100_000, 1000, false),
        (100, 100, false),
    ] {
        let mut outbox = Outbox::new(Lane::Round);
        let (mut now, mut read) = (START, 0);
        for (bytes, took_ms) in [(1, 100), (bytes, took_ms)] {
            outbox.push(vec![0; bytes].into(), now);
            outbox.start_next(now, 0).unwrap();
            now += Duration::from_millis(took_ms);
            read += (FRAME_HEADER_BYTES + bytes) as u64;
            outbox.acknowledge(read, now, MAX_AGE);
        }
        let after = |seconds| outbox.is_thin(now + Duration::from_secs(seconds));
        assert_eq!([19, 20].map(after), [is_thin, false]);
    }
}

#[test]
fn only_on_a_thin_link_do_answers_give_way_to_the_round_and_certificates_go_stale() {
    let answers = [MessageKind::Certificate, MessageKind::Body]
        .map(|it| Bytes::from(binary::seal(&(it as u8))));
    for is_thin in [false, true] {
        let mut outbox = Outbox::new(Lane::Bulk);
        outbox.set_thin_link(is_thin);
        for answer in &answers {
            outbox.push(answer.clone(), START);
        }
        assert_eq!(outbox.start_next(START, 5000).is_none(), is_thin);
        assert_eq!(
            outbox.start_next(START + 2 * MAX_AGE, 0).as_ref(),
            Some(&answers[1])
        );
    }
}

#[test]
fn a_link_stays_thin_only_if_it_queues_again_and_then_on_the_next_connection_too() {
    for (last_ms, stays_thin) in [(100, false), (1000, true)] {
        let (mut outbox, mut now) = (Outbox::new(Lane::Uploads), START);
        for (number, took_ms) in [(0, 100), (1, 5000), (2, last_ms)] {
            outbox.push(vec![number; 1000].into(), now);
            outbox.start_next(now, 0).unwrap();
            now += Duration::from_millis(took_ms);
            outbox.acknowledge(outbox.started_bytes, now, MAX_AGE);
        }
        let mut round = Outbox::default();
        round.push("unanswered".into(), now);
        let slowest = |at| crate::Pace::of_link(&round, &outbox, at).slowest;
        assert_eq!(slowest(now).room_bytes == 0, stays_thin);
        // Its silence passes for lost packets until 20 s after it was last full.
        let end = now + Duration::from_millis(20_000 - if stays_thin { 0 } else { last_ms });
        assert_ne!(
            slowest(end - Duration::from_millis(1)).room_bytes,
            usize::MAX
        );
        assert_eq!(slowest(end).room_bytes, usize::MAX);
        outbox.restart(now, PeerVersion::default());
        assert_eq!(outbox.stays_thin(now), stays_thin);
    }
}

/// One whose peer has read 1,000 bytes of names in a second, and for which so many more wait since the start.
fn behind_with_names(count: u32) -> Outbox {
    let names = |first| {
        let (parent, stamped) = (Default::default(), vec![Default::default(); 31]);
        let told = crate::message::Told {
            parent,
            first,
            stamped,
        };
        crate::Message::Told(told).encode()
    };
    let mut outbox = Outbox::default();
    outbox.push(names(0), START);
    drain(&mut outbox);
    (1..=count).for_each(|first| assert!(outbox.push(names(first), START)));
    outbox.acknowledge(u64::MAX, START + Duration::from_secs(1), MAX_AGE);
    outbox
}

#[test]
fn on_a_thin_link_names_let_a_round_pass_and_wait_for_its_end_once_they_are_stale() {
    let part = crate::Message::Part("part".into()).encode();
    for (seconds, names) in [(2, 2), (4, 0)] {
        let (mut outbox, now) = (behind_with_names(50), START + Duration::from_secs(seconds));
        outbox.push(part.clone(), now);
        assert_eq!(outbox.start_next(now, 0), Some(part.clone()));
        let started = std::iter::from_fn(|| outbox.start_next(now, 0));
        assert_eq!(started.count(), names);
        let later = now + ROUND_SILENCE;
        outbox.acknowledge(u64::MAX, later, MAX_AGE);
        assert!(outbox.start_next(later, 0).is_some());
    }
}

#[test]
fn a_round_that_never_ends_holds_names_back_only_for_a_while() {
    let mut outbox = behind_with_names(50);
    let is_named = |second: &u64| {
        let now = START + Duration::from_secs(4 + second);
        let part = crate::Message::Part(second.to_string().into()).encode();
        outbox.push(part.clone(), now);
        assert_eq!(outbox.start_next(now, 0), Some(part));
        outbox.start_next(now, 0).is_some()
    };
    assert_eq!((0..60).find(is_named), Some(LONGEST_ROUND.as_secs()));
}
