# The client in other languages

## The problem

The client was comfortable only in Rust under Tokio. Under smol, or a bare `block_on`, its first timer panicked with "there is no reactor running".
C could choose a path, but not refresh, read a parameter or look a relay up. Python had raw `ctypes`, and phones had nothing.

## Rust without Tokio

Both tests in `executors.rs` failed before the change. Only the last of these options was built.

| Option | Verdict |
|---|---|
| A trait for timers, sockets and tasks, as Arti has | Every type would gain a parameter, and an app would have to choose. It wouldn't work by default |
| The crate `async-compat` | It does the same as the next, but adds three crates to a client that is one short of its stated limit of 90 |
| Enter a runtime of the library's own for each poll, if the caller has none | Chosen. It is twenty lines, and costs one thread, only in a program without Tokio |

A Tokio runtime that was built without timers or I/O still panics, as it does with any library.

## One layer under all bindings

`lanternway-app` has every decision that a binding would otherwise make for itself: the records, the kinds of error, how a relay is named, and what a status holds.
It has no thread, so WASM can wrap it too. The thread, with its rules on `fork`, signals and `atexit`, moved there from the C library, behind a feature.

A call that waits is a *task*, which can be awaited, waited for with a limit, or dropped. That one type gives C a call that doesn't block, Kotlin and Swift their cancellation, and
Python its Ctrl-C, by waiting in slices of 50 ms. I first thought of a callback that C polls to learn whether to stop. But `ctypes` swallows an exception in a callback, and
`KeyboardInterrupt` would have been raised just there.

Newer C functions put their value under `ok`. Without that, a network parameter named `error` couldn't be told from a failure. The functions of release 0.4 answer as they did, with more fields.

Each call goes by the list in use at that moment. A handle to one list, as Rust has, would let a garbage collector keep megabytes for as long as it liked.

## Python

| Option | Verdict |
|---|---|
| UniFFI's Python | It reads each field in Python, and its calls that wait are only for `asyncio`. Not built |
| PyO3 | A third set of exports, with its own rules for `fork` and the interpreter's exit. Not built |
| `ctypes` over the C library, with typed records | Chosen. One wheel serves every version, and the C library's tests of `fork`, signals and `atexit` hold for it |

`ctypes` wraps a number that doesn't fit, and C stops at a zero byte, so the package refuses both. The native client is freed by its last reference, so `close` in one thread can't free it under another's call.

## Kotlin and Swift

UniFFI generates both from the same records. The Kotlin runs on the JVM against a real network. No Swift compiler was to be had, so the Swift was generated, and each function that it calls
was linked from the static library, but it was never compiled. Nothing ran on a phone.

The generator takes over a minute of processor time and 1.8 GB to compile, even unoptimised. So it is a package of its own, which is built only on request.
