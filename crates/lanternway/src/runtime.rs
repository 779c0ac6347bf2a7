//! Runs a command's asynchronous work to its end.

use tokio::runtime::Builder;

pub(crate) fn block_on(
    mut runtime: Builder,
    work: impl Future<Output = anyhow::Result<()>>,
) -> anyhow::Result<()> {
    let runtime = runtime.enable_all().build()?;
    // Windows gives the main thread a stack of only a megabyte.
    let result = runtime.block_on(Box::pin(work));
    // Dropping the runtime would wait for blocking work, such as a name lookup that hangs.
    runtime.shutdown_background();
    result
}
