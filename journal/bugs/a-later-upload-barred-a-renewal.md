# A later upload barred a renewal

A model found this by reading. The fix, its tests and any runs below come from commit a8558542.

## The problem

After a disk snapshot beside two liars, an acknowledged upload may need [a renewal](../design/the-rules-of-revisions-and-late-uploads.md#late-uploads). With the liars silent, six of the seven honest authorities must accept that.
But each refused it if it knew of a higher revision of that relay, as it refuses any upload. So a liar could show a later upload, which had no receipt, to just two of them. Then neither upload found six.
It could do that again every 12 documents, by renewing a certificate that it had kept to itself.

[An earlier entry](a-later-upload-silenced-a-holder.md) had noted this for uploads whose accepting keys were gone. Reading the ledger showed that it needed no such thing, and two new tests failed: `a_later_upload_that_a_liar_shows…` and `a_later_revision_that_liars_renew…`.

It was then played on nine real processes. Three went back to a snapshot that kept their markers, and two of those stood in for the liars. The other three holders were down for 14 documents.

| Run | The acknowledged relay was listed |
|---|---|
| No later upload | In the first document after the holders' return |
| A later one, shown once to two authorities | In none of the 14 that were watched |
| The same, after the fix | In the first |

## Options

Only the last was built, and the others were reasoned.

| Option | Verdict |
|---|---|
| Let no higher revision bar a renewal until it is listed | Liars could get a new certificate for a descriptor whose successor has a receipt |
| Let only a certified one bar it | A liar can have two authorities fetch a certificate, and those don't post it |
| Let only one that the authority has stamped bar it | That authority then posts the later upload until it is listed. A receipt takes four honest stamps, which leave no quorum for the earlier one |

Another descriptor of the same revision still bars a renewal, since the merge could prefer the renewed one.
The test `what_is_listed_replaced_or_rejected_is_not_renewed` took a mere acceptance for a replacement, which was the fault itself. It now stamps the later upload.

## What remains

The earlier upload may be listed first. The later one's price didn't count that step, though the earlier one pays for the reverse step if that costs more than its own.
A renewal counts among a key's 16 new revisions for each document, so liars who hold very many later uploads of one relay can still hold it up. Neither was run.
