# What the fixes of 0.7 cost

## The questions for separate machines, written before they were borrowed

1. [The only run of an overload on separate hosts](an-overload-on-separate-machines.md) left a tenth without a list, and its generators were late. With today's rules for queues, does goodput stay flat, and do all finish? Those generators were short of processor time at 1,825 clients a core. A fifth of the network at the same overload, with 620 clients a core, should be the least that answers.
2. Is packet loss the cause of the late list's tail at 50,000 relays? Half of the clients' hosts will lose 0.5% of their packets, and the others none, in one run.
