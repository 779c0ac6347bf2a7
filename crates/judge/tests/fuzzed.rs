//! Inputs that fuzzing found.

use lanternway_format::{Period, PublicKey, binary};
use lanternway_judge::History;

#[test]
fn an_uptime_file_with_impossible_counts_does_not_overflow() {
    let (seen, unseen, most) = (PublicKey([1; 32]), PublicKey([2; 32]), u32::MAX);
    let uptime = (u64::MAX, most, most, [1.0_f32; 4]);
    let uptimes = vec![(seen, uptime), (unseen, uptime)];
    let content = (Period(1), most, uptimes, vec![(seen, [most; 3])]);
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, binary::seal(&content)).unwrap();

    let mut history = History::load(file.path()).unwrap();
    history.record(Period(2), [(seen, true)]);
    history.age_figures(|_| false);
    assert_eq!(history.periods(), most);
    assert_eq!(history.of(&seen).known_periods(), most);
    assert_eq!(history.own_figure(&seen), None);
}
