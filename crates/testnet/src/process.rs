//! Child processes that never outlive the one that started them.

use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

const STOP_GRACE: Duration = Duration::from_secs(3);

/// A running program. Dropping it kills the program.
///
/// On Linux it also ends when this process is killed.
#[derive(Debug)]
pub struct Process {
    child: Child,
}

impl Process {
    /// Runs `words`, with all that it prints appended to the file `log`.
    pub fn start(words: &[String], log: &Path) -> io::Result<Self> {
        let (program, arguments) = words.split_first().ok_or(io::ErrorKind::InvalidInput)?;
        let log = File::options().create(true).append(true).open(log)?;
        let mut command = Command::new(program);
        command.args(arguments).stdout(log.try_clone()?).stderr(log);
        Self::spawn(command)
    }

    /// Runs `command`, with no input.
    pub fn spawn(mut command: Command) -> io::Result<Self> {
        type Order = (Command, mpsc::Sender<io::Result<Child>>);
        // Linux signals a child when the *thread* that started it ends, so one thread that never
        // ends starts them all.
        static STARTER: LazyLock<mpsc::Sender<Order>> = LazyLock::new(|| {
            let (starter, orders) = mpsc::channel::<Order>();
            thread::spawn(move || {
                for (mut command, reply) in orders {
                    let _ = reply.send(command.spawn());
                }
            });
            starter
        });

        // In a group of its own it doesn't get the terminal's Ctrl-C, and so doesn't seem to die.
        command.process_group(0).stdin(Stdio::null());
        #[cfg(target_os = "linux")]
        end_with_parent(&mut command);
        let (reply, result) = mpsc::channel();
        STARTER
            .send((command, reply))
            .expect("the starter never ends");
        Ok(Self {
            child: result.recv().expect("the starter never ends")?,
        })
    }

    /// Its process id.
    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// How it ended, if it has.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().ok().flatten()
    }

    /// Freezes it, with its connections left open.
    pub fn pause(&mut self) {
        self.signal(Signal::STOP);
    }

    /// Wakes it after [`pause`](Self::pause).
    pub fn resume(&mut self) {
        self.signal(Signal::CONT);
    }

    /// Asks it to stop.
    pub fn terminate(&mut self) {
        self.signal(Signal::TERM);
        self.resume();
    }

    /// Sends it a signal, unless it has ended, when its id may be another's.
    fn signal(&mut self, signal: Signal) {
        if self.exit_status().is_none() {
            // Only a process that is gone can't be signalled by its parent.
            let _ = kill_process(Pid::from_child(&self.child), signal);
        }
    }

    /// Asks them all to stop, and kills those that haven't within a few seconds.
    pub(crate) fn stop_all(processes: impl IntoIterator<Item = Self>) {
        let mut processes: Vec<Self> = processes.into_iter().collect();
        processes.iter_mut().for_each(Self::terminate);
        let deadline = Instant::now() + STOP_GRACE;
        while !processes.is_empty() && Instant::now() < deadline {
            thread::sleep(Duration::from_millis(10));
            processes.retain_mut(|process| process.exit_status().is_none());
        }
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.signal(Signal::KILL);
        let _ = self.child.wait();
    }
}

/// Has Linux kill the program when this process ends, even while it is paused.
#[cfg(target_os = "linux")]
#[allow(
    unsafe_code,
    reason = "only the child can ask for that, before it runs the program"
)]
fn end_with_parent(command: &mut Command) {
    use rustix::process::{getpid, getppid, set_parent_process_death_signal};
    let parent = getpid();
    let ask = move || {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        // The parent may have ended before that took effect.
        match getppid() == Some(parent) {
            true => Ok(()),
            false => Err(rustix::io::Errno::SRCH.into()),
        }
    };
    // SAFETY: it only makes system calls, and neither allocates nor takes a lock.
    unsafe { command.pre_exec(ask) };
}
