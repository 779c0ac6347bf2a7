# The finer rules of downloads

A reading of release 0.5's manual without the code found its main rules buried among corner cases and tuning, on which no user acts.
Deleting those would have lost their reasons, and shortening them had already made riddles. So the manual keeps the effect of each, and this entry keeps the
passages in full, as they stood for that release. Each heading links to the section that gives its terms.

## [The client: What to expect of a download](../../docs/client.md#what-to-expect-of-a-download)

A busy cache offers a place in its *line*, and says how long that is. The client compares two caches and joins the shorter line. While its turn is far off it goes on asking its other guards, and then up to eight witnesses.
A refusal by TCP tells the line's length too. A client without UDP that wants a short delta then stays with the next cache that accepts its connection, for 12 s at most.
It takes a second place only if that saves a quarter of the wait, so that a crowd doesn't multiply its own load. A false offer costs it about 1.5 s.

When a cache is full, silent or slow, the client asks another: at once the first few times, and then at growing intervals. Where an answer is unlikely, it first sends a 16-byte *knock* to see whether the server has room.
It goes on knocking at servers that were down, so it soon finds one that has restarted.

A cache can't hold the client by announcing a huge update. One that is 64 times as long as expected isn't read until the other guards have had time to answer.
If most sources deny that a slow update exists, a client with no list fetches a stale one meanwhile, and gives the update up after 30 s once three witnesses deny it.

## [The client: Two lists for one period](../../docs/client.md#two-lists-for-one-period)

One cache could send a bad delta on purpose, so the client does this only in these cases:

| Deltas that don't fit come from | The evidence is |
|---|---|
| Three authorities, with authenticated replies | Confirmed |
| Three authorities for which it has no keys | Unconfirmed |
| The server that `--from` names | Unconfirmed |
| Every server that answers, one of them a witness, once its list has expired | Unconfirmed |

## [The client: When clocks disagree](../../docs/client.md#when-clocks-disagree)

If it has no keys to authenticate the authorities, it takes the median of all witnesses, and more than two must give that time or an earlier one.

## [The client: Who sees the client](../../docs/client.md#who-sees-the-client)

Guards that were drawn from an expired list, on one cache's word, are kept only until a usable list comes.

## [The client: What a request tells](../../docs/client.md#what-a-request-tells)

It judges that server's reply by the clock alone, since hanging up on an older list would show the period too.

## [The public HTTP interface: Under load](../../docs/http.md#under-load)

No row starves, since each gets an eighth of the time even when those above could take everything. While a quarter of a second of deltas waits, snapshots get only a quarter of that, until one of them has waited 20 s.

In the last two rows, the headers are sent at once and tell the wait, so a client that finds a shorter one can hang up. The bodies go in order of arrival, except that distant and slow clients that download by UDP get a head start.

| Replies | Refused, with 503 `busy`, if the wait would be over |
|---|---|
| Short replies that are no download, such as receipts, status and answers to probes. Also the headers of replies to other servers and to `/v1/next/` | Never |
| A new document for another server, which is a fallback, an authority, or a listed cache that passes its test downloads. Also an authority's test download | 2 s. Fallbacks and authorities are never refused |
| The same as a snapshot | 60 s, with the same exception |
| Headers and refusals for clients | Never |
| The first pieces of a [long download by UDP](../../docs/formats/sealed.md#pulls), and lost packets that are sent again | 30 ms, or 2 s if the client has proved its address |
| Short replies to clients that will wait in [the line](../../docs/formats/sealed.md#the-line), by UDP or sealed over TCP | 30 s for a client that joins the line, 2 s for one of release 0.4 that has proved its address, and otherwise 30 ms |
| Other small replies over TCP: a delta of at most 16 KiB, or 12 KiB of anything else | 30 ms |
| Longer deltas | 60 s |
| Snapshots, their ranges, and texts | 60 s |

## [The public HTTP interface: Shares](../../docs/http.md#shares)

Other servers are known by their addresses, so each should connect from the one that it listens on. What they get in the first three rows is counted apart from clients' downloads.
Fallbacks and authorities at one address have a host's share each, up to half of the link.

Anyone can forge a datagram's source, so all that come from unproved addresses share 17/32 of the link. Offers and refusals by UDP take at most a quarter, and answers to probes a twentieth.
The kernel's packets that open and close connections are counted too, for up to half of the link.

If datagrams come faster than the processor can read them, replies still get a quarter of its time. That rises to seven eighths as the line grows to 3.5 s, and the kernel drops what isn't read. New questions are lost first, before those of clients that already wait.
If connections come faster than it can accept them, and the link goes unused, the short replies that wait go first. Accepting keeps an eighth of the time, and the other connections wait in the kernel's backlog.

## [Running a cache: Settings](../../docs/caches.md#settings)

Set `capacity` to the real rate of the uplink, or less. Replies are paced to it, so that a delta can pass a snapshot in the cache's own queue.
A figure that is too high attracts more clients than the link can serve. If most of those who pull then lose over a fifth of their bytes, the cache slows down to the rate that arrived, for up to a minute. It never goes below a rate that the link had just kept up for half a second, so a moment's outage in a rush doesn't slow it.
Each range that reports such losses can lower the pace by a sixteenth at most, less what it downloads meanwhile. If the losses go on regardless, the cache returns to `capacity`.

## [Running a cache: Following](../../docs/caches.md#following)

A cache keeps a request for the next document open at four other caches and up to two authorities, all drawn afresh each time. An authority has
at most about 96 such *followers*, however many caches there are. From two seconds after the cut, a cache that lacks the document also asks other caches, less and less often. Once a document is past its [deadline](../../docs/glossary.md#time), the cache also asks
every authority in turn, so bad caches can delay it only a few seconds more.

For each new document it then builds the delta from every one that it holds, shortest lag first. A delta that a client asks for goes ahead of the others.
Once a document's replies take 200 MiB, the rest are built only on request.

## [Running a cache: Starting and catching up](../../docs/caches.md#starting-and-catching-up)

A cache answers clients with 503 until it holds the current document and the twelve before it. During an outage it asks every authority
and up to 27 caches, and then serves the newest that it has found. If nobody answers, it keeps asking. It opens without some of the twelve only if an authority or a fallback
lacks them too, or it has tried for a whole period. It also answers 503 while it holds the next document and lacks the one in use.
A source that says `busy` has a newer document, so the cache waits for three such authorities, and for anyone else for 30 s.

A disk that looks current proves nothing, since a host may boot with the time of its shutdown. So the cache first waits for a document or an authority's answer.
If a whole search brings neither, it opens, and lets proxies keep nothing as the document in use until it has heard.
It is enough that its document was current when that search began, and is still usable.

A reply is given up only if 64 KiB of it take over a minute. Snapshots are read one or two at a time, so a slow link costs only time.

## [Running a cache: What it stores](../../docs/caches.md#what-it-stores)

A cache keeps even a list whose keys had [lapsed](../../docs/protocol/keys.md) when it came, but holds none of that list's new hand-overs against later ones. The file `doubt` then has the list's period and the last epoch that is sure.

If a source's delta doesn't fit, the cache asks that source for a snapshot. If a document's `parent` line then shows that the cache holds [a second list](../../docs/client.md#two-lists-for-one-period) of a period, it logs an error and replaces that list, and so on back to where the chains parted. The file `split` has the text of the last one replaced, for [`audit split`](../../docs/monitoring.md#a-split). The cache's page shows a problem for as long as that file is there.

Texts are sent from temporary files in the same folder, and checked as they are read. Damage to one cuts that reply short, and the next is whole.

## [Shared limits: The public port](../../docs/limits.md#the-public-port)

The link and the processor are divided by [the shares in the HTTP page](../../docs/http.md#under-load), which also has the limits that a client can meet. These bound the server's memory:

| Limit | Size | How it is divided |
|---|---|---|
| Connections | [As the HTTP page says](../../docs/http.md#limits) | Clients, tested caches and fallbacks have three equal pools. In a pool the heaviest range loses first, and in that the heaviest address |
| Clients that have asked to be told of a late list | 65,536 | A range may hold as many as are still free. The others poll |
| Questions that wait for their turn, or for a delta to be built | 65,536 | A range may hold as many as are still free. All addresses that may be forged together get an eighth of that |
| Questions that are remembered, so that lost packets can be sent again | 32,768, each for 10 s | The oldest is forgotten first |
| A [download by UDP](../../docs/formats/sealed.md#pulls) | It holds its body for 10 minutes | After twice the body's bytes, it goes to the back of the queue |
| An authority's page, status, metrics, evidence and log | [A rate for each](../../docs/monitoring.md#paths) | By what each range has had in the last 4 s |
| Relays' questions that an authority [passes on](../../docs/formats/uploads.md#through-the-origin) | 20 a second to each peer | The same |
