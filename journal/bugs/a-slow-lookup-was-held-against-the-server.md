# A slow lookup was held against the server

A model found this. The fix comes from commit a8558542, and so does any figure below.

## How it showed

With the first name server dead, each lookup took 5 s. `status`, `explain` and `audit` then failed, and blamed a healthy network.

## Cause

They gave a server 3 s, the lookup included. Servers had the same limits, and recovered only because they try again.

## Options

- Longer limits would slow every command down whenever an authority is silent, and would fail with the next dead name server.
- Looking all names up at the start would miss those that a hand-over brings, and must not happen behind a proxy.
- Chosen: `http::within` starts the time once the transport is prepared. For direct connections that is the name's first lookup. Later requests already fall back on the last addresses.

A name that never gets an answer now holds a command up until the resolver gives up, once.

## Results

Seconds, on a network founded by hand with a name for each server. Each is one run.

| Command | One dead server, before | After | Two dead, before | After |
|---|---|---|---|---|
| `status` | failed | 11 | failed | 17 |
| `explain`, `audit chain`, `log` and `merge` | failed | 6 | failed | 9 |
| `fetch --annex` | 5 | 5 | 8 | 8 |
| `mirror --once` | 5 | 6 | 8 | 9 |
| `relay --once` | 9 | 9 | 11 | 11 |

A new cache and a new archive caught up in each case. The limits of a client's download and of `relay --timeout` still include the lookup, and were long enough.

## Tests

The end of `crates/lanternway/tests/network/names.rs`, and `a_slow_first_lookup_is_waited_out_and_one_after_a_failure_is_not`.
