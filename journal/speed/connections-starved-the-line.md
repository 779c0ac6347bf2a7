# Connections starved the line

A model found in [a simulated overload](a-refusal-tells-the-line.md#a-lasting-overload) that service collapsed once caches were short of processor time.

**Cause.** A client whose datagram lies unread opens a stream, which costs as much as a reply. A cache divided its time between reading and replying, but accepted 32 connections between any two such steps. They took four fifths of its time, so more datagrams lay unread.

**Fix.** While datagrams lie unread, or replies wait for the processor, one client's connection is accepted for each step. Nothing sleeps, so no time is left unused. [Other servers](../bugs/servers-waited-to-be-accepted.md) aren't held back.

These are the clients, of 45,000, that gave up after 10 s in `lasting-overload`, simulated on seed 1:

| Each cache's share of a core | Before | Resting after 16 connections | **One for each step** | One for four steps |
|---|---|---|---|---|
| 0.06 | 39,370 | 17,963 | **19,122** | 18,488 |
| 0.1 | 25,430 | 12,749 | **17,251** | 18,155 |

The rests were an earlier attempt, whose notes say that it made milder overloads worse on real sockets. One for four steps would leave streams too little under a flood of datagrams. Other shares for reading changed the first row by under 4%.

**Cost.** In such an overload, relays' uploads and clients without datagrams wait longer to be accepted.

**On real sockets,** a third of that load ran once each on two cores of a busy machine: 15,000 clients and two caches, on seed 5501. A run is *void* if its generator was over 0.1 s late. At half of the load, all four runs were void, and most clients gave up with either build.

| Each cache's share of a core | Gave up before | After |
|---|---|---|
| 0.06 | 11,472, void | 4,969 |
| 0.1 | 10,100, void | 0 |
| 0.15 | 0 | 0 |

**What remains.** In simulation the link is now what is full, and only about half of it carries the line. I guessed that repeated joins drew replies twice, but ignoring them took 17,251 only to 16,782. Also making streams wait in a long line gave 14,988. Neither was kept.

**Tests.** `caches_that_are_short_of_processor_time_still_serve_half_of_a_crowd`. `caches_with_a_tenth_of_a_core_serve_nine_tenths_of_a_crowd` is expected to fail.

**What went wrong at first.** A tester, a model, kept the datagrams behind from one address, and filled the kernel's queue with connections. Other ranges then waited 2 s, and some failed. Now only a connection from a range that wasn't among the last 64 makes way for datagrams: `a_flood_from_one_range_is_new_once_and_each_of_a_crowd_is`. A flood from more ranges still has that effect.

**Counting ranges.** [Remembering 4,096 ranges](../bugs/attempts-on-floods-and-shut-windows.md) had made a crowd pass for a flood. Now a range is also a flood's once it has made 32 of the last 8,192 connections, which covers 256 ranges. A crowd seldom gets that many past [the door](a-door-that-drops-handshakes.md). These gave up, in simulation:

| Load | Before | After |
|---|---|---|
| `lasting-overload` at 0.06 of a core, seeds 1 and 2 | 4,823 and 5,872 | The same |
| The same at 0.1 | 2,448 and 5,621 | The same |
| 60,000 clients in 40 s on two caches at 0.06 | 34,762 | 34,904 |

`a_flood_from_a_hundred_ranges_is_told_from_a_crowd` shows only how the flood is classed. The lab's floods have one range, so the delay wasn't measured. This moves the limit and doesn't end it: a flood that is spread as thinly as a crowd has a crowd's very packets. `a_flood_from_a_thousand_ranges_is_told_from_a_crowd` is expected to fail.
