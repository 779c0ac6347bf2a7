//! What uploads need only for what earlier releases stored, and for lists of merge versions before 7.

pub mod drops;
pub mod records;
pub mod words;

impl crate::context::Context {
    /// Whether every origin sends a stamper the relay's signature. All nine have upgraded once the list remembers who left.
    pub fn all_send_signatures(&self) -> bool {
        (self.newest_body()).is_some_and(|it| it.left_since().is_some())
    }
}
