# Forged places kept the list away

**Found by** a model that tested the rules for overloads. Release 0.6 has the first two faults too.

| How it showed | Cause | Fix |
|---|---|---|
| The path answered each datagram with an offer or a place, and the client never opened a stream | Only a refusal by datagram earned a server a stream | Any word without a seal does. One is opened after 35 s, and no download ends while one is owed |
| Beside a lagging witness, forged refusals cost a try | A denial barred the owed streams | The same |
| Five lying fallbacks beside three that were starting held a new client for 77 s or more, where 0.6 took 14 | The authorities came only after twelve retries, and the false lines put a pause before each | A refusal that tells of no line buys no pause. Once a fallback has told of one, the retries spare the authorities for 10 s at most |

In virtual time, the longest of 30 first downloads beside one to seven such liars took 12 to 20 s. Without the last row's two rules it took 26 to 156 s. Eight liars of eight hold a client until the first has broken its promise, which is 42 s for a claim of 30 s, and should be 72 for a claim of a minute.

**A forger still costs 35 s,** so an app that never runs for so long needs a mirror. An earlier stream is paid for by every true crowd. At three times the links' capacity, a stream after 15 s took the simulated p99 from 32.1 s to 34.0, and one at a random time in the first 30 s added 1.9 s.

**One dead server undid the first fix,** as a second model found. The stream was opened only once, and if its server was down, no list came in 150 s. Now another server is doubted every 10 s, until a stream has told of a line. The test is `forged_places_only_delay_the_list_though_any_one_server_takes_no_stream`. A liar that claims a line on that stream still ends the doubts. On sockets the list now comes after 45 s. At ten times the links' capacity the simulated p99 went from 102.3 s to 103.0, on one seed.

The other tests are `places_that_the_path_forges_at_every_server_only_delay_the_list`, `a_lagging_witness_lets_no_forged_word_stand` and those of `put_off.rs` that begin with `false_places`.
