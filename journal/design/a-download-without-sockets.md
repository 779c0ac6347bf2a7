# A download without sockets

## The problem

In 0.1 one file chose caches, timed them, hedged, split ranges and read sockets, all in one `select` loop. Each fault found in
it had been one of order: an endless body that was always polled first, or a patience that never shrank
([hedging](../speed/hedging-on-a-slow-link.md)). Guards, sealing, datagrams and probes were about to double its cases.

## The choice

A state machine that takes events and the time, and gives actions, as the protocol does (63fe7fb). Adding to the loop was not
tried. The machine is cut by decision: who may see the client (`roster`), when the next source is asked (`search`), which long
update is believed (`race`), and who sends which piece (`plan`, `dispatch`).

An event decides nothing by itself. The driver hands over all that has come, and then the time. Otherwise a client that was
itself held up would blame a cache whose answer was already in its socket.

The first driver polled every link whenever any packet came. A cold client has about twenty, so each now has its own waker (e0a9b3b).

## What it bought

Tests run a hundred periods, or a cache that drips for minutes, in milliseconds and the same way each time.

It also let a throwaway model drive 200,000 real machines against a copy of the cache's queues and of TCP's slow start, in
about ten seconds and with no quiet machine. It gave 0.50 s warm and 2.46 s cold for the herd, where real sockets gave 0.50 to
0.54 and 2.3 to 2.8. It has no CPU time and no full router queues, so it missed what [slow links](../speed/three-ranges.md) and
overstated uplinks do. Following one client through it found each fault in [waiting in long queues](../speed/waiting-in-long-queues.md).

## What it cost

The download's code is about three times as long as in 0.1, though it also does much more.
