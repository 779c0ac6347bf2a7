# Unread replies stopped all queries

An archive's reply kept its place in one of 16 lanes until it had been sent. On a running archive, 120 connections from 60 ranges each asked for many pages and read none.
Then `/health` and every query timed out for everybody else. One range alone, and 700 idle connections, did no harm.

Closing slow readers would cut off honest ones on thin lines, and more lanes would only raise the price a little. The place was kept to bound memory, and the limit on connections already does that for short replies: 512 of 768 KiB are 384 MiB.
So a query's reply now frees its place once it is made, and a long one needs a download's place. Under the same load, `/health` and a query then took under 10 ms.

So many ranges can still hold up all downloads and long pages, for 120 s at a time. The archive went on storing lists throughout.
