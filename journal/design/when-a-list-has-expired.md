# When a list has expired, though the clock says that it hasn't

## The problem

A script set a client's clock back to its last run, and the client used a list seven periods old while every server told it the true time. Yet no single server may move the time or take a list away.

## The rules

1. A running client asks one guard at its start.
2. Any time that is over 5 s later than the clock, and by which the newest list expires within a period, raises a doubt. The period of warning is the gap between two downloads, so the list ends on time and not at the next poll.
3. Most witnesses, and more than can be liars, let the doubt rest. Otherwise the authorities' median moves the time forward.
4. Without the authorities, as many sealed times end that one list, and leave the time alone.
5. An expiry is stored, and is lifted only by servers.

## Options

Only the chosen ones were built.

| Option | Verdict |
|---|---|
| Ask two guards at each start, so that one liar can't echo the clock | It ends the bound of one guard while nothing fails, for every client. The liar gains time only until the next list is due, so this stays a limit |
| Give out no stored list until a server has answered | A phone would have no path to reach that server by. Only the command `follow` waits, for 3 s |
| Store a floor under the time in place of a period | It needs no new checks, but a floor that is up to four periods ahead switches to each new list early, and calls it stale |
| Let the witnesses move the time | Three lying fallbacks, beside a censor of the authorities, would then expire every later list too |
| Mark no list that arrived expired | It would spare a refresh after a correction, but an outage's last list could come back |

## What failed

At first rule 4 also applied when the authorities had answered earlier in the period, but no witness bore their time out. Three fallbacks that were twelve hours fast then took each list from a client with a right clock. `no_clocks_of_the_fallbacks_keep_such_a_client_on_a_void_list` caught it.
