# Silent guards made a client behind a proxy late

Found by a model that tested the newest fixes to clients on real processes.

## How it showed

A proxy's packets to all four guards were dropped, at periods of a minute. Between 12 and 16 of 16 clients kept the old list for 15 to 28 s past the top, though every fallback had the new one. Release 0.3's were on time.

## Cause

While nothing has been heard, [the second guard is given time for a long path](a-far-client-was-seen-by-all-its-guards.md), and the last call before the top waited for that. With a proxy it takes 18 s, and a try starts 20 to 4 s before the top.

## Fix

A client that has heard nothing makes the last call two patiences before the top, which leaves one to connect and one to ask. Its first guard always gets one patience.

## Test

`silent_guards_behind_a_proxy_do_not_keep_the_list_past_its_top`. Without the fix, 88 of its 100 clients were late. It also checks that no witness is asked sooner. The mock's `Silent` cache didn't serve for it, since that accepts the connection.

## Cost

If a proxy has made no connection 6 s before the top, and has had 3 s, the other guards and the witnesses are asked through it. Without a proxy nothing changes at periods of a minute or more.
