# Parameters that may be zero or negative

Many of Tor's parameters are switches or offsets. Here zero unset a parameter, and 0.4 refuses a list with a negative `param`.

| Option | Why not, or why |
|---|---|
| One table `params`, with the keyword chosen by the sign | Files of 0.4 use zero to unset, and must keep their meaning. A reader of 0.4 would also see a parameter vanish as it passed zero |
| A new line `int-param`, from a table `int_params`, where `"unset"` unsets | Chosen. Its names are apart from those of `param`, so no rule says which wins |

Values have 32 bits, as Tor's do, so JavaScript and C hold them exactly. The product's own rules read only `params`, so one of their names under `int_params` is refused, and a negative value under `params` is told where it belongs.
Five must name a value alike, as [for the others](../bugs/two-liars-chose-a-parameter.md).

An authority of 0.4 refuses a vote with further bytes. So a vote carries them only on a parent of merge version 5, and one that has them earlier is refused, as is one that spells out an empty part.
Otherwise a liar could make a vote that the two releases judge differently. The cost is that the parameters first appear in the second document of version 5. An order back to version 4 drops them.

On processes, five upgraded authorities with `int_params` set voted beside four of 0.4, and all nine votes were merged.
