# A long document with one holder is late

Found by a model that reviewed the project's records, and then played in the simulator. Its second cause was open until [a later fix](five-fetched-what-they-could-have-merged.md).

## How it shows

A lying leader proposes late in the third view, and leaves one connected authority with the merge. The other five sign on time and fetch the document, while the liars fill their links.
With 9,000 new relays that each have a policy of 160 ports, all serve after 13.9 s. If the 8,000 listed relays take such policies too, the five miss the deadline.

## The limit on a peer's answer, which is fixed

A fetched document was expanded only to the length of its parent, or 4 MiB, until three peers had given it at length. One holder is never three, so a longer one waited for the deadline however few bytes it took on the wire.

A vouch now also signs a limit for the document, as a power of two. The reader finds it by trying each, so no message grew. Three vouches include an honest one.
`a_huge_document_is_read_from_its_one_holder_once_three_have_vouched_for_its_length` tests it. Liars' false answers may then expand to four times the true length.

## The link, which is open

The guess that this limit was the only cause was wrong. The round is decided after 9.4 s. Junk leaves each honest connection about a tenth of a link, so each of the 16 parts takes a second, and the two authorities that were traced had 11 by the deadline.

The holder sends some parts twice. Perfect sharing might just fit this document, but the time grows with the change, and liars can make that larger. Two other ways were only reasoned:

- Followers could refuse to prepare a long document on vouches. Liars with long votes would then spoil every honest leader's view, since it can't tell who lacks them.
- The merge could limit a period's change. That would break receipts, unless origins refused uploads by a budget that all nine share.

A second attempt had the five ask every voucher for the liars' votes, so that they could merge for themselves. They went on doing so after the decision, and the holder kept the votes after it had published.
All five were still late, and I didn't trace why. It was not kept, since a liar's vote can also name megabytes of uploads that only the holder has. No proof says that this can't be fixed.

`a_change_of_megabytes_that_one_connected_authority_holds_is_served_by_all_on_time` is expected to fail.
