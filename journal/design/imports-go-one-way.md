# Imports go one way

`authority` held the judge and its prober beside the disk and the links. In `protocol`, `Authority` had eight fields for uploads, and six files reached into them.
Most of that crate's modules also imported each other, so none could be read or changed alone.

## How we knew

`packaging/cycles.py` lists each import between sibling modules that lies on a cycle. It follows re-exports, since `use crate::{Lane, Message}` hides where a name is from.
Its first version went round for ever on an inline module's `use super::X`.

| Crate | At a07eff9a | At 8eebc17a |
|---|---|---|
| `protocol` | 122 | 0 |
| `net` | 7 | 0 |
| `authority` | 18 | 0, and 0 in `judge` |

Four of `authority`'s left with monitoring, whose crate has cycles of its own. So have others, most of all `format` and `client`. CI holds only these four crates at zero.
A child that uses its parent's own type isn't counted, since that is how Rust spreads one type over several files.

## The judge

| Option | Verdict |
|---|---|
| Move the whole configuration with it | No. The judge would know ports and folders |
| Flatten its part into the configuration with serde | No. Serde can't then refuse unknown keys |
| **`Config::policy` copies six fields** | Chosen |

The prober knew the inbox's `Source` only as a map's key, so `Newcomers` takes any key.

## The protocol

- **`Uploads` owns the eight parts.** The authority gives it inputs, and the round and the catch-up only read what it holds. It has no crate of its own, which would have made `Context` and `Effects` public.
- **Most cycles were one name in the wrong place.** What messages carry moved under `message`. The state that `Context` holds moved under `context`, and what stores or sends it stayed above `effects`. The rules on a batch's date came from four files into `uploads/dates.rs`.
- **One was real.** `Phase` holds the catch-up, which reads uploads, which need the `Permit` that only `phase` can make. A lower module for the tokens would have let the whole crate make them. So `Phase` is generic in its catch-up.

No encoding changed. With the moves in, the test vectors, the stored folders of all four releases and the simulator's fixed seeds passed. Two mutants changed files, and the mutants were not run again.
