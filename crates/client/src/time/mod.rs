//! What time it is, when the machine's clock, the servers' and the signers' may each be wrong.
//!
//! A signed list shows that a time has come, unless fast clocks signed it. If it has, the list must be
//! held, or a cache could pass off an old one as current. If not, it must not be, as it would shut out
//! every true list until its date, and the time that it proves would run on after that.
//!
//! So evidence has three ranks. Any server's word may raise a doubt, the witnesses' can end one, and only
//! the authorities' sets the client back, or on beyond its newest list. [`Judge`] weighs it all, with no clock and no I/O. [`doubts`](crate::doubts)
//! does the asking, and acts on its verdicts.

mod clock;
mod diagnosis;
mod judge;
mod settlement;

pub(crate) use clock::{Clock, Moment};
pub use diagnosis::WrongClock;
pub(crate) use judge::{DATE_TOLERANCE, Judge, Word};
pub(crate) use settlement::{Doubts, Settlement};
