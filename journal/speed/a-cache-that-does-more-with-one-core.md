# A cache that does more with one core

On separate machines a cache's one thread was 90% busy in a calm wave, and it peaked at 4,800 sealed deltas a second on any number of cores.
The targets were 80 µs for a delta, a third of the cost for a snapshot by datagram, and three times one core's peak on four.

## The result

`bench/one_cache.py cpu --seconds 4` and `cores` ran on both commits in turn, on an idle virtual machine. The later one also has the server's one line.
Processor time is counted in steps of 10 ms, which is 0.25 ms of a snapshot.

| | 83474f8f | 217d3149 | Target |
|---|---|---|---|
| A delta by datagram at 2,000 a second, µs | 167, 199, 174 | **89, 96, 101** | 80 |
| The same at the peak | 143, 144, 140 | 66, 63, 62 | |
| A delta by stream | 179, 204, 204 | 131, 124, 144 | |
| A snapshot by datagram, ms | 2.75, 2.5, 2.25 | **2.0, 2.0, 2.0** | 0.83 |
| A snapshot by stream | 1.75, 2.5, 2.75 | 2.25, 2.25, 2.5 | |
| Deltas a second on one core | 4,757, 4,753, 4,887 | 15,293, 16,065, 16,274 | |
| On four | 4,744, 4,903, 4,903 | 64,213, 57,498, 66,790 | Three times one |

The old cache used only two thirds of its core at that peak, so not all of the gain there is cheaper work. The peak has no limit on the link: 100 Mbit/s carries about 5,000.

All figures below are single runs on a machine with several times its cores' load. They vary by a fifth, so small differences show nothing.

## The key agreement

X25519 was over half of a delta, and `hpke` worked out the server's public key again for every question.

| Option | Finding |
|---|---|
| `aws-lc-rs` for X25519 and ChaCha20-Poly1305, with the public key kept | Kept. By itself: 166 to 104 µs, 202 to 123, and 205 to 128. It adds C to a server's build, and nothing to a client's |
| `graviola` | As fast in an earlier trial, but it panics on older processors |
| `ring`, which is linked already | Its secret keys can be used only once |

`aws-lc-rs` has no HPKE, so the key schedule is ours. It is tested against appendix A.2.1 of RFC 9180 and against `orion`, and both tests pass under `qemu-x86_64 -cpu qemu64`, which has no AVX, and under `qemu-aarch64`.

**The roofline.** At the peak, X25519 is now 47% of the profile and `sendmsg` 22%. Hashing, encrypting and receiving are 7%. So about 48 of the 63 µs are the library's and the kernel's.
The 33 µs more at 2,000 a second are presumably those of waking with cold caches. Plain replies or tickets would spare the agreement, but would show more of a client.

## Waking

In a herd of 600 cold clients on 10 caches, a snapshot cost 4.9 ms and 39 wake-ups. Under a quarter of that was `sendmsg`, where I had expected most of it.
Each wake-up polled the follower, the announcer, the listener and all 16 sockets, since one task selects among them.

| Change | Effect |
|---|---|
| Poll only what was woken, skip the read that confirms a dry socket, and build pieces in one buffer | Kept. Together, 4.9 to 4.2 ms in that herd, and nothing for a delta (123, 122 µs). They were not measured apart |
| Read a busy port every 2 ms, and don't let datagrams wake the thread | Kept. A delta went from 122 to 106 µs. By reckoning it adds 1 ms to a round trip, which the simulation doesn't model |
| The first form of that, which stayed on the beat for up to 64 ms | Worse for pulls, which come in clumps: 27 wake-ups a snapshot against 11 in `one_cache.py`. Now one empty beat ends it |
| Pace all pulls on one beat too | With 4 ms: 4.2 to 3.9 ms, and cold p99 0.85 to 0.90 s. With 2 ms, the simulated herd with an `expanding` cache took 1.424 s against its limit of 1.4. Dropped |

## Longer bursts

With `BURST` raised, and `MAX_BURST_PIECES` at the 53 that one call can carry:

| `BURST` | A snapshot in that herd, on the beat of 4 ms | `policed`, simulated p99 | Tests in `pulling.rs` that fail |
|---|---|---|---|
| 10 ms and 12 pieces, kept | 3.94 ms | 20.2 s | None |
| 20 ms | 3.86 | 23.8 | The slow line and the policer |
| 40 ms | 3.71 | | Four; even the fast line overflows |

So they gain little and cost slow lines much. **The snapshot's target is missed.** On loopback `sendmsg` alone was half of the old cost, most of it the receiver's work, which the kernel charges to the sender.
In the herd, `sendmsg` and `epoll_wait` together were about a third. A cold client pulls from eight caches, which makes 27 datagrams in and 69 sends, of which about half are first flights and statuses.
A third of the cost needs fewer pulls for each snapshot, which is the client's choice, and was not tried. Copying was 4% of the profile, so sending without a copy was not built.

## Four cores

One thread still reads the port and keeps the line. It hands a turn's key agreement and its send to three workers, and does the job itself when they have a millisecond's work each.
So the only queue is the scheduler's. Workers are used only while the process fills three quarters of a core, so a calm cache, or one on a share of a core, wakes no other thread.
With one core there are none. An authority has none either, since its cores are for the round. On a stream only the agreement moves.

A reader for each group of sockets was not built. The readers would share one scheduler, and idle ones would give a flooded one more turns than it can do.
More than four cores were not tried.

## The herd

Simulated at 1b7eb1bc, on simple paths and seed 1, with the line at both ends. `default` at half a core gives 0.504 s warm and 1.26 s cold, against targets of 0.52 and 1.4.
`small-caches` at a quarter gives **0.98 s** warm, against 0.55. Its caches work for 20 of the 25 s that they have in the wave. Of those, 4 s go on 50,000 connections, though no client ends on a stream.

## The snapshot's roofline

A later profile of `one_cache.py cpu`, on a busy machine, had 55 sends and 12 waits for each snapshot. The kernel took half of the time, and 28% was the receiver's work that loopback charges to the sender. No function of ours took over 1.1%, and copying 4%.
So the kernel alone costs 1.0 of the 2.0 ms, which is above the target of 0.83. On [separate machines](the-herd-on-separate-machines.md) the caches no longer wait for their processors, so I stopped there.
