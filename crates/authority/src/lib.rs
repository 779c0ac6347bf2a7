//! A directory authority: [`lanternway_protocol`] with a disk, a clock and sockets.
//!
//! | Thread | Does |
//! |---|---|
//! | `protocol` | Feeds the state machine, sharing its time fairly between peers and uploads |
//! | `disk` | Stores in groups, then lets out messages, receipts and documents |
//! | `links` | TLS to and from the other authorities |
//! | `prober` | Probes relays, and fetches documents from other nodes' public ports |
//! | `files` | Takes up changes to the configuration, keys and bandwidth file |
//! | `evidence` | Stores the votes behind each document |
//! | `log` | Keeps the log of all final documents, and recovers it from peers |
//! | `monitor` | Makes the health page, status and metrics |
//! | the caller's runtime | The public port, and nothing that a round waits for |

#![warn(missing_docs)]

mod check;
mod committer;
mod config;
mod driver;
mod error;
mod files;
mod inbox;
mod link;
mod opening;
mod peers;
mod public;
mod replies;
mod start;
mod state;
mod store;
mod testimony;
mod threads;
mod transparency;
mod uploads;

pub use check::check;
pub use config::Config;
pub use error::Error;
pub use lanternway_judge::{Pattern, Patterns};
pub use start::{Context, honest, run};
pub use transparency::LogFolder;
