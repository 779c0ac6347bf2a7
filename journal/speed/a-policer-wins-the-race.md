# A policer's burst won the race for streams

Simulating the herd's loads before and after [the trial of a stream](racing-a-stream-against-pulls.md) showed two that had become much slower.

| Cold p99, s | `policed`, seed 2 | `far-and-slow`, seed 1 |
|---|---|---|
| No trial | 18.7 | 34.3 |
| The trial | 31.7 | 47.1 |
| A trial that never wins | 19.7 | 48.6 |
| A late trial gives its block back | 29.7 | 47.1 |
| **Streams must keep their lead** | **20.2** | 47.6 |

I first guessed that the trial's own block came last, which the fourth row refutes.

A policer lets one block through at once, so the stream won. The line then dropped so much that streams were slower than pulls had been.
The client now goes back to its pulls, for good, once the streams have brought less than twice what those would have.

On far and lossy paths the trial costs time even if it never wins, and the cause wasn't traced. So a client whose round trip is over its patience makes none. With both rules, the two loads take 19.7 and 33.3 s.
Behind a throttle, such a client is as slow as it was before there was a trial.
