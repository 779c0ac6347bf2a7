# One datagram from port 0 ended a socket's batching

A model that reviewed the public port suspected it, and the model that fixed it showed it.

## How it showed

After one answer to port 0, that socket sent one datagram for each system call where it had sent 64.

## Cause

The kernel refuses such an answer with `EINVAL`, which `quinn-udp` takes for a network card that can't segment.

## Fix

Nothing is sent to port 0, or from a broadcast or multicast address.

## Test

`an_answer_that_the_kernel_would_refuse_does_not_end_the_batching_of_others`.

## What else was tried or weighed

I first dropped such datagrams as they arrived. That broke a simulated client, which may use port 0.
