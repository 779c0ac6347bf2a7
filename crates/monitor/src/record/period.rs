//! What an authority saw of one round. These types are also the format of the file `rounds`.

use std::{collections::BTreeMap, time::Duration};

use lanternway_format::{
    Digest, Document, Epoch, KeyCertificate, Network, Period, PublicKey, Seat, Timestamp,
};
use lanternway_protocol::{Step, Waiting, Work};
use serde::{Deserialize, Serialize};

use crate::census::Census;

/// Something that happened in a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RoundEvent {
    /// This authority didn't vote.
    Waiting(Waiting),
    /// An authority took a step.
    Step(Seat, Step),
    /// A view began, under this leader.
    View(Seat),
}

/// One period's round.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PeriodRecord {
    /// What happened, and when.
    pub events: Vec<(Timestamp, RoundEvent)>,
    /// The peers that told their time while it was the latest, and when each was last asked.
    pub heard: BTreeMap<PublicKey, Timestamp>,
    /// The time that each part of its work has taken here.
    pub work: BTreeMap<Work, Duration>,
    /// Its document, once served.
    pub published: Option<Publication>,
    /// Whether it opened before this run began, so that the times in `events` say little.
    pub is_joined_late: bool,
}

/// A document that this authority served.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Publication {
    /// From when, unless an earlier run served it first.
    pub at: Option<Timestamp>,
    /// Its body's digest.
    pub digest: Digest,
    /// Its parent's period, or zero.
    pub parent: Period,
    /// The committee that signed it.
    pub epoch: Epoch,
    /// Whose votes were merged.
    pub voters: Vec<Seat>,
    /// Whose signatures it carries, and by which keys.
    pub signers: BTreeMap<Seat, KeyCertificate>,
    /// What it lists.
    pub census: Census,
}

impl Publication {
    pub(super) fn of(network: &Network, document: &Document, at: Option<Timestamp>) -> Self {
        let (body, signatures) = (document.body(), document.signatures().iter());
        Self {
            at,
            digest: document.digest(),
            parent: body.parent.map_or(Period(0), |parent| parent.period),
            epoch: body.epoch(),
            voters: body.voters.clone(),
            signers: signatures.map(|it| (it.seat, it.certificate)).collect(),
            census: Census::of(network, body),
        }
    }

    /// Whether it has been served for so long, or since before this run.
    pub(crate) fn is_older_than(&self, age: Duration, now: Timestamp) -> bool {
        self.at.is_none_or(|at| now >= at + age)
    }
}
