# Two guards could set a bit that a third server read

Found by a model that reviewed the project's records.

## How it showed

Two guards ignored datagrams. At its next visit the client opened a stream beside its datagram, which any server, or the path of another network, could see.

## Cause

The client stored that datagrams are dropped, to save the wait for them.

## Fix

It no longer does. The field stays in the file `guards`, and is always 0.

A bit for each guard would have hidden it from a third, but the two could still have read it back themselves.

## Test

`two_guards_together_leave_no_mark_for_a_third_to_read`. The test that pinned the saved wait now pins that all visits take the same time, the first too. A capture test had relied on the extra stream for its second question, and now asks for the annex each time.

## Cost

Where datagrams are blocked, every download takes 330 ms longer, as the first one did.
