//! Runs a command's asynchronous work to its end.

use std::time::Duration;

use tokio::runtime::Builder;

/// How long the end waits for the runtime's threads. Idle ones end at once, and under Wine a process can crash if it
/// exits just as they do. One that hangs on a disk is left behind.
const THREADS_END_WITHIN: Duration = Duration::from_millis(250);

pub(crate) fn block_on(
    runtime: Builder,
    work: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    run(runtime, work, THREADS_END_WITHIN)
}

fn run(
    mut runtime: Builder,
    work: impl Future<Output = anyhow::Result<()>>,
    threads_end_within: Duration,
) -> anyhow::Result<()> {
    let runtime = runtime.enable_all().build()?;
    // Windows gives the main thread a stack of only a megabyte.
    let result = runtime.block_on(Box::pin(work));
    runtime.shutdown_timeout(threads_end_within);
    result
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    #[test]
    fn idle_threads_have_ended_before_the_program_does() {
        let (stop, stopped) = channel();
        let mut runtime = Builder::new_current_thread();
        runtime.on_thread_stop(move || {
            std::thread::sleep(Duration::from_millis(50));
            stop.send(()).unwrap();
        });
        let work = async { Ok(tokio::task::spawn_blocking(|| ()).await?) };
        run(runtime, work, Duration::from_secs(600)).unwrap();
        assert!(stopped.try_recv().is_ok());
    }

    #[test]
    fn a_thread_that_hangs_is_left_behind() {
        let (_never, hang) = channel::<()>();
        let (start, started) = channel();
        let work = async {
            tokio::task::spawn_blocking(move || (start.send(()), hang.recv()));
            Ok(started.recv()?)
        };
        assert!(block_on(Builder::new_current_thread(), work).is_ok());
    }
}
