# Only the authorities settle the time

## The problem

Two fast fallbacks of three [kept a fast agent on a void list](a-fast-agent-is-blind-after-a-voiding.md#two-fallbacks-with-wrong-clocks). The agent set its clock by most servers' word, and no client goes back beyond its own clock.

The same flaw worked the other way. Fallbacks were counted against `liars`, which bounds only the authorities. In a new test, eight fallbacks that echoed a slow clock made a client drop a true list.

## The principle

Anything may raise a doubt. Only the median of at least five authorities' sealed times settles it, and they are asked once a period. With two liars, that median lies between two honest clocks.

That replaces five rules: that silent witnesses count against going back, that deniers must be most of those asked, that they must agree among themselves, that the latest of their clocks is taken, and that enough sealed answers must bear it out. The same time now decides whether to take a far list, how far to go back, and what to say of the machine's clock.

## Options

| Option | Verdict |
|---|---|
| Count an answer that the proven time rules out as an early one | Tried before. It still failed in 13 of 60 runs |
| Go to the authorities at each doubt | Not built. Every client with a slow clock would ask eight of them in each period. So the witnesses are heard first, though they can only let a doubt rest |
| Raise a doubt only if most servers deny the time | Not built. Fallbacks that are just as fast as the agent deny nothing. But they lack its void list, so that counts as dissent too |
| Settle every fast clock | Not built. It would show such clients to the authorities, only to improve a message. The agent, which acts on the answer, turns it on with `checking_clock` |
| Keep the settled time for good | Not built. The monotonic clock stands still in a sleep, so it would call a right clock fast. It is kept for a period, counts only while some server agrees with it, and sets nothing back unless it is new |

The agent's clock now moves back only on a settled time. So an old introduction, which the path can replay, no longer moves it.

## Tests

`two_fast_fallbacks_do_not_keep_such_a_client_on_a_void_list`, and four new tests beside it in `false_time.rs`, failed before. They and the older tests of time passed in 60 of 60 runs, in virtual time with scripted servers. One has five further mixes of wrong fallbacks. An agent with a fast clock was run on real processes, but not beside a voiding.

## Cost

A client that reaches fewer than five authorities keeps a false time, and such an agent doesn't correct a fast clock. Three fallbacks with keys used to be enough. That includes an agent with no list whose network file has none of their present keys. It says that its clock is wrong.

Liars can make a client put one question a period to each authority, or two where the list and the network file differ on the authorities and the first poll settles nothing. A replayed list of the far future used to cost a poll at each refresh. After a true going back there may be one more poll, since the agent can give up its list only once it has corrected its clock.
