//! Runs the router's command for one measurement.

use std::convert::Infallible;
use std::ffi::OsString;
use std::io;
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt as _;
use std::process::{Command, Stdio};
use std::time::Duration;

use lanternway_format::{Document, Period, PublicKey};
use rustix::process::{
    Pid, Signal, WaitId, WaitIdOptions, WaitIdStatus, kill_process, kill_process_group, waitid,
};
use tokio::io::AsyncReadExt as _;
use tokio::net::unix::pipe::Receiver;
use tokio::time::{sleep, timeout};

/// What a hook gets beyond the measurement itself, to build its circuit and let it gather speed.
const SETUP: Duration = Duration::from_secs(30);
/// What a hook leaves running has at least this long to pass its output on.
const LINGER: Duration = Duration::from_millis(500);
const LAST_MOMENT: Duration = Duration::from_millis(50);
/// How much is kept of each of a hook's two outputs.
const MAX_OUTPUT_BYTES: u64 = 1024;
/// 100 Gbit/s. No circuit is faster, so a hook that says so has miscounted.
const MAX_KB_S: u32 = 12_500_000;

/// What a hook is told of a relay. It needs no list of its own.
#[derive(Clone, Debug)]
pub struct Relay {
    /// The key that names it.
    pub identity: PublicKey,
    /// The key that it must authenticate with.
    pub onion_key: PublicKey,
    /// IPv4 first.
    pub addresses: Vec<SocketAddr>,
    /// That of the list which says so.
    pub period: Period,
}

impl Relay {
    /// Those that clients may use.
    pub fn all_in(list: &Document) -> Vec<Self> {
        let usable = list.body().relays().filter(|entry| entry.is_usable());
        Vec::from_iter(usable.map(|entry| {
            Self {
                identity: entry.profile.identity,
                onion_key: entry.profile.onion_key,
                addresses: (entry.profile.addresses())
                    .take(1 + usize::from(entry.second_confirmed))
                    .collect(),
                period: list.period(),
            }
        }))
    }
}

/// A command that downloads through a relay, and prints `bytes=` and how many came.
#[derive(Clone, Debug)]
pub struct Hook {
    /// It is run without a shell.
    pub program: OsString,
    /// The same for every relay, which is named in the environment.
    pub arguments: Vec<OsString>,
}

impl Hook {
    /// The relay's rate in kB/s, over `length`.
    ///
    /// The hook reports no time. Otherwise a relay could send one burst, close the circuit, and seem fast.
    pub async fn measure(&self, relay: &Relay, length: Duration) -> Result<u32, HookError> {
        let (mut answer, mut remarks) = (Vec::new(), Vec::new());
        let run = async {
            let mut hook = self.command(relay, length).spawn()?;
            let group = Group(Pid::from_child(&hook));
            let mut out = pipe(hook.stdout.take())?.take(MAX_OUTPUT_BYTES);
            let mut errors = pipe(hook.stderr.take())?.take(MAX_OUTPUT_BYTES);
            let listen = async {
                errors.read_to_end(&mut remarks).await?;
                tokio::io::copy(errors.get_mut(), &mut tokio::io::sink()).await
            };
            // Closing the pipe ends a hook that prints without end.
            let read = async { out.read_to_end(&mut answer).await.map(|_| drop(out)) };
            tokio::select! {
                outputs = async { tokio::try_join!(read, listen) } => outputs?,
                never = group.end_with_hook() => match never {},
            };
            // Its pipes close a moment before it has a status.
            if answer.is_empty() && group.status().is_none() {
                sleep(LAST_MOMENT).await;
            }
            Ok(group.status().and_then(|it| it.terminating_signal()))
        };
        let outcome = timeout(length + SETUP, run).await;
        let [answer, remarks] =
            [answer, remarks].map(|bytes| String::from_utf8_lossy(&bytes).trim().to_owned());
        match outcome {
            Err(_) => Err(HookError::Hung { remarks }),
            Ok(Err(cause)) => Err(HookError::Run {
                program: self.program.clone(),
                cause,
            }),
            Ok(Ok(signal)) => match rate(&answer, length) {
                Some(0) => Err(HookError::Nothing { remarks }),
                Some(rate) => Ok(rate),
                None => Err(HookError::NoAnswer {
                    answer,
                    remarks,
                    signal,
                }),
            },
        }
    }

    fn command(&self, relay: &Relay, length: Duration) -> Command {
        let addresses = Vec::from_iter(relay.addresses.iter().map(ToString::to_string));
        let mut command = Command::new(&self.program);
        command
            .args(&self.arguments)
            .env("LANTERNWAY_RELAY", relay.identity.id().to_string())
            .env("LANTERNWAY_ADDRESSES", addresses.join(" "))
            .env("LANTERNWAY_ONION_KEY", relay.onion_key.to_string())
            .env("LANTERNWAY_PERIOD", relay.period.to_string())
            .env("LANTERNWAY_SECONDS", length.as_secs().to_string())
            .process_group(0)
            .stdin(Stdio::null())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        command
    }
}

fn pipe(end: Option<impl Into<OwnedFd>>) -> io::Result<Receiver> {
    Receiver::from_owned_fd(end.expect("the command has pipes").into())
}

fn rate(answer: &str, length: Duration) -> Option<u32> {
    let bytes: u128 = answer.strip_prefix("bytes=")?.trim_start().parse().ok()?;
    let rate = u32::try_from(bytes.checked_div(length.as_millis())?).ok()?;
    (rate <= MAX_KB_S).then_some(rate)
}

/// A hook and all that it has started, which end when this is dropped.
///
/// Not Tokio's processes: they need its signals, which the C library would then have too.
struct Group(Pid);

impl Group {
    /// A child that outlived the hook would hold its pipes open, and so make it seem to hang.
    async fn end_with_hook(&self) -> Infallible {
        loop {
            let has_exited = self.status().is_some();
            sleep(LINGER).await;
            if has_exited {
                self.kill();
            }
        }
    }

    fn status(&self) -> Option<WaitIdStatus> {
        let peek = WaitIdOptions::EXITED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
        waitid(WaitId::Pid(self.0), peek).ok().flatten()
    }

    /// Until the hook is waited for, its id can't be another group's.
    fn kill(&self) {
        let _ = kill_process_group(self.0, Signal::KILL);
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        self.kill();
        // It may have left its group.
        let hook = self.0;
        let _ = kill_process(hook, Signal::KILL);
        // One that hangs in the kernel outlasts the signal, and mustn't hold up the others.
        let reap = move || waitid(WaitId::Pid(hook), WaitIdOptions::EXITED).is_ok();
        let _ = std::thread::Builder::new().spawn(reap);
    }
}

/// Why a hook gave no rate. `remarks` is the start of its standard error.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message names its fields")]
pub enum HookError {
    #[error("the hook {program:?} can't be run: {cause}")]
    Run { program: OsString, cause: io::Error },
    #[error("the hook was killed {SETUP:?} after its time, and had said {remarks:?}")]
    Hung { remarks: String },
    #[error(
        "the hook printed {answer:?}, not `bytes=` and a likely number, and said {remarks:?}{}",
        signal.map(|it| format!("; it died of signal {it}")).unwrap_or_default()
    )]
    NoAnswer {
        answer: String,
        remarks: String,
        signal: Option<i32>,
    },
    #[error("the hook got less than 1 kB/s, and said {remarks:?}")]
    Nothing { remarks: String },
}
