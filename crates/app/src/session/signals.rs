//! Keeps the library's signals from its host, and the host's from the library.

/// Blocks every signal in this thread, but for those that its own faults raise.
///
/// A write to a closed connection raises SIGPIPE, which by default ends the process, and a C host's
/// handlers aren't ours to change. And a signal to the process goes to any thread that doesn't block it,
/// so a host that blocks one to wait for it would be killed through ours.
pub(crate) fn block_all() {
    #[cfg(unix)]
    // SAFETY: `sigfillset` makes the set valid before it is read, and the old mask isn't asked for.
    unsafe {
        use libc::{SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP};
        let mut set = std::mem::MaybeUninit::uninit();
        libc::sigfillset(set.as_mut_ptr());
        for fault in [SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP] {
            libc::sigdelset(set.as_mut_ptr(), fault);
        }
        libc::pthread_sigmask(libc::SIG_BLOCK, set.as_ptr(), std::ptr::null_mut());
    }
}
