# A client that is put off sends less

When clients came at 3.3 times what the links carry, each made 25 to 37 requests, and a third to over half had no list after a minute. Traces showed that every refusal, silence or lapsed offer sent a client on to another server within 330 ms, often on a stream, and in the end to all nine authorities.

Once half of the servers that it has asked put it off, a client now pauses for a share of the time that it has waited. `roster/crowd.rs` has the rule, and `put_off.rs` the tests.
