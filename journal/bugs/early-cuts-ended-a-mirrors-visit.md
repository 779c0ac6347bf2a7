# Early cuts ended a mirror's visit

**Found by** a tester, a model, with nginx behind a path that ends each connection after so many bytes. Release 0.6 has all three.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With cuts at 16,000 bytes, 3 periods of 23 gave no list | The recipe had left under 4 KiB of the connection, and a reply was resumed only after that much | After such a cut each request has its own connection | `a_snapshot_comes_though_the_recipe_has_nearly_used_up_its_connection` |
| Over TLS, no period gave one | No record of 16 KiB came whole, so there was nothing to resume from | After further such cuts the client asks for ranges of 8 KiB, and then of 4 KiB | `a_snapshot_comes_in_pieces_where_no_record_of_full_length_passes` |
| One silent connection failed the fetch after 20 s | The next request waited for the rest of the dead reply | A reply that fails closes its connection | `a_reply_that_falls_silent_is_resumed_on_a_new_connection_after_one_wait` |

With the fixes the tester's list came over TLS in 11 to 13 connections.

A line in the manual's settings for nginx would have helped no CDN. Going to short ranges at the first cut would make one chance failure cost a hundred connections. Each range ends with the first byte of the next, so the client needs no header to find the file's end, and never asks beyond it.

**Cost.** A mirror that hangs up gets three more requests. One that has answered and then stays silent costs up to 30 s more before the visit ends. Nothing of this outlasts a visit, so it marks no client.

**What remains.** A silence isn't taken for a cut before the mirror has sent anything, since a dead mirror would cost four times as long. A path that passes less than a handshake and 4 KiB gives no list.
