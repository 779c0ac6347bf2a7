//! How a scenario spells times: lengths, moments in a round, and ranges of periods.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use serde::{Deserialize, Serialize};

/// The longest length of time that a scenario may name: a century, for wrong clocks.
const MAX_SECONDS: f64 = 100.0 * 366.0 * 86_400.0;

/// A length of time, perhaps negative: `250ms`, `-2s`, or in periods, `0.5p`.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub enum Length {
    Seconds(f64),
    Periods(f64),
}

impl Length {
    pub const ZERO: Self = Self::Seconds(0.0);

    pub fn millis(self, period: Duration) -> i64 {
        let seconds = match self {
            Self::Seconds(seconds) => seconds,
            Self::Periods(periods) => periods * period.as_secs_f64(),
        };
        (seconds * 1000.0).round() as i64
    }
}

impl TryFrom<String> for Length {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let (sign, size) = match text.strip_prefix('-') {
            Some(size) => (-1.0, size),
            None => (1.0, text.trim_start_matches('+')),
        };
        let length = match size.strip_suffix('p') {
            Some(periods) => periods
                .parse()
                .ok()
                .map(|periods: f64| Self::Periods(sign * periods)),
            None => humantime::parse_duration(size)
                .ok()
                .map(|size| Self::Seconds(sign * size.as_secs_f64())),
        };
        length
            .filter(|(Self::Seconds(size) | Self::Periods(size))| size.abs() <= MAX_SECONDS)
            .ok_or_else(|| format!("{text:?} is not a length of time such as 250ms, -2s or 0.5p"))
    }
}

/// A step of the round. An authority reaches it just before its first message of that step leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Step {
    Vote,
    Propose,
    Prepare,
    Commit,
    Sign,
    Publish,
}

impl Step {
    /// Whether a fault that waits for this step comes at `reached`. An authority that its peers overtake
    /// skips steps, and must meet its fault all the same. Only a leader proposes, so that isn't skipping.
    pub fn is_due_at(self, reached: Self) -> bool {
        self == reached || self > Self::Propose && self < reached
    }
}

/// What a moment is counted from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Anchor {
    /// The top of the period before.
    Begin,
    Cut,
    Deadline,
    /// When the period's document comes into use.
    Top,
    #[serde(untagged)]
    Step(Step),
}

/// A moment in a period's round: `cut`, `deadline-2s`, `top+0.1p`, `prepare+5ms`.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct Moment {
    pub anchor: Anchor,
    pub offset: Length,
}

impl Moment {
    pub const BEGIN: Self = Self {
        anchor: Anchor::Begin,
        offset: Length::ZERO,
    };
    pub const CUT: Self = Self {
        anchor: Anchor::Cut,
        offset: Length::ZERO,
    };

    pub fn step(self) -> Option<Step> {
        match self.anchor {
            Anchor::Step(step) => Some(step),
            _ => None,
        }
    }
}

impl TryFrom<String> for Moment {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let compact = text.replace(' ', "");
        let (anchor, offset) = compact.split_at(compact.find(['+', '-']).unwrap_or(compact.len()));
        let anchor = toml::Value::from(anchor).try_into().map_err(|_| {
            format!(
                "{text:?} must start with begin, cut, deadline or top, or with a step: \
                 vote, propose, prepare, commit, sign or publish"
            )
        })?;
        let offset = match offset {
            "" => Length::ZERO,
            _ => offset.to_owned().try_into()?,
        };
        Ok(Self { anchor, offset })
    }
}

/// Some of a run's periods, counted from 1: `3`, `"2-5"`, or to the end, `"4-"`.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "toml::Value")]
pub struct Rounds(RangeInclusive<u32>);

impl Rounds {
    pub fn contains(&self, round: u32) -> bool {
        self.0.contains(&round)
    }

    pub fn first(&self) -> u32 {
        *self.0.start()
    }
}

impl TryFrom<toml::Value> for Rounds {
    type Error = anyhow::Error;

    fn try_from(value: toml::Value) -> anyhow::Result<Self> {
        let wrong = || anyhow!("{value} is not a period or a range such as 3, \"2-5\" or \"4-\"");
        let text = match &value {
            toml::Value::String(text) => text.clone(),
            toml::Value::Integer(round) => round.to_string(),
            _ => return Err(wrong()),
        };
        let (first, last) = text.split_once('-').unwrap_or((&text, &text));
        let first: u32 = first.parse().ok().with_context(wrong)?;
        let last = if last.is_empty() {
            u32::MAX
        } else {
            last.parse().ok().with_context(wrong)?
        };
        ensure!(1 <= first && first <= last, wrong());
        Ok(Self(first..=last))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);

    fn moment(text: &str) -> Result<(Anchor, i64), String> {
        Moment::try_from(text.to_owned())
            .map(|moment| (moment.anchor, moment.offset.millis(MINUTE)))
    }

    #[test]
    fn a_moment_is_an_anchor_and_an_offset() {
        assert_eq!(moment("cut"), Ok((Anchor::Cut, 0)));
        assert_eq!(moment("deadline - 2s"), Ok((Anchor::Deadline, -2000)));
        assert_eq!(moment("top+0.5p"), Ok((Anchor::Top, 30_000)));
        assert_eq!(moment("commit+5ms"), Ok((Anchor::Step(Step::Commit), 5)));
    }

    #[test]
    fn a_fault_at_a_skipped_step_comes_at_the_next() {
        assert!(Step::Commit.is_due_at(Step::Commit) && Step::Commit.is_due_at(Step::Sign));
        assert!(!Step::Commit.is_due_at(Step::Prepare) && !Step::Propose.is_due_at(Step::Prepare));
    }

    #[test]
    fn a_wrong_moment_is_named() {
        assert!(moment("noon").unwrap_err().contains("must start with"));
        assert!(moment("cut+soon").unwrap_err().contains("not a length"));
        assert!(moment("cut+NaNp").unwrap_err().contains("not a length"));
    }

    #[test]
    fn a_range_of_periods_may_be_open() {
        let rounds = |text: &str| Rounds::try_from(toml::Value::from(text)).ok();
        assert_eq!(rounds("2-5"), Some(Rounds(2..=5)));
        assert_eq!(rounds("4-"), Some(Rounds(4..=u32::MAX)));
        assert_eq!(rounds("0"), None);
        assert_eq!(rounds("5-2"), None);
    }
}
