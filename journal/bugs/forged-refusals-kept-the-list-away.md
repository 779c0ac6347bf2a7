# Forged refusals kept the list away

A model that tested the client's [pauses in a crowd](../speed/a-client-that-is-put-off.md) found it, with real programs. One fallback promised a false line, two were starting, and the path forged a refusal of every other datagram.
Six of six fetches failed after 75 s, with no stream to any of 14 healthy servers. Release 0.6 took 3 s there, but failed too if four starting servers came first.

**Cause.** A refusal by datagram is tried once on a stream. The client knew of that refusal only while its question was open, which is 10 s, and the pauses made a round of retries longer than that. The twelve retries could also all go to servers that truly refuse.

**Fix.** The source itself remembers that it is owed a stream. Such a source is asked once more even when the retries are used up, unless a witness has denied the list. The six fetches then all ended after 19.7 s.

That time went on the rule that a client with a place puts such streams off, so the rule is gone too. They now end after 5.8 s, against 3.0 to 3.9 in release 0.6. Simulated crowds gained nothing by it: three times the links gives the same figures on two seeds, and at ten times 4,028 of 7,500 get no list where 4,257 didn't.

**Cost, and what is left.** A client with a place opens one stream to each server that refuses its datagram, as in 0.6. A download that everyone refuses lasts longer, by one request for each server that has had no stream.
In virtual time, the worst of 30 orders takes 7 s beside a false line and two busy guards. With four busy guards it takes 17 s, with four busy fallbacks too 27, and with ten 103. A sealed refusal can't be forged, and so needs no stream, but the download's machine isn't told which kind it has heard.

**Test.** `a_forged_refusal_is_tried_on_a_stream_however_long_others_have_put_the_client_off`.
