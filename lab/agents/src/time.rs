//! The worst time that liars and the path can give an agent.

use std::time::Duration;

use lanternway_format::{AuthoritiesTime, Period, Times, Timestamp, ToldTime, Trust, revision};

/// No question reaches an authority sooner. That covers the rounding of its clocks to milliseconds.
const LEAST_TRIP: Duration = Duration::from_millis(2);

/// Which way an adversary wants a told time to err.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bias {
    /// So that an earlier command outranks this one.
    Early,
    /// So that this one outranks a later command.
    Late,
}

/// What an agent makes of the `honest` answers and those of so many liars, if it is shown only the fewest that it
/// will take. A lying origin chooses them for a relay that reaches no other authority.
pub fn worst_time(
    trust: &Trust,
    honest: &[Timestamp],
    liars: usize,
    bias: Bias,
) -> Option<AuthoritiesTime> {
    let mut answers = honest.to_vec();
    answers.sort_unstable();
    let error = Duration::from_secs(1 << 28);
    let lie = match bias {
        Bias::Early => *answers.first()? - error,
        Bias::Late => {
            answers.reverse();
            *answers.first()? + error
        }
    };
    let (lead, mut times) = (
        revision::lead(trust.network()),
        Times::new(trust.committee()),
    );
    let trip = if bias == Bias::Early {
        LEAST_TRIP
    } else {
        Duration::ZERO
    };
    let answers = std::iter::repeat_n(lie, liars).chain(answers.iter().map(|it| *it + trip));
    (trust.committee().seats().zip(answers)).find_map(|(seat, time)| {
        let (lead_s, in_use) = (lead.as_secs() as u32, Period(0));
        let told = ToldTime {
            time,
            lead_s,
            in_use,
        };
        times.add(seat, told);
        times.median()
    })
}
