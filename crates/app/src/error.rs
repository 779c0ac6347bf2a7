//! Why a call failed, by what an app would do about it.

use lanternway_client::format::AgeError;
use lanternway_client::{ChoiceError, ErrandError, ProofError, Unusable};

/// The outcome of a call.
pub type Result<T, E = Failure> = std::result::Result<T, E>;

/// Why a call failed. Its text is fit for a user.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[cfg_attr(feature = "uniffi", derive(uniffi::Error), uniffi(flat_error))]
pub enum Failure {
    /// An argument is wrong.
    #[error("{0}")]
    Input(String),
    /// No list may be used now.
    #[error("{0}")]
    NoList(String),
    /// None of the client's guards may be used.
    #[error("{0}")]
    NoGuard(String),
    /// No relay fits a hop, or none can be named as responsible for a key.
    #[error("{0}")]
    NoRelay(String),
    /// A hop has not proved its key. Treat that as a failed connection.
    #[error("{0}")]
    Proof(String),
    /// No server gave the annex.
    #[error("{0}")]
    NoAnnex(String),
    /// The state folder can't be used.
    #[error("{0}")]
    Storage(String),
    /// The library can't work, as when it is refused a thread, or is called after a fork.
    #[error("{0}")]
    Library(String),
}

impl Failure {
    /// The variant's name, for languages that get errors as data.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Input(_) => "input",
            Self::NoList(_) => "no_list",
            Self::NoGuard(_) => "no_guard",
            Self::NoRelay(_) => "no_relay",
            Self::Proof(_) => "proof",
            Self::NoAnnex(_) => "no_annex",
            Self::Storage(_) => "storage",
            Self::Library(_) => "library",
        }
    }

    /// A wrong argument.
    pub fn input(cause: impl ToString) -> Self {
        Self::Input(cause.to_string())
    }

    pub(crate) fn no_list(cause: impl ToString) -> Self {
        Self::NoList(cause.to_string())
    }

    pub(crate) fn storage(cause: impl ToString) -> Self {
        Self::Storage(cause.to_string())
    }
}

impl From<Unusable> for Failure {
    fn from(cause: Unusable) -> Self {
        Self::no_list(cause)
    }
}

impl From<AgeError> for Failure {
    fn from(cause: AgeError) -> Self {
        Self::no_list(cause)
    }
}

impl From<ChoiceError> for Failure {
    fn from(cause: ChoiceError) -> Self {
        match cause {
            ChoiceError::Age(age) => age.into(),
            ChoiceError::NoRelay(_) | ChoiceError::NoRandomValue | ChoiceError::UndrawnValue => {
                Self::NoRelay(cause.to_string())
            }
            ChoiceError::OtherIds | ChoiceError::NoCountries | ChoiceError::NoSystems => {
                Self::input(cause)
            }
            ChoiceError::NoGuard => Self::NoGuard(cause.to_string()),
        }
    }
}

impl From<ProofError> for Failure {
    fn from(cause: ProofError) -> Self {
        match cause {
            ProofError::Age(age) => age.into(),
            _ => Self::Proof(cause.to_string()),
        }
    }
}

impl From<ErrandError> for Failure {
    fn from(cause: ErrandError) -> Self {
        match cause {
            ErrandError::NoGuard => Self::NoGuard(cause.to_string()),
            ErrandError::OtherGuard(_) => Self::Proof(cause.to_string()),
            _ => Self::input(cause),
        }
    }
}
