# Six leads on the tools of operators, and on caches

Testers, who are models, left these without scripts.

| Lead | Verdict |
|---|---|
| A return to merge version 4 drops the capabilities of an agent that ran with `--once` | Shown on real processes with an order, in place of the lead's voiding. Version 4 can't list them, since release 0.4 must compute the same bytes, and a later merge has only the parent and new uploads to go by. [Such orders are now refused](an-order-back-dropped-capabilities.md) |
| A peer of 0.4 on a clock 50 minutes slow counts as the spare | Gone, since a peer that sends no report is no spare. On real processes, with two others down, no reboot was called safe from 0.4 s after its restart until the end, at 30 s |
| After `go-on`, a lost authority of 0.4 can't check its clock beside two lost ones of 0.5 | Not a bug. Shown on real processes, with three others down. A lost authority [says nothing to 0.4](../design/negotiating-peer-messages.md#what-an-unready-authority-tells-04), which would count it as level. The list came once all three had run `go-on`, and it needs all three |
| `audit log` exits with 1 under merge version 4 | Not a bug. An audit that has checked nothing must not pass, and its error names the cause. Its help said that only a contradiction fails it, and is corrected |
| `status` says "1 is working" with six up | Not a bug, by reading. In a stalled round it counts those whose votes have come, and that authority could read only its own |
| A cache that trickles a body holds another's long poll | It no longer delays a list, by reading. Every cache waits on an authority while a list is overdue, and an authority's body never waits for a cache's |
