# A slow liar could hold up each list of an audit

**Found by** a model that read the code of release 0.6. It was not run on real processes.

**How it would show.** A server that is asked first, and takes nearly two minutes for each true reply, costs `audit chain --save` that much for every list.

**Cause.** No other source joins a reply that is on course to end in that time, since the auditor's own link may be slow. And only a source that failed or was overtaken lost its place.

**Fix.** One whose body took over 3 s goes behind those that have been quicker, or are untried.

**Test.** `a_liar_that_sends_true_bodies_slowly_is_asked_first_only_once`, which covers only the order.

**That fix did nothing where it mattered.** A model saw it by reading. While the liar sends, all other sources are asked too, and wait for the link. Each then counted as overtaken, which ranked below slow, so the liar stayed first. The test had left the waiting ones out, and has them now. Only a source that was asked before the winner is now marked, and by the same measure as a slow one, which is the time that it has taken (`so_is_a_source_that_is_silent`).
