# Caches that rested together stayed listed

[A monthly cap](../design/a-monthly-cap.md) allows two and a half periods for leaving the list. We sent 40 capped caches to rest, one every 0.08 periods, on a network with no relays.
The first few left in time. Seventeen others that never woke kept `Running` for 3.3 to 5.3 periods, and all lost it in the same list.

When at least eight entries with most of the weight fail at once, an authority doubts its own network for three periods. Caches' capacities count as weight, so in a small network their rests look like that.
Under a flood such caches would use up their overdrafts, and close while clients were still sent to them.

| Option | Verdict |
|---|---|
| Allow five and a half periods for leaving | It more than halves the capacity that a cap allows |
| Have a resting cache sign a refusal | It needs a new statement, which release 0.4 wouldn't read |
| **Believe a cache's failure unless nobody answers at all** | Test downloads already had that rule, for the same reason |

Only the last was built. The doubt protects relays' uptime, and no flag of a cache depends on that.
In one run of each program, beside one relay, the slowest cache that never woke left after 5.6 periods before, and after 2.4 now.

Two cases are left, and were only reasoned. If every entry of a list rests, nobody answers, and the authorities still doubt.
And a test network with over 500 entries for each second of its period takes more than a period for a sweep: 8,000 relays take four periods of 4 s.
