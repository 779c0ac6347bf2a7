# The checker took serving for settled

Seed 773001 of the simulator's `clocks` failed: a host was lost at a restart, though it had kept its disk and had caught up.

The host was a founder whose clock was 13 hours fast from its start. It missed the first round, recovered, and served lists. But a recovery is stored together with the first round in which the host may vote, and its clock never let it know that round. So it had promised nothing, and recovering again was right, and cost only a moment.

The checker was wrong. It now excuses that for a host that has been lost and has never known a first round, and is as strict as before for every other. The seed is a test.
