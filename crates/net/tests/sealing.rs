//! Sealed questions and replies, over a stream and in datagrams.

use std::time::Duration;

use lanternway_format::PublicKey;
use lanternway_net::datagram::{
    self, DATAGRAM_BYTES, Exchange, Incoming, MAX_PARTS, MAX_REPLY_BYTES, Progress,
};
use lanternway_net::pull::{Pull, Status, Verdict};
use lanternway_net::seal::{
    Answer, AnswerKind, Ask, Blocks, Outline, Question, RECORD_BYTES, SealError, SealingKey, lags,
};

const HELD: u64 = 0x0102_0304;

fn ask() -> (SealingKey, Question) {
    let key = SealingKey::generate();
    let question = Question::new(&key.public(), &Ask::update(HELD)).unwrap();
    (key, question)
}

fn body(length: usize) -> Vec<u8> {
    (0..length).map(|index| (index % 251) as u8).collect()
}

fn answer(length: usize) -> Answer {
    let kind = AnswerKind::Body {
        period: HELD + 1,
        length: length as u32,
        wait_ms: 0,
    };
    Answer {
        now_s: 1_800_000_000,
        kind,
    }
}

fn reply(key: &SealingKey, question: &Question, length: usize) -> Vec<u8> {
    let opened = key.open(question.bytes()).unwrap();
    opened.reply(&answer(length), &body(length))
}

fn fragments(question: &Question, reply: &[u8]) -> Vec<Vec<u8>> {
    let parts = (0..MAX_PARTS).flat_map(|part| datagram::reply_part(question.bytes(), reply, part));
    let bytes: Vec<u8> = parts.collect();
    bytes.chunks(DATAGRAM_BYTES).map(<[u8]>::to_vec).collect()
}

#[test]
fn a_reply_of_any_length_is_read_from_pieces_of_any_size() {
    let (key, question) = ask();
    assert_eq!(key.open(question.bytes()).unwrap().ask, Ask::update(HELD));
    for length in [0, 1, RECORD_BYTES, RECORD_BYTES + 1, 3 * RECORD_BYTES] {
        for piece_bytes in [1, 1000, 100_000] {
            let (mut reader, mut read) = (question.reader(), Vec::new());
            for piece in reply(&key, &question, length).chunks(piece_bytes) {
                assert!(!reader.is_complete());
                reader.push(piece).unwrap();
                read.extend(reader.take_body());
            }
            assert!(reader.is_complete());
            assert_eq!(
                (reader.answer(), read),
                (Some(&answer(length)), body(length))
            );
        }
    }
}

#[test]
fn two_questions_share_no_bytes_and_show_no_period() {
    let (key, first) = ask();
    let second = Question::new(&key.public(), &Ask::update(HELD)).unwrap();
    for window in first.bytes().windows(4) {
        assert_ne!(window, &HELD.to_be_bytes()[4..]);
        assert!(!second.bytes().windows(4).any(|other| other == window));
    }
}

#[test]
fn a_replayed_question_gets_a_reply_under_another_key() {
    let (key, question) = ask();
    let (first, second) = (reply(&key, &question, 99), reply(&key, &question, 99));
    assert_ne!(first[first.len() - 99..], second[second.len() - 99..]);
}

#[test]
fn no_byte_of_a_question_or_reply_can_be_changed() {
    let (key, question) = ask();
    for index in 0..question.bytes().len() {
        let mut changed = *question.bytes();
        changed[index] ^= 1;
        assert_eq!(key.open(&changed).err(), Some(SealError::Unreadable));
    }
    let reply = reply(&key, &question, 100);
    for index in 0..reply.len() {
        let (mut changed, mut reader) = (reply.clone(), question.reader());
        changed[index] ^= 1;
        let _may_wait_for_more = reader.push(&changed);
        assert!(!reader.is_complete() && reader.take_body().is_empty());
    }
}

#[test]
fn a_reply_to_another_question_is_forged() {
    let (key, question) = ask();
    let other = Question::new(&key.public(), &Ask::update(HELD)).unwrap();
    let pushed = question.reader().push(&reply(&key, &other, 0));
    assert_eq!(pushed, Err(SealError::Forged));
}

#[test]
fn records_can_not_be_swapped() {
    let (key, question) = ask();
    let mut reply = reply(&key, &question, 2 * RECORD_BYTES);
    let start = reply.len() - 2 * (RECORD_BYTES + 16);
    reply[start..].rotate_left(RECORD_BYTES + 16);
    assert_eq!(question.reader().push(&reply), Err(SealError::Forged));
}

#[test]
fn a_key_that_hides_nothing_is_refused() {
    let refused = Question::new(&PublicKey::default(), &Ask::update(1));
    assert_eq!(refused.err(), Some(SealError::WeakKey));
}

#[test]
fn no_datagram_earns_over_three_times_its_length() {
    let (_, question) = ask();
    let part = |length, part| datagram::reply_part(question.bytes(), &vec![0; length], part).len();
    let parts = (0..=u8::MAX).map(|number| part(MAX_REPLY_BYTES, number));
    assert_eq!(parts.clone().max(), Some(3 * DATAGRAM_BYTES));
    assert_eq!(parts.sum::<usize>(), 18_240);
    assert_eq!(part(MAX_REPLY_BYTES + 1, 0), 0);

    let exchange = Exchange::new(question);
    assert!(Incoming::parse(&exchange.request(MAX_PARTS - 1)).is_some());
    assert_eq!(Incoming::parse(&exchange.request(MAX_PARTS)), None);
    assert_eq!(
        Incoming::parse(&exchange.request(0)[..DATAGRAM_BYTES - 1]),
        None
    );
    assert!(datagram::wait([7; 8], Duration::ZERO).len() <= datagram::PROBE_BYTES);
}

#[test]
fn the_parts_reckoned_for_a_delta_carry_it() {
    let (key, question) = ask();
    for parts in 1..=MAX_PARTS {
        let longest = (0..20_000).rfind(|length| datagram::parts_for(*length) == parts);
        let sent = fragments(&question, &reply(&key, &question, longest.unwrap()));
        assert_eq!(sent.len(), 3 * usize::from(parts));
    }
}

#[test]
fn a_refusal_gives_a_token_that_later_requests_carry() {
    let (_, question) = ask();
    let refusal = datagram::offer(
        datagram::question_id(question.bytes()),
        datagram::NEVER,
        [5; 8],
    );
    let mut exchange = Exchange::new(question);
    // No server can keep a client waiting for longer than an honest one would.
    let longest = Progress::Offered {
        wait: lanternway_net::wire::MAX_PROMISE,
        knock: 0,
    };
    assert_eq!(exchange.handle(&refusal), longest);
    assert_eq!(exchange.handle(&refusal[..18]), Progress::Ignored);
    let Some(Incoming::Question { token, .. }) = Incoming::parse(&exchange.request(0)) else {
        panic!("no question");
    };
    assert_eq!(token, Some([5; 8]));
}

#[test]
fn fragments_may_be_lost_repeated_and_reordered() {
    let (key, question) = ask();
    let sent = fragments(&question, &reply(&key, &question, 9000));
    let mut exchange = Exchange::new(question);
    assert!(exchange.missing_parts().eq([0]));
    for index in [7, 0, 2, 1, 6, 3, 5] {
        assert_eq!(exchange.handle(&sent[index]), Progress::Partial);
        assert_eq!(exchange.handle(&sent[index]), Progress::Ignored);
    }
    assert!(exchange.missing_parts().eq([1]));
    let done = Progress::Done(answer(9000), body(9000).into());
    assert_eq!(exchange.handle(&sent[4]), done);
}

#[test]
fn forged_datagrams_do_not_shut_out_the_true_reply() {
    let (key, question) = ask();
    let sent = fragments(&question, &reply(&key, &question, 100));
    let forged = fragments(&question, &[9; 100]);
    let busy = datagram::busy(question.bytes());
    let mut exchange = Exchange::new(question);
    assert_eq!(exchange.handle(&busy), Progress::Busy);
    assert_eq!(exchange.handle(&forged[0]), Progress::Ignored);
    assert!(matches!(exchange.handle(&sent[0]), Progress::Done(..)));
}

#[test]
fn a_probe_is_answered_with_its_wait() {
    assert_eq!(
        Incoming::parse(&datagram::probe([7; 8])),
        Some(Incoming::Probe([7; 8]))
    );
    let read = |wait| datagram::read_wait(&datagram::wait([7; 8], wait));
    let second = Duration::from_secs(1);
    assert_eq!(read(second), Some(([7; 8], second)));
    assert_eq!(read(Duration::MAX), Some(([7; 8], datagram::NEVER)));
}

#[test]
fn an_outline_tells_a_false_range_from_a_true_one() {
    for length in [500_000, 5_000_000] {
        let mut snapshot = body(length);
        let outline = Outline::of(7, &snapshot);
        let block = outline.block_bytes as usize;
        assert!(outline.check(block as u64, &snapshot[block..]));
        assert!(!outline.check(block as u64, &snapshot[block..length - 1]));
        assert!(!outline.check(1, &snapshot[..block]));
        snapshot[2 * block] ^= 1;
        assert!(outline.check(0, &snapshot[..2 * block]));
        assert!(!outline.check(0, &snapshot[..3 * block]));
    }
}

#[test]
fn an_outline_that_is_padded_anew_is_that_of_the_padded_bytes() {
    for length in [1, 14_336, 40_000, 900_000] {
        let delta = body(length);
        let mut outline = Outline::of_parts(7, &delta, 0, b"!");
        for padding in [1, 14_336, 100_000, 0, 5] {
            outline = outline.with_padding(|part| delta[part].to_vec().into(), padding);
            let padded = [&delta[..], &vec![0; padding]].concat();
            assert_eq!(outline, Outline::of_parts(7, &padded, padding, b"!"));
        }
    }
}

/// A client sets memory aside for a whole block when the first byte of it comes.
#[test]
fn an_outline_whose_blocks_are_longer_than_they_need_be_is_refused() {
    let outline = Outline {
        length: 96 << 20,
        block_bytes: 96 << 20,
        ..Outline::of(7, b"one block")
    };
    assert!(Outline::from_bytes(&outline.to_bytes()).is_err());
}

/// The bytes that the format page shows under this name. They were worked out from the page and
/// the RFCs, by other code than this crate's.
fn example(name: &str) -> Vec<u8> {
    let page = include_str!("../../../docs/formats/sealed.md");
    let examples = page.split_once("## Examples").unwrap().1;
    let words = examples
        .split_once(&format!("\n{name} "))
        .unwrap()
        .1
        .split_whitespace();
    words
        .map_while(|word| hex::decode(word).ok())
        .flatten()
        .collect()
}

#[test]
fn the_example_of_a_pull_on_the_format_page_is_right() {
    let (key, ask) = (
        SealingKey::from_secret([1; 32]),
        Ask::update(7).padded(9, 1, 0..3),
    );
    let question = Question::with_ephemeral_secret(&key.public(), &ask, [2; 32]).unwrap();
    assert_eq!(question.bytes()[..], example("asked"));
    let mut reader = question.reader();
    reader.push(&example("answered")).unwrap();
    let blocks = Blocks {
        outline: Outline::of_parts(9, b"delta\0\0", 2, b"!"),
        wait_ms: 0,
        token: [4; 8],
        range: 0..3,
        base: None,
    };
    assert_eq!(
        reader.answer().unwrap().kind,
        AnswerKind::Blocks(blocks.clone())
    );
    assert_eq!(reader.take_body(), "del");

    let pull = Pull::parse(&example("pull")).unwrap();
    assert_eq!((pull.to_bytes(), pull.bytes_per_s), (example("pull"), 1207));
    let piece_key = key.open(&pull.question).unwrap().piece_key(&blocks.outline);
    let piece = pull.runs[0].datagrams(pull.id, b"delta\0\0", Some(&piece_key));
    assert_eq!(piece, example("piece"));
    let status = Status {
        id: pull.id,
        token: pull.token,
        sent_below: 1,
        verdict: Verdict::Wait(0),
    };
    assert_eq!(status.to_bytes(), example("status"));
}

#[test]
fn each_bucket_of_lags_is_about_twice_the_last() {
    let mut buckets: Vec<_> = (1..=168).map(lags).collect();
    buckets.dedup();
    assert_eq!(
        buckets,
        [
            1..=1,
            2..=3,
            4..=6,
            7..=12,
            13..=24,
            25..=48,
            49..=96,
            97..=192
        ]
    );
    assert_eq!(Ask::update(95).padded(100, 0, 0..0).bases(), 94..=96);
}

#[test]
fn the_example_on_the_format_page_is_right() {
    let key = SealingKey::from_secret([1; 32]).public();
    let question = Question::with_ephemeral_secret(&key, &Ask::update(7), [2; 32]).unwrap();
    assert_eq!(question.bytes()[..], example("question"));
    let mut reader = question.reader();
    reader.push(&example("reply")).unwrap();
    assert_eq!(reader.take_body(), "delta");
    assert_eq!(
        [3519, 3520, 14_364, 14_365].map(datagram::parts_for),
        [1, 2, 4, 5]
    );
}
