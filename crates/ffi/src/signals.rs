//! Keeps the library's signals from its host.

/// Makes this thread's writes to a closed connection fail with an error, and do nothing else.
///
/// Such a write raises SIGPIPE in the thread that made it, which by default ends the process. Rust
/// programs ignore that signal from their start, but a C host may not, and its handlers aren't ours to change.
pub(crate) fn block_broken_pipe() {
    #[cfg(unix)]
    // SAFETY: `sigemptyset` makes the set valid before it is read, and the old mask isn't asked for.
    unsafe {
        let mut set = std::mem::MaybeUninit::uninit();
        libc::sigemptyset(set.as_mut_ptr());
        libc::sigaddset(set.as_mut_ptr(), libc::SIGPIPE);
        libc::pthread_sigmask(libc::SIG_BLOCK, set.as_ptr(), std::ptr::null_mut());
    }
}
