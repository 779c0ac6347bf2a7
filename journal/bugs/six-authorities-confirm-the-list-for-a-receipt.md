# Six authorities confirm the list that a receipt is judged by

Only authorities of release 0.4 are still asked in this way. The others [sign a testimony](one-authority-is-enough-for-a-receipt.md), which ends the costs below.

## The problem

Only a list tells an agent that a key is revoked. [An earlier fix](a-relay-with-no-list-counts-a-revoked-stamp.md#what-remains) made it wait for a recent one, and left three cases that were known from reading.
We played them against scripted authorities in virtual time, and found two more on the way. In each, the agent took a receipt with a stamp by a key whose revocation was final.

| Beside two liars | Why the list passed |
|---|---|
| One stolen key, and the path | The path wrote six plain answers that there was no later list |
| One stolen key, and a void list of the future | It was later than the receipt |
| One stolen key, and a void list of the period before the true newest | The same |
| Four stolen keys | They dated the receipt 50 periods back, to suit the agent's list |
| Four stolen keys | They signed a list of the present period, without the revocations |

The cause is the same in all. The agent judged whether its list was current by the receipt's date, the list's date or plain text, and the forger can choose each of them.

## Fix

After a receipt has come, six authorities must [confirm the list](../../docs/formats/uploads.md#receipt) under seal. Any six include an honest holder of each final document.
That replaces both of the old rules, and the agent's clock still has no say. It is one place in `Agent`, so it covers caches, `--once`, `--leave` and `--retire`.
Every request is one that authorities of release 0.4 answer.

## Options

These are reasoned, and only the last was built.

| Option | Why not |
|---|---|
| Judge the list's age by the agent's clock | That may be two hours off, and a void list is in date when its period comes |
| Seal the six answers, and ask only when the list is old | It cures only the first row |
| Have each stamp name its authority's newest list | Release 0.4 doesn't, and a wholly forged receipt names what it likes |
| Wait for the list that shows the upload | `--once` would take up to an hour, and four stolen keys can sign that list too |
| Always ask | Taken |

## Wrong guesses

- We first asked only that no authority name a later period. A void list passes that, since they all name an earlier one. They must name the same.
- Then the period seemed enough, as only one list a period has six signatures. But whoever can forge six stamps can sign a second list. So the agent also compares a signature.
  The `etag` would not do, because honest copies may differ in their signatures.
- Then six sealed answers seemed enough. But a thief who copied a key folder has the sealing key too, and can answer on the path, beside two liars and three honest authorities that are cut off.
  Their sealed clocks show that their list is overdue. To refuse all such answers would give no receipt after a gap until the next list, so the stampers' answers still count then. An honest stamper has asked five peers for a later list.

## Cost

An agent must reach six authorities, where one was enough while it had a recent list. In a gap it must reach the six that stamped, so a liar that stamps and then stays silent can put a receipt off until the next list.
The upload is listed all the same.

Each authority answers two short requests for each receipt, and three while the next list is out and the agent lacks it. The simulated relays of test networks don't ask, so that load has not been measured at 8,000 relays.

We timed `relay --once` against nine processes of release 0.4 on loopback, with the two agents in turn, on two cores of a busy machine. On a real path the new requests add four round trips.

| Folder | Runs of each | Agent of 0.4: median, worst | This agent |
|---|---|---|---|
| New | 8 | 76 ms, 84 ms | 97 ms, 100 ms |
| With a list | 30 | 33 ms, 90 ms | 48 ms, 106 ms |

With three authorities paused, four runs took 46 to 93 ms.

## What remains

Under 0.4 an agent needed only one authority and a cache. It now gets no receipt there, which an outside check found, as it pins its uploads to one origin in that way.
The questions are sealed, so the origin could pass them on to the authorities that the agent can't reach, and learn or forge nothing. Sent with the upload, they would also need no limit of their own, and wouldn't be refused along with downloads. This hasn't been tried.

## What no rule can cure

Let two liars and the thieves of four key folders answer on the relay's path, and block the other three authorities. They can run six honest authorities from the state before the revocations.
The relay then gets exactly the bytes that it would get if nothing had been stolen and three authorities were down, however long it waits. There it must take the receipt, so it takes it here too.
Signing keys alone are enough, as six of them can sign a list with new sealing keys, just as founders do who have lost theirs.

The same holds for one thief who answers at its victim's address to the relay and to three authorities that never heard of the revocation. With the liars they are again six that know of no others.

Where neither the network file nor the agent's list has sealing keys, the path can write the answers. Only the batch's height then limits what it hides.

## Tests

`crates/announce/tests/agent/confirmed.rs` has each row, and both sides of each limit.
