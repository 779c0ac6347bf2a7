//! How a check fails.

use lanternway_world::Breach;

pub(crate) type Verdict<T = ()> = Result<T, Breach>;

/// Fails the check, with the formatted detail, unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $check:ident, $($detail:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err(($crate::Check::$check, format!($($detail)+)));
        }
    };
}
pub(crate) use ensure;
