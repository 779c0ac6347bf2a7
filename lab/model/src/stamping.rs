//! Stamps across lost disks: once an upload has a receipt, any quorum of votes names it.
//!
//! It follows one upload, whose origin lies and keeps each stamp for as long as it likes. The liars have stamped, back
//! everything, and give a lost authority nothing. A lost authority counts answers one at a time, and a peer that has
//! answered it holds its own stamp back until five others say that they have stored the upload.
//!
//! It can also play a rule that the product doesn't have: a newcomer counts the answers that it got before its leaver died.

use stateright::{Model, Property};

use crate::Committee;

/// The bounds of one check.
#[derive(Clone, Copy, Debug)]
pub struct Stamping {
    /// The committee's sizes.
    pub committee: Committee,
    /// How many honest authorities lose their disks, each once.
    pub losses: usize,
    /// Whether the first of those is a leaver, whose newcomer asks ahead. The newcomer then backs stamps in its place.
    pub asks_ahead: bool,
    /// The rule that is switched off, if any.
    pub broken: Option<Broken>,
}

/// A rule to switch off, to see the check fail.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Broken {
    /// A peer that has answered a lost authority stamps at once.
    NoHoldingBack,
    /// A lost authority asks at once, while word that it gave before its loss may still count.
    NoWait,
    /// The leaver's word backs a stamp, as it does in the product, though its newcomer asks ahead.
    LeaverBacks,
}

/// The honest authorities: those that lose their disks, and then the rest in sorted order.
#[derive(Clone, Debug, Hash, PartialEq)]
pub struct State(Vec<Node>);

/// Each mask has a bit for each authority that loses its disk.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    status: Status,
    has_stored: bool,
    newcomer_has_stored: bool,
    /// Nothing takes it back.
    has_stamped: bool,
    knows_of_a_loss: bool,
    /// Whose word it has that they had stored the upload, from before their losses.
    backed_by: u8,
    /// Those that are lost, and count its answer.
    answered: u8,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
enum Status {
    #[default]
    Whole,
    Lost,
    Recovered,
}

/// One step of the system. Authorities are named by their place in the state.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// The origin gives an authority the certificate.
    Store(usize),
    /// The origin gives it to the newcomer.
    StoreAtNewcomer,
    /// An authority stamps.
    Stamp(usize),
    /// An authority loses its disk, just after it has backed all that asked.
    Lose(usize),
    /// The first authority answers the second, which is lost.
    Answer(usize, usize),
}

impl Model for Stamping {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State(vec![Node::default(); self.committee.honest()])]
    }

    fn actions(&self, State(nodes): &State, steps: &mut Vec<Step>) {
        steps.extend(self.is_leaver(nodes, 0).then_some(Step::StoreAtNewcomer));
        let ready = (nodes.iter().enumerate()).filter(|(_, it)| it.status != Status::Lost);
        for (index, node) in ready {
            if index > self.losses && nodes[index - 1] == *node {
                continue;
            }
            if !node.has_stored {
                steps.push(Step::Store(index));
            } else if !node.has_stamped && self.may_stamp(nodes, node) {
                steps.push(Step::Stamp(index));
            }
            if index < self.losses && node.status == Status::Whole {
                steps.push(Step::Lose(index));
            }
            let awaits = |it: &usize| {
                (nodes[*it].status == Status::Lost || *it != index && self.is_leaver(nodes, *it))
                    && node.answered >> it & 1 == 0
            };
            steps.extend(
                (0..self.losses)
                    .filter(awaits)
                    .map(|it| Step::Answer(index, it)),
            );
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let State(mut nodes) = state.clone();
        match step {
            Step::StoreAtNewcomer => nodes[0].newcomer_has_stored = true,
            Step::Store(index) => nodes[index].has_stored = true,
            Step::Stamp(index) => (nodes[index].has_stamped, nodes[index].backed_by) = (true, 0),
            Step::Lose(index) => {
                let bit = u8::from(self.backs(&nodes, index)) << index;
                for node in nodes.iter_mut().filter(|it| it.is_asking()) {
                    node.backed_by |= bit;
                }
                let node = &mut nodes[index];
                (node.status, node.has_stored, node.backed_by) =
                    (Status::Lost, node.newcomer_has_stored, 0);
                self.recover(&mut nodes, index);
            }
            Step::Answer(index, lost) => self.answer(&mut nodes, index, lost),
        }
        nodes[self.losses..].sort_unstable();
        Some(State(nodes))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("any quorum of votes names it", |model, State(nodes)| {
                let lacks = |it: &Node| it.status != Status::Lost && !it.has_stored;
                !model.has_receipt(nodes) || !model.committee.has_quorum(nodes, lacks)
            }),
            Property::<Self>::sometimes(
                "a receipt, and all have recovered",
                |model, State(nodes)| {
                    let has_recovered = |it: &Node| it.status == Status::Recovered;
                    model.has_receipt(nodes) && nodes[..model.losses].iter().all(has_recovered)
                },
            ),
        ]
    }
}

impl Stamping {
    fn has_receipt(&self, nodes: &[Node]) -> bool {
        self.committee.has_quorum(nodes, |it| it.has_stamped)
    }

    fn is_leaver(&self, nodes: &[Node], index: usize) -> bool {
        self.asks_ahead && index == 0 && nodes[0].status == Status::Whole
    }

    fn backs(&self, nodes: &[Node], index: usize) -> bool {
        let node = nodes[index];
        match self.is_leaver(nodes, index) && self.broken != Some(Broken::LeaverBacks) {
            true => node.newcomer_has_stored,
            false => node.has_stored && node.status != Status::Lost,
        }
    }

    fn may_stamp(&self, nodes: &[Node], node: &Node) -> bool {
        let backs = |it: &usize| self.backs(nodes, *it) || node.backed_by >> it & 1 == 1;
        !node.knows_of_a_loss
            || self.broken == Some(Broken::NoHoldingBack)
            || (0..nodes.len()).filter(backs).count() >= self.committee.honest_in_quorum()
    }

    fn answer(&self, nodes: &mut [Node], index: usize, asker: usize) {
        let has_stored = nodes[index].has_stored;
        nodes[index].knows_of_a_loss = true;
        nodes[index].answered |= 1 << asker;
        if self.is_leaver(nodes, asker) {
            nodes[asker].newcomer_has_stored |= has_stored;
            return;
        }
        if self.broken != Some(Broken::NoWait) {
            nodes
                .iter_mut()
                .for_each(|it| it.backed_by &= !(1 << asker));
        }
        nodes[asker].has_stored |= has_stored;
        self.recover(nodes, asker);
    }

    fn recover(&self, nodes: &mut [Node], lost: usize) {
        let bit = 1 << lost;
        if self
            .committee
            .has_quorum(nodes, |it| it.answered & bit != 0)
        {
            nodes.iter_mut().for_each(|it| it.answered &= !bit);
            (nodes[lost].status, nodes[lost].knows_of_a_loss) = (Status::Recovered, true);
        }
    }
}

impl Node {
    fn is_asking(&self) -> bool {
        self.status != Status::Lost && self.has_stored && self.knows_of_a_loss && !self.has_stamped
    }
}
