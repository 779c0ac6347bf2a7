# JavaScript never tried a cache's second address

**Found by** the model that wrote the port.

**Cause.** Addresses race as they connect, and there a connection is a stand-in that opens at once.

**Fix.** A request that fails is made again at the second address.

**Cost.** A first address that is silent still hides the second.

**Test.** "asks a cache at its second address if the first can't be reached".

The Rust client's panic on a Tokio runtime without timers stays. Tokio can't be asked what a runtime lacks, and always using the library's own would cost every program a thread, and tests their virtual time. `a_runtime_without_timers_is_done_without` is expected to fail.
