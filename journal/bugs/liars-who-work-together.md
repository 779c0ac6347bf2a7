# Liars who work together

A model found this. The fix and any figures come from commit a8558542, and the file `conspiracies.rs` shows the bug.

All figures are from virtual time.

## How it was found

Fifteen of sixteen caches lie, a quarter in one way and the rest in another, and one fallback of four is honest. The sweep takes each pair of 21 conducts, and the worst of four seeds. Release 0.4 ran the same, with a plain refusal in place of one that tells of a line.

| Mean and longest wait, s | 0.4 | Before | After |
|---|---|---|---|
| A short delta, with datagrams | 2.2, 12 | 2.1, 12 | 2.1, 12 |
| Without | 2.5, 12 | 3.4, **78** | 2.6, 16 |
| A delta of 130 kB, with datagrams | 8.4, 58 | 8.8, 58 | 6.6, 51 |
| Without | 8.1, 68 | 9.3, 76 | 6.9, 65 |
| A snapshot, with datagrams | 5.5, 79 | 5.0, 79 | 4.6, 55 |
| Without | 8.0, 80 | 8.6, 80 | 6.7, 62 |
| A second sweep, with seven rates of trickling: a long delta, with datagrams | 16.9, 49 | 17.1, 53 | 11.2, 45 |
| The same, for a snapshot | 5.4, 97 | 5.5, 97 | 4.2, **11** |

The last column also had the first rule under "What wasn't kept", which moves no mean by over 0.1 s. An earlier run had held a cold client for 211 s. Its layout wasn't kept, and neither sweep found as long a wait.

## Four causes

| Cause | Now | By itself |
|---|---|---|
| After a refusal that told of a long line, each server asked bought 6 s of rest | The rest ends 12 s after the download began, and holds only for short deltas, whose line it is | 78 s to 17. `ten-times-by-stream` goes from 13.4 s to 13.6 |
| Guards that described a delta and withheld it counted as proof that the client's own link was slow | A source counts only if it hasn't failed, or has sent more than its first flight | The means of long deltas fall by 0.5 s, and one case from 58 s to 5 |
| Each source got one block with which to show its speed. If tricklers had begun that block, too little was left to tell a rate | It is tried until it fails or tells one | The longest snapshot goes from 79 s to 55. A cold client in `third-fails-behind` makes one more request |
| Hinted caches that were caught lying used up a cold client's twelve servers | They don't count. The bound always allowed more witnesses when servers fail | Snapshots on streams: a mean of 8.1 s to 7.0 |

## What wasn't kept

- **Trying the next source while one has the block in its queue** took one case from 48 s to 31. With the third rule it took cold clients in an honest herd from 19 requests to 27.
- **Doubting an update that has gone 6 s without a whole block,** or one that is past 45 s in all, moved no mean by over 0.2 s.

## What remains

If two guards trickle at 2 kB/s, a long delta takes up to a minute, as in 0.4. That looks exactly like a slow link, and a slow link must not show a running client to witnesses.
Single pairs still differ from 0.4 both ways, by which source happens to be tried first. About 50 of the 2,646 are over 3 s slower, and 140 over 3 s faster. A false crowd costs a client without datagrams 12 s, which 0.4 had no way to lose.
