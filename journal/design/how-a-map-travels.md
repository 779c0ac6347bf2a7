# How a map is held and travels

A map is now [held packed](../speed/a-packed-map.md), which overtakes the first section.

A client now [checks the signatures first](a-map-is-verified-before-it-is-expanded.md), which overtakes what this says of a liar.

Documents [commit to a map](the-parts-line.md), but no server sent one. The result is [docs/formats/map-delta.md](../../docs/formats/map-delta.md) and the section on maps in [the sealed exchange](../../docs/formats/sealed.md#maps).

## A map is a lean document in another form

| | The same types as a list (chosen) | Types of its own (only reasoned) |
|---|---|---|
| Verifying, switching, storing, splits, path choice, the list of caches | Written once | Each generic over two kinds of entry |
| The codec's models | Shared | Shared only field by field |
| Memory for an entry | 168 B, as a list's | About 44 B |
| Taking a map for a list | Caught at run time | Caught by the compiler |

The price is memory: 50,000 entries take 8.4 MB, so a map client needs hardly less than a whole-list client. A packed array behind the same accessors would cure that, and would touch every reader of an entry.

A relay's id is a stand-in made of its IPv4 address, its port and its rank among equals. It prints as `unknown+...`. Its position would have been simpler, but then one newcomer renames every later entry, and two maps could share none.
Stand-ins ascend in map order, so no second order is kept, except for the caches, which have their true ids.

`Map::new` drops whatever the hash doesn't cover, and the hash is taken from the entries that are held. So there is no path from the wire to a reader that passes the hash by.
`decode_lean` refuses a map, so a cache can't give one to a client that needs keys.

## The wire

The question has a byte for the form, which release 0.4 ignores. The signed header decides whether there is a map, so honest servers all send the same bytes.

A snapshot's ranges come from hinted caches, which may be of another release than the outline's source. Each way of leaving the form implicit has an honest cache send the wrong snapshot's bytes, and be taken for a liar. So:

- An outline says its form, and ranges are asked for in that form.
- A map's pull has period 0 where release 0.4 reads it. A byte in the padding would have been ignored.
- Plain requests have paths of their own. A query would save a 404 at old servers and mirrors, but a proxy that leaves queries out of its keys would then give maps to everyone.

Release 0.4 answers a map client with a list's delta. The client finds that out only after reading it, which wastes up to 280 kB at 50,000 relays. A new kind of answer would tell it sooner.
I left that out, since the parameter counts only once 0.4 is too old. The server is treated as busy, so it is asked for its snapshot only after the others.

## A wrong guess: the size limit

A new client believes one server about 6 MiB of text. I first counted a map's entries as a list's, and a true map of 50,000 relays was refused. With a third of that it was still refused, as the lab's policies average over 70 B.
Entries share their policies, so each now counts once. That was safe only after the hash stopped keeping a text for each set of traits: 100,000 entries with one long policy and different flags and versions would have filled 200 MB.

One server can still make a new client hold 118,000 entries, or 20 MB, where a list allows 39,000. A lower limit would cost every cold start at 50,000 relays a second source, and so a round trip.

## Checks

The fuzz target ran 1.9 million inputs without a finding. Map clients pass all fourteen kinds of bad cache within the limits that were set for whole lists.
`checker/outside/test_new_lines.py` has a map client ask a real cache of 0.4. A hinted cache of 0.4 is tested only by how it would parse the pull.
