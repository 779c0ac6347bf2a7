# A second address lost its place while its relay was down

It was left open when [first addresses got their places](an-outage-gave-places-to-newcomers.md).

**How it showed.** A relay had its second address in a full /64. While it was down another relay took that place, and kept it.

**Cause.** Only listed second addresses of relays in use were counted, and one that stops answering isn't listed.

| Option | Verdict |
|---|---|
| Leave the address listed while the relay isn't `Running` | The two addresses are probed apart. If the second is the first to fail or the last to return, the place is lost all the same. Reasoned only |
| Let other second addresses be guests | It takes a second mark, and spares them only a day without IPv6. Reasoned only |
| **Mark the place as `reserved` in the annex** | Chosen |

**Fix.** In merge version 8 the mark lasts until the address is listed again, or fails in a second list in a row while the relay runs. A relay with no other address may be a guest there.

The merge now counts first, and sorts only the entries whose addresses are over their limits. Versions 3 to 7 gave the same digests before and after, in 500 random merges each of 30 relays on crowded addresses. The time that this saves was not measured.

**Tests.** The last three of `crates/merge/tests/places.rs`. The first of those shows the fault under version 7.

**Cost.** A word in the annex while such a relay is down.

**What is left.** A model that tested the fix read two gaps in the code, which nobody has run. An entry has one turn for both addresses, so a relay that returns with a new IPv4 address loses its second's place to a guest. And a reserved address holds no room in its prefix's budget for the snapshot, so it stays unlisted if others fill that meanwhile.
