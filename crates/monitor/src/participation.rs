//! Whether the authority is sitting rounds out, and when a reboot would cost it none.

use std::fmt;

use lanternway_format::{Network, Period, Timestamp};
use serde::{Deserialize, Serialize};

use super::{Check, NoPass, Outlook};
use crate::record::{
    BAD_EXITS_FILES, CHANGED_CONFIGURATION, CONFIGURATION, HUNG_DATA, HUNG_KEYS, KEYS,
    NETWORK_FILE, REJECT_FILES, ROOM, Record, UNTRIED_CONFIGURATION,
};

/// An authority that starts within a skew and a grace of a cut sits that round out. The rest is a margin.
const SKEWS_BEFORE_CUT: u32 = 3;

/// Rounds that an authority may have voted in before it lost its journal, and so stays out of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SittingOut {
    /// The last of them.
    pub through: Period,
    /// The cut of the round after that.
    pub votes_again: Timestamp,
}

/// What a reboot, which loses the journal, would cost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Reboot {
    /// No round, if the authority runs again by then.
    SafeIfBackBy(Timestamp),
    /// Its part in this round, which has no document yet or is about to open.
    Costs(Period),
}

impl SittingOut {
    pub(crate) fn of(record: &Record, now: Timestamp) -> Option<Self> {
        let (schedule, first) = (record.trust.network().schedule(), record.first_round?);
        (schedule.round_at(now).max(Period(1)) < first).then(|| Self {
            through: first.previous(),
            votes_again: schedule.cut(first),
        })
    }
}

impl Reboot {
    /// A reboot that overruns costs a round, which the network must be able to bear.
    /// `outlook` is `None` if there is no recent one.
    pub(crate) fn advice(
        self,
        outlook: Option<&Outlook>,
        unfit_file: Option<&str>,
        clock_jumped: bool,
    ) -> Check<String> {
        let spare = outlook.map_or_else(
            || Err(NoPass::not_checked("it has no recent view of the network")),
            Outlook::has_a_spare,
        );
        // Both answers that aren't a pass begin alike, since a script may look only for that.
        let unchecked = |lack: &str| {
            NoPass::NotChecked(format!("not safe to reboot while {lack} (not checked)"))
        };
        Err(match (unfit_file, self, spare) {
            _ if clock_jumped => {
                NoPass::failed("not safe to reboot until its system clock is set right")
            }
            (Some(file @ (REJECT_FILES | BAD_EXITS_FILES)), ..) => NoPass::Failed(format!(
                "not safe to reboot, since it would forget the ids in one of its {file}"
            )),
            (Some(file), ..) if file != UNTRIED_CONFIGURATION => NoPass::Failed(format!(
                "not safe to reboot, since trouble with its {file} may keep it from starting"
            )),
            (_, Self::Costs(_), _) => NoPass::failed(self),
            (.., Err(NoPass::Failed(lack))) => {
                NoPass::Failed(format!("not safe to reboot while {lack}"))
            }
            (.., Err(NoPass::NotChecked(lack))) => unchecked(&lack),
            (Some(_), ..) => {
                unchecked("its configuration has an address that only a restart can try")
            }
            (None, Self::SafeIfBackBy(_), Ok(())) => return Ok(self.to_string()),
        })
    }

    pub(crate) fn of(record: &Record, newest: Period, now: Timestamp) -> Self {
        let schedule = record.trust.network().schedule();
        let round = schedule.round_at(now);
        let first = record.first_round.unwrap_or_default();
        let next = next_owed(record.trust.network(), round.next().max(first));
        let back_by = schedule.cut(next) - schedule.skew() * SKEWS_BEFORE_CUT;
        if newest < round && first <= round && !record.trust.network().is_void(round) {
            Self::Costs(round)
        } else if back_by <= now {
            Self::Costs(next)
        } else {
            Self::SafeIfBackBy(Timestamp::from_secs(back_by.as_secs()))
        }
    }
}

/// Which of the files that a start needs has a problem. A running authority goes on by what it last read.
pub(super) fn unfit_file(record: &Record) -> Option<&'static str> {
    let mut needed = [
        CONFIGURATION,
        CHANGED_CONFIGURATION,
        NETWORK_FILE,
        KEYS,
        HUNG_KEYS,
        HUNG_DATA,
        ROOM,
        REJECT_FILES,
        BAD_EXITS_FILES,
        UNTRIED_CONFIGURATION,
    ]
    .into_iter();
    needed.find(|file| record.problems.contains_key(file))
}

/// The latest period up to this one that isn't void.
pub(super) fn last_owed(network: &Network, period: Period) -> Period {
    let void = network.void_around(period);
    void.map_or(period, |void| last_owed(network, void.first.previous()))
}

/// The first period from this one on that isn't void, unless all are.
fn next_owed(network: &Network, period: Period) -> Period {
    let after = network
        .void_around(period)
        .and_then(|void| void.last.0.checked_add(1));
    after.map_or(period, |after| next_owed(network, Period(after)))
}

impl fmt::Display for SittingOut {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            through,
            votes_again,
        } = self;
        write!(
            f,
            "sitting out period {through}, which it may have voted in before it started; it votes again at {votes_again}"
        )
    }
}

impl fmt::Display for Reboot {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::SafeIfBackBy(time) => write!(f, "safe to reboot if it is back by {time}"),
            Self::Costs(period) => {
                write!(f, "not safe to reboot until period {period} is published")
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use lanternway_format::testing::TestNetwork;

    use super::*;

    /// The cuts of periods 2 and 3, at an hour.
    const CUTS_S: [u64; 2] = [GENESIS_S + 2100, GENESIS_S + 5700];
    const GENESIS_S: u64 = 1_800_000_000;

    fn at(first_round: u64, newest: u64, now_s: u64) -> (Option<u64>, Reboot) {
        let net = TestNetwork::new(Timestamp::from_secs(GENESIS_S), Duration::from_secs(3600));
        let mut record = Record::new(net.network, net.signers[0].identity);
        record.first_round = Some(Period(first_round));
        let now = Timestamp::from_secs(now_s);
        let sitting_out = SittingOut::of(&record, now).map(|out| out.through.0);
        (sitting_out, Reboot::of(&record, Period(newest), now))
    }

    #[test]
    fn a_reboot_is_safe_from_publication_until_half_a_minute_before_the_next_cut() {
        let safe = CUTS_S.map(|cut| Reboot::SafeIfBackBy(Timestamp::from_secs(cut - 30)));
        let costs = Reboot::Costs(Period(2));
        assert_eq!(at(1, 1, CUTS_S[0] - 31), (None, safe[0]));
        assert_eq!(at(1, 1, CUTS_S[0] - 30), (None, costs));
        assert_eq!(at(1, 1, CUTS_S[0] + 1000), (None, costs));
        assert_eq!(at(1, 2, CUTS_S[0] + 1), (None, safe[1]));
        // One that sits the round out has nothing more to lose.
        assert_eq!(at(3, 1, CUTS_S[0] - 5), (Some(2), safe[1]));
        assert_eq!(at(3, 1, CUTS_S[1] - 31), (Some(2), safe[1]));
        assert_eq!(at(3, 2, CUTS_S[1]).0, None);
    }
}
