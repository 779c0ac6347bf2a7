//! Replacing a hand-over: of two that a quorum approved for one epoch, at most one starts.
//!
//! The model of [hand-overs](crate::handover) shows that the old committee and a new one never
//! share a period. This one shows that there is only one new committee. It follows the chain of
//! documents, since a document that names a hand-over may be passed over by one that names its
//! rival. An authority therefore *confirms* a hand-over only when it holds a document whose parent
//! named it and is of the period just before, and releases only what a quorum has confirmed.
//!
//! Honest authorities that confirmed different hand-overs would break no promise, but might never
//! complete either. The model shows that this doesn't happen either, unless disks are lost. With lost
//! disks it assumes the worst of the chain: any authority may be brought to confirm either. One that
//! has confirmed the loser then confirms the winner too, once that has a quorum without it.

use stateright::{Model, Property};

use crate::Committee;

/// The most periods that a state has room for.
pub const MAX_PERIODS: usize = 5;

/// From 1. Zero stands for no document.
type Period = u8;

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct Replacement {
    /// The sizes of the old committee.
    pub committee: Committee,
    /// At most [`MAX_PERIODS`].
    pub periods: Period,
    /// Whether an authority may lose its documents at any step.
    pub loses_disks: bool,
    /// The rule that is switched off, if any.
    pub broken: Option<Broken>,
}

/// A rule to switch off, to see the check fail.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Broken {
    /// An authority releases whatever is approved, and later its replacement too.
    ReleaseOnApproval,
    /// It confirms on the first document that names the hand-over.
    ConfirmOnNaming,
    /// It confirms on any child of that document, even after a period between them.
    ConfirmAfterGap,
    /// A document may name another hand-over than its parent does.
    Renaming,
    /// What it confirmed and released is on the data disk, and is lost with it.
    ConfirmationOnDataDisk,
    /// It goes over to a rival that would have a quorum only with its own confirmation.
    ChangesSidesEarly,
}

/// One of the two approved hand-overs.
#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rival {
    /// The one approved first.
    Earlier,
    /// Its replacement.
    Later,
}

const RIVALS: [Rival; 2] = [Rival::Earlier, Rival::Later];

/// The open round, each period's one document, and the honest authorities in sorted order.
#[derive(Clone, Debug, Hash, PartialEq)]
pub struct State {
    now: Period,
    documents: [Option<Document>; MAX_PERIODS + 1],
    nodes: Vec<Node>,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Document {
    names: Option<Rival>,
    /// Whether holding it lets an authority confirm what it names.
    settles: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    newest: Period,
    /// A bit for each parent that it has voted on in the open round.
    voted_on: u8,
    /// The hand-over that it remembers having confirmed.
    bound_to: Option<Rival>,
    /// By rival, whether it has ever sent a confirmation.
    confirmed: [bool; 2],
}

/// One step of the system. Authorities are named by their place in the sorted state.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The next round opens, and everybody votes.
    Tick,
    /// The round's document is completed on this parent, perhaps in secret.
    Publish(Period, Option<Rival>),
    /// An authority is shown a newer document, and votes again.
    Learn(usize, Period),
    /// An authority confirms a hand-over.
    Confirm(usize, Rival),

    /// An authority loses its data disk.
    LoseDisk(usize),
}

impl Model for Replacement {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let node = Node {
            voted_on: 1,
            ..Node::default()
        };
        vec![State {
            now: 1,
            documents: Default::default(),
            nodes: vec![node; self.committee.honest()],
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if state.now < self.periods {
            steps.push(Step::Tick);
        }
        for parent in (0..state.now).filter(|parent| self.may_publish(state, *parent)) {
            let choices = match state.names(parent) {
                Some(named) if !self.breaks(Broken::Renaming) => vec![Some(named)],
                _ => vec![None, Some(Rival::Earlier), Some(Rival::Later)],
            };
            steps.extend(
                choices
                    .into_iter()
                    .map(|names| Step::Publish(parent, names)),
            );
        }
        for (index, node) in state.nodes.iter().enumerate() {
            if index > 0 && state.nodes[index - 1] == *node {
                continue;
            }
            let newer =
                (node.newest + 1..=state.now).filter(|each| state.document(*each).is_some());
            steps.extend(newer.map(|period| Step::Learn(index, period)));
            if self.loses_disks {
                steps.push(Step::LoseDisk(index));
            }
            for rival in RIVALS {
                if self.may_confirm(state, node, rival) {
                    steps.push(Step::Confirm(index, rival));
                }
            }
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Tick => {
                next.now += 1;
                (next.nodes.iter_mut()).for_each(|node| node.voted_on = 1 << node.newest);
            }
            Step::Publish(parent, names) => {
                let follows_at_once =
                    parent + 1 == state.now || self.breaks(Broken::ConfirmAfterGap);
                let settles = state.names(parent) == names && follows_at_once
                    || self.breaks(Broken::ConfirmOnNaming);
                next.documents[usize::from(state.now)] = Some(Document { names, settles });
            }
            Step::Learn(index, period) => {
                next.nodes[index].newest = period;
                next.nodes[index].voted_on |= 1 << period;
            }
            Step::Confirm(index, rival) => {
                next.nodes[index].bound_to = Some(rival);
                next.nodes[index].confirmed[rival as usize] = true;
            }

            Step::LoseDisk(index) => {
                next.nodes[index].newest = 0;
                if self.breaks(Broken::ConfirmationOnDataDisk) {
                    next.nodes[index].bound_to = None;
                }
            }
        }
        next.nodes.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("one new committee", |model, state| {
                !RIVALS.into_iter().all(|rival| model.starts(state, rival))
            }),
            Property::<Self>::always(
                "honest authorities confirm one hand-over",
                |model, state| {
                    model.loses_disks || !RIVALS.into_iter().all(|rival| state.is_confirmed(rival))
                },
            ),
            Property::<Self>::sometimes(
                "a replacement starts after its rival was named",
                |model, state| {
                    let was_named =
                        (1..=state.now).any(|each| state.names(each) == Some(Rival::Earlier));
                    was_named && model.starts(state, Rival::Later)
                },
            ),
        ]
    }
}

impl State {
    fn document(&self, period: Period) -> Option<Document> {
        self.documents[usize::from(period)]
    }

    fn names(&self, period: Period) -> Option<Rival> {
        self.document(period)?.names
    }

    /// Whether an honest authority has confirmed it, so that more than the liars have.
    fn is_confirmed(&self, rival: Rival) -> bool {
        self.nodes.iter().any(|node| node.confirmed[rival as usize])
    }
}

impl Replacement {
    fn may_publish(&self, state: &State, parent: Period) -> bool {
        state.document(state.now).is_none()
            && (self.committee).has_quorum(&state.nodes, |node| node.voted_on & 1 << parent != 0)
    }

    fn may_confirm(&self, state: &State, node: &Node, rival: Rival) -> bool {
        let settled = Document {
            names: Some(rival),
            settles: true,
        };
        let has_cause = state.document(node.newest) == Some(settled)
            || state.is_confirmed(rival)
            || self.loses_disks;
        let others = state.nodes.iter().filter(|it| it.confirmed[rival as usize]);
        let with_own = others.count() + 1;
        let has_won = self.starts(state, rival)
            || self.breaks(Broken::ChangesSidesEarly)
                && with_own >= self.committee.honest_in_quorum();
        node.bound_to.is_none() && has_cause || has_won || self.breaks(Broken::ReleaseOnApproval)
    }

    /// Whether it has a quorum's confirmations, on which any honest authority may release it.
    fn starts(&self, state: &State, rival: Rival) -> bool {
        (self.committee).has_quorum(&state.nodes, |node| node.confirmed[rival as usize])
    }

    fn breaks(&self, rule: Broken) -> bool {
        self.broken == Some(rule)
    }
}
