//! Keeping a VPN's own sockets out of its tunnel.

use std::io;
use std::sync::{Arc, PoisonError, RwLock};

use socket2::SockRef;

/// It is given a socket's descriptor, or its handle on Windows, and returns whether the socket may be used.
pub type Protector = Arc<dyn Fn(u64) -> bool + Send + Sync>;

static PROTECTOR: RwLock<Option<Protector>> = RwLock::new(None);

/// Shows each new socket to `protector` before it connects, as Android's `VpnService.protect` needs.
///
/// Like a VPN's routes, that holds for all clients in the process. It must not block. The system's name look-ups have
/// sockets of their own.
pub fn protect_sockets(protector: Option<Protector>) {
    // Its drop may be the program's code, so that comes after the lock's.
    let _earlier = std::mem::replace(
        &mut *PROTECTOR.write().unwrap_or_else(PoisonError::into_inner),
        protector,
    );
}

/// A refusal says nothing about the server.
pub(crate) fn protect(socket: SockRef<'_>) -> io::Result<()> {
    #[cfg(unix)]
    let number = std::os::fd::AsRawFd::as_raw_fd(&*socket) as u64;
    #[cfg(windows)]
    let number = std::os::windows::io::AsRawSocket::as_raw_socket(&*socket) as u64;
    let protector = PROTECTOR
        .read()
        .unwrap_or_else(PoisonError::into_inner)
        .clone();
    match protector.is_none_or(|protector| protector(number)) {
        true => Ok(()),
        false => Err(io::Error::new(
            io::ErrorKind::NotConnected,
            "the app could not protect a socket",
        )),
    }
}
