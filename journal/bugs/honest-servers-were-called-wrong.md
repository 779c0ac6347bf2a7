# Honest servers were called wrong while a list was late

A [simulated tenth](../speed/the-whole-network.md#a-late-list) counted 2,456 requests as `wrong`, though no server lied. No client took a wrong list. It had two causes, which a log of each download's faults showed.

## A stale delta of 17 kB

In a smaller run, all 1,268 such faults were those of clients that had datagrams and were exactly six periods behind. Their stale delta had 17,321 bytes.

A reply by datagram holds up to 18,240 bytes, but the client read a stale body at once only up to 16,384. It dropped this one, which had arrived whole, and asked for it again on a stream once no newer list was found.
On a stream a delta of that length comes in blocks, which wasn't what had been described. So the client blamed each guard in turn, got no stale list, and took the late one from the swamped witnesses.

Whatever has come whole by datagram is now read. The test is `a_stale_delta_that_came_whole_by_datagram_is_read_and_costs_no_guard_its_name`. The tests' scripted caches had sent at most 14,480 bytes in that way, and now send as much as real ones.

## A witness that got the list meanwhile

A new client that reads a stale snapshot goes on asking its sources for the late list. If one offered that and then finished the stale snapshot, it seemed to have sent another list than it had offered, and wasn't asked again.

A source is now judged by the update that it described for those bytes. The test is `a_witness_that_gets_the_late_list_while_it_sends_the_stale_one_is_not_blamed`.
