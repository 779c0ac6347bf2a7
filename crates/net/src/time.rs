//! The monotonic clock and the timers of all code that a client runs.
//!
//! They are Tokio's, whose clock a simulation can pause. In WebAssembly they are JavaScript's.

#[cfg(any(target_os = "android", target_os = "linux"))]
#[allow(
    unsafe_code,
    reason = "the standard library has no timer on the time of day"
)]
mod jump;

#[cfg(any(target_os = "android", target_os = "linux"))]
pub use jump::clock_jump;
pub use system::*;

/// Whether [`clock_jump`] can be ready on this system.
pub const TELLS_OF_JUMPS: bool = cfg!(any(target_os = "android", target_os = "linux"));

/// Never ready, since only Linux and Android are asked when their clocks jump.
#[cfg(not(any(target_os = "android", target_os = "linux")))]
pub fn clock_jump() -> impl Future<Output = ()> {
    std::future::pending()
}

#[cfg(not(target_family = "wasm"))]
mod system {
    pub use std::time::Instant as Reading;

    pub use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};
}

#[cfg(target_family = "wasm")]
mod system {
    pub use wasmtimer::std::{Instant, Instant as Reading};
    pub use wasmtimer::tokio::{sleep, sleep_until, timeout, timeout_at};
}

/// The present instant, for code that knows of no runtime.
pub fn reading() -> Reading {
    let now = Instant::now();
    #[cfg(not(target_family = "wasm"))]
    let now = now.into_std();
    now
}

/// The instant at which a [`reading`] was taken.
pub fn instant_of(reading: Reading) -> Instant {
    #[cfg(not(target_family = "wasm"))]
    let reading = Instant::from_std(reading);
    reading
}
