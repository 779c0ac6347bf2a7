# Each subset of a certificate was stored

An authority notes a certificate that comes without its relays' signatures, so that it can later give its word for them.
The record was named after the set of uploads, and was written before any share of the origin's had been charged.

A certificate that leaves out an unstamped upload is never stamped, so it is never charged either. On merge version 6, a lying
origin could send each subset of one true certificate to those that hadn't seen its batch. Each stayed on disk and in memory until the next list.
Reading found this, and a test then stored 62 records for six uploads. A batch has up to 64.

Now an upload is noted once between two lists, so the acceptors' quotas bound the records. The test is
`the_parts_of_an_unsigned_certificate_store_at_most_a_record_for_each_upload`.
