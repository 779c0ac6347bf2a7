//! All that uploads need only so that authorities of release 0.5.1 can upgrade one at a time.

pub mod drops;
pub mod order;
pub mod seconding;
pub mod words;

impl crate::context::Context {
    /// Whether every origin sends a stamper the relay's signature. All nine have upgraded once the list remembers who left.
    pub fn all_send_signatures(&self) -> bool {
        (self.newest_body()).is_some_and(|it| it.left_since().is_some())
    }
}
