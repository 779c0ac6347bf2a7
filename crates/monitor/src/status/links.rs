//! What a status says of the links between authorities.

use std::collections::{BTreeMap, BTreeSet};

use lanternway_format::Word;
use serde::{Deserialize, Serialize};

use crate::{Alert, Level};

/// The way from one authority to another.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Link {
    /// The one that dials and sends.
    pub from: Word,
    /// The one that listens.
    pub to: Word,
}

/// The links between running authorities that aren't known to work.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LinkFaults {
    /// The sender says that it doesn't get through.
    pub broken: Vec<Link>,
    /// The sender gets through, and has had no answer lately, or a late one under the last votes. The other end gives no cause.
    pub unanswered: Vec<Link>,
    /// Nothing is known of the links among these, since none of them has reported lately.
    pub unreported: Vec<Word>,
}

impl LinkFaults {
    /// Those that more of the `accounts` have than `liars` could have made up.
    pub fn shared_by(accounts: &[&Self], liars: usize) -> Self {
        Self {
            broken: shared(accounts.iter().map(|it| &it.broken), liars),
            unanswered: shared(accounts.iter().map(|it| &it.unanswered), liars),
            unreported: shared(accounts.iter().map(|it| &it.unreported), liars),
        }
    }

    /// How many links are neither known to work nor known to be broken.
    pub fn unknown(&self) -> usize {
        let silent = self.unreported.len();
        self.unanswered.len() + silent * silent.saturating_sub(1)
    }

    /// A warning for each of its [lines](Self::lines).
    pub fn alerts(&self) -> Vec<Alert> {
        let (level, own) = (Level::Warning, false);
        let alert = |text| Alert { level, own, text };
        self.lines().into_iter().map(alert).collect()
    }

    /// For people.
    pub fn lines(&self) -> Vec<String> {
        let mut lines = grouped(&self.broken, "can't reach");
        lines.extend(grouped(&self.unanswered, "had no timely answer from"));
        if !self.unreported.is_empty() {
            let names = Vec::from_iter(self.unreported.iter().map(Word::as_str)).join(", ");
            lines.push(format!(
                "the links among {names} are unknown, since none of them has reported lately"
            ));
        }
        lines
    }
}

fn shared<'a, T: Ord + Clone + 'a>(
    lists: impl Iterator<Item = &'a Vec<T>>,
    liars: usize,
) -> Vec<T> {
    let mut counts = BTreeMap::<&T, usize>::new();
    for item in lists.flat_map(BTreeSet::from_iter) {
        *counts.entry(item).or_default() += 1;
    }
    counts.retain(|_, count| *count > liars);
    counts.into_keys().cloned().collect()
}

/// Senders that lack the same peers are named together, as when one's port is closed.
fn grouped(links: &[Link], verb: &str) -> Vec<String> {
    let mut lacking = BTreeMap::<_, Vec<_>>::new();
    for Link { from, to } in links {
        lacking.entry(from.as_str()).or_default().push(to.as_str());
    }
    let mut alike = BTreeMap::<_, Vec<_>>::new();
    for (from, to) in lacking {
        alike.entry(to).or_default().push(from);
    }
    (alike.iter())
        .map(|(to, from)| format!("{} {verb} {}", from.join(", "), to.join(", ")))
        .collect()
}
