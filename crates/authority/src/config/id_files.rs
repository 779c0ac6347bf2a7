//! Files of relays' ids, which operators pass round and adopt beside their own `reject` and `bad_exits`.

use std::path::Path;

use lanternway_files::config::{self, FileError};
use lanternway_judge::{Pattern, Patterns};

/// Room for the ids of a whole large list, each with a comment.
const MAX_BYTES: u64 = 8 << 20;

/// Adds the ids in this file.
pub(super) fn add(file: &Path, patterns: &mut Patterns) -> Result<(), FileError> {
    let own = Vec::from(std::mem::take(patterns));
    *patterns = [own, read(file)?].concat().into();
    Ok(())
}

/// It has one id on each line, and comments. Another's file may name no range: one short line could name every relay.
fn read(path: &Path) -> Result<Vec<Pattern>, FileError> {
    let text = config::read_text(path, MAX_BYTES)?;
    let words = (text.lines()).map(|line| line.split('#').next().unwrap_or_default().trim());
    let id = |(number, word): (usize, &str)| {
        let id = word.parse().map(Pattern::Id);
        id.map_err(|cause| FileError::new(path, format!("line {number}: {cause}")))
    };
    (1..)
        .zip(words)
        .filter(|(_, word)| !word.is_empty())
        .map(id)
        .collect()
}
