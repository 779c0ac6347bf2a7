# Five authorities fetched a long change that they could have merged

**Found by** a model that [reviewed the records](a-long-document-with-one-holder-is-late.md). Liars changed the list by megabytes and gave their votes to one connected authority. The other five served late.

**Cause.** The five held every upload, and lacked only two votes of 273 kB. They asked only the lying leader for those, and stopped at the decision.

**Fix.** A follower whose own merge is a change of over 800 kB asks each voucher for the votes as soon as it has prepared, and merges after the decision too. The last then serves after 14.3 s, in the simulator.
An earlier attempt had the same idea, and I don't know why it failed. A follower's own merge is the one measure of the change that liars can't falsify.

Limiting a period's change wasn't built. It needs a new merge version, and a budget that liars with thousands of relays could use up for everybody.

**Test.** `a_change_of_megabytes_that_one_connected_authority_holds_is_served_by_all_on_time` was expected to fail, and passes.

**Cost.** Up to one copy of each missing vote from each voucher, for such changes alone.

**What remains.** Only 0.7 s is left, so one more fault makes the five late. By reasoning, so do liars' votes that name many uploads which only the holder has. In two scripts for that the five were on time, since they never had to fetch the document.
