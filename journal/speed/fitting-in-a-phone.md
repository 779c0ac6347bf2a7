# Fitting in a phone

An iOS push gets about 24 MB and 30 s. `bench/phone.py` measures a C host on x86-64 Linux at 50,000 relays. These are medians of six
alternating runs on two cores of a busy machine. "Before" is 410ea8b9's release build. Nothing was measured on a phone.

| | Before | Now | Floor | Target |
|---|---|---|---|---|
| Stripped size, MB | 8.98 | 4.99 | | 5 |
| Peak MiB through a delta: map; list | 12.7; 18.6 | 10.6; 16.5 | 4.8; 10.6, and code | 10; 20 |
| Through a snapshot | 12.6; 21.2 | 10.3; 18.9 | 4.5; 13.2, and code | 10; 20 |
| CPU ms from opening to a first path: map; list | 37; 54 | 32; 52 | 1; 7 for the hash alone | 30 |
| CPU ms with a cold start | 95; 121 | 118; 151 | | |
| Wake-ups in six idle minutes, at hourly periods | 203 | 4 | 0 | 6 |

The memory's floor is the measured peak without code and other files, which the system can drop. It didn't change: all of the gain is smaller code.
**Both times and the map's memory miss their targets,** and the size has no margin.

## Size

| Build | MB | First path, ms: map; list | Cold start, ms |
|---|---|---|---|
| Release, with the round's other features | 9.48 | 32; 51 | 90; 111 |
| `lto = true` and level `z` for every crate but three small ones, by `cargo build` | 6.39 | | |
| Level `z`, with the client at `s` and the codec and format at 3, by `cargo rustc --crate-type cdylib` | 5.11 | 79; 98 | 126; 160 |
| Level `s`, with the codec and format at 3 | 5.21 | 32; 50 | 94; 134 |
| The same with only the format at 3 | 5.12 | 32; 49 | 117; 156 |
| Level `s`: chosen | 4.99 | 32; 52 | 118; 151 |

I first blamed generic sorts and B-trees for what wouldn't shrink. But Cargo ignores `lto` for a package that also makes an `rlib`, and says nothing.
The choice gives up about 20 ms in a cold start, whose download takes seconds, for 0.2 MB.

## A first path

A list's start is about a fifth page faults, a tenth the allocator, an eighth the hash, and the rest reading records and writing the text to hash.
A faster hash table for policies and a parser of ports by bytes together took a map from 37 to 32 ms, and a list from 52 to 51, in the release build.
Getting a list to 30 ms would take a packed list, which breaks `body().entries`, or believing the state folder without verifying it. I tried neither.

## Wake-ups

The client looked at the clock every 5 s, since timers stand still in a sleeping machine. Tokio's timer wheel wakes about three times for each timer, so a look
each minute would still have missed the target. Now it looks twelve times a period. So that this costs no time, every reading of the clock compares it with the
monotonic one and wakes the sleepers after a jump, and on Linux a `timerfd` causes such a reading. That timer was seen to be armed, and never to fire, since no test may set the machine's clock.
On Windows and Apple's systems, an app that only waits can be five minutes late after a sleep, where it was 5 s. There `follow --out` still looks each second.

The command also looked at its terminal each second. A thread now sleeps in `poll` until it closes. An idle `follow` woke 3.9 times a second, and now not once in 30 s.

## A dead link

Without a list, a client tried at least once a minute for ever. Its pause may now be a tenth of the outage so far, and half a period at most. The price is that
`follow` can be that late when the link returns. An app that asks for the list gets the old pace back, and a relay never slows. Watching the system's routes would cost nothing in time, but takes code for each system.
