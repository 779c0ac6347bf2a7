# What stands when measurements fail

## The problem

[The first rule](weights-without-a-scanner.md) for an authority without a file was the relay's own figure. It spared only weights above the cap, so with five scanners of nine [any one fault moved the others](../bugs/two-stopped-authorities-cut-measured-weights.md), both down and up. Since merge version 4 the list says which weights are measured.

## The choices

The rejected ones were reasoned about, and not built.

| For a relay that is marked as measured | Fault |
|---|---|
| The lower of the listed weight and its own figure | The scanner ignores claims, so a relay that kept the default claim of 1,000 and carries 8,000 would fall whenever two authorities stop |
| The listed weight, for ever | A network that gives up scanners freezes. Figures from a file of 60 days ago would go on counting |
| The listed weight, for some days after it last changed | The slowest relays have the steadiest figures, so those would be the first to get their own word back |
| **The listed weight, until no scanner has shown for four weeks** | Chosen. A sign is a fresh file of one's own, a new mark, or a measured weight that rose |

An authority whose own file is over three days old takes the first rule. That matters only if a majority's files are so old, and then no recent measurement is left.

A fresh file that lacks a measured relay is more often damaged or behind than evaded, since this scanner records a failure as a result. Another scanner may leave failures out, so that patience ends after three days.

Both counts are in memory. Storing them would have changed the format of the uptime history, and a restart errs towards leaving weights alone.

An authority still withdraws its last good file when a new one measures nothing. Keeping it would add nothing for measured relays, whose weights now stay anyway.
