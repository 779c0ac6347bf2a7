# Making the model and the simulator able to fail

## The model

| Option | Verdict |
|---|---|
| stateright over the real code | Not tried: its state has clocks, nonces and digests, so no two runs meet |
| spin | Not tried. No symmetry reduction, and one more program for CI to install |
| **stateright over the rules, with the honest authorities sorted** | Chosen (`02c8c3e`) |

Leaders are what make authorities differ. Letting every leader be a liar removes that and only adds
behaviours, so sorting is sound, and the real size became reachable: 6 of 9 over two views in 4.1
million states. Signing as a step of its own multiplied the states (1.29 million against 0.27 at
three views of four; four views didn't finish in 170 s; never committed). Deriving it from the commit certificate,
with no memory of what was signed, is smaller and is the worst case for a lost disk.

Wrong guess: that using the commit as the signature would fail in three views. It takes four, since
each value needs two honest commits from different views.

Writing the hand-over model showed two traps before any code had them. A pledge must be past rounds
*sat out*, not only those entered. And a committee must not release itself before it has begun, or
epochs `e` and `e + 2` act in one period.

## Signatures

With Ed25519 a faulty period costs about 70 ms, with a hash about 20 ms, both on a busy machine. A
cargo feature would have put a switch that accepts forgeries into the product, one feature
unification away from a release. So it was not built, and the soak edits a copy of the sources, as the mutants do (730706a).

## Mutants that survived

37 of the first 45 were caught within 300 seeds. The other eight are below. Only the mended forms were committed (3facf46, 730706a).

| Mutant | Why it survived | What changed |
|---|---|---|
| `no-probe` | The liar asked for acceptances of its invented relay, and threw them away | It assembles them |
| `certificates-never-expire` | The liar named old certificates that it no longer served | It serves them |
| `pledge-on-data-disk` | Gossip restored the pledge before the cut | A fault that also loses the gossip |
| `ignore-caches` | Caches always answered before the next cut | Slow caches |
| `catch-up-from-first-five` | Backups were mostly too old to be dangerous: fetching the document gave the holders time | Recent backups, and more seeds |
| `sign-after-later-vote` | The authority had always signed already | It misses the earlier decision |
| No joining a view change on three requests | Six connected authorities all time out by themselves; joining only saves time | Removed: not a rule that a promise needs |
| Forgetting an upload once listed | Votes share one parent, so a document that passes over another has voters who never saw it, and still carry the upload. What is left needs a stamp, a hidden document and a censoring leader in one round, and 300 seeds of `forks` didn't find it | Removed. The rule stays, as it is cheap, but the simulator has not shown that it is needed |

Checks on one authority's own words (`NoContradiction`, `SignsInTurn`) catch most mutants long before
two documents exist, which is why they are there: a forgetful voter is a fault even in a run where
the liars fail to use it.

## The campaign for release 0.3

The first run, at 2440692 with seed 2947, shared its machine with builds and was stopped after 34 runs. Four of them missed deadlines, all while starved of processor
time, and probably of the disk too: one thread does every sync, so a prepare waits behind uploads' stamps. In one of the four, three lists came out after the next cut,
when the lab no longer asks for them, and so also failed the check of exact bytes. The second run, at 9a5ba18 with the same seed, had the machine to itself after its first
minutes. Three of those four passed. `unmeasured-weight` failed again, by 89 ms in one of 45 periods. Ten runs at once now starve each other now and then, as they did not
under 0.2. Whether authorities cost more at small sizes has not been measured.
