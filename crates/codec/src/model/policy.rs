//! Spelling out an exit policy, which is a verb and then *steps*: each a separator and a port.
//!
//! Lists and maps have a model each. That of maps is the better, but readers of release 0.4 know only the other.

use std::fmt::Write as _;

use lanternway_format::{ExitPolicy, Form};

use crate::{
    DecodeError,
    adaptive::{Bit, Nibble, Number},
    coder::Coder,
};

/// Steps ascend in a policy.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Step {
    port: u16,
    /// Whether the port ends a range.
    is_dash: bool,
}

pub(crate) struct Model {
    accepts: Bit,
    steps: Steps,
}

enum Steps {
    OfList(Box<Successors>),
    OfMap(Box<KnownSteps>),
}

impl Model {
    pub(crate) fn new(form: Form) -> Self {
        Self {
            accepts: Bit::NEW,
            steps: match form {
                Form::List => Steps::OfList(Successors::new().into()),
                Form::Map => Steps::OfMap(KnownSteps::new().into()),
            },
        }
    }

    pub(crate) fn code(
        &mut self,
        coder: &mut impl Coder,
        policy: &ExitPolicy,
    ) -> Result<ExitPolicy, DecodeError> {
        let (verb, ports) = policy.as_str().split_once(':').unwrap_or_default();
        let ranges = ports.split(',');
        let wanted = ranges.flat_map(|range| range.split('-').zip([false, true]));
        let wanted = Vec::from_iter(wanted.map(|(port, is_dash)| Step {
            port: port.parse().unwrap_or(0),
            is_dash,
        }));
        let accepts = self.accepts.code(coder, verb == "accept");
        let steps = match &mut self.steps {
            Steps::OfList(model) => model.code(coder, &wanted),
            Steps::OfMap(model) => model.code(coder, accepts, &wanted)?,
        };
        let mut text = String::from(if accepts { "accept" } else { "reject" });
        for (index, Step { port, is_dash }) in steps.into_iter().enumerate() {
            let separator = match (index, is_dash) {
                (0, _) => ':',
                (_, true) => '-',
                (_, false) => ',',
            };
            write!(text, "{separator}{port}").expect("writing to memory");
        }
        Ok(text.parse()?)
    }
}

/// So many steps are too long for any policy.
const TOO_MANY_STEPS: usize = ExitPolicy::MAX_BYTES / 2;

/// Most policies are edits of a few well-known lists, so a port predicts the next step.
struct Successors {
    /// By the previous port: what followed it last time, if anything did.
    successors: Vec<Option<Step>>,
    as_before: [Bit; 2],
    separator: Nibble,
    gap: [Number; 2],
}

impl Successors {
    const SLOTS: usize = 2039;

    fn new() -> Self {
        Self {
            successors: vec![None; Self::SLOTS],
            as_before: [Bit::NEW; 2],
            separator: Nibble::NEW,
            gap: [Number::NEW; 2],
        }
    }

    fn code(&mut self, coder: &mut impl Coder, wanted: &[Step]) -> Vec<Step> {
        let (mut steps, mut port, mut was_as_before) = (Vec::new(), 0u16, false);
        while steps.len() < TOO_MANY_STEPS {
            let wanted = wanted.get(steps.len()).copied();
            let next = &mut self.successors[usize::from(port) % Self::SLOTS];
            was_as_before = self.as_before[usize::from(was_as_before)].code(coder, wanted == *next);
            if !was_as_before {
                let separator = wanted.map_or(0, |step| 1 + usize::from(step.is_dash));
                let separator = self.separator.code(coder, separator);
                *next = (separator > 0).then(|| {
                    let (is_dash, wanted) = (separator == 2, wanted.unwrap_or_default());
                    let port = code_after(coder, &mut self.gap[usize::from(is_dash)], port, wanted);
                    Step { port, is_dash }
                });
            }
            let Some(step) = *next else { break };
            port = step.port;
            steps.push(step);
        }
        steps
    }
}

/// Policies choose among much the same services. So this says which of the steps seen before a policy has, and
/// spells out only the others.
struct KnownSteps {
    /// Ascending.
    known: Vec<Known>,
    /// By the verb, by how often the step has been taken in its situation, and by how many of the last were.
    taken: [[[Bit; 9]; 9]; 2],
    has_more: [Bit; 2],
    is_dash: [Bit; 2],
    gap: [Number; 2],
}

struct Known {
    step: Step,
    /// By whether the known step before it was taken: how often this one wasn't, and was.
    counts: [[u32; 2]; 2],
}

impl KnownSteps {
    const MAX_KNOWN: usize = 256;

    fn new() -> Self {
        Self {
            known: Vec::new(),
            taken: [[[Bit::NEW; 9]; 9]; 2],
            has_more: [Bit::NEW; 2],
            is_dash: [Bit::NEW; 2],
            gap: [Number::NEW; 2],
        }
    }

    fn code(
        &mut self,
        coder: &mut impl Coder,
        accepts: bool,
        wanted: &[Step],
    ) -> Result<Vec<Step>, DecodeError> {
        // A short policy takes as long to read as there are known steps.
        coder.spend(self.known.len())?;
        let (mut steps, mut unknown) = (Vec::new(), Vec::new());
        let (mut wanted, mut last) = (wanted.iter().copied().peekable(), 0u16);
        for Known { step, counts } in &mut self.known {
            unknown.extend(std::iter::from_fn(|| wanted.next_if(|it| it < step)));
            let counts = &mut counts[usize::from(last & 1)];
            let often = match *counts {
                [passed, 0] => usize::from(passed < 4),
                [passed, taken] => 2 + (7 * taken / (passed + taken + 1)) as usize,
            };
            let lately = last.count_ones().div_ceil(2) as usize;
            let model = &mut self.taken[usize::from(accepts)][often][lately];
            let is_taken = model.code(coder, wanted.next_if_eq(step).is_some());
            counts[usize::from(is_taken)] += 1;
            if is_taken || often > 1 {
                last = last << 1 | u16::from(is_taken);
            }
            steps.extend(is_taken.then_some(*step));
        }
        unknown.extend(wanted);
        let unknown = self.code_unknown(coder, &unknown);
        self.learn(&unknown);
        steps.extend(unknown);
        steps.sort();
        Ok(steps)
    }

    fn code_unknown(&mut self, coder: &mut impl Coder, wanted: &[Step]) -> Vec<Step> {
        let mut steps = Vec::<Step>::new();
        while steps.len() < TOO_MANY_STEPS
            && self.has_more[usize::from(steps.len() > 2)].code(coder, steps.len() < wanted.len())
        {
            let [before, wanted] =
                [steps.last(), wanted.get(steps.len())].map(|it| it.copied().unwrap_or_default());
            let is_dash = self.is_dash[usize::from(before.is_dash)].code(coder, wanted.is_dash);
            let port = code_after(
                coder,
                &mut self.gap[usize::from(is_dash)],
                before.port,
                wanted,
            );
            steps.push(Step { port, is_dash });
        }
        steps
    }

    /// Adds these steps, and then forgets those that have been taken least often.
    fn learn(&mut self, steps: &[Step]) {
        let counts = Default::default();
        (self.known).extend(steps.iter().map(|&step| Known { step, counts }));
        if self.known.len() > Self::MAX_KNOWN {
            self.known.sort_by_key(
                |Known {
                     counts: [a, b],
                     step,
                 }| ((a[0] + b[0]) / (1 + a[1] + b[1]), *step),
            );
            self.known.truncate(Self::MAX_KNOWN * 7 / 8);
        }
        self.known.sort_by_key(|known| known.step);
    }
}

/// Codes a step's port by its distance from an earlier one.
fn code_after(coder: &mut impl Coder, gap: &mut Number, earlier: u16, wanted: Step) -> u16 {
    earlier.wrapping_add(gap.code(coder, wanted.port.wrapping_sub(earlier).into()) as u16)
}
