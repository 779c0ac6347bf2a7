//! Thousands of simulated relays in one process.
//!
//! A [`Population`] is the model, free of I/O: who the relays are, and how they change from one
//! period to the next. A [`Scanner`] is one authority's noisy view of it. A [`Responder`]
//! and an [`Uploader`] put relays on a real network, and a [`Swarm`] runs all of these together.

#![warn(missing_docs)]

mod operator;
mod population;
mod responder;
mod scanner;
mod swarm;
mod uploader;

pub use operator::Addressing;
pub use population::{Churn, Population, Relay};
pub use responder::Responder;
pub use scanner::Scanner;
pub use swarm::{Progress, Swarm, SwarmError};
pub use uploader::Uploader;
