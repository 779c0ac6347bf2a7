# Forged refusals kept the list away

A model that tested the client's [pauses in a crowd](../speed/a-client-that-is-put-off.md) found it, with real programs. One fallback promised a false line, two were starting, and the path forged a refusal of every other datagram.
Six of six fetches failed after 75 s, with no stream to any of 14 healthy servers. Release 0.6 took 3 s there, but failed too if four starting servers came first.

**Cause.** A refusal by datagram is tried once on a stream. The client knew of that refusal only while its question was open, which is 10 s, and the pauses made a round of retries longer than that. The twelve retries could also all go to servers that truly refuse.

**Fix.** The source itself remembers that it is owed a stream. Such a source is asked once more even when the retries are used up, unless a witness has denied the list. The six fetches now all end after 19.7 s.

**Cost, and what is left.** A download that everyone refuses lasts longer, by one paused request for each server that has had no stream. And the forger still costs more time than in 0.6, since each stream that a truly busy server refuses begins a pause of up to 10 s.
In virtual time, the worst of 30 orders took 15 s beside a false line and two busy guards, 46 s with four busy fallbacks too, and over three minutes with ten. A sealed refusal can't be forged, and so needs no stream, but the download's machine isn't told which kind it has heard.

**Test.** `a_forged_refusal_is_tried_on_a_stream_however_long_others_have_put_the_client_off`.
