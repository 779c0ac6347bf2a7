//! Stolen keys: once a revocation has been final for a period, every document records it.
//!
//! Nobody counts a key's signature on a document that revokes it. So from then on the thieves are no liars,
//! and the model of the [agreement](crate::agreement) applies. Until then they count as liars, and here they
//! do nothing.
//!
//! Authorities that were cut off know of no revocation, and count the thieves' votes. So an authority commits
//! only if a quorum has answered it within a period, each from its own address, and none had a newer document.
//! A thief who can answer from that address defeats this. One such thief would be stopped if the robbed
//! authority waited for a quorum of its peers, which is modelled too. The product doesn't wait, since that would
//! stop a network of just six at each revocation.

use stateright::{Model, Property};

use crate::Committee;

/// The most periods that a state has room for.
pub const MAX_PERIODS: usize = 5;

/// From 1. Zero stands for the document that all start with.
type Period = u8;

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct Revocation {
    /// The sizes of the committee.
    pub committee: Committee,
    /// At most [`MAX_PERIODS`].
    pub periods: Period,
    /// How many honest authorities' keys are stolen. One document revokes them all.
    pub stolen: usize,
    /// What the thieves can do, and what stands against them.
    pub thieves: Thieves,
}

/// The thieves' reach, and the rule against them.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Thieves {
    /// They have only the keys.
    OffPath,
    /// The same, but a commit needs no answers.
    OffPathUnasked,
    /// They also answer from the robbed authorities' addresses.
    OnPath,
    /// The same, but a robbed authority votes on its revocation only once a quorum of others hold it.
    OnPathWhileOwnerWaits,
}

/// The open round, each period's one document, and the honest authorities in sorted order.
#[derive(Clone, Debug, Hash, PartialEq)]
pub struct State {
    now: Period,
    /// Whether it records the revocation.
    documents: [Option<bool>; MAX_PERIODS + 1],
    /// The first period whose document made the revocation final.
    final_in: Option<Period>,
    nodes: Vec<Node>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    is_robbed: bool,
    newest: Period,
    /// Its newest document when the round that made the revocation final ended. A period later, no answer
    /// that still counts names an older one.
    answered: Period,
}

/// One step of the system. Authorities are named by their place in the sorted state.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The next round opens.
    Tick,
    /// The round's document is completed on this parent, with the revocation or without.
    Publish(Period, bool),
    /// An authority is shown a newer document.
    Learn(usize, Period),
}

impl Model for Revocation {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let node = |index| Node {
            is_robbed: index + self.stolen >= self.committee.honest(),
            ..Node::default()
        };
        vec![State {
            now: 1,
            documents: std::array::from_fn(|period| (period == 0).then_some(false)),
            final_in: None,
            nodes: (0..self.committee.honest()).map(node).collect(),
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        // Runs that leave the thieves no round are of no interest.
        if state.now < self.periods && (state.now + 2 < self.periods || state.final_in.is_some()) {
            steps.push(Step::Tick);
        }
        for parent in (0..state.now).filter(|parent| self.may_publish(state, *parent)) {
            steps.push(Step::Publish(parent, true));
            if state.document(parent) == Some(false) {
                steps.push(Step::Publish(parent, false));
            }
        }
        for (index, node) in state.nodes.iter().enumerate() {
            if index == 0 || state.nodes[index - 1] != *node {
                let newer = (node.newest + 1..state.now).filter(|it| state.document(*it).is_some());
                steps.extend(newer.map(|period| Step::Learn(index, period)));
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Tick => {
                next.now += 1;
                if state.final_in == Some(state.now) {
                    (next.nodes.iter_mut()).for_each(|node| node.answered = node.newest);
                }
            }
            Step::Publish(parent, records) => {
                next.documents[usize::from(state.now)] = Some(records);
                if state.document(parent) == Some(true) && parent + 1 == state.now {
                    next.final_in.get_or_insert(state.now);
                }
            }
            Step::Learn(index, period) => next.nodes[index].newest = period,
        }
        next.nodes.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("a final revocation stays", |_, state| {
                !state.is_past_final() || state.document(state.now) != Some(false)
            }),
            Property::<Self>::sometimes("they publish while one has never heard", |_, state| {
                state.is_past_final()
                    && state.document(state.now).is_some()
                    && state.nodes.iter().any(|node| node.newest == 0)
            }),
        ]
    }
}

impl State {
    fn document(&self, period: Period) -> Option<bool> {
        self.documents[usize::from(period)]
    }

    /// Whether a whole round has passed since the one that made the revocation final.
    fn is_past_final(&self) -> bool {
        self.final_in.is_some_and(|period| period + 1 < self.now)
    }
}

impl Revocation {
    fn may_publish(&self, state: &State, parent: Period) -> bool {
        let holds = |node: &Node| node.newest == parent;
        let has_quorum =
            |agrees: &dyn Fn(&Node) -> bool| self.committee.has_quorum(&state.nodes, agrees);
        let (None, Some(records)) = (state.document(state.now), state.document(parent)) else {
            return false;
        };
        if records && self.thieves == Thieves::OnPathWhileOwnerWaits {
            // Each owner's peers include the other owners.
            let holders = state.nodes.iter().filter(|node| holds(node)).count();
            return holders > self.committee.honest_in_quorum()
                || has_quorum(&|node| holds(node) && !node.is_robbed);
        }
        let has_thieves = !records && state.is_past_final();
        let answers = |node: &Node| match self.thieves {
            Thieves::OffPath => node.answered <= parent,
            _ => true,
        };
        has_quorum(&|node| holds(node) || has_thieves && node.is_robbed) && has_quorum(&answers)
    }
}
