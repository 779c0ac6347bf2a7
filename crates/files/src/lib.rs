//! The files of the Lanternway directory: configuration, key folders and atomic writes.

#![warn(missing_docs)]

pub mod checked;
pub mod config;
pub mod founding;
pub mod keyring;
mod takeover;

pub use config::read_network;
pub use takeover::take_over;
