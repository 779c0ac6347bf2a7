# A wish only narrows a choice

## The problem

An app couldn't exclude a relay from any hop but the first: given half of the exits to avoid, 282 of 500 paths still ended at one. It couldn't name an exit's country, or keep hops out of one AS.

## Choices

These were reasoned.

| Question | Choice | Against the others |
|---|---|---|
| Where do places come from? | The app's MMDB files, read by `maxminddb` | Voted places would make all clients agree, and every list longer |
| Held or mapped? | Held as given | A file that is overwritten under a mapping ends the host. A program in Rust can pass its own mapping |
| For the client or for each path? | For each path | A setting of the client invites drawing guards for it, as `reach` does. The price is that other languages parse the exclusions at each call |
| A relay that the file lacks | Meets no wish that needs its place | Otherwise an attacker picks an address that the files lack. An old file loses those relays, which were 13% for a table of 2022 |
| A true id, where the list has stand-ins | An error | Refusing the hop at its proof comes after the client has connected to it. Ignoring the id would break the wish without a word |
| `maxminddb` in every build? | A default feature | Its three crates would take the bare client past the limit of 90 |

## The search for a middle

The exit is drawn first, among those that some middle leads to. That was checked by a search from the list's start, which is short while most relays fit.
With wishes they needn't: if all relays are in two ASes, each of 12,000 exits would cost a search of 50,000 relays, with lookups. That is reasoned, and was never run.

Now middles are drawn for an exit, and only if 512 draws find none are they all listed, once and by AS. At first the middle was then drawn again, which cost a path without wishes 3 µs. The draw that proved the exit is now its middle.

`time_proofs 50000` gave 13.1 to 16.2 µs for a path with its targets before, and 16.5 to 17.4 µs after, in three alternating runs of the dev build. The manual has the times with wishes.

## A rare country

Draws missed it, and each path then looked all exits up. Now the first miss files the list's relays by country, and later paths make no more draws than that country has relays, before they list those.
In three alternating runs of the dev build, a thousandth of the relays took 20.1, 20.8 and 206 ms before (the last on a busy core), and 71 to 102 µs after. A country with none went from 42 to 47 ms to 1.6 µs.
A plain path stayed at 6 to 8 µs, and a common country at 26 to 38. The rest of the gap is a draw of a middle for each of the country's exits. A kept lot would save that, but depends on the port, the guard and every other wish.

**A wrong guess:** the benchmark's first rare country took 30 µs. Its relays were the heaviest, by a shared modulus.

## Size

The WebAssembly grew from 2,361,222 to 2,470,718 bytes, or by 41 kB with gzip. In the native library's dev build, the functions of `maxminddb` and of wishes take 84 kB.
