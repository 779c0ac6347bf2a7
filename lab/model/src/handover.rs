//! Hand-overs: no period has a quorum in two epochs.
//!
//! Six of the old nine and six of the new nine may share only the two liars, so agreement inside
//! each committee is not enough. An old member that holds an approved hand-over therefore
//! *pledges* never to act in the old committee from some period on, and signs a *release* that
//! says so. The new committee acts in a period only on a quorum of releases that cover it. (A
//! signed document of the new epoch also proves that such a quorum exists, so it adds no state.)
//!
//! Hand-over `e` replaces the honest member `e` with a new honest one. Its stated period only ever
//! delays a pledge, so the model allows a pledge from any period that the other rules allow.

use stateright::{Model, Property};

use crate::Committee;

/// The most epochs that a state has room for.
pub const MAX_EPOCHS: usize = 3;

type Epoch = usize;
type Period = u8;

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct Handover {
    /// The sizes of every epoch's committee.
    pub committee: Committee,
    /// Epochs, at most [`MAX_EPOCHS`]: one more than the hand-overs.
    pub epochs: usize,
    /// Periods, numbered from 1, at most 7.
    pub periods: Period,
    /// The rule that is switched off, if any.
    pub broken: Option<Broken>,
}

/// A rule to switch off, to see the check fail.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Broken {
    /// The new committee starts on the approved hand-over alone.
    NoReleases,
    /// Releases count whatever period they name.
    ReleasesOfAnyPeriod,
    /// The pledge is on the data disk, and is lost with it.
    PledgeOnDataDisk,
    /// A pledge may cover a round that it has committed in.
    PledgeCoversCommit,
    /// After a reboot a pledge may cover a round that is being sat out.
    PledgeCoversSatOutRound,
    /// A member releases its epoch for a period in which that epoch has not itself begun.
    ReleaseBeforeEpochBegins,
}

/// The newest period whose round is open, and the honest members of all epochs in sorted order.
#[derive(Clone, Debug, Hash, PartialEq)]
pub struct State {
    now: Period,
    nodes: Vec<Node>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    member: [bool; MAX_EPOCHS],
    /// By epoch, a bit for each period in which it committed.
    acted: [u8; MAX_EPOCHS],
    /// By epoch, the earliest period that it has sent a release for.
    released: [Option<Period>; MAX_EPOCHS],
    pledged: [Option<Period>; MAX_EPOCHS],
    /// The last round that it entered or sat out.
    closed: Period,
    /// The last round that it committed in or sat out.
    closed_for_pledges: Period,
}

/// One step of the system. Members are named by their place in the sorted state.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The next round opens.
    Tick,
    /// A member enters a round, and says everything but a commit. It may still pledge that round.
    Vote(usize, Period),
    /// A member enters a round if it hasn't, and commits. A quorum of those make a document.
    Act(usize, Epoch, Period),
    /// A member pledges to leave an epoch from a period on, or sooner than it had pledged, and sends
    /// its release.
    Pledge(usize, Epoch, Period),
    /// A member loses its journal and its disk, and sits out the open rounds.
    Reboot(usize),
}

impl Model for Handover {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let founders = self.committee.honest();
        let node = |index: usize| {
            let joins = (index + 1).saturating_sub(founders);
            let leaves = if index + 1 < self.epochs {
                index + 1
            } else {
                self.epochs
            };
            let member = std::array::from_fn(|epoch| (joins..leaves).contains(&epoch));
            Node {
                member,
                ..Node::default()
            }
        };
        let mut nodes: Vec<Node> = (0..founders + self.epochs - 1).map(node).collect();
        nodes.sort_unstable();
        vec![State { now: 1, nodes }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.now < self.periods {
            steps.push(Step::Tick);
        }
        for (index, node) in state.nodes.iter().enumerate() {
            if index > 0 && state.nodes[index - 1] == *node {
                continue;
            }
            steps.push(Step::Reboot(index));
            for epoch in (0..self.epochs).filter(|&epoch| node.member[epoch]) {
                for period in 1..=self.periods {
                    if self.may_act(state, node, epoch, period) {
                        steps.push(Step::Vote(index, period));
                        steps.push(Step::Act(index, epoch, period));
                    }
                    if self.may_pledge(state, node, epoch, period) {
                        steps.push(Step::Pledge(index, epoch, period));
                    }
                }
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Tick => next.now += 1,
            Step::Vote(index, period) => next.nodes[index].closed = period,
            Step::Act(index, epoch, period) => {
                let node = &mut next.nodes[index];
                node.acted[epoch] |= 1 << period;
                node.closed = period;
                if !self.breaks(Broken::PledgeCoversCommit) {
                    node.closed_for_pledges = period;
                }
            }
            Step::Pledge(index, epoch, period) => {
                let node = &mut next.nodes[index];
                node.pledged[epoch] = Some(period);
                node.released[epoch] = Some(node.released[epoch].map_or(period, |p| p.min(period)));
            }
            Step::Reboot(index) => {
                let node = &mut next.nodes[index];
                node.closed = state.now;
                let forgets = self.breaks(Broken::PledgeCoversSatOutRound);
                node.closed_for_pledges = if forgets { 0 } else { state.now };
                if self.breaks(Broken::PledgeOnDataDisk) {
                    node.pledged = Default::default();
                }
            }
        }
        next.nodes.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("one epoch a period", |model, state| {
                (1..=model.periods).all(|period| {
                    let publishing = |&epoch: &Epoch| model.publishes(state, epoch, period);
                    (0..model.epochs).filter(publishing).count() <= 1
                })
            }),
            Property::<Self>::sometimes(
                "the first epoch publishes, then the last",
                |model, state| {
                    model.publishes(state, 0, 1)
                        && model.publishes(state, model.epochs - 1, model.periods)
                },
            ),
        ]
    }
}

impl Handover {
    fn may_act(&self, state: &State, node: &Node, epoch: Epoch, period: Period) -> bool {
        // One that voted in the old committee may still join the new one in that same round.
        (node.closed..=state.now).contains(&period)
            && node.pledged[epoch].is_none_or(|from| period < from)
            && self.has_begun(state, epoch, period)
    }

    fn may_pledge(&self, state: &State, node: &Node, epoch: Epoch, period: Period) -> bool {
        epoch + 1 < self.epochs
            && node.pledged[epoch].is_none_or(|from| period < from)
            && period > node.closed_for_pledges
            && (self.has_begun(state, epoch, period)
                || self.breaks(Broken::ReleaseBeforeEpochBegins))
    }

    fn has_begun(&self, state: &State, epoch: Epoch, period: Period) -> bool {
        let covers = |from| from <= period || self.breaks(Broken::ReleasesOfAnyPeriod);
        epoch == 0
            || self.breaks(Broken::NoReleases)
            || self.committee.has_quorum(&state.nodes, |node| {
                node.released[epoch - 1].is_some_and(covers)
            })
    }

    fn publishes(&self, state: &State, epoch: Epoch, period: Period) -> bool {
        self.committee
            .has_quorum(&state.nodes, |node| node.acted[epoch] & 1 << period != 0)
    }

    fn breaks(&self, rule: Broken) -> bool {
        self.broken == Some(rule)
    }
}
