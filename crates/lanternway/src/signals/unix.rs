//! The signals of Linux and macOS.

use std::ffi::c_int;
use std::io::{self, IsTerminal as _};
use std::os::fd::{AsFd as _, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::{Duration, Instant};

use nix::errno::Errno;
use nix::libc;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::signal::SigSet;
// Not Tokio's signals: with that feature anywhere in the workspace, the C library would have it too.
use signal_hook::consts::{SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGXFSZ};
use signal_hook::{flag, low_level::pipe};
use tokio::io::AsyncReadExt;

/// Some supervisors stop a program with SIGQUIT, which by default would write its keys to a core file.
pub(super) const STOPS: [c_int; 3] = [SIGINT, SIGTERM, SIGQUIT];
/// What log rotation and reload scripts send.
pub(super) const HANG_UPS: [c_int; 3] = [SIGHUP, SIGUSR1, SIGUSR2];

/// A terminal's own SIGHUP comes as it closes. One that comes over this much later is somebody else's.
const MAX_HANG_UP_DELAY: Duration = Duration::from_secs(2);

/// An orderly stop waits for at most the authorities' skew and a second. One that takes longer has met a hung disk.
const LONGEST_STOP: Duration = Duration::from_secs(12);

/// A parent that leaves SIGHUP ignored, as `trap '' HUP` does, wants the command to outlive the terminal.
static IS_DETACHED: LazyLock<bool> = LazyLock::new(|| is_ignored(SIGHUP));

/// True until [`stopped`] takes the signals over.
pub(super) static STOPS_AT_ONCE: LazyLock<Arc<AtomicBool>> =
    LazyLock::new(|| Arc::new(true.into()));

/// Replaces the defaults, and what the parent has left. Call it before any thread is started.
pub fn install(runs_until_stopped: bool) -> io::Result<()> {
    LazyLock::force(&IS_DETACHED);
    // Past a limit on a file's size, a write then fails as on a full disk. And where SIGCHLD is
    // ignored, a child's end can't be seen.
    let harmless = [SIGXFSZ, SIGCHLD].into_iter();
    for signal in harmless.chain(HANG_UPS.into_iter().filter(|_| runs_until_stopped)) {
        flag::register(signal, Arc::default())?;
    }
    // A container's first process gets no signal for which it has no handler.
    if runs_until_stopped || std::process::id() == 1 {
        for signal in STOPS {
            let code = if runs_until_stopped { 0 } else { 128 + signal };
            flag::register_conditional_shutdown(signal, code, STOPS_AT_ONCE.clone())?;
        }
    }
    SigSet::all().thread_unblock()?;
    match runs_until_stopped {
        true => end_a_stop_that_hangs(),
        false => Ok(()),
    }
}

/// Catches the signals from now on. The future is ready once one asks for a stop, or the terminal is closed.
pub fn stopped() -> io::Result<impl Future<Output = ()>> {
    let (mut stops, mut hang_ups) = (Caught::new(STOPS)?, Caught::new(HANG_UPS)?);
    STOPS_AT_ONCE.store(false, SeqCst);
    let closed_at = (has_terminal() && !*IS_DETACHED).then(time_closing);
    let is_just_closed = move || {
        let is_recent = |at: &Instant| at.elapsed() <= MAX_HANG_UP_DELAY;
        (closed_at.as_ref()).is_some_and(|it| !has_terminal() && it.get().is_none_or(is_recent))
    };
    let terminal_closed = async move {
        loop {
            hang_ups.next().await;
            if is_just_closed() {
                return;
            }
            tracing::info!("got SIGHUP, SIGUSR1 or SIGUSR2, and goes on");
        }
    };
    Ok(async move {
        tokio::select! {
            () = stops.next() => {}
            () = terminal_closed => {}
        }
    })
}

/// Whatever the other threads wait for, a stop ends the process. Every program's files outlast a kill.
fn end_a_stop_that_hangs() -> io::Result<()> {
    let mut stops = vec![OwnedFd::from(pipe_for(STOPS)?)];
    // Linux may give the signal to a thread that waits for the disk, whose handler then never runs. This shows
    // a signal that is still pending, and nothing reads it.
    #[cfg(target_os = "linux")]
    {
        use nix::sys::signal::Signal;
        use nix::sys::signalfd::{SfdFlags, SignalFd};
        let set = SigSet::from_iter(STOPS.into_iter().flat_map(Signal::try_from));
        stops.push(SignalFd::with_flags(&set, SfdFlags::SFD_CLOEXEC)?.into());
    }
    let watch = move || {
        let polled = stops
            .iter_mut()
            .map(|it| PollFd::new((*it).as_fd(), PollFlags::POLLIN));
        let mut polled = Vec::from_iter(polled);
        let mut outcomes = std::iter::repeat_with(|| poll(&mut polled, PollTimeout::NONE));
        if let Some(Ok(_)) = outcomes.find(|it| *it != Err(Errno::EINTR)) {
            std::thread::sleep(LONGEST_STOP);
            // The log may be on that very disk.
            let warn = || tracing::warn!("stopping without a read or a write that has not ended");
            let _unlogged = std::thread::Builder::new().spawn(warn);
            std::thread::sleep(Duration::from_millis(100));
            signal_hook::low_level::exit(0);
        }
    };
    std::thread::Builder::new().spawn(watch).map(drop)
}

/// Notes when the terminal closes, on a thread that sleeps until then. It stays unset without a thread, or where a
/// terminal can't be polled.
fn time_closing() -> Arc<OnceLock<Instant>> {
    let closed_at = Arc::<OnceLock<_>>::default();
    let noted = closed_at.clone();
    let _ = std::thread::Builder::new().spawn(move || {
        let streams = (io::stdin(), io::stdout(), io::stderr());
        for stream in [streams.0.as_fd(), streams.1.as_fd(), streams.2.as_fd()] {
            // Asked for no event, it tells only of a hang-up.
            let mut polled = [PollFd::new(stream, PollFlags::empty())];
            while stream.is_terminal() && poll(&mut polled, PollTimeout::NONE) == Err(Errno::EINTR)
            {
            }
        }
        if !has_terminal() {
            noted.get_or_init(Instant::now);
        }
    });
    closed_at
}

#[allow(unsafe_code, reason = "no safe call reads a signal's action")]
pub(super) fn is_ignored(signal: c_int) -> bool {
    // SAFETY: an action of zeros is valid, and without a new one the call only writes to it.
    let action = unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        libc::sigaction(signal, std::ptr::null(), &mut action);
        action
    };
    action.sa_sigaction == libc::SIG_IGN
}

/// Under `nohup` or a supervisor it has none.
fn has_terminal() -> bool {
    io::stdin().is_terminal() || io::stdout().is_terminal() || io::stderr().is_terminal()
}

/// Signals that have come. Each of these gets every one.
struct Caught(tokio::net::UnixStream);

impl Caught {
    fn new(signals: impl IntoIterator<Item = c_int>) -> io::Result<Self> {
        let caught = pipe_for(signals)?;
        caught.set_nonblocking(true)?;
        tokio::net::UnixStream::from_std(caught).map(Self)
    }

    async fn next(&mut self) {
        drop(self.0.read_u8().await);
    }
}

/// Gets a byte for each of these signals.
pub(super) fn pipe_for(signals: impl IntoIterator<Item = c_int>) -> io::Result<UnixStream> {
    let (caught, handler) = UnixStream::pair()?;
    for signal in signals {
        pipe::register(signal, handler.try_clone()?)?;
    }
    Ok(caught)
}
