//! The real protocol code under a seeded scheduler, judged from outside at every step.
//!
//! A [`Family`] and a seed make a [`Plan`]: who lies and how, every fault, every upload.
//! [`Plan::run`] plays it in virtual time on one thread, so the same plan always does exactly the
//! same. `docs/simulator.md` describes the faults and the checks.

mod check;
mod draw;
mod driver;
mod host;
mod links;
mod operators;
mod plan;
mod relays;
mod report;
mod verdict;
mod world;

pub use draw::Family;
pub use plan::{
    Class, Disk, Fault, Hosts, LinkFault, Plan, Replaces, Restart, Trigger, Upload, schedule,
    time_of,
};
pub use report::{Counter, Counts, Failure, Report};
pub use verdict::Check;
