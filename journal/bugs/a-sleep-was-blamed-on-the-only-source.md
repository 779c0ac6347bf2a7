# A sleep was blamed on the only source

A `fetch --from` that was stopped for 16 s in mid-download failed at its waking, and called the server too slow. Release 0.5.1 does the same.

A link that breaks after a checked block is replaced, since the path may be at fault. One that fell silent had a rule of its own, which gave its source up. Both now take the first rule, so each checked block earns a source one more link.

A pause alone didn't show this in virtual time, where the bytes that wait are read before the timer fires. The test also takes the link away. In the search over lies no mix got slower.

An update without blocks, as from a server whose key isn't known, still gets one request.

## A sleep before the first block

A tester, a model, paused 12 clients for 13 s in their handshakes. The cache hung up on the idle connections, and none of them tried again. A refresh now asks the user's own servers once more if the last one failed after over 5 s, and not by silence. One that turns a client away does so at once. `an_only_server_that_hangs_up_late_is_asked_once_more` shows it.

The next tester paused them for 30 s, and all failed again: the client's own timer then ends the wait before it reads the hang-up. Asking again after every silence would double the wait for a dead server. So the client wakes every 5 s of such a download, and asks again if one waking came over 5 s late (`an_only_server_that_was_silent_is_asked_once_more_only_after_the_clients_own_pause`).

A pause after which the connection is only silent looks like a dead server, and still ends that refresh.
