# A stalled or slow state folder kept a client on an old list

Two earlier entries left this open: [a stalled folder](a-stalled-folder-stopped-the-client.md), and [saves that cancel each other](shared-saves-cancel-each-other.md).

## How it showed

Both were run again on real processes, once for each version. `fsfreeze` stopped an ext4 disk for two periods, from just before a top. `strace` made each sync take 5 s, for two new clients in one folder, at a period of 20 s.

| Seconds after the top until `follow` used | Before | After |
|---|---|---|
| Frozen: the list that was stored already | 4.0 | 0.5 |
| Frozen: the next two | Never; 2.2, at the thaw | 0.0; 0.0 |
| Slow: the first list | 31 and 38 | 18 and 20 |
| Slow: the next three | Never | 0.0 to 4.1 |

## Cause

One rule, "store, then use", covered two things that are worth very different amounts. A list that a kill loses can be fetched again. A guard that a kill loses is drawn again, and each draw is another chance for an attacker. Staying on an old list also marks a client.

A write of guards began by removing every other draft, to make room. Where a sync outlasts the lock, that removed a draft which was nearly done. A writer whose own draft had gone then removed the next one too.

## Options

| Option | Verdict |
|---|---|
| Use each list at once, and store it behind | On a healthy disk a kill could then set a client back, and a short program might never store anything |
| After a wait, use the list and draw guards in memory, as after a failed write | On a disk that is only slow, an app that is killed often would get new guards each time |
| After a wait, use the list with the stored guards | Chosen. All 16 are drawn ahead, so a client needs no new one for months. Only one with no list in use and no guard goes on waiting, and it is on no old list |
| A random pause before a cancelled save is tried again | It makes the fault rarer and leaves it |
| Cancel others only with a draft that is ready and still there, or after a failed write | Chosen. The first to finish wins |

Saves that are asked for during another share one thread, since each used to block a thread of its own. The start of a download was written on the runtime's thread, where a stall stopped everything, so it is now part of the save. A switch is stored before the lock is taken, which lets its wait be short. `fetch` reports its list and then waits for its save.

## What remains

The first save of a stall costs 4 s, and so does each new list on a disk that is that slow. A list that comes less than 4 s before its top is then late by the rest. A start must read the folder, so it waits if reads stall too.

## Tests

`stalls.rs` in the client's tests, and `of_two_slow_writes_of_guards_the_first_to_end_is_kept`.
