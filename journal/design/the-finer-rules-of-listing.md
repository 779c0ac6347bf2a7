# The finer rules of listing a relay

A reading of release 0.5's manual without the code found its main rules buried among corner cases and tuning, on which no user acts.
Deleting those would have lost their reasons, and shortening them had already made riddles. So the manual keeps the effect of each, and this entry keeps the
passages in full, as they stood for that release. Each heading links to the section that gives its terms.

## [Admission and budgets: Who pays](../../docs/admission.md#who-pays)

An upload takes room in the budget until it is listed, or a later revision takes its place. Sending it again is free for three documents. If its price rises while it waits, its ranges pay the difference, and may go into debt.
If it fails to get six authorities' acceptance, the one that took it gives the bytes back, unless it has also accepted it for a peer. The others do after four documents, once six say that they never accepted it.

## [Admission and budgets: When a range wants more than its budget](../../docs/admission.md#when-a-range-wants-more-than-its-budget)

If each authority spent the budget on different uploads, none would get six acceptances. So a range's agents all ask the authorities in the same order.
An authority also passes on only a few of their uploads at a time, and leaves a quarter of the burst for those that its peers pass on.

Uploads that each cost over a ninth of the burst can still divide the authorities in that way. They then block the budget for four to eight documents, or for 15 if fewer than six can say that they never accepted them.
So keep the bursts above nine times the usual price. With the defaults that is 233 bytes, which takes a new policy of about 300 characters.

## [Admission and budgets: Leaving and retiring](../../docs/admission.md#leaving-and-retiring)

A relay that has stopped can't answer a probe, so it needs none to say that it is leaving. It may say so again, but that doesn't keep it listed: it is dropped when it would have been, or after 16 more documents if that is later.
Once it has been listed as leaving for 8 documents, saying so costs as much as a new entry, and needs a probe. Otherwise an address's former tenant could hold room in the range for ever.

## [Getting a relay listed: What to expect](../../docs/relays.md#what-to-expect)

Where this table says that the agent exits, a host's agent starts that relay anew.

| When | The agent |
|---|---|
| An authority fails, or is silent for 2 s | Asks the next, and waits 2 s longer for each that was slow to say that it is unavailable. If all fail, it logs why and tries again |
| [A budget](../../docs/admission.md) is spent | Waits, for up to 24 periods. Of the waits that authorities ask for it takes the third longest, since two may lie |
| A receipt comes | Asks the authorities to confirm its list, since only a current one shows [whose stamps count](../../docs/formats/uploads.md#receipt). The authority that gave the receipt asks those that the agent can't reach. If they have another list, it waits 2 s for its client to bring that, and then fetches it from an authority. If the list refuses a stamp, or too few confirm one, it counts that as no receipt and uploads again. The relay may be listed all the same |
| The network has [key proofs](../../docs/key-proofs.md#what-a-relays-router-does) | Writes one for each list to `proofs/PERIOD` in its folder, before clients switch. The relay's own software must send them |
| It loses `Valid` or `Running` | Warns, with the cause |
| A new onion key comes with other changes that must wait for a budget | Uploads the key alone first, with the other fields as they were last listed or acknowledged |
| Its descriptor's revision number was used or passed, as after a restore from backup | Uploads with a higher number |
| Authorities are replaced | Learns of them from the documents, and at a start from the one in its folder, however old. If three give receipts of a committee that is new to it, it fetches their document at once |
| A document lacks it | Uploads again |
| Periods are [voided](../../docs/operating.md#periods-signed-ahead-of-time) | Goes by the true documents once its client has them. If its receipt names a void period, it does so from six periods after the receipt |
| Another descriptor of its key is listed instead | Warns, and uploads again once that isn't `Running`, or if it names this agent's address and probe port and the probes arrive here. It waits ever longer between such uploads |
| This machine's clock is fast | Warns, and reads the documents by [the authorities' time](../../docs/client.md#when-clocks-disagree), once five of them have given it. Authorities refuse an upload whose date is two hours off |
| It has been running for two periods, and has no usable list | Warns once a period |
| The receipt can't be saved or printed | Warns. The upload has taken effect, so the exit code is that of a success |
| The relay's version or its own isn't recommended | Warns |
| The onion key can't be read for 3 s | Logs an error and answers no probes, so clients stop using a key that may be gone |
| A probe names an onion key that the relay has replaced | Signs that it no longer has it. The relay lacks `Running` for as long as the list has that key, and keeps its uptime. While the new key gets no receipt, the agent logs an error at each try |
| The identity key is replaced | Exits with 1, to be started again |
| At a start, the folder's receipt is for another identity, as when `identity.key` is missing and made anew | Warns, names both ids, and goes on under the new one |
| A document shows that its key is retired, or six authorities say so | Exits with 1, and writes `retired` in its folder. The units don't start until that is deleted |

## [An authority's settings and votes: Sanctions](../../docs/authorities.md#sanctions)

| The annex keeps | Past that |
|---|---|
| Four hits for an identity | The first three stay, and the latest |
| The hits of every listed entry | None is added once the list has 7/4 of [its size limit](../../docs/admission.md#sizes) |
| The hits of 4,000 identities that have been dropped | Those stay that had served longest before their first hit. So to push one out, a party must lose 4,000 others that each served longer. A forgotten one can return at age 0, unless operators name its id |

## [An authority's settings and votes: Weights](../../docs/authorities.md#weights)

In a network with few ranges, all would be over their shares, and every weight would shrink to nothing. So no range's limit is below what the median range's older entries ask for together.
Where only young entries fill a position, the median of theirs is used.
