# Two false alarms on a healed round

`scenarios/quick.toml` [still failed](../speed/a-healed-round-ran-out-of-processor.md#what-remains) in 5 of 8 runs of a debug build on two idle cores. Every run published the healed round's list, 1.4 to 3.1 s after the heal, and only `recovery` failed.

## The checker

This was [taken back](a-healed-rounds-bound.md).

It allowed a round's length from the heal, which is 1.5 s at a period of 6 s. But links come back by timers that don't shrink with the period, and may take 2 s. In the one run whose logs I read they took 1.1 to 1.3 s.

| Option | Verdict |
|---|---|
| Count from when the authorities say that their links are up | Slow links would then excuse themselves |
| Add 2 s at every period | It would loosen the check at real periods |
| Shrink only the other 13 s of a round of 15 s | Chosen. It gives 3.3 s here, and changes nothing from a period of a minute on |
| Have the product dial and shake hands sooner at short periods | Quick handshakes keep an overloaded host overloaded |

## The observer

It stopped waiting for a period's list at the next cut, which is just when a round may end. A list that was published at 5.9 s was then never recorded, and clients that held it seemed to break promise 4.
It now waits a twelfth of a period longer. That case didn't come up in these runs, so this rests on reading the code.

## Result

With the new checker, the same build passed 8 of 8 further runs. The round itself is no quicker.
