# Lost disks forgot when uploads were signed

The model that built [the dates](a-refused-upload-displaced-a-later-one.md) named this gap. A tester, a model, showed it on real processes with three disks lost in turn.

## How it showed, and why

An upload got a receipt and was listed. Its acceptors lost their disks one at a time, and no peer handed on a final upload's date. An earlier, refused upload with a higher revision was then renewed, and displaced it.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Hand on bare dates | A liar could bar every late upload |
| Ask peers only when an old upload turns up | After enough losses nobody has the date |
| Read from the archive when the entry changed | A restatement changes no document |
| Never forget an accepted revision | Unbounded for keys that aren't listed, and a revision that three accepted would split the authorities for ever |
| Refuse for good what was signed before a recovery | A late upload that has a receipt would be lost |
| Refuse that only until six peers have handed on their dates, each with its relay's signature | Chosen |

## The fix

An authority keeps the signed upload beside each date. After a loss or a hand-over it reads its peers' in pages of 64, between rounds, and votes and takes fresh uploads meanwhile.

While writing the argument I found a second hole, and a test showed it. A lying origin could gather a restatement's acceptances around a loss, so that only three honest seats had its date. Those acceptances are now held back like any others.
A tester then found that a restatement got 503 if a list came meanwhile, since peers forgot it at each list. They now remember it for as long as its batch is accepted.

My first version didn't let a newcomer count its leaver. With one authority down and two silent, it then refused an upload that was under way at the hand-over, which a test in the simulator caught.

The tests are in `twin_revisions/earlier_choices.rs` and `twin_revisions/recollection.rs`. Three of the first, and the one on the restatement, were seen to fail before their fixes.

## The cost

By count, each listed relay takes about 200 bytes more on disk, and a recovery at 8,000 relays fetches about 1.7 MB from each peer, at one page a second at most.
In one run of `lanternway up` with 8,000 relays on loopback, in a debug build, an emptied authority's dates took about four minutes to come, and each list meanwhile had nine signatures.
Until six have answered, that authority refuses a listed relay's uploads from before its recovery, and so a late upload may wait. The code grew by about 250 lines. I found no rule that needs less.
