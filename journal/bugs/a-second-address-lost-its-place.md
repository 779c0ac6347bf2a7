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

**Two gaps.** A model that tested the fix read two more in the code, and tests then showed both. An entry had one turn for both addresses, so a relay that returned with a new IPv4 address lost its second's place. And a reserved address held no room in its range's size, so it stayed unlisted if others filled that.

Each address now has a turn of its own, and a place belongs to the /64, whichever of the relay's addresses is there. That also covers a relay that gains or loses IPv4, or renumbers within the /64. A reserved address counts towards its range's size. The tests are `a_relay_keeps_its_place_in_a_subnet_whatever_becomes_of_its_other_addresses` and `a_reserved_second_address_keeps_its_room_in_the_snapshot`.
