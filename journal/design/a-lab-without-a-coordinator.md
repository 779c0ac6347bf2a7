# A lab without a coordinator

## The problem

One scenario must run on a laptop and on a thousand hosts. Those hosts get one folder and one command, know only their
place in a list, may lose power, and can hand back about 64 kB each. Faults must begin at a protocol step, which only the
authority concerned can see.

## What was built (3b42f79)

Everything follows from the scenario, the seed and one number, the start. Each host works out the same population, history
and fault plan, and a *warden* for each process acts by its own clock. `run` is `prepare`, `host` and `report` with one host,
so there is one code path, and the first rehearsal on 15 namespaces needed no change to run (b61859e).

| Question | Options | Choice, and why |
|---|---|---|
| How is the start set at launch, when every signature covers genesis? | Fix genesis in `prepare` and start at the next whole period; or rewrite genesis and sign the history on each host | The second. Key certificates name no network, so only the history depends on it. The first idles a thousand hosts for up to a minute |
| Where are peer links spoilt? | Hold messages in the wrapper round the protocol; `tc` and `nft`; TCP proxies | Proxies. The wrapper would hide the driver's three lanes, its reconnection and TLS, and count no wire bytes. This kernel has no `netem`, and real hosts would need root |
| One proxy a link, or two? | The sender's alone; the sender's and the receiver's | Two. A fault at a step is known to one authority only, and it must be able to cut what it receives |
| How does a fault begin at a step? | Watch the logs; have the tap wait | The tap tells its warden over a socket and waits, so the kill comes before the message, every time |
| A full disk | A small tmpfs; `RLIMIT_FSIZE` on the running process | The limit: no mount, and writes fail at once, where a store with spare pages would go on. It also fails the journal, which a real full disk wouldn't; the simulator has that case |
| Bodies in the record | The product's deltas; zstd against the body before | zstd, so that the record doesn't depend on the codec that it judges |

None of the rejected options was built, so these are arguments and not measurements.

## What was wrong at first

- **The replay differed from its input** by 17, 8 and 8 of 8,880 relays in periods 2 to 4 (78cdd88), all in `Running`.
  Relays changed at the top of the period, 7/12 of a period before the cut, and an authority takes a whole period to probe
  them all. The comparison was left exact, and each consensus now takes effect just after the cut before: no differences
  (b61859e). So a relay that stops can stay `Running` for one more list.
- **A flood seemed to make five authorities miss a period** (935e49e). The observer asked for 1.9 MB of text, which a
  saturated port refuses by design, while the caches had the delta in time. The observer now waits for the delta as a
  cache does, and rebuilds the text from it only when the text is refused (3b2b42f).
- **The checker failed promise 4 in the first rehearsal.** Real clients ran on after the observers had stopped, and got
  files that nobody had seen served. Observers now run as long as their host.
- **Setting up ate the warm-up** on a machine with a load of 300: 4.6 and 8.1 s against 2. A run that finds itself late
  sets up again for a later start, and a host notes when it stood still, so that such a figure isn't blamed on the product.
- **A pause whose host lost power never ended** in the history, and so excused its node for good. A relaunch now ends the
  node's open faults (085e273).
- **Proxies ran out of files** in a long run with one authority silent and one frozen. The silence was blamed first, but it
  levels off. Connections to the frozen one's full backlog hung for minutes: 17,810 files after 105 s, and 1,351 once they
  were given up after 4 s (7b4dc87).

## What the runs found in the product

- Views didn't lengthen. With messages slower than the view timer, eight connected authorities changed views for a whole
  period and published nothing, not even late. Fixed in 475b75f.
- A client read an endless reply up to 32 MiB without trying another cache. With three of eight caches doing that, 1,720
  of 1,800 warm clients never finished (`bad-caches`, 2e3a24c). False hints kept cold clients for more than 10 s.
- With exactly six honest authorities up, a new relay needs all six to reach it. At 2% missed by each, one in nine waits for
  a seventh: 222 s in `liars`. That follows from the quorum, and no promise is broken.
