# Half a lookup dropped an address

A model that tested the unchanged programs as real processes found it.

## How it showed

A name server failed only the IPv4 question. The agent dropped that address, and a relay with no working IPv6 lost `Running`.

## Cause

The system's lookup succeeds if either question gets an answer.

## Fix

When a version that the name had is missing, the agent asks for that version alone, and drops it only if it is denied. The standard library can't ask so, and the crate `dns-lookup` does.

An agent that starts during such a failure has no last address, and announces the other until the name server recovers.

## Tests

`an_ip_version_is_dropped_only_when_the_name_server_denies_it`.
