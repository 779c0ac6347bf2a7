//! The real protocol code under a seeded scheduler, judged from outside at every step.
//!
//! A [`Family`] and a seed make a [`Plan`]: who lies and how, every fault, every upload.
//! [`Plan::run`] plays it in virtual time on one thread, so the same plan always does exactly the
//! same. A [`search`] makes plans of its own. `lab/simulator.md` describes the faults and the checks.

mod agents;
mod check;
mod costs;
mod diary;
mod draw;
mod driver;
mod gauges;
mod host;
mod lines;
mod links;
mod operators;
mod plan;
mod process;
mod relays;
mod report;
pub mod search;
mod verdict;
mod world;

pub use costs::Calibration;
pub use diary::{Diary, Told};
pub use draw::Family;
pub use gauges::{GOALS, Readings};
pub use plan::{
    Class, Content, Disk, Fault, Hosts, LinkFault, Plan, Replaces, Restart, Trigger, Upload,
    schedule, time_of,
};
pub use report::{Counter, Counts, Failure, Outcome, Report};
pub use verdict::Check;
