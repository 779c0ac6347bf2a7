# Watching the list, and the votes behind it

## The problem

Monitoring watched rounds only. On a network founded by hand, with nine authorities and 58 relay agents on one address, all nine set `max-per-ipv4 = 8`, and
three each set `circuit-window` to 100, 110 and 120. Fifty relays lost `Valid`, the parameter never appeared, and `status` said "Nothing needs attention".
The same run then gave five warnings.

## Where the votes come from

| Option | Verdict |
|---|---|
| A new event from the protocol for each vote | It would show late votes too. But each authority would have other tables, so a reader couldn't outvote a liar, and the counting would be on the protocol's thread |
| Repeating the merge, as the page's search does | It covers new relays, but costs two decoded lists, every signature and a merge in each period |
| Decoding the stored votes on the parent | Chosen. The parent is still in memory. New and moved relays count from their second list |

Only the last was built. Its tables are a function of signed data, so `status` shows them when three authorities give the same.
They have a path of their own, since a reply over 48 KiB queues behind downloads, and two liars can vote for 512 names.

Rows are dealt out by turns, so that a liar's can't hide another's. The first version failed its test: an authority that recommends any version votes against
all others, so the liars' rows used up its turns. A disputed row now costs only its dissenters a turn.

## What is sudden

| Data | Range of usable relays, guards and exits |
|---|---|
| Tor, seven lists over 13 hours of 2025-08-24 | 0.3%, 0.2% and 0.8% |
| Tor, four lists over 14 days of 2026 | 2.2%, 3.9% and 2.2% |
| `up`, 8,000 simulated relays, 24 periods with a restart of all | 0.6%, 6.0% and 1.5% |
| `up`, 300 simulated relays, 83 periods with a restart of all | 5.4%, 6.9% and 8.3% |

So the threshold is a tenth. A share alone would be noise among 20 exits, and any fixed least count is wrong at some size, so a change must also pass twice the square root of the count.
That would let a network lose two of its four exits in silence, so halving always counts. Neither run of `up` raised an alert on the list or the votes.

Against the previous list alone, an alert would last one period, and the recovery would be a surge. The median of twelve gives six periods, and a short dip ends quietly.
A decline of under about 1.5% a period raises nothing until most listed relays are unusable; the plots show it.

## Who is the odd one

In the example above all nine vote `Valid` for 58 relays, and the list has 8, since the merge applies the limit on addresses. So votes on flags are compared with each other, and not with the list.
One list isn't enough for an alert: a restarted authority had no opinion on 22 of 58 relays in its first vote, and after a restart of all, one was outvoted on `Stable` for 858 of 8,000. In steady running the worst was 75.
A later run on an overloaded machine gave 330 to 630 for the three authorities that had missed rounds, and under 50 for the rest. After a second restart one had 1,110, which lasted and raised the alert.
By the rules, a vote against `Stable` for an old relay means that this authority has seen it down, and the median of a young network forgives no such period. We didn't trace the probes themselves.

## History across restarts

A restart must not hide a fall, so the authority counts its last twelve stored lists at its start.
The first version kept a file `rounds` with all that it had seen of each round, at 2 KB a round. That also kept the table of rounds, but it made the protocol's events a stored format, and no alert needs them. It was dropped.

## Prometheus and Grafana

The rules on the list read the authorities' own verdicts, so each threshold is written once. `.ci/monitoring` has Prometheus 2.42 scrape nine authorities, a cache and a host's agent.
It breaks a link, a cache's address, the list and a vote, and waits for each alert, each named metric and each panel's query.
Neither Debian nor conda-forge had Grafana for us, so nobody has seen the dashboard drawn. It passed unchanged through the models of Grafana's Python SDK.
