# One authority is enough for a receipt

The rule for what the origin brings [has since been tightened](a-list-dated-ahead-passed-through-the-origin.md).

## The problem

An agent takes a receipt only once [six authorities confirm its list](six-authorities-confirm-the-list-for-a-receipt.md). It asked them as a client would, with a sealed question and a range of the document.
That lost three things which release 0.4 had. An agent that reached only one authority got no receipt. [Busy authorities](busy-authorities-confirmed-no-list.md) turned its questions away. And a new sealing key, with three others down, cost the rest of a period.

## Fix

An authority now signs a [testimony](../../docs/formats/uploads.md#testimony): its clock, and the digests of its newest list and the one in use, with the agent's nonce. It is one short request on the authority's own routes, which are never shed.
Since it is signed, the origin can fetch it from members that the agent can't reach. The agent names only an identity. One request in is one request out, of at most 20 a second to each member, and what goes out can't be passed on again.

We ran `relay --once --timeout 10s` against nine processes of this release, with periods of 6 s, on three cores of a busy machine. Times are in seconds.

| Case | Agent of 0.4, which confirms nothing | Before | After |
|---|---|---|---|
| Calm, 16 runs | 0.07 to 0.10 | 0.09 to 0.11 | 0.08 to 0.11 |
| Only one authority in reach, 4 runs | 0.08 to 0.10 | No receipt | 0.59 to 0.61 |
| Three down, and the others refuse 89% of downloads, 4 runs | 0.09 to 0.22 | None, 3.8, 5.5, 6.4 | 0.09 to 0.10 |
| Three down, and one has a new sealing key, 2 runs | 0.08, 0.09 | 2.9, 4.1 | 0.09, 0.10 |
| The agent's TCP connections, 12 runs | 2 | 20, once 29 | 11, twice 12 |

The half second in the second row is the agent's second direct try. Where packets are dropped and not refused, it waits 2 s.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The origin passes on the same sealed questions and ranges | It would reach members of 0.4. But they would still queue with downloads there, and still need a current sealing key |
| Send the questions with the upload | It saves a round trip and nine connections. See below |
| A new sealed answer that has the digest | It needs a key agreement where a signature will do, and cures neither the new sealing key nor networks that have none |
| Ask only the six stampers at first | It saves three connections, and waits for the slowest of six where nine give the sixth fastest |
| A signed answer, asked for directly and else through the origin | Taken |

## A wrong guess

We had written that an origin which passes questions on can "learn or forge nothing", and meant to ask through it first. But that makes a lying origin the agent's path, for free.
Two liars with four stolen key folders can answer for six seats, so they would no longer need the path to get a false receipt taken.

So the direct way comes first. What the origin brings counts only for an authority that has sent no reply of any kind, and only while no more than two have directly named another list.
Any reply counts, since an owner of 0.4 can only say 400 to a question that is sealed to a forged list's keys.

## Must an answer be later than the receipt?

It must be later than the start of this upload, which only a fresh nonce shows. The descriptor's digest won't do, since it can be guessed, and is sent again for a quarter of an hour.
An answer from between the two would miss a revocation that becomes final in the 15 s for which a liar can hold a receipt back. That is little, but asking afterwards costs only two round trips, and the stampers are known by then. We kept it.

## What it gives up

- An agent that reaches none of four victims, and at most two other honest authorities, can be deceived by a lying origin. Before, it got no receipt at all. It sees the same bytes as one whose honest origin is contradicted by two liars, so no rule serves both.
- A thief on the path needed its victim's sealing key to answer for it, and now needs the signing key, which it has. They lie in one folder, and the rules already reckoned with a thief who has both.
  In return, a key that the agent's list revokes can't answer at all.

## Tests

Every case of `crates/announce/tests/agent/confirmed.rs` that hides a revocation now runs with none, some and all of the authorities upgraded. `confirmed/passed_on.rs` has the origin's lies, and `crates/authority/tests/network/testimony.rs` the route and its bounds.
