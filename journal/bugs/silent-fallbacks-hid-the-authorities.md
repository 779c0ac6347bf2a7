# Behind a proxy, 80 silent fallbacks hid the authorities

Found by a model that tested the client and its libraries on real processes.

## How it showed

With 100 dead fallbacks, `fetch --socks5` asked 82 of them in ten minutes and no authority. The next `fetch` asked the same 82.

## Cause

The authorities were asked only after every fallback, and the stored order changed only on a delivery.

## Fix

From the fourth dead fallback on, while most have failed, the two kinds take turns. A download that runs out of time with no denial forgets the witnesses that failed, so the next draws its order again.

## Test

`any_number_of_silent_fallbacks_puts_the_authorities_off_no_longer_than_four_do` and `a_download_that_ran_out_of_time_does_not_leave_the_next_the_same_dead_fallbacks`.

## Cost

A client whose first four fallbacks are dead is seen by an authority.

## What I rejected

Moving each failed witness to the end of the order would let the path write a mark there in any download, and would shift the stretches that polls go by.
