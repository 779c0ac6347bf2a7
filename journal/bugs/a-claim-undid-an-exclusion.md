# A claim of an address undid an exclusion

A map's stand-in id is a relay's address and its rank among the entries there. An app excluded a relay by that id. In the next list another entry had the same address, and a test then drew that address again.
Anyone can claim an address, the excluded relay too, and one relay answers for all entries at its own. So a stand-in now excludes its address.

A relay with only IPv6 has nothing but a rank in its stand-in. Other languages give it an id made of its address, which excluded only the first entry there, and now excludes all. In Rust that stand-in still holds for one entry of one list.

Two spellings were also accepted and excluded nothing: `uk`, which the files have as `gb`, and an IPv4 address in the form `::ffff:192.0.2.1`. Both now mean what their writer does.
