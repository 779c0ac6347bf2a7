//! Keeps the library's signals from its host, and the host's from the library.

use std::io;
use std::thread::{Builder, JoinHandle};

/// Starts a thread that blocks every signal from its first instant, but for those that its own faults raise.
/// The threads that it starts inherit that.
///
/// A write to a closed connection raises SIGPIPE, which by default ends the process, and a C host's
/// handlers aren't ours to change. And a signal to the process goes to any thread that doesn't block it,
/// so a host that blocks one to wait for it would be killed through ours.
pub(crate) fn spawn_deaf(work: impl FnOnce() + Send + 'static) -> io::Result<JoinHandle<()>> {
    let own = Mask::current();
    Mask::all().apply();
    let thread = Builder::new().name("lanternway".into()).spawn(work);
    own.apply();
    thread
}

/// The signals that a thread blocks.
#[derive(Clone, Copy)]
pub(crate) struct Mask(#[cfg(unix)] libc::sigset_t);

#[cfg(unix)]
impl Mask {
    pub fn current() -> Self {
        // SAFETY: a set of zeros is valid, and without a new mask the call only writes to it.
        unsafe {
            let mut set = std::mem::zeroed();
            libc::pthread_sigmask(libc::SIG_BLOCK, std::ptr::null(), &mut set);
            Self(set)
        }
    }

    fn all() -> Self {
        use libc::{SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP};
        // SAFETY: a set of zeros is valid, and the calls only write to it.
        unsafe {
            let mut set = std::mem::zeroed();
            libc::sigfillset(&mut set);
            for fault in [SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP] {
                libc::sigdelset(&mut set, fault);
            }
            Self(set)
        }
    }

    pub fn apply(&self) {
        // SAFETY: the set is valid, and the old mask isn't asked for.
        unsafe { libc::pthread_sigmask(libc::SIG_SETMASK, &self.0, std::ptr::null_mut()) };
    }
}

/// Other systems have no such signals.
#[cfg(not(unix))]
impl Mask {
    pub fn current() -> Self {
        Self()
    }

    fn all() -> Self {
        Self()
    }

    pub fn apply(&self) {}
}
