//! All that uploads need only so that authorities of release 0.5.1 can upgrade one at a time.

pub mod order;
