# A test expected every relay to regain its flag

`guards_that_were_never_contacted_are_used_again_after_the_list_has_dropped_every_relay` failed once in three full runs, after waiting a minute for the client's first three guards. I feared that the client had lost them.

Of eighteen runs side by side, three failed. With the agents restarted up to 0.2 s apart, and the map printed, six of twelve runs had another guard in use after 16 s. In each, the missing guard was listed without the flag `Guard`, and the client rightly used the next of its own.
The agents' stops or returns can straddle a cut. A relay that is away a period longer than most is then up less than the median, which by the rules costs it the flag.

The test now waits until all relays are listed. It then demands three guards, beginning with each of the first three that has the flag, in their order. When all three have it, that is the old demand. A client that had lost its guards would have none, since they keep their places.
A model that checked this found that a client which drew new guards could pass when few of the three had the flag. So the test also demands that the stored addresses of all sixteen are unchanged.
