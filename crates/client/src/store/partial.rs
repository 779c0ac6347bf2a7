//! The file `partial`: perhaps a goal, then the digest that names an update, and then that update's start.
//!
//! It isn't synced, and a failure is ignored: the bytes are checked again before they are used, and without them the
//! download only takes longer.

use std::io::Write as _;

use lanternway_download::{Goal, Prefix};
use lanternway_files::{config, fs};
use lanternway_format::{Digest, MAX_DOCUMENT_BYTES, Period, binary};

use super::Store;

const FILE: &str = "partial";
/// It comes before a goal. No digest begins so.
const GOAL_LABEL: &[u8] = b"lanternway goal\n";

impl Store {
    pub fn load_prefix(&self) -> Option<Prefix> {
        let path = Some(self.folder.join(FILE)).filter(|path| fs::is_file(path))?;
        let file = config::read_bytes(&path, MAX_DOCUMENT_BYTES as u64).ok()?;
        let (goal, rest) = match file.strip_prefix(GOAL_LABEL) {
            Some(rest) => binary::take(rest)
                .map(|(goal, rest)| (Some(goal), rest))
                .ok()?,
            None => (None, &file[..]),
        };
        let (outline, bytes) = rest.split_first_chunk()?;
        Some(Prefix {
            outline: Digest(*outline),
            bytes: bytes.to_vec().into(),
            goal: goal.map(|(period, starts_with_map): (Period, bool)| Goal {
                period,
                starts_with_map,
            }),
        })
    }

    pub fn save_prefix(&self, prefix: Option<&Prefix>) {
        let path = self.folder.join(FILE);
        let _ = match prefix {
            Some(prefix) => fs::File::create(path).and_then(|mut file| {
                if let Some(goal) = prefix.goal {
                    let fields = binary::encode(&(goal.period, goal.starts_with_map));
                    file.write_all(&[GOAL_LABEL, &fields].concat())?;
                }
                file.write_all(&prefix.outline.0)?;
                file.write_all(&prefix.bytes)
            }),
            None => fs::remove_file(path),
        };
    }
}
