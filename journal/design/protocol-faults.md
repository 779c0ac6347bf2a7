# What the simulator found in the protocol

The first 1,360 simulated periods found nothing, which said more about the adversary than about the
protocol. The faults below took 68,000 to 870,000 periods, or a fault written for a suspicion from
reading the code. Seeds replay at the commit before each fix, unless the same change also sharpened
the family.

## Wrong answers

| Fault | Counter-example | Fix |
|---|---|---|
| A rebooted authority voted twice (`clocks` 152) | Its start was the median of five peers, with its own clock counted only up to two skews later. Two liars and one clock 20 s slow were that median. With the liars, one forgetful voter is enough for two documents | The later of its own clock and the median, as first designed. The clamp was there so that a clock far ahead would not cost rounds for ever; waiting while the two disagree does that safely (`e8a940b`) |
| A receipt was broken at a hand-over, with nothing down (`handovers` 32) | The holders were the leaver and three whose clocks were 2 s slow. Peers answer a newcomer only once their own clock has seated it, so it caught up from two liars and the three others, and those six voted | A newcomer waits a skew, a repeat and a grace for silent peers (`d2262fc`). Answering it earlier was rejected: a holder could stamp after answering |
| An authority signed a round after voting in the next (`clocks` 1292) | It voted on a fast clock, and came back empty while the others still signed the round before | Without a journal it signs nothing below the last round that it may have voted in (`27df1dc`) |
| An origin voted in a period before the one its receipt named (`clocks` 4275) | The receipt counted on a round being sat out. A second reboot, on wrong clocks, forgot that | The disk records rounds sat out (`f98c70b`) |

The second had survived 8,800 seeds of `handovers`. It needs four holders, their clocks and the
liars' answers to line up, and the hoarding liar never chose the leaver as a holder. A plan built for
it failed in 5 of the first 420 seeds.

## Lost periods and uploads

| Fault | Counter-example | Fix |
|---|---|---|
| A round stalled after crashes that kept every disk (`restarts` 2506) | Votes named a certificate that a newer upload had removed from the disks. Only memory still had it | Covered certificates stay until the next document (`d92aca4`) |
| A hand-over cost its period with no fault at all (`handovers` 641) | Installed within a second of the cut, it reached some before they voted and some after. Neither committee had six | No pledge for a round within three skews, except to follow another's release (`be949d4`) |
| Authorities stayed in a committee that could no longer decide (`handovers` 236) | "Never in two committees in a round" looked safer, but a quorum of releases already ends the old one | They move on, and never back (`cd9eb91`); the model allows it too |
| A slow first reply cost a round (`everything` 332) | The upper bound on a peer's clock includes the round trip, and the first answer was final | Wait for a sharp reading while it matters (`e8a940b`) |
| Uploads in flight were refused at a hand-over (`handovers` 11) | Batches of the old epoch were failed | They are batched again (`5a9250b`) |
| No view was long enough on a starved machine | Seen with real processes at a 3 s period: the simulator has no processor time | Views double from the fifth, up to 5 s (`475b75f`). Carrying the delay into the next period was rejected, since three bad leaders would then miss its deadline |

A liar can still cost a late hand-over its period, by showing an early release to some members just
before the cut. Any rule short of agreeing on the hand-over has such an edge. Installing it a period
ahead avoids it.

## Where the check was wrong

| The check said | Why that was wrong |
|---|---|
| An upload is owed a receipt | The relay had since uploaded a higher revision, which was listed first |
| An authority that crashed and kept its journal owes the round | It had rebooted earlier and died before writing anything, so it had no journal |
| Uploads are owed in the period that a late hand-over loses | Receipts must wait for the origin's next vote, and the members disagree on which that is |
| A newcomer owes a receipt in its first seconds | It must catch up first |
