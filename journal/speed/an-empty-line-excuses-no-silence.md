# An empty line excuses no silence

Once clients [knocked](one-place-in-one-line.md), `clients_get_past_truncated_replies` failed in 20 runs of 20. Every client got its list, but the cache that cut its replies short was reported as busy 26 to 28 times, and never as slow.
It answered the knock with an offer of no wait, which ended the question's lateness. A follower logs a busy cache only at debug level, so a broken one went unseen.

The first guess was a starved machine, since the generator was a second late. The second was the hold at a server's start. Both were wrong.

| Option, by reasoning | Verdict |
|---|---|
| Expect "busy" in the test | It hides the broken cache from users |
| Report "slow" as the offer comes | One lost datagram gives a warning about the cache that then serves the list |
| Count the cache as failed at the end | It holds a lost datagram against a guard that has shown that it is up |
| Report "slow" at the end, if it was late, offered no wait, and still hasn't answered | Chosen. Only the report changes |

The test is unchanged. A cache that claims a wait is still only busy, since a client can't tell that from the truth.
