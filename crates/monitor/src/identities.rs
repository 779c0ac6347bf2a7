//! Whether enough identity keys are known to exist still.
//!
//! A network that lacks a quorum of them can never hand a seat over, and ends as its signing keys expire. They are
//! seldom used, so losses could pile up unseen. But each certificate of a signing key is a dated signature by the
//! identity key, and documents show it to all. So a renewal is the proof, and no message is needed.

use std::time::Duration;

use lanternway_format::{KeyCertificate, Timestamp};

use crate::{Alert, Level, Peer, Span, Status};

/// A third of a signing key's usual life, which leaves the rest for a hand-over.
const DUE: Duration = Duration::from_secs(120 * 86_400);

/// When the latest of these certificates was made. One from a clock that was ahead proves nothing until its date.
pub(crate) fn proved_at(keys: [Option<KeyCertificate>; 3], now: Timestamp) -> Option<Timestamp> {
    let begun = keys
        .into_iter()
        .flatten()
        .filter(|it| it.from <= now.as_secs());
    let latest = begun.filter_map(|it| it.issued_at()).max()?;
    Some(latest.min(now))
}

impl Peer {
    /// Whether its operator should prove its identity key.
    pub fn is_proof_due(&self, now: Timestamp) -> bool {
        self.is_unproved_for(DUE, now)
    }

    /// When that was last done, for people.
    pub fn last_proved(&self, now: Timestamp) -> Option<String> {
        Some(format!(
            "{} ago",
            Span::between(self.identity_proved_at?, now)
        ))
    }

    fn is_unproved_for(&self, time: Duration, now: Timestamp) -> bool {
        (self.identity_proved_at).is_some_and(|at| now.since(at) >= time)
    }

    /// Whether a warning has long gone unheeded, as it must once the key is lost.
    fn may_have_lost_identity(&self, now: Timestamp) -> bool {
        self.is_unproved_for(2 * DUE, now) || self.key_until.is_some_and(|until| until <= now)
    }
}

pub(crate) fn alerts(status: &Status) -> Vec<Alert> {
    let (now, quorum) = (status.now, status.outlook.quorum);
    // The alert for a signing key asks for the same.
    let due = (status.holders()).filter(|it| it.is_proof_due(now) && !it.key_due);
    let warning = |peer: &Peer| {
        let ago = peer.last_proved(now)?;
        Some(Alert {
            level: Level::Warning,
            own: peer.identity == status.identity,
            text: format!(
                "the identity key of {} was last proved {ago}; its operator must run `lanternway keys prove`, or if it is lost, ask for a hand-over",
                peer.name
            ),
        })
    };
    let mut alerts = Vec::from_iter(due.filter_map(warning));
    let doubted = status.holders().filter(|it| it.may_have_lost_identity(now));
    let names = Vec::from_iter(doubted.map(|it| it.name.as_str()));
    let left = status.holders().count() - names.len();
    if !names.is_empty() && left <= quorum {
        alerts.push(Alert {
            level: Level::Critical,
            own: false,
            text: format!(
                "too few identity keys may be left: a hand-over takes {quorum}, and without those of {} there are {left}; see \"Identity keys\" in the manual",
                names.join(", ")
            ),
        });
    }
    alerts
}
