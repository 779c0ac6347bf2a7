# The client's rules in release 0.6

[The design](../../docs/design.md#one-refresh) explains a refresh, and gives the bounds on who sees a client. This entry keeps the detailed rules behind it in one place, for whoever changes the client.

## Which list is in use

The client normally asks a few caches that it keeps to, its *guards*. It checks their word with *witnesses*, which are the fallbacks and the authorities.

| Time, for the period that starts at `T` and lasts `P` | The document is |
|---|---|
| Before `T` | Held as the next one |
| `T` to `T + P` | In use |
| Until `T + 4P`, if no newer one comes | In use, and marked stale |
| Afterwards | Refused, but kept as the base for the next delta |

A running client fetches the next list at a random time from `T - P/3` to `T - P/15`. If the list is late, it asks one guard every
`P/15`, or every 90 s if that is sooner. While nobody answers, the interval doubles up to `P/2`, or up to a minute once it has no usable list. If nobody answers such a client for long, its pauses grow to a tenth of that time, and again at most `P/2`. They are cut back to a minute when the program asks for the list. If caches only turn it away, and it has a usable list, the interval stays within the usual one.

It also asks each guard that lacks the list to *call* when it has it, which needs datagrams. Each poll asks anew, from a new port, and the request holds for a minute at most. So with hourly periods it covers only part of the time.
Once the list is known to be late, a poll only knocks, and it opens a stream only after a second of silence. If one guard calls falsely, the client hears three. A guard may call once for each list.

A poll leaves no line before its time. Calls are heard meanwhile, and those that lacked the list are asked again at the usual interval.

A client that holds the next list without the one in use fetches that one as a snapshot, unless the next has already been in use.

## When clocks disagree

A list proves that its cut has passed, and a client with a slower clock counts on from that time. It never goes back to an earlier period just because its clock does.
But fast clocks may have signed a list early. Any server can raise a doubt about that, and only the authorities settle it.

1. The client asks its witnesses the time if a list is ahead of its clock. It does so too if a list is overdue and servers *dissent*: they give a time before the proven one, or are two or more periods behind the list held. That happens once a period, and whenever it is sent a list more than two periods ahead.
2. One dissenting witness keeps the doubt alive. It is passed over only if the list hasn't expired, and those who agree are most, and more than the network's `liars`.
3. The client then asks the authorities, and takes the median of their sealed or signed times if at least five of nine answer. Liars can send it there once a period. It may ask once more after it has gone back.
4. If that time is before the proven one, the client goes back to it, or to its own clock if that is later. It drops or refuses any list that is more than two periods ahead of both.

A slow clock could keep a list in use after its expiry, although the next one is held. If a server's time says so, the client asks the authorities, and moves on to their time, at most to that next list's top.
If it can't ask them, or has `--from`, it takes the word of most servers that answered, but only if a list has proved its clock slow. At a mirror such a client always does.

While nothing is settled, the client keeps what it holds, and refuses a new list that is over two periods ahead of its clock and of most witnesses'.
No other time takes a list or a proven time away, since the path could have written it. Where neither the network file nor the list has keys for the authorities, the client asks each for its signed time.

With `--from`, it asks no witness. If a list is ahead of its clock and those servers dissent, it asks through them for the authorities' signed times, once a period at most. No authority sees the client, and the path sees only that it asks the time.
A mirror can't pass that question on, nor can a cache of release 0.5. A client that has only those keeps a false time until it restarts, and a false list until its date.

## Two lists for one period

If more authorities lie than the network allows for, they can sign two lists for one period. That is a *split*, and each list is the other's *twin*.
The servers' deltas then don't fit the list that a victim holds. The client takes a snapshot in the same refresh, keeps its old list as evidence, warns, and blames no server.

| It takes a snapshot when such deltas come from | The evidence is |
|---|---|
| More authorities than `liars`, under seal | Confirmed |
| As many authorities that have no keys | Unconfirmed |
| The server that `--from` names | Unconfirmed |
| Every server that answers, one of them a witness, once its list has expired | Unconfirmed |

A list whose `parent` line names a twin confirms the split, however that list came. If it names the list held, unconfirmed evidence is dropped, and the servers are blamed.
The client keeps four lists at most: confirmed ones first, and then the latest. One whose period is voided is no longer reported, but its file stays.
`audit split` takes such a file, finds its twin, and names those who signed both. `show` says so if its two files are twins, and its JSON then has `split`.

The client never asks for the twin, since only a victim would. So it keeps using its list until that period is over, and gets the next one just after the top.
It also keeps any hand-over or revocation that it learnt from its list. If that was false, it refuses the true lists until it is given a new state folder, and [no rule can prevent that](proofs-of-the-limits.md#a-second-list-can-shut-its-holder-out).

## What to expect of a download

Where datagrams pass, a usual delta takes one round trip, a long one two, and a first download three. Performance has the waits.
Streams bring whatever datagrams don't, and take longer.

| The path | The client |
|---|---|
| Blocks datagrams, or long ones | Asks on a stream after 330 ms, and fetches a long update's ranges on one connection to each cache |
| Throttles datagrams | Tries 13 kB on a stream after half a second, and goes on with streams beside the datagrams for as long as they are over twice as fast. It makes no such try at a cache that has a line, or if a round trip takes over 330 ms |
| Cuts each flow after some kilobytes | Asks for three quarters of that length on each of five connections at once, if it is at least 3 kB. It goes back to one if the silent flow goes on, or most short ones stop too |
| Has only IPv6, behind NAT64 | Learns the translator's prefix by looking up `ipv4only.arpa` (RFC 7050), which it does only when a public IPv4 address has no route. A proxy's own address is never translated |

A long update comes in blocks, which are checked as they arrive and never fetched twice. So a false block costs only itself, and a
path that breaks connections only slows the download. What has come is kept for the next waking.

Each block is asked of one source at a time, and every source that the client may use has some, so the client has a place in each line. A source gets the lowest blocks that it should soon send, earns more by sending them, and at the end takes those of the slower ones.
A promise alone never costs the client a place elsewhere. When all sources slow down together, no block moves. On a link under 400 kbit/s, one source sends all. The others are tried one at a time, and return if they prove to add to it.

If sources describe different updates, the shortest goes first. Once that is coming, the others leave it the link for as long as it keeps that half as busy as before. So a long lie delays no update that the client knows of.

| A long update | The client also asks |
|---|---|
| Waits in a guard's line | Its other guards, at once |
| Should take over 6 s, or every source is late | Witnesses, one at a time, until four have offered it or 12 servers have seen the client. If two guards agree and its own link is full, it asks none |
| Is stalled, or is short and trickled, after 6 s, or after 30 s where caches have lines | Every witness, at growing intervals |
| Should take over 45 s, judged after the same times | The same. So a first download on a link under about 90 kbit/s is seen by every witness |

A slow link that loses packets looks like sources that trickle and stall. So while it brings enough to finish within 45 s, it counts as full. [Streams that may be starving](../bugs/starved-streams-showed-a-client-to-every-witness.md) get a minute for up to 768 kB, and longer once half has come.

A busy cache offers a place in its *line*, and says how long that is. The client hears one more guard, or all of them if the line is over 330 ms long, and joins the shortest. It keeps that place, and takes a second only if that
saves half of the wait. A promise never keeps it from its other guards. Each line puts the witnesses off by its length, up to 1.5 s, so that is about what a false one costs. Lines at eight witnesses end the search.

When a cache is silent, slow or wrong, the client asks another. It asks two at once after two such, and three after three. After refusals it asks at growing intervals. Once an answer is unlikely, it first
*knocks*, which takes 16 bytes. It also goes on knocking at servers that were silent or down, so it finds one that restarts within a moment. Where no datagram passes, it connects again to its guards that were down.

A refusal on a stream tells how long that cache's line is. A client that has no datagrams then stays with the next cache that accepts its connection, for twice as long. But it rests only in the first 12 s
of a download, only for a short delta, and not at all while it fetches ahead.

| Limit | |
|---|---|
| Silence before another cache is asked | 330 ms, and more on a long or slow path. On a stream that has connected it doubles, up to four times, for each server that has refused or stalled, unless the client fetches ahead. With a proxy, 3 s |
| Silence before a connection is closed | 10 s, or twice the shortest round trip. With a proxy, 30 s. Until some server has been heard, no question is given up in the first 25 s, or 75 s with a proxy |
| Wait in a cache's line | As promised: up to 30 s for an answer, and 60 s for a long body |
| One download | 10 minutes. A first one needs a link of about 100 kbit/s |
| Silence before another server is asked for the annex | 2 s, or 18 s with a proxy. Another is also asked after 30 s in all, and at each doubling of that |
| An update's size | Its text may be four to six times the list held, in steps that hide that list's length, or 6 MiB if that is more. On the wire it may have a quarter of that. A larger one needs two sources that agree, one of them a witness. A client with no list believes a lone witness if nobody else answers |
| The same, from a lone witness or with `--from` | 32 MiB of text and 8 MiB on the wire, which is over 100,000 relays, unless the list held allows more |

An update that is 64 times as long as expected isn't read until the other guards have had time to answer. A client with no usable list
fetches a stale one beside a slow update that most sources deny. Once it has one, it gives that update up after 30 s if three witnesses deny it.

A silent server is waited for until its connection is closed. The client doesn't wait so long if three others deny the list, unless it is running and the silent are fallbacks that it can't do without.
`fetch` then also leaves a line after 1.5 s, unless more servers offer one than deny the list.

## Short wakings

A download that is killed, or put to sleep, goes on from its last whole quarter, for up to 166 periods. The client first finishes the update that it began, and then fetches a delta from that list.
If that list has expired by then, it is only a base, and is never used for paths.

| | |
|---|---|
| What is kept | The update's start, up to its first gap, once a download has taken 2 s. Only whole quarters count, so a waking that brings less gains nothing |
| On whose word | Two sources must describe the update alike, unless only one answers. Its period is asked for again only if it was the one due by the client's clock |
| In what order | On a line under 400 kbit/s, one source sends the blocks in order, unless a round trip takes over 660 ms |
| False bytes | They are dropped when the update fails, or a second source describes another for that period. They make way as soon as another update is fetched |
| Who has the rest | Caches, for a week. Authorities have only snapshots that are still usable, and so do caches of release 0.5, which don't describe them. If none has it, the download begins again |

Resuming shows servers the period in which the download began, and which quarter it had reached. The path sees that a download is resumed, and how much is left. For a snapshot it sees the period too.
[Finer steps](../design/no-waking-is-wasted.md#how-much-is-kept) would serve shorter wakings, and let a server that sets the pace mark a client by where it goes on.

## Who sees the client

| | Are | Asked |
|---|---|---|
| *Directory guards* | Four listed caches, drawn by capacity and kept for 720 to 1,440 periods | First, starting with the one that delivered last |
| *Witnesses* | The fallbacks of the network file and of the list, and then the authorities | When the guards fail, refuse, are very slow, or lack a list that is due |
| Hinted caches | Those that a server recommends | For blocks of a snapshot, by a client with no list or one over 168 periods old |
| Mirrors that the user names | Those of `--from`, or of the library's `mirrors` | Before any server |
| The network's mirrors | The file's and the list's `fallbacks` with `https` or a path | When no server has answered in 4 s, or in 14 s if a list is held. Also when the servers end without the list, unless more of its own choice deny it than can lie, or than witnesses failed. While servers stay blocked, after 1 s. For an annex, also when no server gives it |

| When | The client is seen by at most |
|---|---|
| Nothing fails | 1 guard. Where datagrams are blocked or too long for the path, or a round trip takes over 330 ms, 2. If the first answer takes over 2 s, or a delta takes seconds, all 4 |
| Caches refuse or have queues, the list is late, or its own link is down | Its 4 guards, and witnesses |
| Guards lie, fail or leave the list | 8 guards in a guard's lifetime, and witnesses |
| It starts cold | 12 servers, and more witnesses if those fail |

Only a server's own bytes say anything about it or the path. A modem, a proxy or a firewall beside the client can accept a connection, reset it or answer with a status.
So none of those shows that the path is short, and until some server has been heard, a stream's failure doesn't end the wait for the same server's datagrams. If it fails within 25 ms, it counts for nothing. A later failure counts as the server's, and the next guard is asked.
Nor does a short datagram show that long ones pass. So an idle server's offer shows the client to no more servers than silence does. If a server's short datagrams come, and then neither its reply nor any other word, the client asks it on a stream, unless a crowd is polling for a late list.

Nobody is blamed while the link isn't known to work. If a witness had the list that all four guards denied, or spoilt under their own keys, the client draws one more guard.
If some of them failed in any other way, it first stores the list, and then asks those again while it asks that witness five times, 330 ms apart. It draws a guard only if the witness answers each time and as quickly, and no guard does. That refresh ends about 2 s later.

Silent guards can't be told from a long path, so if all four are silent, or only accept connections, no witness is asked for 10 s. Guards that are drawn from an expired list
on one cache's word are kept only until a usable list comes. Shortly before the top, a client
that has met a failure, a refusal or a denial asks all its remaining guards and fallbacks at once. So does one that has heard nothing
0.66 s before the top, or 6 s with a proxy, once its first guard has had half that long.

A listed cache that has a witness's identity, key or address counts as the same source. An entry without a key is ignored where
another at its address has one, and an address that runs under two keys isn't used.

No server is believed when it says that there is no newer list. Before `fetch` settles for a stale one, it asks every guard and
eight witnesses, and replaces any witness that fails. A running client does that once a period.

Among servers, the authorities are a last resort. They are asked if most of the fallbacks tried have failed, if the network has fewer than three that haven't, or after twelve retries at busy
servers. Three busy authorities end the search, and so do four that lack the list. They serve a snapshot's blocks only when the hinted caches fail. Addresses from a document or a hint must be public, except on a test network.

Liars and crowds make honest fallbacks late. So while some server keeps the client waiting and a fallback may yet answer, no authority is asked for up to 10 s, counted from the first question to a fallback.
A fallback that has said nothing counts for under 2 s. A network with fewer than three fallbacks has no such wait.

From the fourth dead fallback on, fallbacks and authorities take turns. A running client asks its witnesses a few at a time. If any server does anything else than deny the list,
it asks them all at once, and then none for a period. A crowd that polls for a late list silences the fallbacks. So once a poll has heard a denial, a silent fallback counts as dead only after 10 s.

**In a browser** the same servers are asked, and questions are sealed alike. It sees no handshake, so it asks a second guard after 660 ms without an answer. The client sends no cookie, referrer or language, uses no stored reply, and follows no redirection.
But it can't hide what the browser adds: the page's origin, the browser's name and version, and the marks of its TCP and TLS. Each server sees these, and on plain HTTP so does the path.
A user of a rare app or browser is thus one of few. The browser also shares connections and TLS sessions with the page's other requests, so a mirror that serves the page too can tell which visitor is asking.
Any script of the page's origin can read the guards, and whoever serves the page can change the client itself.

## What a request tells

A request names the period held, or blocks of an update, and whether it is for the map, and nothing else. It is sealed whenever the client knows
the server's key, and no reply makes it name a period to that server in plain text. A snapshot's blocks are plain, and so is every request to a server
without a key, such as a stock web server in a cache's place. Someone who blocks all other servers can steer a client to one. So where the network file has keys, a client
that is two or more lists behind asks such a server for a snapshot, unless `--from` names it. What that server says it has is then judged by the clock alone, since hanging up on an older list would show the period too.

A witness, or the server of `--from`, may be unable to read a request that is sealed to the key in an expired list. It is then asked for a snapshot as a new client would ask it:
under the network file's key, or in plain text if the file has none for it. The path can forge that refusal, and so learn that the client's list has expired, but not which list it is.

Apart from the quarters of a download, the client keeps no time, size, count or fact about its path that a server could set and read back later. Its guards can change only their own order. A cache could also mark a client by giving it
an unusual stale list. So the client uses a stale list, but doesn't name its period in a request, or fetch its annex, until two sources agree on it.
With `--from`, that server's word is enough. The search for an annex ends when two servers have moved on to later lists.
