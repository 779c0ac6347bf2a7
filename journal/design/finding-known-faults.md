# Making the search find the faults that we know

The [first search](searching-for-lies.md) missed padded certificates and repeated retirements even with their fixes off. So its clean hour meant little.
This entry is about the search of 5378341, which finds each of the three faults in some of its seeds.

## Scripts were checked too little

Script runs skipped the limit on storage and the check that every upload is answered. Since c41c476 they have both.
Storage is judged at its peak, because a document clears what liars have piled up. Its limit grows with the uploads that were passed on, as a fixed one
would be either too tight for a flood or too loose for a lie. No passing script failed. One open script showed that an upload could wait 10 s in
the queue and then 10 s in its batch. Scripts also ran out of honest uploads after three rounds, and ignored a restart when only six honest authorities were up.

## The mutants

A mutant is honest if its script fails for the fault's own reason. `until` in `mutants.toml` names that reason, and the search goes on past any other failure.

| Mutant | Switches off | A wrong version |
|---|---|---|
| `uploads-dont-spread` | Trimming a certificate's unselected slots, the shares, the spreading and the origin's window | It also kept the selected slots, so votes named a descriptor twice |
| `requests-put-off-others` | The sources' own timers, and the limit on greeting a peer that reconnects | |
| `tries-are-charged` | Charging an upload once, and the origin's limit on retirements | With the window off too, the flood filled the link before it used up the quota |

The last replaces `quota-undivided`, which let any large flood use up a quota. The window is off in the first because a scripted liar runs the honest origin's code,
and is paced by it. That is a gap in the search on the real code too.

## What was tried

Each row had two or three searches of two to three minutes for each mutant.

| Change | Found | What the logs showed |
|---|---|---|
| Make each move of a kept script four times as large | Nothing | Plain floods held nearly every record, and a search played three to eight scripts a second |
| Let a script compete only with those of its size | Nothing | Written lies and restarts held the records instead |
| Try the least tried sorts of move first | Nothing | The one edit that mattered was drawn once in 900 scripts, with options that spoilt it |
| Give each search the liars' moves or the uploaders' alone | Nothing | Trimming took away the liars' own uploads. A bug kept idle moves in scripts of six or more |
| Survey plain moves in order: omissions, each field's edits, each sort of upload | Hanging up, and the retirements | Padding reached 23 s of the 30 allowed |
| Lengthen the liars' descriptors as a script is enlarged | Padding too | Lengthening a stranger's as well lost the retirements |

Linking with thin LTO made a run 1.6 times as fast. The profile was otherwise flat, and pings were only a fifth of it.
So the gain came from playing better scripts. My first guess, that better objectives would be enough, was wrong.

## Results

These are on the protocol of a852429. Times are real, for one core of a loaded machine. Only seeds that draw the right moves were run, which is
one in three, so `prove.py search --only MUTANT` takes about three times as long. Every script that was found passes on the unedited code.

| Fault | Found, by seed | Missed, by seed | The reduced script |
|---|---|---|---|
| Padded certificates | 0 after 40 s; 12 after 54 s | 3 and 9, in 159 and 116 s | The liar's own acceptance picks another mask for each peer, and the unselected slots go along |
| Hanging up | 0 after 52 s; 3 after 25 s | 12, 15, 18, 21 and 24, in 52 to 111 s | The liar gives some peers an upload, answers no request for it, and hangs up |
| Retirements | 4 after 6 s; 7 after 7 s | 10 and 13, in 198 and 129 s | 64 addresses repeat 4,096 retirements of new keys at one authority |

- Both padding scripts pass if only the trimming is put back, so they do rest on it. They pad with real descriptors, and the search never turned those to junk.
  Seed 6 also stopped a period, after 60 s, but needed no padding.
- The search was tuned while watching these faults, on seeds 0, 1, 3, 4 and 7 among others. Of the finds, only padding's seed 12 is from a fresh seed.
- Three of the misses of hanging up had periods of 60 s. There the mutant's wait equals the time to dial again, so the fault may be out of reach.

So a fault of two or three moves takes about ten core-minutes to find, and one of more moves may well be missed.

## On the unedited code

About half an hour of one core found one failure, after 49 s. One of the last six authorities lost its disk just after a cut, with 4,800 uploads waiting.
One peer sent it 18.9 MB of certificates, and it was still not ready 13 s later. That is fixed, and the script is `long/wiped-in-a-round.toml`.
