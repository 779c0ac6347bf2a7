# The signed header decides whether a client holds the map

## The problem

With [key proofs](key-proofs.md) in force a client needs only the map, and otherwise the whole list. A new client doesn't know which, and no server may decide it: a map without proofs gives no circuits,
and a choice that a server could set would be a mark on the client.

## How a new client knows

| Option | Cost |
|---|---|
| Fetch the header first | A round trip for every new client |
| Always fetch the map, and then the keys if they are needed | A round trip in every network without the parameter |
| The network file says | Files are old for years, and wrong after any switch |
| **Ask for the map, and get the whole snapshot unless the parameter is in force** | None under seal. A stock mirror or a cache of 0.4 that is asked in plain text costs one more request, for its 404 |

Only the last was built. The client checks the form against the signed header. It refuses a map without the parameter, and turns a whole list with it into the very map that it would have been sent.
A client that holds a whole list asks as 0.4 does, so the switch on costs one ordinary delta. The switch off costs every map client a snapshot, since it lacks all keys.

**Clients of whole lists ask for the map first too.** Otherwise a cache could tell `fetch` from a library in every network, which it can't today. With the parameter in force that costs a new one the map's bytes.
On `up` with 4,398 relays, `fetch --map` read 36,097 B, `fetch` 291,498 B, and the `fetch` of 0.4 256,241 B.

**A wrong guess:** I first chose the form by the base. But a client names no period to a server that it doesn't trust, and the form then told that server that it had a list.
The tests of introductions caught it. A request that names no period is now the same from all.

## Guards

A map has no ids, so a guard is the relay at its address.

| Question | Choice | Because |
|---|---|---|
| What names a guard that was drawn from a map? | A random alias in the id's place | The files of 0.4 stay as they are. A stand-in id would not do: that of a relay with only IPv6 is its rank, which shifts |
| Where does the pin go? | A third file | Replacing the alias changes two files, and a kill between them would lose the guard's address |
| When is the id checked? | Only for a first hop | A client that refused a middle relay for its id would tell that relay where its guard had been |
| Several entries have the address | A usable guard, and then the heaviest | Anyone can claim an address. In the test, 20 claimants that aren't running take nothing |
| A guard has no stored address | It is looked up in the stored whole list. Failing that, it holds no place among the 16 while maps are in use | A client that had lost one file would have no guard for months |

Clients of whole lists keep their guards in the same way while the parameter is in force. Following a guard that moves would show that guard who holds the keys.

Two weaknesses remain. Whoever earns `Guard` at a known guard's address sees the client connect before it is refused, and again in later periods. A relay on the same host that lists the guard's very port, with more weight, makes that guard unusable.
Ids in the map would cure both, at 16 B for each guard.

## Checks

- Eleven rules were each removed, and a test failed for each.
- `checker/outside/test_key_proofs.py` upgrades a network of 0.4, turns the parameter on, off and on, and orders merge version 4. The 16 guards that 0.4 drew stay, and a client of 0.4 gets a list at each step.
- 200,000 paths from a map and as many from its whole list have the same triples, and pass Pearson's test.
- The checker compares the three hashes of what a map client holds with its own, from the served text. In `scenarios/quick.toml` it judged 805 maps.
- A map has a text, so that evidence of a split outlasts a restart, and the Python verifier can check it with a SHA-256 of its own.
