# Requests faulted their pages in

A plain request on a new connection cost a cache a third more than in release 0.5.1. It caused 3.6 page faults, where that release caused 1 to 2.

## The cause

A cache had mimalloc give each freed page back at once, since otherwise each of its threads keeps its own peak. `perf record -e page-faults` put nearly all faults on three blocks of about 8 KiB: hyper's two read buffers, and the request's future.
A page holds seven of those, and is freed whenever it empties while another of its size has room. So the cost followed the heap's chance state, and no one allocation had to grow much.

## Options

Each cache had one core of a busy machine, with no link-time optimisation. `wrk -t2 -c32 -d2s -H 'Connection: close'` asked each in turn for one delta.

| Cache | µs a request | Faults |
|---|---|---|
| Release 0.5.1 | 61, 61, 67, 62, 56 | 0.8 to 2.0 |
| Before | 81, 84, 81, 88, 80 | 3.6 |
| A closing connection frees hyper's buffers first, in another set of runs | 90, 87, 93, 86, against 74 to 78 | 4.9 |
| **Pages are kept for 100 ms, and freeing 128 KiB gives back all of that thread's** | **62, 61, 62, 67, 59** | 0 |
| Both | 59, 68, 63, 63, 60 | 0 |

I had expected that buffers which are freed sooner would be reused at once. Their page then emptied with every request.

A delay alone gives up the memory: an idle thread never gives back what it freed last, and an earlier trial that kept all pages peaked at 63 MiB for 46. Having each thread give back as it goes idle would need a call in every crate that starts one.
But all work on a list ends by freeing a large block, which the allocator can see by itself.

`bench/one_cache.py memory --periods 100` peaked at 48.0 and 45.4 MiB before, and at 46.2 and 47.2 after. An authority still gives pages back at once. Its heap is several times as large, and each giving back walks a thread's part of it; that wasn't measured.

`requests_reuse_their_pages_and_a_dropped_list_is_no_longer_resident` fails without either half.
