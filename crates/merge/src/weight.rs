//! Weights have three significant digits, which makes them a short ladder of steps.

const MAX_WEIGHT: u32 = 999_000_000;

/// Rounds a weight down to three significant digits, and to at most 999,000,000.
pub fn round_weight(weight: u32) -> u32 {
    from_step(to_step(weight)).expect("a weight's step is on the ladder")
}

pub(crate) fn to_step(weight: u32) -> i32 {
    let weight = weight.min(MAX_WEIGHT);
    let zeros = weight.checked_ilog10().unwrap_or(0).saturating_sub(2);
    (900 * zeros + weight / 10_u32.pow(zeros)) as i32
}

pub(crate) fn from_step(step: i32) -> Option<u32> {
    let step = u32::try_from(step)
        .ok()
        .filter(|_| step <= to_step(MAX_WEIGHT))?;
    let zeros = step.saturating_sub(100) / 900;
    Some((step - 900 * zeros) * 10_u32.pow(zeros))
}
