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

My first example was a `suspend fun main`, and JNA complained that it could not detach a thread. A coroutine without a dispatcher goes on in the thread that wakes it, so the app was
running on the client's own. One that then slept for over two periods found the client still on its old list. Callers are now woken from a new thread, and `Check.kt` blocks in just that way.

## What each binding costs

`bench/each_binding.py` ran on four idle cores, over loopback, with whole lists, no state folder and no link-time optimisation. Each figure is the median of four periods, at 8,000 and at 50,000 relays.

| | Rust | C | Python | Kotlin |
|---|---|---|---|---|
| Cold start and first path, ms | 44, 327 | 46, 330 | 47, 332 | 48, 332 |
| Refresh, ms | 9, 55 | 7, 33 | 7, 34 | 8, 36 |
| Path, µs | 10, 13 | 19, 25 | 43, 53 | 39, 37 |
| Look-up by id, µs | 15, 116 | 21, 129 | 30, 146 | 37, 136 |
| All relays, ms | 0.3, 1.2 | 13, 128 | 46, 419 | 18, 154 |
| All relays before the change below, ms | 0.5, 1.3 | 40, 151 | 124, 735 | 35, 188 |

Rust asks first in each period, so its refresh probably includes the server's encoding of the delta. Its look-up read the whole list at the time, and its listing makes no records.

I expected a path to be the worst gap, but a binding adds at most 40 µs to it, and about 5 ms to a cold start. Listing all relays in Python was the worst, and much of that was its garbage collector,
which went over 150,000 new lists and more again and again. These are the times for Python's part alone, at 50,000 relays:

| Way | ms |
|---|---|
| Read all the JSON, then make the records | 584 |
| Make each record as it is read | 535 |
| The same, with its fields by position | 472 |
| That, with tuples for lists, and one tuple for each set of flags | 301 |

The package does the last, but with fields by name, which no change of their order can break. Its worst run went from 904 to 527 ms.
The C library now also writes one record at a time. That should save memory, but any gain in time is within the noise: Kotlin, which didn't change, moved as much. Each version ran once, one after the other.
Sending columns in place of 18 MB of JSON would gain more, and wasn't tried.
