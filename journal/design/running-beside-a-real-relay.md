# Running beside a real relay

## The problem

In 0.1 the probe was HTTP on the announced port, so the agent and a relay couldn't both run. The agent also made its own
keys, resolved its name once, and never looked at what the list said beyond "is my revision there". The changes are in 2697ffa.

## Where the probe goes

| Option | For | Against |
|---|---|---|
| The relay answers the probe itself | One port | Needs a change in software that isn't ours. It stays possible, with `probe::answer` |
| The agent forwards the relay's traffic | One port | The agent becomes a bottleneck, and hides clients' addresses from the relay |
| A second port, and the agent checks the relay's locally | No more work for authorities | A firewall that closes only the relay's port goes unseen |
| A second port, and authorities also connect to the relay's | `Running` keeps its meaning | Two connections a probe |

The last was built; the others were only reasoned about. A bare connection doesn't prove that the program on that port has the
key. It proves that the key's holder controls the address, which is what admission needs.

Inferring the second port from `--listen` and `--address` having different ports looked kinder, but 0.1 documents that form
for port forwarding, where probes do arrive at the announced port. So it is an option, and the two likely mistakes (the port is
taken; the ports differ) each print a hint.

## Tor's keys

We assumed that Tor's identity file could be converted to ours. It can't: it holds the SHA-512 of the seed, not the seed, and
`ed25519-zebra` signs only from a seed. Giving `SecretKey` a second form would have put another Ed25519 library in every
client. So the agent signs through a two-method trait, and only the relay crate has `ed25519-dalek`. The tests use files that
Tor 0.4.9.11 wrote, against the fingerprint that it printed.

Tor keeps no file with only the public onion key, so its pair file is accepted and half of it used. Thirty-two raw bytes are
refused: nothing tells a secret from a public key there, and announcing the first would publish it.

## Two copies of one key

"Always take the entry back" makes two live copies upload in turn for ever, and every client downloads each turn. "Only warn"
leaves a relay unlisted after someone tries a backup for a minute. The rule is: warn while the other copy is `Running`, since
that is more likely a move than a theft and a thief would only upload again, and take the entry back when it isn't. Against a
copy that always returns and never runs, the intervals double: in a test, periods 5, 7, 11 and 19 instead of all 16.

At first (2697ffa) that rule also undid a `--leave` given from another machine, since a leaving entry isn't `Running`. Now an
agent that sees a leaving entry newer than its own receipt uploads nothing more (95bb1d8). It stays alive and warns: had it exited,
systemd's `Restart=always` would have started it again, which is how a relay returns.

## Waiting as told

The wait is the third longest that authorities ask for, so two liars can neither lengthen it nor invent one. It is capped at
24 periods, and a changed address or key ends it, since the refusal was of another descriptor.

## A clock that was ahead

The agent dated its descriptor again once it was an hour old, and a date in the future has an age of zero. So after a
correction it sent tomorrow's descriptor for a day. It now looks both ways. With libfaketime, a relay and a cache that started a
day ahead each had a receipt within one period (4 s) of the correction. The bandwidth file had the same fault: a date in
milliseconds never grew stale.
