//! Pulls: a server that hears anything from a client, and a client that hears anything from a server.

#![no_main]

use std::time::Duration;

use lanternway_net::datagram::DATAGRAM_BYTES;
use lanternway_net::pull::{News, Pull, Puller, Run, Sender, Status, Verdict};

static BODY: [u8; 20_000] = [7; 20_000];
const ID: [u8; 4] = [1; 4];

fn run(input: &[u8]) {
    match input {
        [0, datagrams @ ..] => serve(datagrams),
        [1, datagrams @ ..] => receive(datagrams),
        _ => {}
    }
}

/// Each is a pause, a length and that many bytes, and then so many zeros, which the fuzzer needn't spell.
fn timed(mut input: &[u8]) -> impl Iterator<Item = (Duration, Vec<u8>)> {
    let mut now = Duration::ZERO;
    std::iter::from_fn(move || {
        let (&[pause, length, high, low], rest) = input.split_first_chunk()?;
        let (bytes, later) = rest.split_at(rest.len().min(length.into()));
        let zeros = usize::from(u16::from_be_bytes([high, low])) % DATAGRAM_BYTES;
        now += Duration::from_micros(u64::from(pause).pow(3));
        input = later;
        Some((now, [bytes, &vec![0; zeros]].concat()))
    })
}

fn serve(datagrams: &[u8]) {
    let (mut sender, mut sent_below) = (None::<Sender>, 0);
    for (now, datagram) in timed(datagrams) {
        let Some(pull) = Pull::parse(&datagram).filter(|pull| pull.fits(BODY.len())) else {
            continue;
        };
        let mut again = Pull::parse(&pull.to_bytes()).expect("it reads what it writes");
        // With nothing lost there is no last piece, so its number isn't sent.
        if pull.lost.bytes == 0 {
            again.lost.last = pull.lost.last;
        }
        assert_eq!(again, pull);
        let first = pull.unproved_run(datagram.len());
        let status = Status {
            id: pull.id,
            token: [1; 8],
            sent_below: first.map_or(0, |run| run.next_number()),
            verdict: Verdict::Wait(u16::MAX),
        };
        let pieces = first.map_or(0, |run| run.datagrams(pull.id, &BODY, None).len());
        assert!(pieces + status.to_bytes().len() <= 3 * datagram.len());

        let sender = sender.get_or_insert_with(|| Sender::new(now, &pull));
        sender.handle(now, &pull);
        while sender.due().is_some_and(|due| due <= now) {
            let run = sender.take(now).unwrap();
            assert!(run.number >= sent_below && run.bytes().end <= BODY.len());
            sent_below = sender.sent_below();
        }
    }
}

fn receive(datagrams: &[u8]) {
    let (mut puller, mut has_come) = (Puller::default(), vec![false; BODY.len()]);
    puller.open(0, ID, 1);
    puller.want(0, 0..BODY.len() as u32);
    for (now, datagram) in timed(datagrams) {
        for (_, pull) in puller.poll_transmit(now) {
            assert!(Pull::parse(&pull).is_some_and(|pull| pull.fits(BODY.len())));
        }
        assert!(puller.poll_timeout().is_none_or(|due| due > now));
        if let Some(News::Bytes { offset, bytes }) = puller.handle_datagram(now, 0, &datagram) {
            let place = &mut has_come[offset as usize..][..bytes.len()];
            assert!(!place.contains(&true));
            place.fill(true);
        }
    }
}

fn seeds() -> Vec<Vec<u8>> {
    let datagram = |bytes: &[u8], zeros: u16| {
        [&[30, bytes.len() as u8][..], &zeros.to_be_bytes(), bytes].concat()
    };
    let pull = Pull {
        lost: Default::default(),
        form: Default::default(),
        id: ID,
        serial: 1,
        token: [0; 8],
        period: 1,
        question: Vec::new(),
        bytes_per_s: 100_000,
        later_bytes: 0,
        reserved: 0,
        status_now: false,
        status_after: true,
        runs: vec![Run {
            number: 0,
            start: 0,
            length: 3584,
        }],
    };
    let status = Status {
        id: ID,
        token: [1; 8],
        sent_below: 3,
        verdict: Verdict::Wait(0),
    };
    let piece = |number: u8| datagram(&[0x85, 1, 1, 1, 1, 0, 0, 0, number], 1207);
    let status = datagram(&status.to_bytes(), 0);
    vec![
        [
            vec![0],
            datagram(&pull.to_bytes(), 1190),
            datagram(&pull.to_bytes(), 0),
        ]
        .concat(),
        [
            vec![1],
            piece(0),
            piece(1),
            status,
            piece(3),
            piece(5),
            piece(6),
        ]
        .concat(),
    ]
}

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("pull", seeds()), |input: &[u8]| run(input));
