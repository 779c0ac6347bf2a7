# The herd on separate machines

## The question, written before any machine was borrowed

On one machine, releases 0.2 and 0.4 both gave 0.51 s warm. On separate machines they gave 0.62 and 1.0 s. Holding each cache to half a core reproduced that, and the line and the cheaper cache cure it there.
But that stand-in was fitted to the old code. Loopback charges a packet's receiving to its sender, takes a batch of datagrams whole, and has no interrupts.

So does the cure hold where each cache has its own kernel and pays for its own packets, and if not, what is the bottleneck there? One machine can't say.
Twenty caches and 100,000 clients load each cache as the whole network does, so they are enough to find a bottleneck. The target's own size, which is twice that, is run once on the finished code.
That run has a second question. Does a herd that waits for a late list delay the authorities? On one machine the herd's generators starve them of cores, so it can't tell.
