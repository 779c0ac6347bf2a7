//! Vouches: a document that six prepare is a true merge, and one of any six honest authorities holds it.
//!
//! The model of the [agreement](crate::agreement) lets an authority prepare any value, so it covers a prepare on
//! others' word too, and shows that at most one document is signed. This one shows which document that can be.
//! It follows one proposal. An authority that prepares another, or reboots and sits out, just does nothing here.
//!
//! The newest document revokes a key. Those that are behind lack it, and are too few for a quorum with the liars,
//! as they are once that document is final.

use stateright::{Model, Property};

use crate::Committee;

/// The most views that a state has room for.
pub const MAX_VIEWS: usize = 3;

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct Vouching {
    /// The committee's sizes.
    pub committee: Committee,
    /// Views in the round, at most [`MAX_VIEWS`].
    pub views: usize,
    /// Whether an authority may vouch without preparing, as for a trial.
    pub has_trials: bool,
    /// The rule that is switched off, if any.
    pub broken: Option<Broken>,
}

/// A rule to switch off, to see the check fail.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Broken {
    /// One vouch fewer is enough.
    FewerVouches,
    /// A vouch counts whatever its signer's newest document is.
    AnyNewestDocument,
    /// A later leader may propose without votes what no quorum has prepared.
    RepeatsUnprepared,
    /// The vouch leaves before the body is in the journal.
    VouchesBeforeJournal,
    /// A body in the journal stays coded against a document that is no longer the newest.
    BodyNotCodedAgain,
}

/// What the leaders propose.
#[derive(Clone, Copy, Debug, Hash, PartialEq)]
enum Proposal {
    /// The merge of a quorum of good votes.
    Merge,
    /// A merge that counts the revoked key's vote, and so may lack an acknowledged upload.
    StaleMerge,
    /// No merge at all.
    Invented,
}

/// The proposal, and the honest authorities in sorted order.
#[derive(Clone, Debug, Hash, PartialEq)]
pub struct State {
    proposal: Proposal,
    nodes: Vec<Node>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    is_behind: bool,
    body: Body,
    /// By view. Nothing takes it back.
    sent: [Option<Prepare>; MAX_VIEWS],
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
enum Body {
    #[default]
    Lacking,
    InMemory,
    InJournal,
}

/// What an authority sends in a view.
#[derive(Clone, Copy, Debug, Hash, PartialEq, Eq, PartialOrd, Ord)]
pub enum Prepare {
    /// Only a prepare: on vouches, or on the prepares of an earlier view.
    OnOthersWord,
    /// A prepare and a vouch, which names its signer's newest document.
    WithVouch {
        /// Whether that document lacked the revocation.
        was_behind: bool,
    },
    /// Only a vouch, for a leader's trial. A prepare may follow.
    OnlyVouch {
        /// The same.
        was_behind: bool,
    },
}

impl Prepare {
    fn is_one(self) -> bool {
        !matches!(self, Self::OnlyVouch { .. })
    }
}

/// One step of the system. Authorities are named by their place in the sorted state.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// An authority prepares in a view.
    Prepare(usize, usize, Prepare),
    /// One that was behind gets the newest document.
    Learn(usize),
    /// An authority restarts with its journal.
    Crash(usize),
}

impl Model for Vouching {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let current = self.committee.honest() + 1 - self.committee.honest_in_quorum();
        let node = |index| Node {
            is_behind: index >= current,
            ..Node::default()
        };
        let state = |proposal| State {
            proposal,
            nodes: (0..self.committee.honest()).map(node).collect(),
        };
        [Proposal::Merge, Proposal::StaleMerge, Proposal::Invented]
            .map(state)
            .into()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        for (index, node) in state.nodes.iter().enumerate() {
            if index > 0 && state.nodes[index - 1] == *node {
                continue;
            }
            let can_merge = match state.proposal {
                Proposal::Merge => true,
                Proposal::StaleMerge => node.is_behind,
                Proposal::Invented => false,
            };
            let open =
                (0..self.views).filter(|view| node.sent[*view..].iter().all(Option::is_none));
            for view in open {
                if can_merge {
                    let was_behind = node.is_behind;
                    steps.push(Step::Prepare(
                        index,
                        view,
                        Prepare::WithVouch { was_behind },
                    ));
                    let trial = Step::Prepare(index, view, Prepare::OnlyVouch { was_behind });
                    steps.extend(self.has_trials.then_some(trial));
                }
                if self.is_vouched_for(state, node, view) || self.may_repeat(state, view) {
                    steps.push(Step::Prepare(index, view, Prepare::OnOthersWord));
                }
            }
            // It could have prepared with its vouch, so this needs no condition.
            for (view, sent) in node.sent.iter().enumerate() {
                if let Some(Prepare::OnlyVouch { was_behind }) = *sent {
                    steps.push(Step::Prepare(
                        index,
                        view,
                        Prepare::WithVouch { was_behind },
                    ));
                }
            }
            steps.extend(node.is_behind.then_some(Step::Learn(index)));
            steps.extend((node.body == Body::InMemory).then_some(Step::Crash(index)));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Prepare(index, view, prepare) => {
                let node = &mut next.nodes[index];
                node.sent[view] = Some(prepare);
                node.body = match prepare {
                    Prepare::OnOthersWord => node.body,
                    _ if self.breaks(Broken::VouchesBeforeJournal) => Body::InMemory,
                    _ => Body::InJournal,
                };
            }
            Step::Learn(index) => {
                let node = &mut next.nodes[index];
                node.is_behind = false;
                if self.breaks(Broken::BodyNotCodedAgain) {
                    node.body = node.body.min(Body::InMemory);
                }
            }
            Step::Crash(index) => next.nodes[index].body = Body::Lacking,
        }
        next.nodes.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("only a true merge", |model, state| {
                state.proposal == Proposal::Merge || !model.is_prepared_before(state, model.views)
            }),
            Property::<Self>::always("any honest quorum has a holder", |model, state| {
                let lacking = state.nodes.iter().filter(|it| it.body == Body::Lacking);
                lacking.count() < model.committee.quorum
                    || !model.is_prepared_before(state, model.views)
            }),
            Property::<Self>::sometimes("an honest quorum that lacks votes", |model, state| {
                let last = state
                    .nodes
                    .iter()
                    .filter_map(|it| it.sent[model.views - 1])
                    .filter(|it| it.is_one());
                last.clone().count() >= model.committee.quorum
                    && last.filter(|it| *it != Prepare::OnOthersWord).count()
                        <= model.committee.honest_in_quorum()
            }),
        ]
    }
}

impl Vouching {
    /// The liars have vouched for everything, with every newest document.
    fn is_vouched_for(&self, state: &State, node: &Node, view: usize) -> bool {
        let counts = |peer: &&Node| match peer.sent[view] {
            Some(Prepare::WithVouch { was_behind } | Prepare::OnlyVouch { was_behind }) => {
                was_behind == node.is_behind || self.breaks(Broken::AnyNewestDocument)
            }
            _ => false,
        };
        let spared = usize::from(self.breaks(Broken::FewerVouches));
        state.nodes.iter().filter(counts).count() + self.committee.liars + spared
            >= self.committee.honest_in_quorum()
    }

    fn may_repeat(&self, state: &State, view: usize) -> bool {
        self.is_prepared_before(state, view) || view > 0 && self.breaks(Broken::RepeatsUnprepared)
    }

    /// Only what a quorum has prepared in one view can be committed on, and so signed.
    fn is_prepared_before(&self, state: &State, view: usize) -> bool {
        (0..view).any(|view| {
            (self.committee).has_quorum(&state.nodes, |it| {
                it.sent[view].is_some_and(Prepare::is_one)
            })
        })
    }

    fn breaks(&self, rule: Broken) -> bool {
        self.broken == Some(rule)
    }
}
