//! What a document gives a crowd, and what the crowd costs clients.

use lanternway_format::{Body, Entry, Flags, Nickname, Position, Role, UnverifiedDocument};

use crate::scenario::crowd::{Figure, Figures};

/// Reads one crowd's figures from each document in turn.
pub struct Gauge {
    name: Nickname,
    /// The last document without the crowd.
    without: Option<UnverifiedDocument>,
    deltas: Vec<f64>,
}

impl Gauge {
    pub fn new(name: Nickname) -> Self {
        Self {
            name,
            without: None,
            deltas: Vec::new(),
        }
    }

    pub fn read(
        &mut self,
        before: Option<&UnverifiedDocument>,
        document: &UnverifiedDocument,
    ) -> Figures {
        let body = document.unverified_body();
        let is_member = |entry: &&Entry| entry.profile.nickname == self.name;
        let members: Vec<_> = body.entries.iter().filter(is_member).collect();
        let count =
            |test: fn(&Entry) -> bool| members.iter().filter(|entry| test(entry)).count() as f64;

        let mut others = Body::clone(body);
        others.entries.retain(|entry| !is_member(&entry));
        let without = UnverifiedDocument::new(others, document.signatures().to_vec());
        let mut figures = Figures::from([
            (Figure::Listed, count(|_| true)),
            (Figure::Usable, count(Entry::is_usable)),
            (
                Figure::Guards,
                count(|entry| entry.flags.contains(Flags::GUARD)),
            ),
            (
                Figure::SecondAddresses,
                count(|entry| entry.second_confirmed),
            ),
            (Figure::Share, largest_share(body, &members)),
            (
                Figure::SnapshotBytes,
                bytes(None, document) - bytes(None, &without),
            ),
        ]);
        // A document that the watcher missed would put two periods' bytes in one delta.
        if let Some(before) = before.filter(|before| body.parent == Some(before.id())) {
            let added = bytes(Some(before), document) - bytes(self.without.as_ref(), &without);
            let drawn = |entry: &&Entry| {
                let old = before.unverified_body().entry(&entry.profile.identity);
                let old = old
                    .map(|old| old.allowance)
                    .filter(|old| old.since == entry.allowance.since);
                f64::from(entry.allowance.spent_bytes - old.map_or(0, |old| old.spent_bytes))
            };
            let beyond = (added - members.iter().map(drawn).sum::<f64>()).max(0.0);
            self.deltas.extend((!members.is_empty()).then_some(beyond));
            let mean = self.deltas.iter().sum::<f64>() / self.deltas.len().max(1) as f64;
            figures.extend([
                (Figure::DeltaBytes, beyond),
                (Figure::MeanDeltaBytes, mean.round()),
            ]);
        }
        self.without = Some(without);
        figures
    }
}

/// The length of what a client downloads.
fn bytes(base: Option<&UnverifiedDocument>, target: &UnverifiedDocument) -> f64 {
    lanternway_codec::encode_lean(base.map(|base| &**base), target).len() as f64
}

/// The members' share of the position in which they have most, or of the caches' capacity.
fn largest_share(body: &Body, members: &[&Entry]) -> f64 {
    let share = |position: Option<Position>| {
        let weight = |entry: &Entry| match (entry.profile.role, position) {
            _ if !entry.is_usable() => 0.0,
            (Role::Relay, Some(position)) => {
                f64::from(entry.weight)
                    * f64::from(body.position_weights.share(entry.flags, position))
            }
            (Role::Cache, None) => f64::from(entry.weight),
            _ => 0.0,
        };
        let theirs: f64 = members.iter().copied().map(weight).sum();
        theirs / body.entries.iter().map(weight).sum::<f64>().max(1.0)
    };
    let positions = [Position::Guard, Position::Middle, Position::Exit];
    positions
        .map(Some)
        .into_iter()
        .chain([None])
        .map(share)
        .fold(0.0, f64::max)
}
