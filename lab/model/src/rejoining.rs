//! Why a rebooted authority sits its round out, though its peers say that nothing has happened in it.
//!
//! The rule that is tried here lets it in if its disk hasn't entered the round, and enough peers say that they have
//! neither prepared nor asked for a view. It skips the first view. The product has no such rule.
//!
//! A *snapshot* is a reboot whose disk has forgotten the round. Liars always say that nothing has happened, and all
//! answers are given at one moment. Only one value can be prepared in the first view, so that is the first value.

use stateright::{Model, Property};

use crate::Committee;

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct Rejoining {
    /// The committee's sizes.
    pub committee: Committee,
    /// How many peers must say that nothing has happened.
    pub answers: usize,
    /// Whether a peer counts that has rebooted itself, and goes by its disk.
    pub counts_rebooted: bool,
    /// The most snapshots in the round. Plain reboots have no limit.
    pub snapshots: u8,
}

/// The honest authorities in sorted order, and the snapshots so far.
#[derive(Clone, Debug, Hash, PartialEq)]
pub struct State {
    nodes: Vec<Node>,
    snapshots: u8,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    has_prepared_first: bool,
    has_committed_first: bool,
    /// Whether it has asked for the second view, and whether it ever did so without a lock.
    has_asked: bool,
    has_asked_unlocked: bool,
    /// The values that it has prepared in the second view.
    second: [bool; 2],
    /// How far this run has come.
    stage: Stage,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    #[default]
    Fresh,
    /// It has prepared in the first view.
    Prepared,
    Locked,
    InSecondView,
    Done,
    /// It has rebooted, and its disk hasn't entered the round.
    Asking,
    /// Its peers have let it in.
    LetIn,
}

/// What the authority at this place in the sorted state does or suffers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Step(usize, Act);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Act {
    PrepareFirst,
    CommitFirst,
    AskForSecond,
    PrepareSecond(usize),
    Reboot,
    Snapshot,
    Rejoin,
}

impl Model for Rejoining {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let nodes = vec![Node::default(); self.committee.honest()];
        let snapshots = 0;
        vec![State { nodes, snapshots }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for (index, node) in state.nodes.iter().enumerate() {
            if index == 0 || state.nodes[index - 1] != *node {
                steps.extend(self.acts(state, index).map(|act| Step(index, act)));
            }
        }
    }

    fn next_state(&self, state: &State, Step(index, act): Step) -> Option<State> {
        let mut next = state.clone();
        let node = &mut next.nodes[index];
        match act {
            Act::PrepareFirst => (node.has_prepared_first, node.stage) = (true, Stage::Prepared),
            Act::CommitFirst => (node.has_committed_first, node.stage) = (true, Stage::Locked),
            Act::Rejoin => node.stage = Stage::LetIn,
            Act::AskForSecond => {
                node.has_asked_unlocked |= node.stage != Stage::Locked;
                (node.has_asked, node.stage) = (true, Stage::InSecondView);
            }
            Act::PrepareSecond(value) => (node.second[value], node.stage) = (true, Stage::Done),
            Act::Reboot | Act::Snapshot => node.stage = Stage::Asking,
        }
        next.snapshots += u8::from(act == Act::Snapshot);
        next.nodes.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            // What is prepared in the last view can be decided there.
            Property::<Self>::always("one document", |model, state| {
                let has_first = model.quorum(state, |it| it.has_committed_first)
                    || model.quorum(state, |it| it.second[0]);
                !(has_first && model.quorum(state, |it| it.second[1]))
            }),
            Property::<Self>::sometimes("one is let in", |_, state| {
                (state.nodes.iter()).any(|it| it.stage == Stage::LetIn)
            }),
        ]
    }
}

impl Rejoining {
    fn acts(&self, state: &State, index: usize) -> impl Iterator<Item = Act> {
        let stage = state.nodes[index].stage;
        let has_begun = matches!(stage, Stage::Fresh | Stage::Prepared);
        let is_prepared = self.quorum(state, |it| it.has_prepared_first);
        let is_free = self.quorum(state, |it| it.has_asked_unlocked);
        let may_repeat = is_free || is_prepared && self.quorum(state, |it| it.has_asked);
        let (is_in_second, is_asking) = (stage == Stage::InSecondView, stage == Stage::Asking);
        let has_entered = !matches!(stage, Stage::Fresh | Stage::Asking | Stage::LetIn);
        [
            (Act::PrepareFirst, stage == Stage::Fresh),
            (Act::CommitFirst, has_begun && is_prepared),
            (
                Act::AskForSecond,
                has_begun || matches!(stage, Stage::Locked | Stage::LetIn),
            ),
            (Act::PrepareSecond(0), is_in_second && may_repeat),
            (Act::PrepareSecond(1), is_in_second && is_free),
            // After a later reboot it sits out, and is as good as silent.
            (Act::Reboot, stage == Stage::Fresh),
            (
                Act::Snapshot,
                has_entered && state.snapshots < self.snapshots,
            ),
            (Act::Rejoin, is_asking && self.is_let_in(state, index)),
        ]
        .into_iter()
        .filter_map(|(act, is_possible)| is_possible.then_some(act))
    }

    fn is_let_in(&self, state: &State, asker: usize) -> bool {
        let denies = |(index, it): &(usize, &Node)| {
            let has_rebooted = matches!(it.stage, Stage::Asking | Stage::LetIn);
            *index != asker && (it.stage == Stage::Fresh || has_rebooted && self.counts_rebooted)
        };
        state.nodes.iter().enumerate().filter(denies).count() + self.committee.liars >= self.answers
    }

    fn quorum(&self, state: &State, has_said: impl Fn(&Node) -> bool) -> bool {
        self.committee.has_quorum(&state.nodes, has_said)
    }
}
