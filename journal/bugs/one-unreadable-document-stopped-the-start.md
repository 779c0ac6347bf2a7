# One unreadable document stopped every start

Found by a model that reviewed uploads and the disk.

## How it showed

A read error on the oldest stored document kept a server from starting.

## Cause

Damage was passed over, and a read error was not.

## Fix

An unreadable file is logged and left out. The document is fetched again, and that write replaces the file.

## Test

`a_file_that_cannot_be_read_costs_only_its_document`.
