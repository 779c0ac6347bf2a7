# Connections starved the line

A model found in [a simulated overload](a-refusal-tells-the-line.md#a-lasting-overload) that service collapsed once caches were short of processor time.

**Cause.** A client whose datagram lies unread opens a stream, which costs as much as a reply. A cache divided its time between reading and replying, but accepted 32 connections between any two such steps. They took four fifths of its time, so more datagrams lay unread.

**Fix.** While datagrams lie unread, or replies wait for the processor, one client's connection is accepted for each step. Nothing sleeps, so no time is left unused. [Other servers](servers-waited-to-be-accepted.md) aren't held back.

These are the clients, of 45,000, that gave up after 10 s in `lasting-overload`, simulated on seed 1:

| Each cache's share of a core | Before | Resting after 16 connections | **One for each step** | One for four steps |
|---|---|---|---|---|
| 0.06 | 39,370 | 17,963 | **19,122** | 18,488 |
| 0.1 | 25,430 | 12,749 | **17,251** | 18,155 |

The rests were an earlier attempt, whose notes say that it made milder overloads worse on real sockets. One for four steps would leave streams too little under a flood of datagrams. Other shares for reading changed the first row by under 4%.

**Cost.** In such an overload, relays' uploads and clients without datagrams wait longer to be accepted.

**What remains.** The link is now what is full, and only about half of it carries the line. At a tenth of a core, a fifth goes on further parts of replies that have had their turn, a tenth on short replies on streams, and a sixth on offers and confirmations. I suspect joins that are repeated as a turn slips, but didn't show it.

**Tests.** `caches_that_are_short_of_processor_time_still_serve_half_of_a_crowd`. `caches_with_a_tenth_of_a_core_serve_nine_tenths_of_a_crowd` is expected to fail.
