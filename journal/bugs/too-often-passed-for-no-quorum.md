# A relay that uploaded too often was told that there was no quorum

[The simulator](what-still-fails-on-thin-links.md#the-refusal) found it.

- **How it showed.** A relay sent 20 revisions to several origins within 9 s. One origin took its revision, waited 10 s, and answered that it had found no quorum.
- **Cause.** Its peers had counted 16 others first. An acceptance gives no reason for what it leaves out.
- **Fix.** The origin sees those other batches too, and gives that cause once it has seen over 16. The first fix counted only what the origin had accepted, and the seed still failed: two revisions had reached it after higher ones, and its peers in order. A reason in each acceptance would have taken a new peer version. The simulator no longer excuses "no quorum" for such a relay.
- **Test.** `a_relay_that_used_its_revisions_elsewhere_meanwhile_is_told_so`.
- **What is left.** An origin that was cut off while the others came can't know, but then it did lack a quorum in that period.
