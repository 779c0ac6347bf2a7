# The proofs of the remaining losses, attacked

Seven known losses and wrong answers each rest on a proof that no rule can prevent them. A model that wrote none of the proofs looked for a rule that each overlooks. Only what is marked as run was run.

| Loss | Verdict |
|---|---|
| An upload is late after a snapshot beside two liars | It survives, with one premise that the brief doesn't give |
| A final list is undone | It survives, and the loss is wider than was said (run) |
| A receipt is forged | It survives. The same thieves can now do something more with fewer keys |
| A stalled disk | It survives for a client with one folder |
| A thief at its victim's address | It survives |
| A kill while a mounted file is written | It survives |
| A new client, and a slow clock | Both survive. The second needs a new sentence |

## A snapshot beside two liars

| Tried | Outcome |
|---|---|
| Ask for seven stamps | This does prevent it, so the proof needs the premise that **six authorities give receipts**. The brief promises only lists with three down. [That design](lost-disks/seven-stamps.md) was built and set aside. It stops all uploads while three are down, and two snapshots beat it |
| Wait a moment for a seventh, and then settle for six | The adversary cuts three off for that moment |
| Have the stamper tell somebody outside its six first | In the harmful run it reaches nobody else, and can't tell that from three being down |
| Leave the upload with the fallback caches | The adversary cuts those off too |
| A counter in hardware | It helps a machine that has one. A virtual machine's goes back with its snapshot |
| Timed revisions | They change what follows. The late upload can no longer undo a later one, but it is late all the same |

## An undone list

The README said that this takes revoked keys beside the liars and the snapshot. **It takes none.** The two liars, the seat that forgot and three that were cut off are a quorum by themselves.
`a_snapshot_beside_two_liars_undoes_no_final_document` shows it, and the same script passes if the key folder stays. Thieves only add a reason for the others to refuse the second chain.

The proof is that of the late upload, with votes in the place of stamps. Here it needs no further premise, since promise 2 makes the restored seat vote. Seven stamps don't help.
I tried making a list final only on seven votes. With three down none would become final, and revocations, hand-overs and receipts all wait for that.

## A forged receipt

An agent that reaches only two liars, who hold four revoked keys, gets the bytes that an honest network without those revocations would send.

| Tried | Outcome |
|---|---|
| Fresh nonces, or the told time | The thieves have the keys, and sign those too |
| Ask the caches for a newer list | The agent reaches none in this run, and must get receipts in an honest run in which it reaches none |
| Shorter lives for keys | They narrow the window, and leave it open |

The told time is a new target. It is the median of five answers, so two liars and **one** revoked key can choose it for an agent that hasn't heard of the revocation and reaches only them.
Nothing is forged by that, but the agent signs a revision that is far ahead, and its key then counts on from there. Its other folders are no longer ordered against a command of its that failed.
It takes three bad keys, so it is beyond the promised faults. I first thought that it could reach the last revision there is, and end the key. It can't, since a key tells no time past its own expiry.

## A stalled disk

The client can't both store a list first and keep the app current. I tried a second place, such as a folder in memory, which does outlast a kill. It doesn't outlast a power cut, most platforms have none, and it leaves a trace of the app outside the folder that its owner chose.
So the proof holds for a client that writes only to its own folder.

## A thief at its victim's address

The two quorums share the two liars and the seat whose key is in two hands. That is three faulty seats, whatever the rules for revocation are.

| Tried | Outcome |
|---|---|
| A second key for links, or for pings | It is on the same host, so the thief has it |
| Let a revocation count only once seven know of it | The owner then goes on with the stolen key, and the seat has two faces all the same |
| Have the victim stay out until six others know | This prevents it, and has a test. But it costs lists while three are down, which is the proof's second run |

## A mounted file

| Tried | Outcome |
|---|---|
| Write from a detached process | A container's kill ends that too |
| One direct write past the end, so that the size changes at once | Its length must be a multiple of the block size. So there is a state with padding, until the file is cut |
| Append the new list, and collapse the old one's range | The same limit holds, and there is a state with both |
| Atomic writes | They cover some tens of kilobytes, and a list has megabytes |
| Linked operations in `io_uring` | A kill cancels those that haven't begun |

## A new client

Six keys of a former committee sign a chain in which they never left. I tried an expiry for the network file, and a sealed word from a fallback that the file names.
The first locks out every app that was installed long ago. The second adds a key to those that must be stolen, and stops each new client while the fallbacks are blocked. Neither tells the two networks apart.

## A slow clock

The proof says that the client gets the same bytes as when the list was fresh. That is no longer the whole argument, since authorities sign the time with the asker's nonce, and no server can echo that.
But the servers can withhold those answers, which looks like authorities that are down or blocked. The client must use its list then, since promise 2 keeps the last list in use through an outage, and a mirror can't pass a question on.
So the proof stands if it says that **no signed time reaches the client in either run.**
