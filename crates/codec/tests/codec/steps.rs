//! Updates in two steps.

use lanternway_codec::{
    DecodeError, TWO_STEPS, encode_lean, join_signatures, signatures_offset, split_steps,
};

use crate::pair;

/// Two deltas with different signers, and the update that has both.
fn two_steps() -> ([Vec<u8>; 2], Vec<u8>) {
    let (old, new) = pair(20);
    let six = new.to_lean().with_signatures(new.signatures()[..6].into());
    let deltas = [encode_lean(Some(&old), &six), encode_lean(Some(&new), &old)];
    let [first, second] = (deltas.each_ref()).map(|it| it.split_at(signatures_offset(it).unwrap()));
    let update = [
        &[TWO_STEPS],
        first.0,
        second.0,
        &join_signatures(first.1, second.1),
    ]
    .concat();
    (deltas, update)
}

#[test]
fn two_steps_give_back_both_deltas_and_a_delta_is_not_taken_for_them() {
    let (deltas, update) = two_steps();
    assert_eq!(split_steps(&deltas[0]), Ok(None));
    assert_eq!(split_steps(&update), Ok(Some(deltas)));
}

#[test]
fn two_steps_that_are_cut_short_or_nested_are_refused() {
    let (_, update) = two_steps();
    for length in 1..update.len() {
        let last = split_steps(&update[..length]).and_then(|it| signatures_offset(&it.unwrap()[1]));
        assert_eq!(last, Err(DecodeError::Truncated), "{length}");
    }
    let nested = split_steps(&[&[TWO_STEPS], &update[..]].concat());
    assert_eq!(nested, Err(DecodeError::Version(TWO_STEPS)));
}
