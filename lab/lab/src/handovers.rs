//! The hand-overs that a scenario's operators approve. Every host works out the same ones.

use std::collections::BTreeMap;

use lanternway_format::{
    Digest, Epoch, Handover, Member, Rank, RankedHandover, Seat, SecretKey, Trust,
};

use crate::scenario::Kind;
use crate::stage::Stage;

/// The identity key of whoever takes this seat over, numbered from 0.
pub fn newcomer(stage: &Stage, seat: usize) -> SecretKey {
    SecretKey::from_seed(Digest::of_value(&("newcomer", stage.layout.seed, seat)).0)
}

/// What a `hand-over` fault installs. One that is installed in a later round outranks it.
pub fn approved(stage: &Stage, kind: &Kind, round: u32) -> anyhow::Result<Option<RankedHandover>> {
    let &Kind::HandOver {
        seat,
        starts,
        epoch,
        vacant,
    } = kind
    else {
        return Ok(None);
    };
    let founders = stage.network.founders();
    let place = Seat(seat as u8 - 1);
    let mut ranked = RankedHandover {
        handover: Handover {
            epoch: Epoch(epoch),
            from: stage.period(starts),
            seat: place,
            member: match vacant {
                true => Member::vacancy(place),
                false => Member {
                    identity: newcomer(stage, seat - 1).public(),
                    ..founders.members()[seat - 1].clone()
                },
            },
            approvals: Vec::new(),
        },
        rank: Rank {
            number: round.into(),
            approvals: Vec::new(),
        },
    };
    let keeps_seat = |approver: &Seat| {
        !stage.scenario.faults.iter().any(
            |fault| matches!(fault.kind, Kind::HandOver { seat, .. } if seat == approver.index() + 1),
        )
    };
    for approver in founders.seats().filter(keeps_seat).take(founders.quorum()) {
        let file = stage.prepared.authorities()[approver.index()].identity_file();
        let identity = lanternway_files::config::read_key(&file)?;
        ranked.approve(stage.network.id(), approver, &identity);
    }
    Ok(Some(ranked))
}

/// The last that is approved for each epoch, in order of epoch.
pub fn chain(stage: &Stage) -> anyhow::Result<Vec<RankedHandover>> {
    let mut faults: Vec<_> = stage.scenario.faults.iter().collect();
    faults.sort_by_key(|fault| fault.period.first());
    let mut last = BTreeMap::new();
    for fault in faults {
        let ranked = approved(stage, &fault.kind, fault.period.first())?;
        last.extend(ranked.map(|ranked| (ranked.handover.epoch, ranked)));
    }
    Ok(last.into_values().collect())
}

/// Knows every committee of the run, as a relay's agent would from the documents.
pub fn trust(stage: &Stage) -> anyhow::Result<Trust> {
    let chain: Vec<_> = chain(stage)?
        .into_iter()
        .map(|ranked| ranked.handover)
        .collect();
    Ok(Trust::new(stage.network.clone()).extended(&chain)?)
}
