# A second voiding dropped the first, and a period was signed twice

Found by a model that tested the operator's tools by the manual.

## How it showed

Operators voided periods 18 and 19. Later they voided another, and typed the manual's command again, on the founding file. The new file lacked the first voiding, and all fingerprints agreed. When period 18 came, all nine signed it again, and `verify` took both documents.

## Cause

Voiding makes an authority forget those rounds, and from then on only the network file kept it out of them. Nothing remembered what an earlier file had said.

## Fix

An authority stores the void periods that it runs with in `void-periods.toml` in its key folder, and doesn't start on a file that lacks one. While it runs, such a file on the disk raises an alert and makes a reboot unsafe. The manual now says to start from the file in use.

## Test

`it_does_not_start_on_a_network_file_that_lacks_an_earlier_voiding`.

I considered going by the union of the record and the file, which would stop nothing. But caches, clients and newcomers would then have another list of void periods than the authorities, and nobody would be told. A damaged record is passed over with a warning, since it would otherwise stop an authority whose file is right. An authority that voided under 0.3 has the record from its first start under 0.4.

The refusal first advised `network void`, which refuses periods that have passed, as a model that tested this fix found. It now names the two ways that work.
