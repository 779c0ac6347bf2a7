# Upgrades go one way

## The problem

An older release keeps up no newer witness. So each way back needed a sign of its own, and those cost seven known issues. Releases 0.1 and 0.2 couldn't start on later uploads anyway. The first start must now make older releases refuse the folders, clearly and without harm. But they are released, and look for no version of the store.

## Options

The first four were judged by reading those releases.

| Option | What release 0.4 does |
|---|---|
| A new version byte in the database's label | It takes the file for damaged, sets it aside, and runs on an empty one |
| Another owner in the label | It stops with "this folder belongs to another authority or network", which invites deleting it |
| A newer format in the archive | It says so clearly, but only after it has rewritten the records |
| A file in the key folder that is no pledge | It stops early, and says "it is damaged; restore it from a backup" |
| **A directory with a pledge's name** | It stops before any write, and prints the name: `.this-authority-needs-release-0.5-or-later.pledge: Is a directory` |
| **A record of version 2 whose key begins with `entered`** | Every release reads records by the start of their key. It stops before it votes or stamps: "it has format version 2, and this release reads version 1" |

The last two are used together. The directory harms nothing, and the record travels with the data, beside any key folder. This release checks that record's version first, so the next needs no such trick.

## With the real binaries

Each was started on the folders of a killed authority of this release, which was then started again.

| Release | With the directory | Without it |
|---|---|---|
| 0.4 | Refused. No byte changed | Refused. The next start counted as lost |
| 0.3, 0.2 | Refused. The database was opened, and the next start was a plain restart | The same |
| 0.1 | It already refuses the network file | The same |

Nine authorities of 0.4 upgraded one in each period of 8 s, five after a kill and four after a reboot. Each had two fresh receipts outstanding. Every list was on time with nine signatures, and none counted as lost.

The manual's two ways from 0.3 were each played once by hand, with three down and a receipt outstanding. Directly, no list came in 20 s, and after `go-on` the relay was listed. Through 0.4, and then one at a time among the last six, every list was on time and none counted as lost.

## Tests without the old programs

CI built three old releases, and now builds only 0.4. `checker/outside/record_release.py` packed a killed network of each release, in about 60 kB. Each has a revocation, a past and a pending hand-over, and three unlisted receipts. They are resumed with the clocks set back. All nine start as lost, and the first new list has all three relays.

## What was deleted, and what wasn't

The tripwire, the signs from file times, the late rewriting of bare pledges, the kept times of documents and the limit of four parts for clients of 0.2 are gone. So are the notice that a silent authority may be on 0.3, and the reading of its `/v1/status`.

The encodings that were split so that 0.3 could read them stay: a vote's void periods and answer bits, a client's guard addresses, and identities in the network file. They are what 0.4 stores and sends, so joining them would add a reader and remove none. A question without an extent or a token stays too, since the format documents both.
