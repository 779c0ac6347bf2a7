//! The three answers of every audit and piece of advice.

/// Passes only if all that the answer vouches for was seen.
pub type Check<T = ()> = Result<T, NoPass>;

/// Why a check didn't pass.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NoPass {
    /// What was seen shows that the answer is no.
    #[error("{0}")]
    Failed(String),
    /// Something that the answer rests on couldn't be seen. This blames nobody.
    #[error("{0}")]
    NotChecked(String),
}

impl NoPass {
    /// A finding, with all its causes.
    pub fn failed(cause: impl std::fmt::Display) -> Self {
        Self::Failed(format!("{cause:#}"))
    }

    /// What couldn't be seen, with all its causes.
    pub fn not_checked(cause: impl std::fmt::Display) -> Self {
        Self::NotChecked(format!("{cause:#}"))
    }

    /// What programs are told of a check, given why it didn't pass, if it didn't.
    pub fn word(no_pass: Option<&Self>) -> &'static str {
        match no_pass {
            None => "passed",
            Some(Self::Failed(_)) => "failed",
            Some(Self::NotChecked(_)) => "not-checked",
        }
    }
}
