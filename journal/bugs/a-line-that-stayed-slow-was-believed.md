# A line that stayed slow was believed

It was left open by [the first fix](a-scanner-blamed-relays-for-its-own-line.md).

**How it showed.** Three days after a scanner's line had fallen to 300 kB/s, it gave that figure to relays that carry 5,000.

**Cause.** The old figures were all that showed the line to be slow, and they were forgotten for want of successors.

| Option | Verdict |
|---|---|
| Leave such relays out of the file | The slow relays keep the file fresh, and an authority cuts a relay that a fresh file lacks for three days to the least weight. Reasoned only |
| Withdraw the whole file | The fastest few relays could withdraw it by slowing down together. Reasoned only |
| Keep the figures for ever | Those relays would keep their weights for ever. Reasoned only |
| **Keep them while the line is found slow, for up to four weeks** | Chosen. Authorities wait as long for a scanner that has gone |

No rule does without such an end. If the fastest relays slow down to one rate, the scanner sees just what a slow line shows it.

**Fix.** The file notes `held_at` for such a relay. Its old results don't date the file, and don't count beside a new one. It is tried eight times a turn, where it used to be tried without pause.

**Tests.** `a_line_that_stays_slow_for_weeks_costs_no_weight`, and `after_four_weeks_a_slow_line_is_believed`, which pins the limit.

**Cost.** If all fast relays really lose half at once, their weights follow four weeks late, unless operators act on the warnings. A scanner that was stopped for over three days has no figures, and believes its line.

**A gap in the fix.** A model that tested it found that one failed trial replaced a relay's held results, after which nothing fell short of its figure, and it got the line's rate. A failure now joins them, as it does in the first three days (`one_failed_trial_costs_no_relay_the_figure_that_is_held_for_it`). They then count as recent again, until later results push them out.
