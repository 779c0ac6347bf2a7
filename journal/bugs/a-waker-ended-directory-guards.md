# A client that woke after months ended another's directory guards

Found by a model that tested the client on real processes.

## How it showed

A `follow` was frozen for 1,500 periods while `fetch` used its folder. When it woke, the folder's guards were replaced, five periods into their lifetime.

## Cause

Dates more than 1,440 periods after the newest list held were cut, as drawn from a list of the far future. The waker did that, with its old list, to the guards that it had just read from the folder.

## Fix

The limit counts from the newest list or from the one before the clock's period, whichever is later. The clock is read after the guards. A first try counted from the clock's period itself, which let guards of the far future stay one period too long. Path guards aren't affected, as no expired list is used to date them.

## Test

`a_client_that_wakes_after_months_keeps_the_directory_guards_that_another_drew`.
