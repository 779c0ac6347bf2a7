//! Thousands of simulated relays in one process.
//!
//! A [`Population`] is the model, free of I/O: who the relays are, and how they change from one
//! period to the next. A [`Scanner`] is one authority's noisy view of it. A [`Responder`]
//! and an [`Uploader`] put relays on a real network, and a [`Swarm`] runs all of these together.

mod operator;
mod population;
mod responder;
mod runner;
mod scanner;
mod uploader;

pub use operator::Addressing;
pub use population::{Churn, Population, Relay};
pub use responder::Responder;
pub use runner::{Progress, Swarm, SwarmError};
pub use scanner::Scanner;
pub use uploader::Uploader;
