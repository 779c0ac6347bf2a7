# The path could steer a client to a server without a key, and read its period

Found by a model that reviewed the project's records.

## How it showed

With every other server blocked, a client that held period 57 sent `GET /v1/update/57` to a stock mirror.

## Cause

Any server without a key was told the period held, in plain text.

## Fix

In a network whose file has keys, such a server is told the period only if it is the one before the wanted list, which every running client holds. Otherwise it is asked for a snapshot, or for a whole annex. `--from` is exempt, since the user chose that server.

## Test

`a_client_that_is_steered_to_a_server_without_a_key_names_no_period_of_its_own`.

## Cost

A client that is two or more lists behind gets a snapshot from a stock mirror, where it got a delta. Such a mirror doesn't say which period it has, so in a long outage each client that asks it reads the snapshot again.

## A wrong claim

I held that in a network file without keys, nothing can keep the path from forging the witnesses' clocks. [The list's own keys do](the-path-made-a-client-drop-its-list.md).
