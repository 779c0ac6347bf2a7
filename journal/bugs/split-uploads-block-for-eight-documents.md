# Split uploads blocked their range for longer than the manual said

Found by a model that tested the fixes to budgets. It measured six and seven documents with running agents, and the manual said four or five.

An agent repeats its upload, and that is free for three documents. Each repeat is a new batch, which could get a certificate, so [the four documents](what-a-ranges-budget-cannot-stop.md#dear-uploads-that-split-the-authorities) count from the last. The tests' uploaders never repeat.
Freeing the room sooner would be unsafe, so the manual's figure was corrected and the code is unchanged.
