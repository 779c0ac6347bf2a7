# Eighteen contradictions in the manual

**Found by** a model that listed the promises of every document.

**Cause.** One page stated a rule without the exception that another gave, or kept an old number.

**Fix.** Each was settled against the code. No code changed, and no test guards prose.

| The pages disagreed on | What holds |
|---|---|
| Receipts stop after four lists with gaps, or seven | Seven |
| An acknowledged upload is always listed | That sentence was about budgets. The losses that remain are open bugs, and promise 3 is unchanged |
| No step waits for a seventh | No step of a round does. The waits after a loss have [proofs](the-proofs-of-the-waits-attacked.md) |
| Thieves can't undo a final list | Only if the loss is noticed. The rest is an open bug |
| A moved folder is no loss | A moved key folder with a reboot can't be told from a restore |
| A client recovers from a second list | Not from one that revoked four keys, which has a proof |
| Only sealed times set a client back; it never takes an earlier period | It goes back from a list that was signed early. Without keys there are no sealed times |
| A map is a ninth of the bytes, or a seventh | An eighth to a tenth, [by the list](../speed/the-bytes-of-a-map.md) |
| No line follows an entry | `second-key` does |
| Any server keeps an old network file good | It must hold the file's sealing key, or anyone on the path could answer for it |
| Lists are stored before the app gets them | Unless the disk stalls. A list can be fetched again, and no call may wait for storage without a limit, so this promise gives way |
| CRLF is refused | `import` undoes it before it verifies |
| Requests to a mirror never follow from the period held | A spoilt delta shows a little, which has a proof |
| When the network file's mirrors are asked | Whenever no server gives the list |
| Whether `only_from` excludes the app's own mirrors | It doesn't |
| No relay is `Stable` in its first list | Except in a network's first list of relays, which would otherwise have no stable path |
| What a lost disk loses | Also part of the budgets, and ended logs |
| The key folder is never lost | A restore from its backup is a further fault |
