# The first line of `up` had no client current

A model found this. The fix comes from commit a8558542, and so does any figure below.

The README's first command printed "0 of 5 clients current" for period 1 in four runs of four, on a busy machine. Later periods had all five.

`up` started its clients as soon as an authority had the first list. With `--log-level debug`, each client said that its caches "had nothing newer": they were still fetching that list themselves. The clients then paused for longer than the line waits for them.

`up` now waits until each cache serves that period, for at most a second, and then starts the clients.

| Clients current in the first line, in alternating runs on a busy machine | |
|---|---|
| Before | 1, 5 and 0 of 5 |
| After | 5, 5 and 5 of 5 |

The first attempt waited for the caches' `/health`, but a cache is healthy before the first list exists. A longer wait for the clients was only reasoned about: it would delay the line by their pause.

No test guards this, since it would have to judge a wait of one second on real processes.
