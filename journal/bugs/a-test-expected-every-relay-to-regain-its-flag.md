# A test expected every relay to regain its flag

`guards_that_were_never_contacted_are_used_again_after_the_list_has_dropped_every_relay` failed once in three full runs, after waiting a minute for the client's first three guards. I feared that the client had lost them.

Eighteen runs side by side all passed, though five took 17 s longer. With the agents restarted up to 0.2 s apart, and the map printed, five of twelve runs had another guard in use. In those that I read, the missing guard was listed without the flag `Guard`, and the client rightly used the next of its own.
The agents' return can straddle a cut. A relay that is a period later than most is then up less than the median, which by the rules costs it the flag.

The test now waits until all relays are listed. It then demands three guards, beginning with each of the first three that has the flag, in their order. When all three have it, that is the old demand. A client that had lost its guards would have none, since they keep their places.
