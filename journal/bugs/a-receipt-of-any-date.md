# A relay took a receipt of any date

A model that reviewed uploads found it.

Two liars with four expired or revoked keys made a receipt for a retirement that no honest authority had seen. One liar alone could date its stamp ten years ahead, and the agent then ignored every document.

Keys were judged by the batch's period and height, which the forger picks, and a stamp had no latest date. Now a stamp is within six periods of its batch, and the batch is no older than the descriptor's date allows.
A relay also refuses keys that are revoked for good, and any committee before the last two. An audit judges keys by the least height that the chain can have had.
A trial bounded the stamps by the descriptor's date alone, which would have left a liar two hours.

The tests are in `announce/tests/agent/lied_to.rs`, and `nobody_is_blamed_for_a_receipt_whose_keys_were_revoked_before_its_period`.
An agent knows revocations only from a document. `--leave` and `--retire` now fetch one first, for up to a quarter of their timeout. `--once` in a new folder may have its receipt before it has a document.
