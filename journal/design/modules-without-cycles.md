# No two modules import each other

Nearly every crate had modules that could be understood only together. `packaging/cycles.py` counted these imports on cycles, and CI now fails on any.

| Crate | Imports on cycles | What undid them |
|---|---|---|
| `protocol` | 139 | All that travels is in `message`. Records know nothing of actions, and `Phase` holds a catch-up without knowing its type |
| `format` | 130 | A body's values lie below it. The text's readers return what they read, and signed documents are built from that |
| `client`, `server` | 91, 37 | What is held lies below the code that acts on it. The lottery takes entries and not the directory, and the disk returns what it found and not the index |
| `monitor`, `merge` | 91, 52 | Shared values left `lib.rs` and the modules that used them most |
| `authority`, `download`, `archive`, `codec`, `announce`, `net` and four others | 24, 20, 19, 14, 13, 11, 20 | The same, mostly with one type or constant |
| `lab/sim`, `lab/herd`, `lab/liars` | 37, 15, 2 | Scripts are data below the plan, and the search only makes them |

An order of the modules with the fewest imports against it showed what to move: in `protocol`, 21 imports closed all the cycles.

## The check

It comes from commit a8558542, where it counted too many. It took a name that a module only passes on for one that it uses, so `app`, `fetch` and `testnet` seemed to have cycles. It also mixed a program's `main.rs` with its `lib.rs`.

It reads paths and not types, and a module stands for all that is inside it. So it allows a type and its parts to know each other, as `Authority`, `Client`, `Offer`, `Downloads` and `Simulation` do. It also misses a call to a method that a later module adds to a type. A rough search by methods' names finds about a dozen such pairs, most of them among the parts of `Client`, which call each other. Those would need a redesign of the client, and stay.

## One owner for uploads

`Authority` had ten fields for uploads, and nine of its files reached into them. It now has one, `Uploads`, to which it gives inputs. It may read the holdings, and changes only the list of undone hand-overs.

Stamps, acceptances and repeated receipts each asked their peers with a timer, a deadline and a table of answers of their own. They share `Poll` now, which has both of their paces. `ledger/dead_ends` stays apart: it asks once for each document, never repeats, and counts by upload and seat. With `Poll` it would have sent other messages.

## Showing that nothing changed

The first comparison of the simulator's traces differed, by 0.1 ms here and there. The simulator charges time for allocated bytes, and some types had changed size. With that price at zero, and a hash of each action printed, all 2.3 million actions were the same before and after, on seeds 1 and 2 of twelve families. Only `Action::Peers` was compared by its epoch alone, since its printed form differs between two runs of one build.

Those runs never send `AskTaken`, which needs a lost disk before merge version 7. Only the protocol's tests cover it.
