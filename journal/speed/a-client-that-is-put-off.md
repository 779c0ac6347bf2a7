# A client that is put off sends less

When clients came at 3.3 times what the links carry, each made 25 to 37 requests, and a third to over half had no list after a minute. Traces showed that every refusal, silence or lapsed offer sent a client on to another server within 330 ms, often on a stream, and in the end to all nine authorities.

Once half of the servers that it has asked put it off, a client now pauses for a share of the time that it has waited. `roster/crowd.rs` has the rule, and `put_off.rs` the tests.

| After | It waits |
|---|---|
| A question, unless a guard is still unasked | A fifth of the time until then, and 10 s at most |
| A stream that was no help, before another stands in for datagrams | Three times that time, and 10 s at most. Without a place, a refusal is still retried on a stream as before |
| An authority that is busy or silent | 10 s, before the next authority |

A client with a place also keeps its other offers, and doesn't ask for them again. It knocks once two streams have connected and brought nothing. The rule that doubled a stream's patience for each refusal is gone.

## Results

All figures are **simulated**, and nothing was run on sockets. The load is `lasting-overload` with 90,000 clients, of which a tenth lack datagrams, shrunk twelve times. That makes queues a second deep, which is harsher than full size. Pairs are seeds 51 and 52, whose floors are 29.6 and 28.8 s.

| Servers | Client | Of 7,500, without a list after a minute | p99, s | Requests | Seen by | Datagrams at authorities | Connections there |
|---|---|---|---|---|---|---|---|
| Without the door | Old | 3,460; 3,524 | | 26; 27 | 10.7 | 44,000; 39,000 | 2,900; 3,300 |
| | New | 2,638; 2,592 | | 16; 16 | 6.7 | 31,000; 31,000 | 5,700; 5,900 |
| With [the door](a-door-that-drops-handshakes.md) | Old | None | 46.6; 47.2 | 16; 16 | 9.9 | 42,000; 40,000 | 3,300; 3,500 |
| | New | None | 46.5; 44.7 | 9.5; 9.2 | 6.4 | 13,000; 12,000 | 6,000; 6,000 |
| The same, and half lack datagrams | Old | 969; 1,126 | | 15; 15 | 9.0 | 7,000; 6,200 | 8,900; 9,000 |
| | New | 1,069; 1,245 | | 13; 13 | 8.2 | 3,500; 3,600 | 9,400; 9,000 |

So the client sends far less and is seen by fewer, but **by itself it doesn't end the collapse,** and it does nothing for a crowd that half lacks datagrams. Shrunk six times, on seed 1 and with the door, it takes 32.5 s, or 1.31 floors. Authorities accept more connections than before, which was not traced.

The new client of these runs also kept a place for 70 s, which was [taken back](#what-stands-in-the-way-at-ten-times). That moved the 32.5 s by 0.1 s, but flatters the next figure.

At ten times the capacity, shrunk 36 times, 5,325 of 7,500 have no list after three minutes, where 6,621 had none.

On seed 51, `default`, `forged-junk` and `throttled-phones` are unchanged. The warm p99 of `grown`, `third-fails`, `most-caches-hostile` and `ten-times-by-stream` moved by under 2%. Hostile cold waits went from 4.2 and 6.7 s to 4.7 and 7.0, and on seed 41 an earlier build took them from 4.7 and 4.8 to 4.4 and 4.7.
Clients that give up after 10 s gain nothing, whether links or processors are short. Their waste is the two padded questions and two streams of the first 660 ms, before a crowd can be told from blocked datagrams.

## What liars gain

A crowd looks exactly like many liars, so each question that a crowd saves is one that liars can delay. These are the longest waits of 30 seeds in virtual time, where all four guards lie, and one fallback is honest. They are from builds shortly before the last.

| The guards | The other fallbacks | Before, s | Now |
|---|---|---|---|
| Promise 1 to 30 s | Three do too | 17 | 18 |
| The same | Seven do too | 40 | 40 |
| Promise 30 s | Three are silent | 7.6 | 11 |
| The same | Three refuse | 7.6 | 13 |
| The same | **Seven refuse** | **9.8** | **66** |
| Refuse | Seven refuse | 19 | 20 |
| Are honest, and all refusals are forged | | 2.8 | 2.8 |

## What was tried

These ran on seed 1, without the door unless said.

| Option | Result | |
|---|---|---|
| A quarter, streams paused for all clients, no stream beside a place, and stalls and promises counted as busy | All finish, in 48 s; without the pause between questions a fifth don't | It failed three tests of liars and forgers. Without counting stalls and promises it passed, at 51 s |
| That, against eleven liars | They held a client for 97 s in place of 27, and with short promises for 51 in place of 12 | So the share is a fifth, offers are kept, and a broken promise buys no pause |
| Pausing a stream after a refusal, for clients without a place too | 4% without a list in place of 24% | Four busy guards and forged refusals then kept the list away. With the door it gains nothing |
| Keeping the last retries for those streams | The row above had a first version of it | It undid most of the pause, and failed a test |
| No stream at all beside silence | Where all have datagrams, 32.5 s in place of 46.6 | A bound, and no proposal |
| The second guard's stream after 1.65 s | 51.2 s in place of 47.6 | |
| A knock as the second question; tripling the pauses between knocks; a knock beside each stream | Within 3% | |
| A third of the servers as a crowd | 49.2 s in place of 51.2 | It failed two tests |
| Asking several at once beside a long line, to drop that rule | With the door, 4.8 requests in `ten-times-by-stream` in place of 4.2 | The rule stays |
| No retry at an authority that has refused a stream | With the door and half blocked, 746 without a list in place of 1,069, but twice the authorities' connections | |
| Polling no authority again while a guard denies the list | 7% fewer datagrams there, and the late list took 6.5 s in place of 4.5 | One seed |

I had guessed that one rule could replace the refusals' budget too. Without the budget, the pause had to begin at the first refusal, and several tests of single refusals failed.

## What stands in the way at ten times

The inbound links are then five times overfull throughout, so most clients hear nothing, and can't tell a crowd from dead servers. These trials had the door, and seed 1.

| | Of 7,500, without a list after three minutes |
|---|---|
| **As kept:** places given up after 40 s | 6,249 |
| Places kept for 70 s, and believed for 30 | 4,592 |
| Places believed for a minute | 5,315 |
| And an abandoned stream is reset, so that its kernel stops repeating the request | 3,408 |
| And knocks after a busy download, and repeats at least the time waited apart | 2,541; without the reset, 5,542 |
| And no stream once a datagram was answered, with any two busy servers as a crowd | 945 |

Keeping places was taken back. Servers now drop a place after 40 s, since they can't tell this client from one of 0.6, which has left by then. These trials predate that.

The reset is the next step. It was tried only in the simulator, since it must be kept from the servers' own requests, which share the transport. The last row would give a forger the list to withhold.
