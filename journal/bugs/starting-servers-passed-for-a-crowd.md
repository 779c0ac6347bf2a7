# Starting servers passed for a crowd

A model that tested the client's [pauses in a crowd](../speed/a-client-that-is-put-off.md) wrote a case in which five fallbacks are starting, three are down and two authorities are silent, while phones wake for 25 s at a time.

**Cause.** Any two refusals could make a crowd, and a server that is starting refuses too. The client then paused between its twelve retries, and for 10 s after each silent authority.

**Fix.** There is no crowd until some server has told of a long line, in an offer or in a refusal on a stream. A server that is overloaded does, and one that is starting doesn't.

In virtual time, with refusing guards, five refusing fallbacks, three dead ones and three silent authorities, the median of 40 orders fell from 57 s to 26, and the worst from 93 to 39. That is what a client with no pauses takes.
Simulated crowds of three and ten times the links changed by under 3%.

**What failed.** I first spared only the pauses after three silent authorities. That changed almost nothing, as the retries before them took most of the time.

**A second fix.** Another model then showed that one false line brought the pauses back: two such fallbacks among six starting ones held a cold client for 85 s, where 0.6 took 16 to 23. Now only servers that have themselves told of a line count towards a crowd. That case takes 24 s on real processes, beside 21 for 0.6, and four lying guards beside seven refusals take 20.5 s in place of 66, in virtual time (`refusals_make_no_crowd_of_a_few_false_lines`).
Simulated, `three-times-the-links --shrink 6` took 35.5 and 35.1 s on seeds 61 and 62, where it had taken 35.5 and 35.9. With half lacking datagrams, 50.9 s became 52.2, and one client of 15,000 was left.

**What is left.** If most servers that a client asks claim false lines, it still pauses. Five such fallbacks of eight cost 77 s on real processes, where they cost 115 s before the second fix, and 14 s in 0.6. The pauses were kept, since an honest overload takes 1.2 floors with them and 1.4 without, and nothing tells it from so many liars. A plain request's refusal tells of no line, so a client that has only stock web servers doesn't pause.

**Test.** `servers_that_refuse_and_tell_of_no_line_are_no_crowd`.

Its script of real programs now passes: four of four phones have the list in their first waking, after 18 to 21 s.
