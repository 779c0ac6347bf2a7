//! What the authorities told their drivers, from which their monitoring can be played again.

use std::time::Duration;

use lanternway_format::Document;
use lanternway_protocol::Event;

/// Each thing that a host told, with when and which host, in order.
pub type Diary = Vec<(Duration, usize, Told)>;

/// What monitoring goes by.
pub enum Told {
    /// An event.
    Event(Event),
    /// A document that it began to serve.
    Document(Document),
}
