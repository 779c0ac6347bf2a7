# Queries filled the disk of a cache's proxy

Found by a model that tested release 0.6.

**How it showed.** Behind the manual's nginx, about 340 `HEAD` requests with different queries filled a disk of 200 MB.

**Cause.** The settings had no size, and nginx keeps a copy for each query.

**Fix.** They now leave the query out of the key, have a size, and keep no slow reader's reply on the disk. The key alone would not have done: `/v1/document/07` and `/v1/document/+7` gave the same reply, and any number that names no base gives the whole annex or the snapshot. Those replies are now `no-store`.

**Test.** `strangers_cannot_have_a_proxy_keep_one_reply_under_endless_paths`.

**Cost.** A proxy no longer answers by itself for a client whose list is older than the cache's history. Nginx applies its size every few seconds, so it can pass it by what the cache sends in that time.
