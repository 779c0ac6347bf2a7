//! Voiding: a pledge that only void documents led to may be forgotten, and still no period has two quorums.
//!
//! There is one hand-over, which replaces an honest member, and one voiding. A document that names the hand-over is
//! true or void, and anyone may come to hold either. A naming can be final once a quorum holds it, and members
//! then pledge. If there was an earlier voiding they may pledge without that, so the model lets them at any time.
//! Each operator brings in the new network file at any time, or never.
//!
//! The periods are the true ones before the void ones. A pledge that begins later says nothing of them, and is left
//! out. Nothing here is on the data disk, so the model covers every loss of one.

use std::mem;

use stateright::{Model, Property};

use crate::Committee;

type Period = u8;

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct Voiding {
    /// The sizes of both committees.
    pub committee: Committee,
    /// Periods, numbered from 1, at most 7.
    pub periods: Period,
    /// The rule that is switched off, if any.
    pub broken: Option<Broken>,
}

/// A rule to switch off, to see the check fail.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Broken {
    /// One member fewer need deny that it has held a true naming.
    FewerDenials,
    /// A member forgets with its disk that it has held a true naming.
    NamingsOnDataDisk,
    /// A member may pledge a period before that of a naming that it has held, as after a lost disk.
    PledgesBeforeNaming,
    /// Releases from before and after the voiding add up.
    SameSubject,
    /// A member may forget a pledge that it made while no naming was final.
    ForgetsPledgeWithoutFinalNaming,
}

/// Which network file a member has, and so which subject it signs.
const OLD: usize = 0;
const NEW: usize = 1;

/// Which namings have become final, and the honest members in sorted order.
#[derive(Clone, Debug, Hash, PartialEq)]
pub struct State {
    is_truly_final: bool,
    is_void_final: bool,
    has_forgotten: bool,
    nodes: Vec<Node>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    /// By epoch.
    member: [bool; 2],
    /// By epoch, a bit for each period in which it committed.
    acted: [u8; 2],
    file: usize,
    held_true_naming: bool,
    held_void_naming: bool,
    pledged: Option<Period>,
    /// Whether a naming was final when it pledged under the old file.
    has_grounds: bool,
    /// By file, the earliest period that it has released.
    released: [Option<Period>; 2],
    /// Whether what was so at its restart lets it forget its pledge. Later answers can only tell less.
    may_forget: bool,
}

/// One step of the system. Members are named by their place in the sorted state.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// A member takes a true document that names the hand-over.
    HoldTrue(usize),
    /// A member with the old file takes a void one.
    HoldVoid(usize),
    /// A quorum's votes on the true naming make it final.
    FinishTrue,
    /// The same for the void one.
    FinishVoid,
    /// A member pledges from a period on, or sooner than it had, and sends its release.
    Pledge(usize, Period),
    /// A member restarts with the new file.
    Restart(usize),
    /// A member forgets the pledge that it had made under the old file.
    Forget(usize),
    /// A member loses its disk.
    Wipe(usize),
    /// A member commits in an epoch and a period.
    Act(usize, usize, Period),
}

impl Model for Voiding {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let honest = self.committee.honest();
        let node = |index| Node {
            member: [index > 0, index < honest],
            ..Node::default()
        };
        let mut nodes: Vec<Node> = (0..=honest).map(node).collect();
        nodes.sort_unstable();
        vec![State {
            is_truly_final: false,
            is_void_final: false,
            has_forgotten: false,
            nodes,
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        let has_quorum = |holds: fn(&Node) -> bool| self.committee.has_quorum(&state.nodes, holds);
        steps.extend(has_quorum(|it| it.held_true_naming).then_some(Step::FinishTrue));
        steps.extend(has_quorum(|it| it.held_void_naming).then_some(Step::FinishVoid));
        for (index, node) in state.nodes.iter().enumerate() {
            if index > 0 && state.nodes[index - 1] == *node {
                continue;
            }
            for period in 1..=self.periods {
                let epochs = (0..2).filter(|epoch| self.may_act(state, node, *epoch, period));
                steps.extend(epochs.map(|epoch| Step::Act(index, epoch, period)));
                if self.may_pledge(node, period) {
                    steps.push(Step::Pledge(index, period));
                }
            }
            if node.member[0] {
                steps.push(Step::HoldTrue(index));
                steps.extend(node.may_forget.then_some(Step::Forget(index)));
                steps.extend((self.breaks(Broken::NamingsOnDataDisk)).then_some(Step::Wipe(index)));
                if node.file == OLD {
                    steps.push(Step::Restart(index));
                    // It holds that to vote on it, which a pledge of an earlier period forbids.
                    steps.extend(node.pledged.is_none().then_some(Step::HoldVoid(index)));
                }
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let nodes = &mut next.nodes;
        match step {
            Step::HoldTrue(index) => nodes[index].held_true_naming = true,
            Step::HoldVoid(index) => nodes[index].held_void_naming = true,
            Step::FinishTrue => next.is_truly_final = true,
            Step::FinishVoid => next.is_void_final = true,
            Step::Pledge(index, period) => {
                let node = &mut nodes[index];
                (node.pledged, node.may_forget) = (Some(period), false);
                node.released[node.file] = Some(period);
                node.has_grounds =
                    node.file == OLD && (state.is_truly_final || state.is_void_final);
            }
            Step::Restart(index) => {
                let node = &mut nodes[index];
                node.file = NEW;
                let has_grounds = mem::take(&mut node.has_grounds)
                    || self.breaks(Broken::ForgetsPledgeWithoutFinalNaming);
                node.may_forget =
                    node.pledged.is_some() && has_grounds && self.may_be_shown_unnamed(state);
            }
            Step::Forget(index) => {
                (nodes[index].pledged, nodes[index].may_forget) = (None, false);
                next.has_forgotten = true;
            }
            Step::Wipe(index) => nodes[index].held_true_naming = false,
            Step::Act(index, epoch, period) => nodes[index].acted[epoch] |= 1 << period,
        }
        next.nodes.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("one epoch a period", |model, state| {
                let has_two = |period| (0..2).all(|epoch| model.publishes(state, epoch, period));
                !(1..=model.periods).any(has_two)
            }),
            Property::<Self>::sometimes(
                "a pledge is forgotten, and the old committee publishes",
                |model, state| state.has_forgotten && model.publishes(state, 0, 1),
            ),
            Property::<Self>::sometimes("the new committee publishes", |model, state| {
                model.publishes(state, 1, 1)
            }),
        ]
    }
}

impl Voiding {
    /// Whether documents, or a quorum's denials, can show that no true naming is final.
    fn may_be_shown_unnamed(&self, state: &State) -> bool {
        let deniers = (state.nodes.iter()).filter(|it| it.member[0] && !it.held_true_naming);
        let spared = usize::from(self.breaks(Broken::FewerDenials));
        !state.is_truly_final || deniers.count() + spared >= self.committee.honest_in_quorum()
    }

    fn may_pledge(&self, node: &Node, period: Period) -> bool {
        let is_before_naming = node.file == OLD && node.held_void_naming;
        node.member[0]
            && (!is_before_naming || self.breaks(Broken::PledgesBeforeNaming))
            && node.pledged.is_none_or(|from| period <= from)
            && node.acted[0] >> period == 0
    }

    /// A document of the new committee brings along whoever takes it, so either file's releases will do.
    fn may_act(&self, state: &State, node: &Node, epoch: usize, period: Period) -> bool {
        let covers = |from: Option<Period>| from.is_some_and(|from| from <= period);
        let is_released = |file: usize| {
            self.committee.has_quorum(&state.nodes, |it| {
                covers(it.released[file])
                    || self.breaks(Broken::SameSubject) && covers(it.released[OLD])
            })
        };
        node.member[epoch]
            && match epoch {
                0 => !covers(node.pledged),
                _ => is_released(OLD) || is_released(NEW),
            }
    }

    fn publishes(&self, state: &State, epoch: usize, period: Period) -> bool {
        (self.committee).has_quorum(&state.nodes, |node| node.acted[epoch] & 1 << period != 0)
    }

    fn breaks(&self, rule: Broken) -> bool {
        self.broken == Some(rule)
    }
}
