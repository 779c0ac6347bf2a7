# The only line on offer was never joined

A model found it by reading, and virtual time bore it out. The guards lacked a late list, and the poll's last witness had it and offered a line. The download ended without it.

**Cause.** The client wanted to compare that line with another first, since the network file has more fallbacks. But the poll could ask no more, and an offer kept no download alive.

**Fix.** With nobody left to ask, the client joins the line.

**Test.** `the_only_line_on_offer_is_joined_though_the_poll_may_ask_no_other_witness`
