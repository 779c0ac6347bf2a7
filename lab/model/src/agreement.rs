//! One period: single-shot PBFT with view changes, the signature, and restarts.
//!
//! Every leader is a liar here: it may offer each authority any value that the rules let that
//! authority prepare. An honest leader does a subset of that.

use stateright::{Model, Property};

use crate::Committee;

/// The most views that a state has room for.
pub const MAX_VIEWS: usize = 4;

/// Two values are enough to show a split.
const VALUES: [Value; 2] = [0, 1];

/// An honest clock shows the true time or up to this much more.
const SKEW: u8 = 1;
/// A round opens once an honest clock is within this much of the cut.
const GRACE: u8 = 1;
/// The cut, so that time 0 is clearly before it and at time 1 only a fast clock opens the round.
const CUT: u8 = 1 + SKEW + GRACE;

type View = u8;
type Value = u8;

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct Agreement {
    /// The committee's sizes.
    pub committee: Committee,
    /// Views in the round, at most [`MAX_VIEWS`].
    pub views: View,
    /// What may happen to any honest authority, at any step, any number of times.
    pub restarts: Restarts,
    /// The rule that is switched off, if any.
    pub broken: Option<Broken>,
}

/// The kinds of restart. A crash that keeps the journal is part of all but `Never`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Restarts {
    /// No restarts.
    Never,
    /// Reboots with the current, an old or an empty disk, and any own clock.
    AnyDisk,
    /// Reboots with the current disk, when even the peers' clocks have gone back.
    AnyClocks,
}

/// A rule to switch off, to see the check fail.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Broken {
    /// An authority prepares a second value in one view.
    PreparesTwice,
    /// A new view may take a fresh value whatever was prepared.
    NoLock,
    /// A new view may re-propose any reported value, not only the highest.
    AnyLock,
    /// An authority still commits in a view that it has asked to leave.
    CommitsAfterViewChange,
    /// The commit message is the document signature.
    CommitIsSignature,
    /// After a crash the authority rejoins the round without its journal.
    NoJournal,
    /// Messages leave before the journal is written.
    SendsBeforeJournal,
    /// After a reboot only the authority's own clock and disk say whether to sit out.
    OwnClockOnly,
    /// The margin after a start leaves out the skew.
    NoSkewMargin,
    /// The margin after a start leaves out the grace by which a round may open early.
    NoGraceMargin,
    /// An authority votes without checking its clock against its peers'.
    NoClockCheck,
    /// The disk doesn't record the rounds entered.
    NoDiskRecord,
}

/// The true time, and the honest authorities in sorted order.
#[derive(Clone, Debug, Hash, PartialEq)]
pub struct State {
    time: u8,
    nodes: Vec<Node>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    sent: Sent,
    journal: Journal,
    disk_says_entered: bool,
}

/// Everything that one authority ever sent. Nothing takes it back.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Sent {
    prepares: Ballots,
    commits: Ballots,
    /// By view, the lowest lock reported on asking for it: the one that serves a liar best.
    view_changes: [Option<Lock>; MAX_VIEWS],
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Journal {
    sits_out: bool,
    view: View,
    prepared: bool,
    lock: Lock,
}

/// The view of the highest prepare certificate held.
type Lock = Option<View>;

/// A set of pairs of view and value.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Ballots(u8);

impl Ballots {
    fn insert(&mut self, view: View, value: Value) {
        self.0 |= 1 << (2 * view + value);
    }

    fn contains(self, view: View, value: Value) -> bool {
        self.0 & 1 << (2 * view + value) != 0
    }
}

/// One step of the system.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// Time passes.
    Tick,
    /// The authority at this place in the sorted state acts.
    Node(usize, Act),
    /// It acts, and crashes before its journal is written.
    Unjournaled(usize, Act),
}

/// What one authority does or suffers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Act {
    /// Prepares a value in its view.
    Prepare(Value),
    /// Locks on a prepare certificate of this view, and commits.
    Commit(View, Value),
    /// Leaves its view for this one, and reports its lock.
    ChangeView(View),
    /// Restarts without its journal, and carries on.
    Forget,
    /// Loses its journal, and applies the sit-out rule.
    Reboot {
        /// Whether its disk is old or empty.
        loses_disk: bool,
    },
}

impl Model for Agreement {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        let time = if self.restarts == Restarts::AnyDisk {
            0
        } else {
            CUT
        };
        vec![State {
            time,
            nodes: vec![Node::default(); self.committee.honest()],
        }]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        // Nothing tells the cut from the last instant before it, when fast clocks have reached it.
        if state.time + SKEW + GRACE < CUT {
            steps.push(Step::Tick);
        }
        for (index, node) in state.nodes.iter().enumerate() {
            if index > 0 && state.nodes[index - 1] == *node {
                continue;
            }
            for act in self.round_acts(state, node) {
                steps.push(Step::Node(index, act));
                if self.breaks(Broken::SendsBeforeJournal) {
                    steps.push(Step::Unjournaled(index, act));
                }
            }
            steps.extend(
                self.restart_acts()
                    .into_iter()
                    .map(|act| Step::Node(index, act)),
            );
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        match step {
            Step::Tick => next.time += 1,
            Step::Node(index, act) => self.apply(&mut next.nodes[index], act, state.time),
            Step::Unjournaled(index, act) => {
                self.apply(&mut next.nodes[index], act, state.time);
                next.nodes[index].journal = state.nodes[index].journal;
            }
        }
        next.nodes.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("one document", |model, state| {
                !VALUES.iter().all(|&value| model.published(state, value))
            }),
            Property::<Self>::sometimes("the last view alone publishes", |model, state| {
                let decides = |view| model.committed(state, view, 0);
                model.published(state, 0) && !(0..model.views - 1).any(decides)
            }),
        ]
    }
}

impl Agreement {
    fn round_acts(&self, state: &State, node: &Node) -> Vec<Act> {
        let Journal {
            sits_out,
            view,
            prepared,
            ..
        } = node.journal;
        let reached_cut = state.time + SKEW + GRACE >= CUT || self.breaks(Broken::NoClockCheck);
        if sits_out || !reached_cut {
            return Vec::new();
        }
        let mut acts: Vec<Act> = (view + 1..self.views).map(Act::ChangeView).collect();
        for value in VALUES {
            if (!prepared || self.breaks(Broken::PreparesTwice))
                && self.justified(state, view, value)
            {
                acts.push(Act::Prepare(value));
            }
            let oldest = if self.breaks(Broken::CommitsAfterViewChange) {
                0
            } else {
                view
            };
            let certified = (oldest..=view).filter(|&view| self.prepared(state, view, value));
            acts.extend(certified.map(|view| Act::Commit(view, value)));
        }
        acts
    }

    fn restart_acts(&self) -> Vec<Act> {
        let mut acts = Vec::new();
        if self.restarts != Restarts::Never {
            acts.push(Act::Reboot {
                loses_disk: self.restarts == Restarts::AnyDisk,
            });
        }
        if self.breaks(Broken::NoJournal) {
            acts.push(Act::Forget);
        }
        acts
    }

    fn apply(&self, node: &mut Node, act: Act, time: u8) {
        let Node {
            sent,
            journal,
            disk_says_entered,
        } = node;
        match act {
            Act::Prepare(value) => {
                journal.prepared = true;
                sent.prepares.insert(journal.view, value);
            }
            Act::Commit(view, value) => {
                journal.lock = journal.lock.max(Some(view));
                sent.commits.insert(view, value);
            }
            Act::ChangeView(view) => {
                *journal = Journal {
                    view,
                    prepared: false,
                    ..*journal
                };
                let reported = &mut sent.view_changes[usize::from(view)];
                *reported = Some(reported.map_or(journal.lock, |lock| lock.min(journal.lock)));
            }
            Act::Forget => *journal = Journal::default(),
            Act::Reboot { loses_disk } => {
                *disk_says_entered &= !loses_disk;
                let sits_out = *disk_says_entered || !self.cut_is_after_start(time);
                *journal = Journal {
                    sits_out,
                    ..Journal::default()
                };
            }
        }
        let in_round = matches!(act, Act::Prepare(_) | Act::Commit(..) | Act::ChangeView(_));
        // Where every reboot may lose the disk, its record would only multiply the states.
        let records = self.restarts == Restarts::AnyClocks && !self.breaks(Broken::NoDiskRecord);
        *disk_says_entered |= in_round && records;
    }

    /// The sit-out rule, on the earliest start that the authority could read from the clocks.
    fn cut_is_after_start(&self, time: u8) -> bool {
        let misled = self.restarts == Restarts::AnyClocks || self.breaks(Broken::OwnClockOnly);
        let start = if misled { 0 } else { time };
        let margin = match self.broken {
            Some(Broken::NoSkewMargin) => GRACE,
            Some(Broken::NoGraceMargin) => SKEW,
            _ => SKEW + GRACE,
        };
        CUT > start + margin
    }

    /// Whether a leader can show a quorum of view changes whose highest lock allows `value`. The
    /// liars' own report no lock, or any prepare certificate that exists.
    fn justified(&self, state: &State, view: View, value: Value) -> bool {
        let reports_up_to = |highest: Lock| {
            self.committee.has_quorum(&state.nodes, |node| {
                node.sent.view_changes[usize::from(view)].is_some_and(|lock| lock <= highest)
            })
        };
        if view == 0 || reports_up_to(self.breaks(Broken::NoLock).then_some(view)) {
            return true;
        }
        (0..view)
            .filter(|&locked| self.prepared(state, locked, value))
            .any(|locked| {
                reports_up_to(Some(if self.breaks(Broken::AnyLock) {
                    view
                } else {
                    locked
                }))
            })
    }

    fn prepared(&self, state: &State, view: View, value: Value) -> bool {
        self.committee.has_quorum(&state.nodes, |node| {
            node.sent.prepares.contains(view, value)
        })
    }

    fn committed(&self, state: &State, view: View, value: Value) -> bool {
        self.committee
            .has_quorum(&state.nodes, |node| node.sent.commits.contains(view, value))
    }

    fn decided(&self, state: &State, value: Value) -> bool {
        (0..self.views).any(|view| self.committed(state, view, value))
    }

    /// Every authority signs whatever has a commit certificate, also one that sits out, and without
    /// a record of what it signed before: the worst that a lost disk can do.
    fn published(&self, state: &State, value: Value) -> bool {
        let commits =
            |node: &Node| (0..self.views).any(|view| node.sent.commits.contains(view, value));
        let early = self.breaks(Broken::CommitIsSignature);
        self.decided(state, value) || early && self.committee.has_quorum(&state.nodes, commits)
    }

    fn breaks(&self, rule: Broken) -> bool {
        self.broken == Some(rule)
    }
}
