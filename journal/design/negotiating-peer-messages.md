# Negotiating peer messages

Authorities must upgrade from 0.4 one at a time, and 0.5 needs new messages. A message is a postcard enum, and 0.4 refuses an unknown variant or a trailing byte. It logs each refusal, and shows it on its page.

## Options

They were reasoned, and only the last was built.

| Option | Against it |
|---|---|
| Raise the one ALPN name, as 0.4 did | All nine must restart together |
| Send new kinds to all, and let 0.4 refuse them | Its operators would see honest peers blamed every few seconds, and a new kind could have no stand-in |
| Tell the state machine each peer's version | A queued message outlives its connection, so the version can be stale. Each of the five drivers would need the input |
| Offer two ALPN names, and translate as a message leaves the queue | A sender can't tell an old peer from a lost message. Every step must bear those already |

`PeerVersion::translate` is the whole rule. It reads two bytes of each message, and decodes only those that the peer can't read.

## What an unready authority tells 0.4

Release 0.4 takes the time and the newest document from one message, and counts both.

| Option | Outcome |
|---|---|
| Claim a document of the last possible period | It gives the time and doesn't count as level. But 0.4 would keep asking for that document, and would store the seat as one that has had a document, with a period that no voiding reaches |
| Say nothing until ready | A lost 0.4 that is told to go on needs five clocks. If its five peers have just restarted, they need it to catch up, and all wait for ever |
| Say nothing while lost or blank, and answer as 0.4 does while only catching up | Chosen |

That leaves one wait, by reasoning. Five members of 0.4 that have all restarted, with the leaver and three others down, don't get the time from a newcomer of 0.5. It is already a case for `go-on`, and upgrading the five ends it.

## Test

`wire-4.txt` has 45 messages of all 41 kinds, written by 0.4's encoder before any change. `link::tests::versions` has ends that offer only the old name.
In `checker/outside/test_upgrade.py`, a lost authority catches up among eight real processes of 0.4, and none of them refuses a message.
