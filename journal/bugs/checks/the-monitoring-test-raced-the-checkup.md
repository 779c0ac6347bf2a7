# The monitoring test raced the checkup

`checker/outside/test_monitoring.py` failed in three of four runs, waiting for the dashboard's query `lanternway_unreachable_ways > 0`.
The first guess was the machine's load, which made other tests miss deadlines in the same runs.

The test gave its cache one dead address. The cache is also the network's fallback, so clients went on coming to its real port.
When all of a server's own checks fail while clients come, the checkup takes it to be behind a router that doesn't loop packets back, and excuses the failures.
So the gauge was above zero only until a client came, and the next check was five seconds later. The test passed if it asked in that time.

| The cache announces | With a pause of 20 s before the dashboard's queries |
|---|---|
| One dead address | Fails |
| Its real address and a dead one (chosen) | Passes |

Clients never excuse the failure of only some addresses, so that fault lasts. Asking for the query's past values would also pass, but the test would no longer run the dashboard's own expression.
