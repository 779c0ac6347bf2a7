//! Holds a process to a share of a core, by stopping it for as long as it is ahead of that share.
//!
//! This is how `cpulimit` works, in far shorter turns. It needs no privilege, and counts all the
//! process's threads. journal/design/a-lab-that-tells-the-truth.md weighs the other means.

use std::convert::Infallible;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::time::{ClockId, clock_getcpuclockid};
use nix::unistd::Pid;

/// How often the process's time is read.
const TURN: Duration = Duration::from_millis(1);
/// A process may be this far ahead of its share. Work comes in lumps, and stopping it for each
/// would cost it more time than the work does.
const LEEWAY: Duration = Duration::from_millis(2);
/// The usual length of a tick of Linux.
const KERNEL_TICK: Duration = Duration::from_millis(4);

/// Dropping it lets the process run freely. Do that before the process is waited for, since its id
/// may then become another's.
pub struct Governor(Option<(mpsc::Sender<Infallible>, JoinHandle<nix::Result<()>>)>);

impl Governor {
    pub fn start(pid: u32, share: f64) -> std::io::Result<Self> {
        let pid = Pid::from_raw(pid as i32);
        let (clock, (alive, ended)) = (clock_getcpuclockid(pid)?, mpsc::channel());
        let thread = std::thread::Builder::new().name("governor".into());
        let thread = thread.spawn(move || govern(pid, clock, share, &ended))?;
        Ok(Self(Some((alive, thread))))
    }
}

impl Drop for Governor {
    fn drop(&mut self) {
        if let Some((alive, thread)) = self.0.take() {
            drop(alive);
            // It fails only once the process is gone.
            let _ = thread.join();
        }
    }
}

fn govern(
    pid: Pid,
    clock: ClockId,
    share: f64,
    ended: &mpsc::Receiver<Infallible>,
) -> nix::Result<()> {
    let lasts = |time| ended.recv_timeout(time) == Err(RecvTimeoutError::Timeout);
    // When a core of that speed would have done the work so far.
    let (mut used, mut paid) = (Duration::from(clock.now()?), Instant::now());
    loop {
        let began = Instant::now();
        if !lasts(TURN) {
            return Ok(());
        }
        let before = std::mem::replace(&mut used, clock.now()?.into());
        // The kernel shows a running thread's time only at its own ticks, so some may be from earlier.
        paid = paid.max(began - KERNEL_TICK) + (used - before).div_f64(share);
        let debt = paid.duration_since(Instant::now());
        if debt > LEEWAY {
            kill(pid, Signal::SIGSTOP)?;
            lasts(debt);
            kill(pid, Signal::SIGCONT)?;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use lanternway_testnet::Process;

    use super::*;

    #[test]
    fn a_busy_process_gets_no_more_than_its_share_and_runs_again_afterwards() {
        let mut command = Command::new("sh");
        command.args(["-c", "while :; do :; done"]);
        let process = Process::spawn(command).unwrap();
        let clock = clock_getcpuclockid(Pid::from_raw(process.pid() as i32)).unwrap();
        let time_for_a_tenth_of_a_second = || {
            let (began, before) = (Instant::now(), clock.now().unwrap());
            while Duration::from(clock.now().unwrap() - before).as_millis() < 100 {
                assert!(began.elapsed().as_secs() < 60, "it was left stopped");
                std::thread::sleep(TURN);
            }
            began.elapsed()
        };
        let governor = Governor::start(process.pid(), 0.1).unwrap();
        // Half of the second that it takes, since a governor that is late stops it late.
        assert!(time_for_a_tenth_of_a_second().as_millis() > 500);
        drop(governor);
        time_for_a_tenth_of_a_second();
    }
}
