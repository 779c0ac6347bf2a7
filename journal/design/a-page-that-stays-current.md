# A health page that stays current

The page had no script, and reloaded itself. That erased what was being typed, so a page of search results didn't reload, and stayed green through an outage.

| Option | Verdict |
|---|---|
| The status in a frame that reloads | `curl` of the page would show no status, and the frame has no height of its own |
| The search on a page of its own | Its results would still go stale |
| Thirty lines of script that swap the page's content (b74a459) | Chosen. The policy allows only the page's own script file |

The script also does what no reload can: when the authority stops answering, it says so and greys what it last saw. Without scripts the page says that it doesn't update.

Two contradictions had one cause, a verdict drawn from part of the facts. "Safe to reboot" looked only at this authority's vote, and "nothing needs attention" only at
whether caches kept up with this authority, even when its own list was stale. The JSON field `reboot` keeps its meaning, because a new value would have broken
0.2's `status` command just when the network is in trouble. The words and the metric now take in what the network has to spare.

A missing flag's cause comes from the same table of demands that decides the vote, so the two can't drift apart.
