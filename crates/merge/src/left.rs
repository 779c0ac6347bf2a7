//! Merges the annex's memory of dropped entries, which tells a late upload from one that has come and gone.

use std::collections::VecDeque;

use lanternway_format::{
    Body, Entry, Fingerprint, Network, Period, RelayCertificate, Timestamp,
    admission::Left,
    limits::{MAX_OTHER_LINES, MAX_RETIRED},
    revision,
};

use crate::{Version, budget::size::Size};

/// So many are kept however old they are. They last about 26 days at Tor's churn, and take 140 kB.
const USUAL_ENTRIES: usize = 4000;

/// More are kept while they are from so many periods, so that a flood of keys shortens the memory only to a week.
const RECENT_PERIODS: u64 = 168;

/// No more are ever kept.
const MAX_ENTRIES: usize = MAX_RETIRED;

/// The most that they take of the annex.
pub(crate) const MAX_BYTES: usize = MAX_ENTRIES * Left::MAX_ENTRY_BYTES;

/// Adds the parent's lines and the entries that `body` has dropped. The annex's other lines must be there already.
pub(crate) fn merge(version: Version, network: &Network, old: &Body, body: &mut Body) {
    let mut since = old.left_since().unwrap_or(old.period);
    let mut lines = VecDeque::from_iter(old.left());
    lines.extend(
        dropped(old, body)
            .chunks(Left::MAX_ENTRIES)
            .map(|some| Left {
                period: body.period,
                entries: some.to_vec(),
            }),
    );
    // Readers of earlier releases have their limits, of which these lines get what the others leave.
    let most_lines = MAX_OTHER_LINES.saturating_sub(body.unknown_annex_lines.len() + 1);
    let most = MAX_ENTRIES.min(Size::of(&body.entries).spare_annex_bytes() / Left::MAX_ENTRY_BYTES);
    let mut lines = joined(lines, most_lines);

    let mut count: usize = lines.iter().map(|line| line.entries.len()).sum();
    let recent = Period(body.period.0.saturating_sub(RECENT_PERIODS));
    let mut forgotten = Vec::new();
    while let Some(oldest) = lines.front() {
        let rest = count - oldest.entries.len();
        let is_needless = oldest.period <= recent && rest >= USUAL_ENTRIES;
        if !is_needless && count <= most && lines.len() <= most_lines {
            break;
        }
        (count, since) = (rest, since.max(oldest.period));
        forgotten.extend(lines.pop_front().filter(|_| version >= Version::V8));
    }
    // These get only the room that is left, since late uploads rest on the others.
    let lead = revision::lead_of(body.past_voidings().len());
    let present = revision::at(body.valid_after + lead);
    let kept = |line| revocations(network, (body.valid_after, present), line);
    for line in forgotten.into_iter().rev().filter_map(kept) {
        count += line.entries.len();
        if count > most || lines.len() >= most_lines {
            break;
        }
        lines.push_front(line);
    }
    body.add_left(since, lines.make_contiguous());
}

/// What must be kept of an old line. A revision that is ahead of the time may be all that shuts out a stolen signing
/// key, which was made before the drop.
fn revocations(
    network: &Network,
    (now, present): (Timestamp, u32),
    mut line: Left,
) -> Option<Left> {
    let dropped = network.schedule().valid_after(line.period);
    line.entries.retain(|(_, revision)| *revision > present);
    (!line.entries.is_empty() && now.since(dropped) <= RelayCertificate::MAX_LIFE).then_some(line)
}

fn dropped(old: &Body, body: &Body) -> Vec<(Fingerprint, u32)> {
    let mut listed = body.entries.iter().map(Entry::id).peekable();
    let is_gone = |entry: &&Entry| {
        while listed.next_if(|id| *id < entry.id()).is_some() {}
        listed.peek() != Some(&entry.id())
    };
    let gone = old.entries.iter().filter(is_gone);
    gone.map(|it| (it.id(), it.profile.revision)).collect()
}

/// Joins the oldest neighbours while there are too many lines, and no others: a delta repeats each line that changes.
fn joined(lines: VecDeque<Left>, most_lines: usize) -> VecDeque<Left> {
    let mut excess = lines.len().saturating_sub(most_lines);
    let mut joined = VecDeque::<Left>::new();
    for line in lines {
        match joined.back_mut() {
            Some(last)
                if excess > 0 && last.entries.len() + line.entries.len() <= Left::MAX_ENTRIES =>
            {
                last.entries.extend(line.entries);
                (last.period, excess) = (line.period, excess - 1);
            }
            _ => joined.push_back(line),
        }
    }
    joined
}
