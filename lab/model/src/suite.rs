//! The configurations that are checked, and how one is run.

use std::fmt::{self, Debug};
use std::hash::Hash;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

use crate::Committee;
use crate::agreement::{self, Agreement, Restarts};
use crate::handover::{self, Handover};
use crate::hosts::{self, Hosts};
use crate::rejoining::Rejoining;
use crate::replacement::{self, Replacement};
use crate::revocation::{Revocation, Thieves};
use crate::stamping::{self, Stamping};
use crate::voiding::{self, Voiding};
use crate::vouching::{self, Vouching};

/// One model at one size.
#[derive(Clone, Copy, Debug)]
pub enum Case {
    /// The round.
    Agreement(Agreement),
    /// The change of committee.
    Handover(Handover),
    /// Two hand-overs for one epoch.
    Replacement(Replacement),
    /// One seat on several hosts.
    Hosts(Hosts),
    /// A rule for rejoining a round after a reboot.
    Rejoining(Rejoining),
    /// Stolen keys.
    Revocation(Revocation),
    /// Stamps across lost disks.
    Stamping(Stamping),
    /// A hand-over and a voiding.
    Voiding(Voiding),
    /// Preparing on others' word.
    Vouching(Vouching),
}

/// What a check found.
#[derive(Debug)]
pub enum Verdict {
    /// Every reachable state is safe, and one of them has a document.
    Safe {
        /// Distinct states, up to the order of the authorities.
        states: usize,
    },
    /// Every state is safe only because the model can't make the progress named.
    Stuck(&'static str),
    /// A counter-example.
    Violated {
        /// The property that fails.
        property: &'static str,
        /// How to get there.
        steps: Vec<String>,
    },
}

/// The intact rules, at sizes that take seconds.
pub fn quick() -> Vec<Case> {
    vec![
        round(Committee::FOUR, 3, Restarts::Never, None),
        round(Committee::FOUR, 2, Restarts::AnyDisk, None),
        round(Committee::FOUR, 2, Restarts::AnyClocks, None),
        round(Committee::NINE, 1, Restarts::AnyDisk, None),
        change(Committee::FOUR, 2, 3, None),
        rivals(Committee::FOUR, 4, false, None),
        rivals(Committee::NINE, 1, true, None),
        moves(1, 4, None),
        moves(2, 3, None),
        registered(1, 4, None),
        thefts(1, Thieves::OffPath),
        thefts(3, Thieves::OffPath),
        thefts(1, Thieves::OnPathWhileOwnerWaits),
        voided(Committee::FOUR, 1, None),
        tried(Committee::FOUR, 3),
        tried(Committee::NINE, 1),
        vouched(Committee::NINE, 2, None),
        rejoined(6, true, 1),
        stamped(2, false, None),
        // The wait is needed only against a second loss.
        stamped(1, false, Some(stamping::Broken::NoWait)),
        stamped(1, true, None),
    ]
}

/// The intact rules, at sizes that take minutes.
pub fn large() -> Vec<Case> {
    vec![
        round(Committee::FOUR, 3, Restarts::AnyDisk, None),
        round(Committee::FOUR, 3, Restarts::AnyClocks, None),
        round(Committee::NINE, 2, Restarts::Never, None),
        change(Committee::FOUR, 3, 2, None),
        round(Committee::FOUR, 4, Restarts::Never, None),
        rivals(Committee::NINE, 3, false, None),
        moves(2, 4, None),
        moves(3, 3, None),
        registered(2, 4, None),
        tried(Committee::NINE, 2),
        voided(Committee::FOUR, 2, None),
        rejoined(8, true, 3),
        rejoined(6, false, 2),
        // Last, since it needs over 100 GB.
        change(Committee::NINE, 2, 2, None),
    ]
}

/// Each rule switched off in turn, at the smallest size that shows the harm.
pub fn broken() -> Vec<Case> {
    use agreement::Broken as Round;
    use handover::Broken as Change;
    use replacement::Broken as Rivalry;
    use vouching::Broken as Word;
    let four = |views, restarts, rule| round(Committee::FOUR, views, restarts, Some(rule));
    let handed = |epochs, rule| change(Committee::FOUR, epochs, 2, Some(rule));
    vec![
        round(
            Committee {
                quorum: 5,
                ..Committee::NINE
            },
            1,
            Restarts::Never,
            None,
        ),
        round(
            Committee {
                liars: 3,
                ..Committee::NINE
            },
            1,
            Restarts::Never,
            None,
        ),
        four(1, Restarts::Never, Round::PreparesTwice),
        four(2, Restarts::Never, Round::NoLock),
        four(3, Restarts::Never, Round::AnyLock),
        four(2, Restarts::Never, Round::CommitsAfterViewChange),
        four(1, Restarts::AnyDisk, Round::NoJournal),
        four(1, Restarts::AnyDisk, Round::SendsBeforeJournal),
        four(1, Restarts::AnyDisk, Round::OwnClockOnly),
        four(1, Restarts::AnyDisk, Round::NoSkewMargin),
        four(1, Restarts::AnyDisk, Round::NoGraceMargin),
        four(1, Restarts::AnyDisk, Round::NoClockCheck),
        four(1, Restarts::AnyClocks, Round::NoDiskRecord),
        change(Committee::NINE, 2, 1, Some(Change::NoReleases)),
        moves(1, 2, Some(hosts::Broken::AsFewPeersAfterALoss)),
        moves(2, 4, Some(hosts::Broken::LostPeersCount)),
        moves(2, 4, Some(hosts::Broken::ReplacedPeersCount)),
        moves(2, 4, Some(hosts::Broken::NumbersNotPassedOn)),
        stamped(1, false, Some(stamping::Broken::NoHoldingBack)),
        stamped(2, false, Some(stamping::Broken::NoWait)),
        stamped(1, true, Some(stamping::Broken::LeaverBacks)),
        stamped(2, true, None),
        rejoined(5, false, 1),
        rejoined(6, true, 2),
        rejoined(8, true, 4),
        thefts(1, Thieves::OffPathUnasked),
        thefts(1, Thieves::OnPath),
        thefts(2, Thieves::OnPathWhileOwnerWaits),
        voided(Committee::FOUR, 1, Some(voiding::Broken::FewerDenials)),
        voided(Committee::FOUR, 1, Some(voiding::Broken::NamingsOnDataDisk)),
        voided(
            Committee::FOUR,
            1,
            Some(voiding::Broken::PledgesBeforeNaming),
        ),
        voided(Committee::FOUR, 1, Some(voiding::Broken::SameSubject)),
        vouched(Committee::NINE, 1, Some(Word::FewerVouches)),
        vouched(Committee::NINE, 1, Some(Word::AnyNewestDocument)),
        vouched(Committee::FOUR, 2, Some(Word::RepeatsUnprepared)),
        vouched(Committee::NINE, 1, Some(Word::VouchesBeforeJournal)),
        vouched(Committee::NINE, 1, Some(Word::BodyNotCodedAgain)),
        voided(
            Committee::FOUR,
            1,
            Some(voiding::Broken::ForgetsPledgeWithoutFinalNaming),
        ),
        handed(2, Change::ReleasesOfAnyPeriod),
        handed(2, Change::PledgeOnDataDisk),
        handed(2, Change::PledgeCoversCommit),
        handed(2, Change::PledgeCoversSatOutRound),
        handed(3, Change::ReleaseBeforeEpochBegins),
        rivals(Committee::FOUR, 1, true, Some(Rivalry::ReleaseOnApproval)),
        rivals(Committee::NINE, 1, true, Some(Rivalry::ChangesSidesEarly)),
        rivals(Committee::FOUR, 2, false, Some(Rivalry::ConfirmOnNaming)),
        rivals(Committee::FOUR, 4, false, Some(Rivalry::ConfirmAfterGap)),
        rivals(Committee::FOUR, 4, false, Some(Rivalry::Renaming)),
        rivals(
            Committee::FOUR,
            1,
            true,
            Some(Rivalry::ConfirmationOnDataDisk),
        ),
    ]
}

/// The broken rules whose harm shows only at a large size.
pub fn broken_large() -> Vec<Case> {
    vec![
        round(
            Committee::FOUR,
            4,
            Restarts::Never,
            Some(agreement::Broken::CommitIsSignature),
        ),
        registered(2, 5, Some(hosts::Broken::LostPeersRegister)),
    ]
}

fn round(
    committee: Committee,
    views: u8,
    restarts: Restarts,
    broken: Option<agreement::Broken>,
) -> Case {
    Case::Agreement(Agreement {
        committee,
        views,
        restarts,
        broken,
    })
}

fn change(
    committee: Committee,
    epochs: usize,
    periods: u8,
    broken: Option<handover::Broken>,
) -> Case {
    Case::Handover(Handover {
        committee,
        epochs,
        periods,
        broken,
    })
}

fn rivals(
    committee: Committee,
    periods: u8,
    loses_disks: bool,
    broken: Option<replacement::Broken>,
) -> Case {
    Case::Replacement(Replacement {
        committee,
        periods,
        loses_disks,
        broken,
    })
}

fn voided(committee: Committee, periods: u8, broken: Option<voiding::Broken>) -> Case {
    Case::Voiding(Voiding {
        committee,
        periods,
        broken,
    })
}

fn tried(committee: Committee, views: usize) -> Case {
    Case::Vouching(Vouching {
        committee,
        views,
        has_trials: true,
        broken: None,
    })
}

fn vouched(committee: Committee, views: usize, broken: Option<vouching::Broken>) -> Case {
    Case::Vouching(Vouching {
        committee,
        views,
        has_trials: false,
        broken,
    })
}

fn stamped(losses: usize, asks_ahead: bool, broken: Option<stamping::Broken>) -> Case {
    Case::Stamping(Stamping {
        committee: Committee::NINE,
        losses,
        asks_ahead,
        broken,
    })
}

fn moves(movers: usize, changes: u8, broken: Option<hosts::Broken>) -> Case {
    Case::Hosts(Hosts {
        committee: Committee::NINE,
        movers,
        changes,
        registers: false,
        broken,
    })
}

fn registered(movers: usize, changes: u8, broken: Option<hosts::Broken>) -> Case {
    Case::Hosts(Hosts {
        committee: Committee::NINE,
        movers,
        changes,
        registers: true,
        broken,
    })
}

fn rejoined(answers: usize, counts_rebooted: bool, snapshots: u8) -> Case {
    Case::Rejoining(Rejoining {
        committee: Committee::NINE,
        answers,
        counts_rebooted,
        snapshots,
    })
}

fn thefts(stolen: usize, thieves: Thieves) -> Case {
    Case::Revocation(Revocation {
        committee: Committee::NINE,
        periods: 4,
        stolen,
        thieves,
    })
}

impl fmt::Display for Case {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (
            Committee {
                seats,
                quorum,
                liars,
            },
            bounds,
            broken,
        ) = match self {
            Self::Agreement(Agreement {
                committee,
                views,
                restarts,
                broken,
            }) => (
                committee,
                format!("views {views}, restarts {restarts:?}"),
                broken.map(|rule| format!(", {rule:?}")),
            ),
            Self::Replacement(Replacement {
                committee,
                periods,
                loses_disks,
                broken,
            }) => (
                committee,
                format!("rival hand-overs, periods {periods}, lost disks {loses_disks}"),
                broken.map(|rule| format!(", {rule:?}")),
            ),
            Self::Hosts(Hosts {
                committee,
                movers,
                changes,
                registers,
                broken,
            }) => (
                committee,
                format!(
                    "seats with two hosts {movers}, changes of host {changes}, registering {registers}"
                ),
                broken.map(|rule| format!(", {rule:?}")),
            ),
            Self::Rejoining(Rejoining {
                committee,
                answers,
                counts_rebooted,
                snapshots,
            }) => (
                committee,
                format!("rejoining on {answers} answers, snapshots {snapshots}"),
                counts_rebooted.then(|| ", rebooted peers count".into()),
            ),
            Self::Revocation(Revocation {
                committee,
                periods,
                stolen,
                thieves,
            }) => (
                committee,
                format!("stolen keys {stolen}, periods {periods}"),
                Some(format!(", {thieves:?}")),
            ),
            Self::Voiding(Voiding {
                committee,
                periods,
                broken,
            }) => (
                committee,
                format!("a voiding, periods {periods}"),
                broken.map(|rule| format!(", {rule:?}")),
            ),
            Self::Stamping(Stamping {
                committee,
                losses,
                asks_ahead,
                broken,
            }) => (
                committee,
                format!("stamps, lost disks {losses}, asking ahead {asks_ahead}"),
                broken.map(|rule| format!(", {rule:?}")),
            ),
            Self::Vouching(Vouching {
                committee,
                views,
                has_trials,
                broken,
            }) => (
                committee,
                format!("vouches, views {views}, trials {has_trials}"),
                broken.map(|rule| format!(", {rule:?}")),
            ),
            Self::Handover(Handover {
                committee,
                epochs,
                periods,
                broken,
            }) => (
                committee,
                format!("epochs {epochs}, periods {periods}"),
                broken.map(|rule| format!(", {rule:?}")),
            ),
        };
        write!(
            f,
            "{quorum} of {seats}, liars {liars}, {bounds}{}",
            broken.unwrap_or_default()
        )
    }
}

impl Case {
    /// Visits every reachable state, or stops at the first unsafe one.
    pub fn check(self, threads: usize) -> Verdict {
        match self {
            Self::Agreement(model) => explore(model, threads),
            Self::Handover(model) => explore(model, threads),
            Self::Hosts(model) => explore(model, threads),
            Self::Rejoining(model) => explore(model, threads),
            Self::Stamping(model) => explore(model, threads),
            Self::Voiding(model) => explore(model, threads),
            Self::Vouching(model) => explore(model, threads),
            Self::Replacement(model) => explore(model, threads),
            Self::Revocation(model) => explore(model, threads),
        }
    }
}

fn explore<M>(model: M, threads: usize) -> Verdict
where
    M: Model + Send + Sync + 'static,
    M::State: Clone + Hash + PartialEq + Send + Sync,
    M::Action: Clone + Debug + PartialEq,
{
    let properties = model.properties();
    let checker = model
        .checker()
        .threads(threads)
        .finish_when(HasDiscoveries::AnyFailures)
        .spawn_bfs()
        .join();
    let mut verdict = Verdict::Safe {
        states: checker.unique_state_count(),
    };
    for property in properties {
        match (property.expectation, checker.discovery(property.name)) {
            (Expectation::Always, Some(path)) => {
                let steps = path
                    .into_actions()
                    .iter()
                    .map(|step| format!("{step:?}"))
                    .collect();
                return Verdict::Violated {
                    property: property.name,
                    steps,
                };
            }
            (Expectation::Sometimes, None) => verdict = Verdict::Stuck(property.name),
            _ => {}
        }
    }
    verdict
}
