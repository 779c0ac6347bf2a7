# All votes of an agreed set name one parent

## The problem

The starting design let each vote name its author's newest document, and merged into the newest that
any of them named. A vote leaves out uploads that its own document already shows. Working through
the receipt promise on paper, before any code, gave a run that breaks it:

1. Upload U is certified, and one authority's vote carries it into document B. B's signatures are
   completed late, and only a few authorities see it.
2. Six others, who know neither B nor yet U, make document C on B's parent. C lacks U.
3. U is now stamped, and its receipt names period r.
4. In round r the only honest holder among the six voters is still on B. B shows U, so its vote
   leaves U out. Another voter names C, which is newer, so C is the parent. U is not listed.

No liar is needed for step 1: signatures that trickle across the next cut are enough.

## Options

| Option | Why not, or why |
|---|---|
| Name the newest *decided* document, so that signed documents never fork | Sound, but a parent may then be a body that was never published, which an auditor can't fetch from a cache, and a lost disk reopens the fork |
| Merge in the entries of every document that any vote names | A liar names an ancient one and revives dropped relays; up to nine documents must be held |
| Keep listed uploads in votes for a few more documents | Makes the run longer, not impossible, and multiplies the size of a vote |
| **One parent a set; vote again on learning of a newer one** | Chosen (`61f28ed`) |

The other three were rejected on paper, and have no commit.

With one parent, "the parent shows it" is tested against the document that the merge really uses, so
the argument needs nothing about forks. An authority must therefore keep certificates until they
expire, not just until they are listed.

## What it bought and cost

A vote can be coded by position in the parent: one flag byte and one weight step an entry, no
identities, and no state carried over from the previous vote. The plan had been to send votes as
deltas of the previous vote through the document codec; that was never needed.

The cost is one more round trip for an authority that missed the previous document, and that
"two votes in a period" is no longer an offence: it is two votes *on one parent*.

## A wrong guess

I first reasoned that forks are at most one document deep, so that certificates could be dropped
two documents after listing. They aren't: two branches can be extended in turn for as long as an
adversary hides each from six voters. Certificates are kept for their whole life of 12 documents.
