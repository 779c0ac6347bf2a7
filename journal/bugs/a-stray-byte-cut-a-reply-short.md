# A stray byte cut a reply short

Found by a model that tested caches and proxies on real processes.

## How it showed

A line end that came after a request with `connection: close` reset the connection, and most of the reply was lost.

## Cause

The server closed such a connection as soon as the kernel had the reply. Input that reaches a closed socket draws a reset.

## Fix

Every connection is closed as a refused one was: the server ends its side, and reads until the peer ends its own or 10 s have passed.

## Test

`a_stray_line_end_after_the_last_request_does_not_cut_the_reply_short`.

## Cost

A connection keeps its place for one more round trip. A reply of 4.5 kB took 99 µs of the serving thread where it took 91, as medians of three in development builds. That is within their spread.

## What else was tried or weighed

Short replies could have kept the quick close, but a byte that is unread at the close loses those whole.
