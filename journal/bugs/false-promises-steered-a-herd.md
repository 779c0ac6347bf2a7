# False promises steered a herd to the authorities

All figures are **simulated**, one run each, at the sizes of `bench/compare.py`. "Before" is 6a12bbb6.

## The problem

In mixes 15 and 28, 26 of 40 caches promise falsely. Since [a promise earns no patience](../design/a-question-is-a-place-in-a-line.md), the authorities sent 15 and 16% of the bytes there.

The traces showed that a fallback counted as late 330 ms after it was asked, or soon after its promised turn. With none left to ask, the client's next questions went to authorities, three at once.
An honest fallback had often offered a line by then, which the client hadn't yet joined. In mix 15, 41% of the warm clients in the traced sample asked an authority.

## The fix

No authority is asked while a fallback still has the question and some server that has one has been heard. A fallback that has said nothing counts for five patiences.
All fallbacks share one term of 10 s from when the first was asked, so liars can't take turns. A network with under three fallbacks is as it was.

| | Authorities' share in mix 15; 28 | Warm p99 | Cold p99 |
|---|---|---|---|
| Before | 0.04; 0.2% | 10.1; 13.1 s | 10.4; 5.4 s |
| With the fault | 15.2; 15.9% | 5.8; 5.6 | 7.0; 5.4 |
| Only fallbacks that were heard count, for 6 s | 10.5; 2.5% | 8.2; 9.1 | 10.5; 5.3 |
| Any fallback counts, for 10 s | 0.5; 0.04% | 10.4; 9.6 | 12.3; 5.8 |
| **Kept:** a silent one counts for five patiences | 0.6; 0.04% | 10.5; 9.6 | 12.3; 5.8 |
| That, and [all lines are joined after two broken promises](../design/questions/join-all.patch) | 0.9; 0.04% | 11.7; 11.1 | 14.5; 5.4 |
| The kept rule, with later changes to the scheduler | 1.0; 0.0% | 10.5; 9.7 | 12.8; 5.7 |

**The short waits came from the authorities' links,** which a full-sized network's clients would swamp. In mix 15 one fallback is honest and answers, and every client with four bad guards waits in its line.
I guessed that joining that line sooner would win the time back, and it was slower.

## What remains

- A client tries liars' short lines one after another, for about 0.7 s each, before it joins a long true one. So beside seven liars a true line of 7 s outlasts the term, and the authorities are asked.
- If all fallbacks promise falsely, the authorities are reached 10 s later than they could be.
- In mix 12, whose liars send bad lists, the authorities send 1.7% of the bytes, and sent 0.4% before. The fallbacks have answered there, so this rule doesn't apply.
