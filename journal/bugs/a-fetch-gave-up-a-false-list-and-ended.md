# A fetch gave up a false list, and ended without the true one

**Found by** a model that ran `fetch --from` on a folder with a list of the far future.

**How it showed.** The client rightly gave that list up, and exited with 1 and "no valid document has been fetched". The next run worked. Without `--from`, one run did both.

**Cause.** A client with witnesses asks the time before it downloads. One with `--from` learns of the doubt from the download itself, which asked only for something newer than the false list.

**Fix.** A refresh that is left without a list, because it has given one up, downloads once more. The server sees the request that the next run would have sent.

**Test.** `one_refresh_from_one_server_gives_up_a_list_of_the_far_future` had refreshed twice. It now refreshes once, and failed before the fix.
