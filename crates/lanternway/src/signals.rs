//! What signals do, whatever started the program. See journal/bugs/a-hang-up-ended-servers.md.

use std::ffi::c_int;
use std::io::{self, IsTerminal as _, Read as _};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use nix::sys::signal::SigSet;
// Not Tokio's signals: with that feature anywhere in the workspace, the C library would have it too.
use signal_hook::consts::{SIGCHLD, SIGHUP, SIGINT, SIGQUIT, SIGTERM, SIGUSR1, SIGUSR2, SIGXFSZ};
use signal_hook::{flag, low_level::pipe};
use tokio::io::AsyncReadExt;
use tokio::runtime::Builder;
use tokio_util::sync::CancellationToken;

/// Some supervisors stop a program with SIGQUIT, which by default would write its keys to a core file.
const STOPS: [c_int; 3] = [SIGINT, SIGTERM, SIGQUIT];
/// What log rotation and reload scripts send.
const HANG_UPS: [c_int; 3] = [SIGHUP, SIGUSR1, SIGUSR2];

/// A terminal's own SIGHUP comes as it closes. One that comes over this much later is somebody else's.
const TERMINAL_INTERVAL: Duration = Duration::from_secs(1);

/// A parent that leaves SIGHUP ignored, as `trap '' HUP` does, wants the command to outlive the terminal.
static IS_DETACHED: LazyLock<bool> = LazyLock::new(|| is_ignored(SIGHUP));

/// True until [`stopped`] takes the signals over.
static STOPS_AT_ONCE: LazyLock<Arc<AtomicBool>> = LazyLock::new(|| Arc::new(true.into()));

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
    Ok(SigSet::all().thread_unblock()?)
}

/// Runs `work` until it ends, or until a signal stops it, which is a success.
pub async fn until_stopped(work: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::select! {
        () = stopped()? => Ok(()),
        result = work => result,
    }
}

/// Catches the signals from now on. The future is ready once one asks for a stop, or the terminal is closed.
pub fn stopped() -> io::Result<impl Future<Output = ()>> {
    let (mut stops, mut hang_ups) = (Caught::new(STOPS)?, Caught::new(HANG_UPS)?);
    STOPS_AT_ONCE.store(false, SeqCst);
    let mut had_terminal = [has_terminal(); 2];
    let terminal_closed = async move {
        loop {
            let hang_up = tokio::time::timeout(TERMINAL_INTERVAL, hang_ups.next());
            match hang_up.await {
                Err(_) => had_terminal = [had_terminal[1], has_terminal()],
                Ok(()) if had_terminal[0] && !has_terminal() && !*IS_DETACHED => return,
                Ok(()) => tracing::info!("got SIGHUP, SIGUSR1 or SIGUSR2, and goes on"),
            }
        }
    };
    Ok(async move {
        tokio::select! {
            () = stops.next() => {}
            () = terminal_closed => {}
        }
    })
}

/// Runs `work`, which ends by itself. A signal that would end the program stops that, and first lets `last` finish.
pub async fn deferring<T>(
    work: impl Future<Output = anyhow::Result<T>>,
    last: impl Future<Output = ()> + Send + 'static,
) -> anyhow::Result<T> {
    let endings = STOPS.into_iter().chain(HANG_UPS);
    let endings = Vec::from_iter(endings.filter(|it| !is_ignored(*it)));
    // The flags come first, so one is set before the pipe wakes us.
    let came = Arc::new(AtomicUsize::default());
    for signal in &endings {
        flag::register_usize(*signal, came.clone(), *signal as usize)?;
    }
    let (mut caught, stop) = (pipe_for(endings)?, CancellationToken::new());
    let (timer, stopping) = (
        Builder::new_current_thread().enable_time().build()?,
        stop.clone(),
    );
    // A thread of its own, since `work` may block ours on a disk or on its output.
    std::thread::Builder::new().spawn(move || {
        // It is closed only if every one of them is ignored.
        let Ok(()) = caught.read_exact(&mut [0]) else {
            return;
        };
        stopping.cancel();
        timer.block_on(last);
        let signal = came.load(SeqCst) as c_int;
        // A container's first process can't die of its own signal.
        if std::process::id() != 1 {
            let _unknown = signal_hook::low_level::emulate_default_handler(signal);
        }
        signal_hook::low_level::exit(128 + signal)
    })?;
    STOPS_AT_ONCE.store(false, SeqCst);
    match stop.run_until_cancelled(work).await {
        Some(result) => result,
        None => std::future::pending().await,
    }
}

fn is_ignored(signal: c_int) -> bool {
    // Asking `sigaction` would take unsafe code.
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let mask = status.lines().find_map(|it| it.strip_prefix("SigIgn:"));
    let mask = mask.and_then(|it| u128::from_str_radix(it.trim(), 16).ok());
    mask.is_some_and(|it| it >> (signal - 1) & 1 == 1)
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
fn pipe_for(signals: impl IntoIterator<Item = c_int>) -> io::Result<UnixStream> {
    let (caught, handler) = UnixStream::pair()?;
    for signal in signals {
        pipe::register(signal, handler.try_clone()?)?;
    }
    Ok(caught)
}
