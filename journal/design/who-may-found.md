# Who may found the network

## The problem

A host with empty folders can't know that its seat has run before. In release 0.5.1 it was a founder until it met a document. To make that safe, every stamp needed a seventh holder until the stamper knew that seven seats had had a document, and it learnt that in four ways. That left four known issues:

- Four founders on new hosts broke a receipt, at any time before seven had a document.
- Six founders gave no receipt, for as long as the other three stayed away.
- Nor did six that had upgraded from 0.3 while three were long down.
- Founders that started after genesis waited for a dead fallback until they edited the network file.

The proof that the first must stay said that six such hosts see just what six true founders see. That is true of the hosts, but their operators know which they are.

## Options

All were reasoned, and only the last was built.

| Option | Why not |
|---|---|
| An order in the configuration | It stays there, and is copied to the next host |
| A token that `keys init` leaves, and the first start consumes | Only the server's copy is consumed. The offline copy and the first backup found again, and those are just the keys with which a new host starts. A later backup has the marker already, so the token says nothing new |
| That token, good only near genesis | The time then does all the work |
| Every empty host is lost, and fewer than nine found only on a command | It has the fewest rules. But one late or silent founder would cost the first list, against promise 2, and scripts that follow the old manual would hang |
| No receipt before the first document | It needs no rule on holders, but relays are told to upload before genesis, and none would get an answer |
| **Genesis is the order for a host that starts before it. A later one needs a command** | Chosen |

Neither order can lie in a backup. Genesis passes, and the command counts only while it holds a lock on its file, as `go-on` does. The authority stores neither.

`go-on` itself would have served as the command, since a seat that never ran loses nothing by it. But it also works on a host that knows that it has lost data, and would then have had to end the wait for the fallbacks. An operator who gave it for another reason could have begun the list anew. `found` does nothing on a host whose marker or peers show an earlier run.

## What it rests on

A founder's seat has promised nothing, with one exception: what an earlier host of it promised before genesis. Any six voters include three of any six seats that stamped or signed. One of those is honest, so it either remembers or counts as lost. So after genesis six holders are enough, as at any other time, and true orders need no fallback's word.

"Before genesis" is judged as for the rounds that a restart sits out, by the later of the host's clock and its peers' median. A new machine often starts with a slow clock.

For the exception, a stamp before genesis needs all nine to have stored the upload. My first plan kept seven holders there, which only narrowed the old fault to that time. With nine, one honest voter that has kept its host is enough.

## What it costs

- Before genesis, one absent founder puts off every receipt until genesis, where it took three. The uploads are in the first list all the same.
- Six to eight founders that start after genesis now run `lanternway found`. Nine need no order, since a lost authority goes on once all eight have answered.
- A founder that restarts after genesis, and had never met five peers, is late too. Its folders could be a snapshot.
- Upgraded authorities send no `HasDocument`. A newcomer that still runs 0.5.1 therefore gives no stamps until it has met seven seats.

## What remains

Six founders on new hosts **before genesis**, or four beside two liars, leave an acknowledged upload out of the first list if the other three are cut off. It is listed once those return. These six see just what six founders see while three are down, and promise 2 asks those to publish. `six_founders_on_new_hosts_before_genesis_break_no_receipt` is expected to fail.

An operator who gives the order on a new host for a seat that has run counts as one of the two liars.

## What went

The count of seats with its record and message, the reading of the archive at an upgrade, the word of three peers, the evidence of later keys, and the warning in `status`. This supersedes [the seventh holder](../bugs/founders-on-new-hosts-lost-a-receipt.md), [its count](../bugs/founders-on-new-hosts-found-the-network-again.md) and [its cost at an upgrade](../bugs/six-that-upgraded-knew-of-no-seventh.md). The tests are in `crates/protocol/tests/protocol/founders.rs`.
