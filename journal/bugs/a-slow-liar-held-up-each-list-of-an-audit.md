# A slow liar could hold up each list of an audit

**Found by** a model that read the code of release 0.6. It was not run on real processes.

**How it would show.** A server that is asked first, and takes nearly two minutes for each true reply, costs `audit chain --save` that much for every list.

**Cause.** No other source joins a reply that is on course to end in that time, since the auditor's own link may be slow. And only a source that failed or was overtaken lost its place.

**Fix.** One whose body took over 3 s goes behind those that have been quicker, or are untried.

**Test.** `a_liar_that_sends_true_bodies_slowly_is_asked_first_only_once`, which covers only the order.
