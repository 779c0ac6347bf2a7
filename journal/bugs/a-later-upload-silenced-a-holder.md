# A later upload silenced one of three holders

A model found this by reading. The fix, its tests and any runs below come from commit a8558542.

[A later entry](a-later-upload-barred-a-renewal.md) ends the last case under "What remains".

## The problem

After a disk snapshot beside two liars, an acknowledged upload has three honest holders. Once its accepting keys are gone, [all three must speak for it](three-holders-outlive-their-keys.md).
But a holder kept, and spoke for, only a relay's latest upload. A lying origin can show a later one to one holder alone, and give no receipt. That one then had one word, and the acknowledged one had two.

This had been written down as a doubt. Two tests in `reposts.rs` with `later` in their names showed it: a farewell and a new relay were never listed. In the second, a final document listed the later uploads, and was then undone.
It wasn't played on real processes.

## Options

Only the last was built, and the others were reasoned.

| Option | Verdict |
|---|---|
| Count a word for a later upload as one for the earlier | Two liars could then have any lower revision listed, with keys of their own |
| Keep the earlier upload only while the list lacks it | That leaves the second test |
| Keep every upload for 168 documents | The reserve would grow with uploads, and not with relays: 215 MB if 8,000 relays upload in every period |
| Make a holder of whoever only fetched a certificate | Every authority would post uploads that nobody was promised |
| Keep the earlier one until seven seats have voted on a document that shows its listing to be final | Two liars and a snapshot leave four of those, so no rival chain finds six. With seven up, that is at most one document longer |

A holder now posts an earlier upload too, unless a later one's certificate proves itself, when one holder is enough. It hands on both to a peer that catches up.

## What remains

While only six vote, replaced uploads pile up, so the newest 32 MiB are kept. A catch-up still names only the latest of a relay's uploads that a vote can name, since liars could make that list as long as they liked.
So a further lost disk, beside different later uploads at both other holders, can still leave too few words.

Without the old keys, an earlier upload can be listed a period before the one that replaces it. Two liars who speak for the later one to only some authorities can make those refuse the earlier, for as long as they keep that up. None of this was run.
