# A wrong clock wasn't named at a newcomer's URL

Found by a model that tested the fixes to downloads.

A new client whose clock was over three periods off, and which reached only a newcomer at an old URL, blamed its network file. It dropped the [introduction](a-lost-sealing-key-locked-new-clients-out.md) for its date, before it looked at the signatures.

It now checks them first. The key of a good introduction of another time is still not used, but if no server has told the time, its period is evidence against the clock. The path can replay an old one, and so cause a false message, but nothing else.

The test is `a_good_introduction_of_another_time_names_the_clock_and_not_the_network_file`.
