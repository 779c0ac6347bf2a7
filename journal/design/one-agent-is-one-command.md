# One agent is one command

## The problem

Testers of release 0.6 undid an acknowledged farewell with a renewal, and with a long outage. They ended agents with a voiding and a wrong clock, and steered them with forged refusals.
Four things made a new agent, and each forgot all that the last one knew: a renewal, a changed section, the host's retry loop and the supervisor.

## One agent

The key and the description are now values that one agent watches. A start, a reload and `--check` all go through one function, `set_up`. If that fails after the start, the relay runs on as it was, and says why.
The agent keeps the time that the authorities last told, and keys are judged by that alone.

That was not enough. A farewell has its receipt up to an hour before a list shows it. An agent that signs the time undoes it with any upload in that hour, and so does one whose link returns just before it has fetched the list.

| Option, each only reasoned but the last | Verdict |
|---|---|
| Fetch the newest list before each upload | It leaves the hour before the farewell is listed |
| Ask the authorities for unlisted farewells | A new signed message, and a race between the question and the upload |
| Sign the time of the newest list's cut | A farewell may be signed before the cut and acknowledged after it |
| Rank all of an agent's uploads at its start, and count on from there | Chosen. The authorities' one comparison then refuses the upload, with no new message |

A revision is therefore the time of its command, and may be far older than its descriptor's date. Authorities look at that time only for a key that the list has forgotten, and the agent then signs the present time, on a list's word.

A first version still overtook a farewell that came two seconds after the start, since each of ten renewals signed one more revision. So an agent that meets a rival after its receipt signs nothing new until a list shows the rival or the refusals end.

A tester, a model, then undid listed farewells in five more ways. A host still made a new agent for another `dir` or `identity_key`, and made the first only once a start had succeeded. So a section now keeps one `Command`, which holds its start and its last receipt.
And an agent without a receipt couldn't date a farewell after a revocation, or took today's lead for that of its start. It now stands down when in doubt, and keeps the lead of its start.

## Revisions that are ahead of the time

After a revocation a key's revisions are years ahead, and two folders can't order their commands by the time.

| Option, each only reasoned but the last | Verdict |
|---|---|
| Sign the time plus the fewest whole years that pass the listed revision | The number of years falls a year after the last upload, and the order breaks at that moment. Each revocation also uses up years |
| Run a slower clock inside the key's 65,536 revisions | One revision would last nine minutes |
| Give each key a wider range | A revocation would then need the offline folder's memory for as long as the range is wide |
| Upload twice | Chosen |

No command signs more than 64 above the last receipt. A command's first receipt is above every earlier receipt, so its second upload, 64 higher, is above all that earlier commands have signed.
Nothing counts on from a second upload that got no receipt, and the folder doesn't note it, or two failures in a row would reach further than the next command.

## The lead of a voiding

Each authority added a year for each voiding in its own file, and the agent took the median of the first five. So a roll-out gave either lead by chance, and undoing a voiding lowered it for all.

| Option | Verdict |
|---|---|
| Take only a lead that five tell | Built. It orders a roll-out, but signs nothing while one is half done and some authorities are down |
| Take only a lead that six tell | It would also hold against two liars, but needs one more answer for every upload. Not built |
| Each authority stores the highest lead that it has told | A newcomer after an undone voiding would tell another for ever, and four of them would stop all uploads. Only reasoned |
| Count the list's `voided` lines | They come and go with the majority of a round's votes, and end after their periods. Only reasoned |
| The annex remembers each run that a list has named | Built, in merge version 8. All switch with one list, and nothing falls |

A lead that never falls is then unknown to the offline machine, whose file lacks undone voidings. Each would have cost every later key a year of revisions.
So a key's last revision now lies beyond the greatest lead, and no voiding shortens a key's life. The price is that a revocation puts revisions ahead for 33 years in place of 400 days, which the second upload makes bearable.

## What is left

- The bound of 64 is not enforced. An agent that stopped there could not replace an onion key during a long wait for its budget.
- A revoking key goes straight to its first revision, and so outranks a farewell that no list shows yet. To get a receipt below it first would let a thief hold it off for ever, with one upload in each period.
- A supervisor's restart is still a start, and brings back a relay that has left.
- The simulator's uploaders still sign the time at each upload.
