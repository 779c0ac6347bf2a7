# Errands forgot everything at each start

## How it was found

A Python app, written from the manual, carried its refreshes through the example's relays. Like a phone's, it made one refresh in each process. `strace` showed no connection but to its guards in any run.

| Case | What happened |
|---|---|
| The first guard refuses errands | Three runs in a row failed in under 3 s, each at that guard. Only a client that followed the list got past it |
| The first guard accepts and stalls, and the app has 25 s | The same. A download ends only after 120 s, and one that was cut off passed nobody over |
| The folder has a map, and the app now asks for whole lists | "No stored guard", for good. The map is dropped at the start, and guards were found only through a list |
| Servers send two expired lists in which the first two guards are down, and the client restarts | The errand went to the third guard. This one ran in virtual time, and the design had named it as a limit |

The order of the guards and those passed over were kept in memory, where the apps that need errands keep nothing.

## The fix

Both are stored in `guard-turns`, from the first errand until a list is usable. The file is written before any list that an errand brings. One `refresh` goes through the three guards, or the first after each sleep would fail.
A download that is cut off counts against its guard once that has brought nothing for 10 s. With no list, the stored addresses are the guards, and no key is checked, as with a map.

| Option | Against it |
|---|---|
| Start at a random one of the first three | It needs no file, but shows every client to three guards |
| Count every download that is cut off | A user who closes the app at once would move to the next guard |
| Pass a guard over after some silent connections | Dead caches, which are usual after a long sleep, would drive the client from an honest guard |

## What is left

- A guard that stalls still holds a running client for 120 s. A kill forgets the download under way.
- Only the router knows that a guard was silent. With a wait of 10 s for each, three silent guards take all of a connection's time, so the manual now gives that limit.
- With maps and a clock an hour slow, the stored map seemed usable again, and relays had no proofs for it. That client had neither a circuit nor an errand. An errand whenever paths fail would let any middle relay have the guard shown to caches.
