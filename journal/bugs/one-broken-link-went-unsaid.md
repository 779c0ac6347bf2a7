# One broken link went unsaid, and a safe reboot stopped the list

## How it showed

On real processes, a router dropped all packets between two authorities. Four periods later `status` said "The network can take 3 more failures" and
"Nothing needs attention". With two others stopped, a third was "safe to reboot". Once it stopped, nothing was published.

## Cause

The spare count was the reporter's own links, less six. The promise needs six that all reach each other. Only the two ends knew of the break, and `status` chose an account from the other seven.

## Options

Only the last was built. The others were reasoned.

| Option | Verdict |
|---|---|
| `status` joins the nine accounts | It needs no new message, but `/health`, the page and the metrics would stay wrong |
| Each authority polls its peers' `/v1/status` | It works with 0.4. But the reply is 14 kB, anyone on the path can forge it, and a flood of that route would blind all nine |
| Infer links from the votes that each tells the leader it holds | Only the leader learns it, once a period, and a vote can be fetched from a third party |
| A report on the peer links | By count, about 520 bytes to each peer with each ping, from a known sender. Release 0.4 sends none |

## Fix

A report names the peers that its sender reaches, and those that have answered its pings. An answer has crossed both ways, so one end's report covers a link to a peer of 0.4.
It also says whether the sender can vote, since one that lost its disk after a round would otherwise count for up to an hour more.

`mesh.rs` finds the largest group that all reach each other, twice: without the broken links, and with only the proven ones. The spare count goes by the second.
Only the first can take it below zero, or the first authority to be upgraded would announce an outage. The count is a lower bound: four disjoint breaks among nine leave a group of five, and may well publish.
So the headline then says "may stop publication".

A report counts only for its sender's own links, and either end can deny one. Two liars can thus take away two spares, as they could by stopping.
They can tell each peer something else, which makes honest accounts differ, and could make `status` choose a liar's. So `status` names the links that three accounts name, and takes no account with more to spare than the third highest.

A real network of 0.4 was upgraded one authority at a time. `status` gave no spare after each of the first five, and then 1, 2, 3 and 3. The last on 0.4 refused no message.
On a calm network with periods of 6 s, none of 120 readings had a false alarm.

## A wrong guess

A dialler's `up` flag was taken to be right. On a real network, a changed `peer_addresses` stopped the old task with the flag set, and the link showed as up for as long as the new address failed.
The missing answers caught it anyway, as an unknown link. The new task now clears the flag.

## What remains

- A silent break is noticed at the next ping, so advice can be wrong for about 17 s at hourly periods, or about 46 s if the sender runs 0.4. This is reasoned from the timers.
- Only the round's lane is watched, and a link that carries pings may be too slow for votes.
- The advice doesn't know that another operator is about to reboot.

## Tests

`monitoring/tests/links.rs` compares the count with a plain search over all 1,024 sets of breaks among five seats.
`a_link_that_is_broken_one_way_is_named_everywhere_and_ends_the_leave_to_reboot` runs real processes.
