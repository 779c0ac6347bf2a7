//! The sealed exchange: questions, replies, outlines and datagrams, from either side.
//!
//! The fuzzer can't seal, so its bytes are also sealed for it, as a lying server would.

#![no_main]

use std::sync::LazyLock;

use lanternway_format::binary;
use lanternway_net::datagram::{self, DATAGRAM_BYTES, Exchange, Incoming, Progress};
use lanternway_net::seal::{
    Answer, AnswerKind, Ask, Blocks, Opened, Outline, Question, SealingKey,
};

static KEY: LazyLock<SealingKey> = LazyLock::new(|| SealingKey::from_secret([1; 32]));
static QUESTION: LazyLock<Question> = LazyLock::new(|| {
    Question::with_ephemeral_secret(&KEY.public(), &Ask::update(7), [2; 32]).unwrap()
});
static OPENED: LazyLock<Opened> = LazyLock::new(|| KEY.open(QUESTION.bytes()).unwrap());

fn run(input: &[u8]) {
    match input {
        [0, request @ ..] => serve(request),
        [1, reply @ ..] => {
            let mut reader = QUESTION.reader();
            let _refused = reply.chunks(97).try_for_each(|piece| reader.push(piece));
            assert!(reader.answer().is_none() && reader.take_body().is_empty());
        }
        [2, datagrams @ ..] => receive(datagrams),
        [3, body_kb, answer @ ..] => read_lie(answer, &vec![7; usize::from(*body_kb) << 10]),
        [4, outline @ ..] => Outline::from_bytes(outline).iter().for_each(use_outline),
        [5, ask @ ..] => read_ask(ask),
        _ => {}
    }
}

/// Any ask that a client could seal.
fn read_ask(fields: &[u8]) {
    if let Ok((held, wanted, parts, range)) = binary::decode(fields) {
        let ask = Ask::update(held).padded(wanted, parts, range);
        let question = Question::with_ephemeral_secret(&KEY.public(), &ask, [2; 32]).unwrap();
        assert_eq!(KEY.open(question.bytes()).unwrap().ask, ask);
        assert!(ask.bases().contains(&held));
    }
}

fn serve(request: &[u8]) {
    if let Some(Incoming::Question { question, part, .. }) = Incoming::parse(request) {
        assert!(KEY.open(question).is_err() || question == QUESTION.bytes());
        let reply = datagram::reply_part(question, &[0; datagram::MAX_REPLY_BYTES], part);
        assert!(
            datagram::earned(&reply, datagram::AMPLIFICATION * request.len()) <= 3 * request.len()
        );
    }
}

/// Each is a length, a kind and the rest. The exchange's identifier is put in for the fuzzer.
fn receive(mut datagrams: &[u8]) {
    let mut exchange = Exchange::new(QUESTION.clone());
    while let [length, kind, rest @ ..] = datagrams {
        let (rest, later) = rest.split_at(rest.len().min(usize::from(*length) * 5));
        let datagram = [&[*kind][..], &exchange.id(), rest].concat();
        datagram::read_wait(&datagram);
        assert!(!matches!(exchange.handle(&datagram), Progress::Done(..)));
        assert!(
            exchange
                .missing_parts()
                .all(|part| part < datagram::MAX_PARTS)
        );
        datagrams = later;
    }
}

/// A stream and datagrams must make the same of whatever a server seals.
fn read_lie(answer: &[u8], body: &[u8]) {
    let Ok(answer) = binary::decode::<Answer>(answer) else {
        return;
    };
    let (reply, mut reader) = (OPENED.reply(&answer, body), QUESTION.reader());
    let is_whole = reader.push(&reply).is_ok() && reader.is_complete();
    if is_whole {
        assert_eq!(reader.answer(), Some(&answer));
        assert_eq!(reader.take_body(), body);
        match &answer.kind {
            AnswerKind::Outline(outline) => use_outline(outline),
            AnswerKind::Blocks(blocks) => {
                use_outline(&blocks.outline);
                assert_eq!(blocks.whole(body).is_some(), blocks.is_whole());
            }
            _ => {}
        }
    }
    let (mut exchange, mut is_done) = (Exchange::new(QUESTION.clone()), false);
    for part in 0..datagram::MAX_PARTS {
        for bytes in datagram::reply_part(QUESTION.bytes(), &reply, part).chunks(DATAGRAM_BYTES) {
            is_done = matches!(exchange.handle(bytes), Progress::Done(..));
        }
    }
    assert_eq!(
        is_done,
        is_whole && reply.len() <= datagram::MAX_REPLY_BYTES
    );
}

fn use_outline(outline: &Outline) {
    let end = outline.blocks.len() as u64 * u64::from(outline.block_bytes);
    assert!(end >= outline.length.into() && !outline.check(end, b"past the end"));
}

fn seeds() -> Vec<Vec<u8>> {
    let outline = Outline::of(8, &[5; 40_000]);
    let body = AnswerKind::Body {
        period: 8,
        length: 5 << 10,
        wait_ms: 0,
    };
    let blocks = AnswerKind::Blocks(Blocks {
        outline: Outline::of_parts(8, &[0; 5 << 10], 9, b"tail"),
        wait_ms: 0,
        token: [1; 8],
        range: 0..5 << 10,
        base: None,
    });
    let answer = |kind| binary::encode(&Answer { now_s: 1, kind });
    vec![
        [&[0][..], &Exchange::new(QUESTION.clone()).request(0)].concat(),
        [&[0][..], &datagram::probe([3; 8])].concat(),
        [[1; 33].to_vec(), vec![0, 4], vec![9; 40]].concat(),
        vec![2, 2, 0x87, 0, 9, 1, 2, 3, 4, 5, 6, 7, 8],
        vec![2, 1, 0x81, 0x02, 7, 1, 2, 3, 1, 0x81, 0x12, 7, 4, 5, 6],
        [vec![3, 5], answer(body)].concat(),
        [vec![3, 5], answer(blocks)].concat(),
        vec![5, 7, 9, 1, 0, 3],
        [vec![3, 0], answer(AnswerKind::Outline(outline.clone()))].concat(),
        [vec![4], outline.to_bytes()].concat(),
    ]
}

libfuzzer_sys::fuzz_target!(init: lanternway_fuzz::seed("sealed", seeds()), |input: &[u8]| run(input));
