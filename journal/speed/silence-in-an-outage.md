# Silence in an outage asks for no more

## The problem

[On separate machines](the-herd-on-separate-machines.md#a-late-list), clients that waited for a late list made 30 requests each, took 7 to 11 s, and swamped the authorities.

Figures are **simulated**, on seed 1 and true paths, unless said. `late-list-on-slow-caches` is an eighth of that run, with a third of a core for each cache. It gave 35 requests and 9.2 s, so it reproduces the fault.
Shrinking leaves a cache's receive buffer as it is, and that then holds over 3 s of datagrams. So some trials also divided the buffer by eight, which gave 7.2 s.

Traces of one download in forty showed a circle. Every client asks four fallbacks in the same few seconds before the top, which silences them. Silence then brought a stream, a knock every 330 ms, and the authorities.
Streams took the caches' processors, so more datagrams met silence.

## The design

A running client now remembers from one poll to the next that the list is late. While it is:

- Every question after a poll's first is a knock. Its token also saves the watch a round trip.
- A silent guard is passed over after 330 ms and not 2 s, since an outage shows a client to all its guards anyway.
- A stream opens only after a second in which no datagram was answered.
- Fallbacks that can't be reached don't lead to the authorities, before the top or after any sign of a crowd. The try with all witnesses does, and it is spread over half a period.

Two changes hold always. The pause between knocks doubles from the first, and a place with no wait is taken at once.

| With the divided buffer | Until 99% have the list, s | Requests | Connections | From the authorities, MB |
|---|---|---|---|---|
| Before | 7.2 | 35 | 31,000 | 28 |
| Those rules, but sparing the authorities only after a sign of a crowd | 4.3 | 30 | 17,000 | 16 |
| Sparing them in every poll | 5.9 | 26 | 21,000 | 6 |
| An early trial of the rules, with the old knocks | 4.0 | 30 | 16,000 | 11 |
| That with padded questions | 4.1 | 30 | 16,000 | 11 |
| That with no repeated knocks | 4.0 | 28 | 12,000 | 7 |
| That with pauses that triple, and none repeated at witnesses | 3.4 | 28 | 13,000 | 8 |

**As kept,** and with the whole buffer, the load takes 7.7 s in place of 9.2, and 29 requests in place of 35. The authorities send 14 MB in place of 31. So clients of slow caches gain little.

On **real sockets**, the first two periods of `late-list-catching-up` ran shrunk four times, with all servers and clients on four cores. Seeds were 581201 to 581203, and the checker passed each run.
That build lacked the longer pauses between polls, and knocked after one denial. The cores were full, so the waits are largely the machine's.

| | 4a2ed47f | With these rules |
|---|---|---|
| From the authorities, MB | 11.7, 10.7, 18.6 | 2.6, 4.2, 2.5 |
| Dropped at their link, MB | 21, 27, 31 | 1.3, 1.5, 5.5 |
| Requests | 32, 31, 28 | 25, 28, 24 |
| Until 99% have the list, s | Void, void, 19.7 | 7.8, void, 12.9 |

A pause between polls is now at least three quarters of the interval, and not half. By itself that took a small late list from 1.5 to 1.25 s and from 13.6 requests to 12.7, on two seeds.
A run of short pauses had also made a test's count of questions fail by chance.

Sparing the authorities costs time by itself, since the simulated ones have no limit on their processors and so relieved the caches. Knocks gain nothing where processors are short.
Where links are, as in `late-list`, knocks in all questions took the bytes dropped on the way in from 149 MB to 1, and 20 requests to 17.

## What it costs

If all guards lack a list that the authorities have, and most fallbacks can't be reached, a running client used to get it by the top. It now gets it within that period, and uses its stale list meanwhile.
Within 0.7 s that case can't be told from a crowd. A client whose datagrams are blocked takes 0.66 s longer for each poll.

## What failed

- **A knock as a poll's first question.** A poll then takes two round trips, and no call is heard during one. `two_guards_that_never_call_hide_nothing` failed.
- **A knock after one denial.** One stale cache then took a calm herd over 0.7 s, and a test showed it.
- **An unpadded question** would take one. It wasn't built, because 90 forged bytes would buy a key agreement.
- **Excusing every failed fallback.** The victim of a split needs the authorities at once, and a test showed it. Only silence and broken connections are excused.
- **Only a sign of a crowd.** I guessed that a swamped fallback's offers would come in time. Clients had gone to the authorities before any did.
- **Steady polls, with calls in any order,** saved two requests and took 4.1 s in place of 2.8.
- **No confirmation of a watch, no joining of long lines, one guard at a time, and pausing the calls** were tried together with others, and showed no gain.
- **More of a cache's time for reading** gave 5.2 s for 6.6 with the whole buffer, and 5.9 for 4.3 with the divided one.

[The trials' patches](crowds/trials.patch) have each option as a switch.

## The misses, and their rooflines

**Six requests can't be had.** Three guards and four fallbacks deny the list, and one request fetches it. Two liars may hide a list for three polls at most, so a poll must go every 4 s, and `late-list` has room for seven. That is 15.

**1.5 s** is what the deltas and a call take on even load. On slow caches the replies alone take 1.2 s of all the processors, and a client whose four guards are all popular can use no idle one.
Their lines already hold 2 to 3 s of polls when the list comes. A call that interrupts a poll is untried.
