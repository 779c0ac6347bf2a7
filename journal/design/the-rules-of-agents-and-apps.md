# The rules of agents, mirrors and apps in release 0.6

The manual tells [a relay's operator](../../docs/relays.md) and [an app's author](../../docs/embedding.md) what they must know. This entry keeps the detailed cases in one place, for whoever changes the agent or the libraries. [The client's rules](the-clients-rules.md) has the rest.

## What the agent does

| When | The agent |
|---|---|
| Fewer than five authorities tell the time, directly or through another | Signs nothing new, logs why, and tries again |
| An authority fails, or is silent for 2 s | Asks the next, and waits 2 s longer for each that was slow to say that it is unavailable. If all fail, it logs why and tries again |
| A budget is spent | Waits, for up to 24 periods. Of the waits that authorities ask for it takes the third longest, since two may lie |
| A receipt comes | Asks the authorities to confirm its list, since only a current one shows whose stamps count. The authority that gave the receipt asks those that the agent can't reach. If they have another list, it waits 2 s for its client to bring that, and then fetches it from an authority. If the list refuses a stamp, or too few confirm one, it counts that as no receipt and uploads again. The relay may be listed all the same |
| The network has key proofs | Writes one for each list to `proofs/PERIOD` in its folder, before clients switch. The relay's own software must send them |
| It loses `Valid` or `Running` | Warns, with the cause |
| A new onion key comes with other changes that must wait for a budget | Uploads the key alone first, with the other fields as they were last listed or acknowledged |
| Its key has signed a revision that is ahead of the time, as a thief may have | Counts on from there, once its folder or a list shows that revision, or three authorities name one within two hours of the time or the list's. Until the time gets there, an upload that got no receipt can displace a later one from another folder |
| Authorities are replaced | Learns of them from the documents, and at a start from the one in its folder, however old. If three give receipts of a committee that is new to it, or too few known keys tell the time, it fetches their document at once |
| A document lacks it | Uploads again |
| Periods are voided | Goes by the true documents once its client has them. If its receipt names a void period, it does so from six periods after the receipt |
| Another descriptor of its key is listed instead | Warns, and uploads again once that isn't `Running`, or if it names this agent's address and probe port and the probes arrive here. It waits ever longer between such uploads |
| This machine's clock is slow | Warns, and fetches lists by the servers' time, so that its key proofs are ready when each period starts |
| This machine's clock is fast | Warns, and reads the documents by the authorities' time, once five of them have given it. It gets no receipt if their signing keys have expired by this clock |
| It has been running for two periods, and has no usable list | Warns once a period |
| The receipt can't be printed, or isn't saved within 10 s | Warns. The upload has taken effect, so the exit code is that of a success |
| The relay's version or its own isn't recommended | Warns |
| The onion key can't be read for 3 s | Logs an error and answers no probes, so clients stop using a key that may be gone |
| A probe names an onion key that the relay has replaced | Signs that it no longer has it. The relay lacks `Running` for as long as the list has that key, and keeps its uptime. While the new key gets no receipt, the agent logs an error at each try |
| The identity key is replaced | Exits with 1, to be started again |
| At a start, the folder's receipt is for another identity, as when `identity.key` is missing and made anew | Warns, names both ids, and goes on under the new one |
| A document shows that its key is retired, or six authorities say so | Exits with 1, and writes `retired` in its folder. The units don't start until that is deleted |

## When an authority tells no time

A time that is too early or too late would rank an upload wrongly for good. So an authority answers 503 in these cases:

- It is catching up, or has heard the clocks of fewer than five peers.
- The two middle clocks of an even number are over a skew apart.
- The clocks are over a period apart, even without the two highest and the two lowest, or three of each if it has heard all nine.
- It knows of a round that opens over a quarter of a period from now, so clocks have been ahead.

## Guards that are drawn from a map

A guard is stored by its first address. Its id is known if it was ever in a whole list that the client held, and is otherwise *pinned* by its first proof as a first hop.
That proof's check waits up to four seconds until the pin is stored.
Until then the client goes by the list, which says since when each relay has held its address. It takes only a relay that has held it since the guard was drawn,
however long it has slept, and it connects to no other. Guards carry over when the parameter goes on or off, and from earlier releases, whose guards count as drawn from the list in their folder.

| When | The client |
|---|---|
| Another relay proves itself at a known guard's address | Refuses it as a first hop. It has connected by then, and does so again whenever the program stops passing over that guard |
| Another relay takes the address of a guard whose id isn't known | Loses that guard, which keeps its place among the 16 until its time is up |
| A guard is dropped from the list or moves, and returns to its address | Uses it again. But it loses one whose id isn't known if another relay was in use there meanwhile, or the annex has forgotten it, which usually takes 1,000 lists or more |
| A relay with `Guard` has just moved | Draws it only from the period that the list names for it, at most `guard-age` periods later |
| Two relays were in use at one address and port when a guard was drawn there | Takes whichever proves itself first |
| The list is of merge version 5 or 6, or the address changed hands under or before one, as with an order back | Takes whoever has the address for a guard whose id isn't known |
| The list that a guard was drawn from is voided | Counts it as drawn from the first true list, if that is more than four periods earlier |
| An entry at a guard's address isn't `Running` and `Valid` | Ignores it |
| A guard moves to another address for good | Loses it. It keeps its place among the 16 until its time is up, or until the parameter goes off |
| Several running guards are listed at one address and port | Takes the heaviest of those with all the stored addresses, or else of all. If the program passes over that one, it offers the others with the same addresses |
| The file `guard-addresses` is lost | Draws new guards |
| The file `guard-periods` is lost | Counts its guards as drawn from the list that it holds |

## Whether a client fetches the map

The libraries and `fetch --map` hold the map of each list in which the parameter is in force, and otherwise the whole list. `fetch`, `follow`, agents and `.whole_lists()` always hold the whole.

| A client that holds | Asks for | And gets |
|---|---|---|
| Nothing, or a map | The map | The map if the parameter is in force, and otherwise the whole snapshot |
| A whole list | The list | A delta. If the parameter has come into force, it makes the map itself |

So a new client needs no extra round trip, and the signed header decides what is held. A map of a list without the parameter is refused. A whole list in place of a map costs only its bytes.

A new client of whole lists also asks for the map first, so that servers can't tell it from the others while the parameter is off. With it in force, that client fetches the map and then the list,
and servers can tell the two kinds apart. After it has gone off, a server can still do so by sending an old map. A client of whole lists replaces a map that it finds in its state folder, at the cost of a snapshot, so give each kind its own folder.

Each hop learns the period of the client's list, which is the same for all but those with a stale one. A client whose list was passed over by the authorities may find no relay with a proof, until the next list.

## Asking mirrors

A URL with `https` or a path is a mirror's. `--from http://host:port` is asked as a cache first, and as a mirror if it lacks a cache's paths. The path could forge that, so a server whose sealing key is in the network file or a usable list is never asked as a mirror.

The client asks mirrors one at a time, and keeps to one that delivers. It also asks the next after 2 s in which no bytes of a snapshot came, or 18 s with a proxy, and after 30 s in any case. While any source is waited for, those that have failed or lack the list are asked again every 30 s, or every fifteenth of a period if that is sooner. A mirror is then asked only for lists after the one that it last had.
No mirror is believed that there is no newer list, and an older list never replaces a newer one.

A client whose clock is slow gets the current list and a warning, if it can read the mirror's `Date`. That may be wrong too, so signed lists decide between the two:

| If | The client |
|---|---|
| The `Date` is missing, or in a later period than its clock | Reads the index |
| A list proves its clock slow | Goes by the `Date`, at most to that list's top. Without one, it asks all its sources |
| The `Date` or the index suggests that its clock is slow | Fetches up to the newest list, from any source. It waits out a slow mirror, unless another source lacks that list and tells no such time |

Some cases look alike to any client.

Each eighth of a snapshot is stored as it comes, so a later process resumes it at the same mirror, until that takes a new snapshot once in 24 periods. Deltas from a mirror begin again.

## The requests to one mirror

A client that wants period `W`, and holds `H`, takes the least reach `R` that is at least `W - H`. Its *floor* is `W - R`. It keeps that floor for as long as it goes on from `H`, and later takes the least reach that gets to it. With no list, or no such reach, it is new.

1. It asks for `v1/list/W/list-R.bin`. Usually that is all.
2. It asks for the index if the reply is anything but a whole recipe, if the recipe's snapshot can't be had, or if the mirror's time is unknown or in a later period than its own. From here on it adds the query `?t=NUMBER`, which nobody can foresee, so that no proxy answers from an older copy.
3. Of the periods that are after its floor, and at most three before `W`, it chooses the latest that is usable in the *present* period, or else that period itself. The present is `W`, unless the index shows a later one: the period before its last, but no later than the mirror's time. It asks for the least reach that gets from there to its floor. If a file is missing or damaged, it tries the three periods before. If the index can't be had, or has an `Age` and so may be old, it also tries `W` and the three before. Last it tries the index's last period, if that is after the present. It passes over void periods, and those up to the last that this mirror gave it from a snapshot.
4. It closes the connection before it applies any delta, since their time would tell their number.
5. If the deltas fail, it names that base to no mirror again. It asks for `list-new.bin` at once only if the first that it needs is the one that fails.
6. It asks for a snapshot without a query first. It asks once more for a damaged one, and six times in all for a missing one.
7. While its clock seems slow, it starts again for the period after the list that it has got, twice at most at each mirror.

Steps 1 to 6 take at most 72 requests, beside those that resume a snapshot. Requests follow from `W`, the floor and the mirror's own words, and not from `H`, unless the mirror spoils a delta.

## Errands

- Give each of the client's connections a circuit that carries nothing else.
- Go on to the next guard only if one isn't reached or accepted. The client gives a connection 30 s, so this sample gets past five silent guards. To get past more, remember them from one connection to the next.
- The client itself passes over a guard through which a download has failed, and after three it returns to the first. One `refresh` tries those three, and a guard that stalls can hold it for two minutes. A refresh that is cut off after 10 s without progress passes over its guard too, and the state folder keeps that.
- A guard's router must run errands, though it is no exit, and only to servers for which `directory.is_server` is true. It should limit their rate, since servers count them against its own address's share.
- The first list must come by another way, such as a pluggable transport or an import of a usable one. No guard is drawn from an expired list, even one that was shipped with the app.

An errand exists only while the client is opening that connection, and only to a cache, fallback or authority that the network file or the expired list names. It never leads to a mirror. It gives no relay but the guards, and nothing that a path is made of.
A client that has guards but holds no list, as when it turns from maps to whole lists, has errands to the network file's servers, and checks no key.

The client's clock decides whether its list has expired. One that is fast by over three periods makes every download an errand. One that is set back before the stored list's end keeps the client on paths, whose relays may no longer
prove their keys for that list. It then has no errand until its clock is right, or it has run for four periods.

| On an errand | Learns |
|---|---|
| The server | The guard's address and the period held, but not the client's address |
| The guard | The client's address, which servers it asks, the period by its clock, and from the replies' lengths about how long it slept. It can't read a sealed question or forge a list |
| Both together | What a server learns of a client that connects directly |
| Whoever has taken the guard's address, or answers for it on the path | That the client connected. Where relays prove their keys, an expired map can't check a key, so it also learns what the guard would. It gets no ordinary circuit |

## What the random value promises

With at most two liars, nobody can learn a list's value before an honest authority votes on it, at the cut. While six honest authorities are connected, liars can't steer it either, whatever they withhold and whichever votes they merge.
It never delays or stops a list, and operators have nothing to set up.

| Case | What happens |
|---|---|
| The first three lists that have a value | The value is *undrawn*: a hash of the parent's digest. It is known a period ahead, and the parent's leader could steer it, so `responsible_for` refuses it |
| Fewer than three of the merged votes can open their shares | The value is undrawn. Liars can cause that only if two honest authorities lack shares at once |
| A newcomer, a revocation, a return after the signing key expired, or a restart right after the former signing key was deleted | That authority lacks a share for up to three lists |
| None of an authority's votes has been merged since then, or since lists have had a value | It lacks a share until two lists after one is. A lying leader can put that off |
| A round ends without a list | Liars know the next list's value early. They gain no other value, and no relay can use it |
| A list is passed over, or published lists are voided | The next list has the value of that one, or of the first void one. No relay can use that either |
| Fewer than six honest authorities are connected | Liars can hide lists, and gain a choice of one more value for each |
| Someone has three authorities' signing keys | They know each value a period ahead, and can steer it with a leader's help. That ends two lists after one of those keys is replaced |

## Why two cases remain

**A list that passes over another has the same value.** Its makers never saw the other, so the only pot that they agree on is their common parent's, and the other's annex has opened that.
They have the same parent and votes as in a run where liars saw the openings and made that round fail, so the merge gives one value in both.
Any value that follows from that pot and the period is therefore known from then on. Hashing the period in would hide nothing, and would give liars who can fail a round a choice between two known values. A value that also followed from the new votes would be chosen by the leader who picks them.

**An undrawn value can be steered.** With no secret to open, it follows from public data alone. If that includes any vote since the last drawing, the leader who picks among those votes can try each choice. If it includes none, the value is known two lists ahead, and every relay can pick its place for it.
The first needs a lying authority and the second doesn't, so the merge takes the first. The only other way is to have no value, which is what `responsible_for` does. A program that reads `random()` for its own use checks `is_random_drawn()` too.

## The state folder

| File | Has |
|---|---|
| `document-N` | A list, in a binary form or as its text. It is verified again at each start, and a void one is removed |
| `document-N.from-M` | A list, as its changes from that of period `M`. A map's files have `.map` after the `N` |
| `base-N`, `base-N.from-M` | An earlier list, which is kept only because a later one starts from it |
| `document-N.unused` | Nothing. It says that this list hasn't come into use |
| `guards` | The directory guards, the path guards, and which list a request may name |
| `guard-addresses` | Where each path guard was last listed |
| `guard-periods` | When each guard was drawn from a map |
| `guard-pins` | The ids that guards drawn from a map have proved |
| `guard-turns` | Which guard runs the next errand, while no list is usable |
| `split-N`, `split-N.unconfirmed` | A list that is kept as evidence. Remove it by hand, while no client runs |
| `partial` | The start of an unfinished download |
| `bucket` | What mirrors have been told of the list held, while the client is behind |
| `lock` | Nothing. It is locked while guards are read, drawn and written |

A list or a guard is used only after the attempt to store it has ended, so a kill at any moment sets nothing back. Nor does a power cut, since each file is synced, and on Unix so is a new folder's name. A damaged file costs only a download or new guards,
and a running client writes a missing one again. Several clients can share the folder, and then share their guards. A lock that is kept for three seconds,
as by a paused client, is taken away, so it holds up the others once. When that client goes on, it takes the guards that they stored meanwhile.

On Unix, the folder's rights say who can read the guards:

| The folder | Who can read them |
|---|---|
| Others can enter it, as with 755 or 775 | Those who may write it: as its owner, through its group, or through an ACL |
| Others can't, as with 750 or 770 | Those whom it lets in. If none of them but its owner may write it, the umask applies too |

Where a mode can't name all the writers, the files get an ACL. That takes Linux, and in Node the system's `getfacl` and `setfacl`. Without those, run `chmod o-rx` on a shared folder.
If you share a folder that has guards, start their owner's client once. Until then the other user gets an error, and draws no guards. Node and Android take no lock, and there the first of two saves wins.

The three files of guards change as one: wherever a save stops, each stored guard has its address and its pin. If one of them can't be read at the start, the client reports that.
If that is `guards`, or the guards were drawn from a map, it has no path until a later save can read it. Only a program that may not look into the folder at all draws guards in memory.

A list is stored whole once in 32 times, and sooner if the changes add up to half its length. To read one as text, use `--out`.

If a save takes over four seconds, the client warns, and uses each list as it comes until the folder has caught up. A kill then loses those lists, but no path guard, since it keeps to the stored ones. That breaks the promise above, and is a known issue.
Only a client with no list in use and no stored guard waits for longer: up to 20 s, after which it has the list, and no path until its guards are stored. A start fails if the folder takes over 20 s to read. The switch to a stored list waits for half a second at most. `fetch` delivers its list, and then finishes its save.

## A proxy in Node

The program's own `fetch` makes each request, on the program's thread. So the client uses any proxy that the program has, whether that was set by a flag, as a global dispatcher or by replacing `fetch`, and before or after `open`.
While that thread is busy, no request is made, and those under way may time out, so that other servers are asked. A `refresh()` that fails after such a wait is tried once more.
A dispatcher that undici 6 has set is used on Node 26 too, whose own `fetch` ignores it. Import this package before you set it, since Node removes it when `node:http` or `fetch` is first used.
Where it can't tell which proxy is meant, `open` fails with the kind `input`, and an open client makes no request:

| On Node 26 | What to do |
|---|---|
| Node has removed undici 6's dispatcher before this package is imported. Nothing shows whether it held a proxy | Import this package first, or set the dispatcher again |
| Node has a dispatcher for proxies, as with `NODE_USE_ENV_PROXY`, and undici 6 has one that may hide another: a wrapper, or an `Agent` with its own `connect` function, `factory`, interceptors or socket path | Keep only one, or use undici 8. A `ProxyAgent` is simply used, and so is an `EnvHttpProxyAgent` beside Node's own |

A proxy that doesn't answer keeps no program alive. A TCP handshake that gets no answer does, and so does a mirror's TLS handshake, until the client gives that request up or is closed.

No TLS session with a mirror is resumed. For that the package wraps `tls.connect`, which then ignores stored sessions for the hosts of the mirrors that it has asked.

## What JavaScript stores

Guards and the newest list must outlast a restart, because each new guard is another chance for an attacker. Both are stored before a call gives them to you, unless the disk stalls for 4 s. A client's first guards aren't given during a stall: `path()` and `guards()` wait for up to 20 s, and then fail.

| In | They are kept in | Shared with |
|---|---|---|
| Node | The folder `stateDir`, which you must give | Any other client of that network, in any language |
| A browser | An IndexedDB database named after the network, or `stateDir` | The other tabs of the origin |

`stateDir: null` keeps them in memory. If storage is full or refused, the client goes on, and `status().unsaved` says why.
`flush()` and `importList()` succeed only once all is stored, and otherwise fail with the kind `storage`. `open()` and `flush()` do so after 20 s. A program in Node that ends by itself finishes its save first, and Node can't end at all while its disk hangs. If files are slow to open, a save can hold other calls up for 20 s.
A browser may clear a site's storage, and always does after a private window. `navigator.storage.persist()` asks it not to.
