# A review of maps and key proofs

A language model that wrote none of the code made this review. No cryptographer has looked at the design.

## The resumed hash

No way was found to make the Rust client accept a field, an order, a position, a header value or a cache's key that the list doesn't commit to. This table is reasoned from the code, except where it names a test.

| Attack | Why it fails |
|---|---|
| Choose the midstate to fit a false `parts` line | The reader fixes the last 60 bytes or more of the padded input, which hold the whole hash. Some block must then collide with the true one, from a chaining value of the attacker's choice |
| Use a fixed point of the compression function | The block decides that chaining value, so it is not the signed one |
| Two authorities put a line of their own last | The merge clears every extension and writes the last line itself. No field of a vote or a descriptor has a line feed |
| Pair an old map with a new list's signatures | The header is hashed too, and signatures name the period |
| Hide a value that the header's text doesn't show | The decoder writes the header out, reads it back and compares |
| Reorder entries at one address, or rename families | The hash takes entries in the order sent. Names are made anew from that order |
| Prove an inner node, another position, or another period's leaf | Leaves have their own prefix, and the client gives the position, the count and the root |
| Put false entries behind a true header | `a_signed_head_gives_only_its_own_entries_and_bounds_the_number_of_false_ones` |

The design needs the compression function to resist *free-start* collisions, which is more than SHA-256 itself promises. From memory, the best published attacks of that kind reach about 40 of its 64 steps in practice.
For SHA-1 they came two years before a full collision. If one nears 64 steps, sign a short head as well.

## What was found

| Fault | How it showed | Fix |
|---|---|---|
| `verifier/verify.py` called a map valid with text that nobody had signed | It passed 11 of 11 forgeries: a byte moved from a cache's key to its id, an IPv6 scope, two relays with one stand-in, and misspelt numbers | It demands each field's one text. Hashing lengths instead would have changed the `parts` line, and cured only the first |
| Claims to guards' addresses drew new guards | [Its entry](../bugs/claims-to-a-guards-address-drew-new-guards.md) | Only a usable entry stands for a guard |
| An unsigned map took four times a list's memory | [Its entry](a-map-is-verified-before-it-is-expanded.md) | Signatures come first |
| A client of whole lists that had once met the parameter never asked for a map again | A cache sent it an expired map, and it stood out after the parameter had gone off | It goes by the last document that it got |
| The example router broke its own page's rule on a change of onion key | Its circuits failed until the next list | It keeps the old key for the periods that have it |
| The example's command panicked in any debug build | No test ran the command | A test checks its options |

## On real processes

Nine authorities, three caches (one of release 0.4), and seven agents with routers (two with only IPv6) ran for about 40 periods of 5 s. Clients of both forms and of 0.4 shared state folders. Three in ten of their runs were sent a kill, and a cache was killed every 7 s or so.
Meanwhile an agent was stopped across a period, an onion key and an identity were replaced, the parameter went off and on, relays were listed at a guard's and the caches' addresses, a period was missed, and a seat was handed over.

Of 2,432 fetches that ended, none failed, stepped back, or held other than the authorities' list or its map. Every key that the C library gave was the listed one. Each of 582 tries got its bytes through a circuit.
A second run changed the first guard's key after the router's fix, and no circuit failed. The new identity at that guard's address didn't earn `Guard` in time, so only the library's test shows its refusal.

## What remains

- In a network that has ever had key proofs, a cache can send a new client an old map, and see whether it goes on to ask for the whole list. Treating both kinds alike would leave a client with a fast clock without a list.
- A relay with only IPv6 has its rank for a stand-in. A program that keeps one past its period, against the documentation, passed over no guard in a trial, and could pass over another.
- Whoever can open a port at a guard's IP address can list a relay at the guard's own port, and have it `Running`. Circuits to that entry failed, as they should. Once it is the heavier guard there, map clients pass over the true one.
- A new client's request for a map shows a server that it is of release 0.5 or later.
