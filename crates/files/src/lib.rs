//! The files of the Lanternway directory: configuration, key folders and atomic writes.

#![warn(missing_docs)]

#[cfg(target_os = "linux")]
mod acl;
pub mod checked;
pub mod config;
mod draft;
#[cfg(not(target_family = "wasm"))]
mod folder;
#[cfg(unix)]
mod folder_lock;
#[cfg(feature = "operator")]
pub mod founding;
pub mod fs;
mod housekeeping;
#[cfg(feature = "operator")]
pub mod keyring;
#[cfg(all(unix, feature = "operator"))]
mod lease;
#[cfg_attr(target_family = "wasm", expect(clippy::disallowed_methods))]
mod lock;
#[cfg(feature = "operator")]
pub mod merge_order;
#[cfg(feature = "operator")]
pub mod order;
#[cfg(feature = "operator")]
pub mod pledges;
#[cfg(unix)]
mod privacy;
#[cfg(feature = "operator")]
mod secrets;
#[cfg_attr(target_family = "wasm", expect(clippy::disallowed_methods))]
mod takeover;

pub use config::read_network;
pub use draft::Draft;
#[cfg(unix)]
pub use folder::check_dir;
#[cfg(not(target_family = "wasm"))]
pub use folder::{AUTHORITY_RECORDS, check_not_an_authoritys, create_dir, create_private_dir};
#[cfg(unix)]
pub use folder_lock::FolderLock;
pub use housekeeping::clear_away;
#[cfg(all(unix, feature = "operator"))]
pub use lease::Lease;
pub use lock::Lock;
#[cfg(unix)]
pub use privacy::make_private;
pub use takeover::take_over;
