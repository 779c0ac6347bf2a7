# Uptime counts from the founding's end

A founder that came one document after most [stayed behind the medians](late-founders-are-no-guards.md), and was no guard for up to 192 periods. A window that [waits](the-founding-waits-for-twenty-ranges.md) would have made that common.

| Option, by reasoning | Verdict |
|---|---|
| Credit a late founder with the time that it missed | It takes a record of when each came, and early founders keep a lead that hides later failures |
| Clear the history while the window is open | Operators can open it again, which would destroy data that no peer can replace |
| Look only at the time since the window's end | Chosen. Nothing stored changes, and it is an opinion, so it needs no merge version |

The cost is that a relay that keeps failing is `Stable` whenever it is up, until the window closes.

An authority with little history abstained on `Guard` unless the network was young, which went by its height. Reading that showed a second fault: after authorities had run alone for 48 documents, founders were no guards for 24 periods.
That youth now counts from the window's end too.

`a_founder_that_comes_a_document_after_most_is_a_guard` was an expected failure, and passes. `founders_are_guards_at_once_though_the_authorities_have_long_run_alone` covers the second fault.
