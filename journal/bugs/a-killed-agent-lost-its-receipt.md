# A killed agent lost its receipt

A model that tested the operator's commands found it.

The agent replaced `descriptor` and then `receipt`. Killed between the two, it had evidence for neither upload.

The new receipt now goes to `receipt.new` first, and is renamed once its descriptor is in place. The audit takes whichever covers the descriptor. One file for both would be simpler, but release 0.3 and operators' scripts read the two.

The test is `a_save_that_ends_at_any_step_leaves_a_descriptor_with_its_receipt`. It costs one rename.
