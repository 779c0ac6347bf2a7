//! The cryptography, from either of two sets of libraries that give the same bytes.
//!
//! `small` adds three crates to an app that embeds the client, which seals once a period. `fast`
//! adds a large one in C, and saves most of the time of a server that opens thousands a second.

#[cfg(feature = "fast-sealing")]
mod fast;
#[cfg_attr(
    feature = "fast-sealing",
    allow(dead_code, reason = "tests compare the two")
)]
mod small;

#[cfg(feature = "fast-sealing")]
pub(super) use fast::*;
#[cfg(not(feature = "fast-sealing"))]
pub(super) use small::*;
pub(super) use small::{agree_with, public_key};

use super::{ASK_BYTES, KEY_BYTES, QUESTION_BYTES, TAG_BYTES};

const QUESTION_LABEL: &[u8] = b"lanternway question v1";
const REPLY_LABEL: &[u8] = b"lanternway reply v1";
const FIXED_LENGTHS: &str = "the lengths are fixed";

type Key = [u8; KEY_BYTES];
type Nonce = [u8; 12];
type Tag = [u8; TAG_BYTES];
type AskBytes = [u8; ASK_BYTES];
type QuestionBytes = [u8; QUESTION_BYTES];
/// Seals one ask, and gives the question and the secret for its reply.
pub(super) type Sealer = Box<dyn FnOnce(&AskBytes) -> (QuestionBytes, Key) + Send>;
/// Gives the ask of a question, and the secret for its reply.
pub(super) type Opener = Box<dyn Fn(&QuestionBytes) -> Option<(AskBytes, Key)> + Send + Sync>;

#[cfg(all(test, feature = "fast-sealing"))]
#[test]
fn each_set_of_libraries_reads_what_the_other_writes() {
    let (secret, ask) = ([1; KEY_BYTES], [7; ASK_BYTES]);
    let (question, exported) = small::agree(&public_key(&secret)).unwrap()(&ask);
    assert_eq!(fast::opener(&secret)(&question), Some((ask, exported)));
    let (question, exported) = fast::agree(&public_key(&secret)).unwrap()(&ask);
    assert_eq!(small::opener(&secret)(&question), Some((ask, exported)));
    assert!(small::agree(&[0; 32]).is_none() && fast::agree(&[0; 32]).is_none());
    for index in 0..QUESTION_BYTES {
        let mut changed = question;
        changed[index] ^= 0x80;
        assert_eq!(fast::opener(&secret)(&changed), None);
        assert_eq!(small::opener(&secret)(&changed), None);
    }

    let (key, nonce) = small::derive(b"salt", &exported);
    assert_eq!(fast::derive(b"salt", &exported), (key, nonce));
    let mut record = ask;
    let tag = small::seal_record(&key, nonce, &mut record);
    assert!(!small::open_record(
        &key,
        nonce,
        [0; TAG_BYTES],
        &mut record.clone()
    ));
    assert!(fast::open_record(&key, nonce, tag, &mut record) && record == ask);
    assert_eq!(fast::seal_record(&key, nonce, &mut record), tag);
    assert!(small::open_record(&key, nonce, tag, &mut record) && record == ask);
}
