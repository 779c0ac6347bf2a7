//! How much of an unfinished download to keep.

/// A waking may lose one part in so many of what it brought.
const LOST_SHARE: usize = 8;

/// How many parts of a body to keep, if a download began with `had` of them and now has the first `whole`.
///
/// A server can choose where a download stops, and know its client later by where that goes on. So this is the roundest
/// number that loses little. Of 64 parts, a waking then leaves one of 22 numbers. With much fewer, short wakings would
/// get nowhere: see `journal/design/no-waking-is-wasted.md`.
pub fn parts_to_keep(had: usize, whole: usize) -> usize {
    let least = whole - whole.saturating_sub(had) / LOST_SHARE;
    let roundest = (least..=whole).max_by_key(|it| it.trailing_zeros());
    roundest.unwrap_or(whole)
}

#[test]
fn what_is_kept_never_shrinks_loses_an_eighth_at_most_and_takes_few_values() {
    for had in 0..64 {
        let mut kept = Vec::from_iter((had..64).map(|whole| parts_to_keep(had, whole)));
        assert!(kept.is_sorted() && kept[0] == had);
        let loses_little = |(kept, whole): (&usize, usize)| 8 * (whole - kept) <= whole - had;
        assert!(kept.iter().zip(had..).all(loses_little));
        kept.dedup();
        assert!(kept.len() <= 22, "{had}: {kept:?}");
    }
}
