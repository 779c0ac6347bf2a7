# Telling a dead link from a slow one

Records are now shorter, and the uploads' lane [has a window after all](../bugs/a-burst-on-thin-links-never-ended.md).

## The problem

Two targets pull against each other. After a partition heals, the period's document must follow within 3 s. And with
each authority's peer links at 1 Mbit/s in all, the period must be on time.

TCP doubles its retransmission timer, so after a partition of 20 s an old connection may stay silent for another 10 s or
more. The usual cure is a heartbeat with a short timeout. But at 1 Mbit/s a 25 KB vote to eight peers fills the link for
1.6 s, and a snapshot for much longer, so a short timeout would close links that work, and the vote would start again on
the next connection for ever.

## Options

Only the last was built. The others were dropped on arithmetic.

| Option | Why not |
|---|---|
| Heartbeats twice a second on every connection | 24 connections and their replies, at about 25 bytes each, come to some 140 KB a minute, against a budget of 350 KB a round. They also wait in the same queue as the data |
| One connection a peer, with urgent frames interleaved | A frame can't pass what is already in the kernel's or a router's queue. It needs a window that adapts to delay, which is congestion control written again |
| QUIC | Streams solve the queueing, but its probe timer backs off just as TCP's does, and UDP is harder to tunnel and to interpose on |
| Three connections a peer; acknowledge bytes read; race new connections against a stalled one | Chosen (242a4ea) |

The listener reports how many bytes it has read. An idle link owes no report, so it costs nothing. When data has gone a
second without one, the dialler opens a new connection but keeps the old one. Whichever makes progress first
wins. A slow link can't lose that race, because the new handshake waits behind the old data.

Three details were needed:

- TLS yields nothing until a whole record has come. 16 KB records at an eighth of 1 Mbit/s take a second each, which looks
  like a stall. Records are cut at 4 KB.
- A listener that has stopped reading because the protocol is behind goes on reporting the same count. Otherwise
  back-pressure would look like a dead link, and the sender would answer it with more connections.
- The protocol repeats its latest messages every second. On a slow link the copies would queue ahead of the news, so the
  outbox drops a message that is already on its way.

## Results

At ad8d5c5 and shortly before, on a busy 32-core machine, with round trips of 40 to 280 ms, through the lab's proxies:

| Scenario | Result |
|---|---|
| `five-cut-off.toml`: throttled to nothing, silenced, partitioned; each for 22 s | Served by all nine 0.68, 1.86 and 1.67 s after the release |
| `slow-links.toml` | Served by all nine 2.6 to 3.4 s after the cut, in view 0 |

## The race that never ended

The first version (40d9ec7) started a whole connection, TLS included, every 250 ms, and gave most of them 2 s. Its only known price
was CPU while a peer was away: 1.0 s a minute in place of 0.33 s. The real price showed when the whole lab ran on one core,
at 60% load, and 60 busy loops took that core for 48 s. Every link stalled, so 216 lanes each began four handshakes a
second. Those filled the core by themselves, each timed out behind the others, and no document appeared in the 80 s that
the run had left. The argument that a slow link can't lose the race was right, but forgot that the race makes the link slower.

TCP's back-off is the only reason to hurry, and only TCP's handshake is needed to beat it. So that is still repeated every
250 ms, while a lane has one TLS handshake at a time, for 2 s, doubling to 16 s (5f42768). Side by side under the same stall, the old
code published nothing again, and the new one published the period that was open when the stall ended and all five after it
on time. The three heals took 1.29, 1.83 and 1.61 s, and the links' thread 0.35 s a minute.

What this gives up: a handshake that is under way just as a partition begins holds its lane for its whole time. A proxy that
accepts connections during a partition and never closes them could delay the heal by up to 16 s. [That was closed later](../bugs/a-held-handshake-delayed-a-heal.md).

## Keys in the handshake

The alternatives, neither built, were a throwaway X.509 certificate with a signed channel binding after the handshake, which costs another
round trip at each heal, or the signing key as a raw TLS key, which signs bytes outside the one labelled form that every
other signature has. Instead the handshake carries the key certificate itself, and its signature is an ordinary
`link` statement. rustls allows both through its verifier and signer traits.
