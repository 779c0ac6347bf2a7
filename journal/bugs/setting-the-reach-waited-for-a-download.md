# Setting the reach waited for a download

Found by a model that reviewed the client.

## How it showed

`set_reach` took 599 s while a lying server kept a download alive.

## Cause

One lock served both saves and downloads.

## Fix

Each has its own.

## Test

`setting_the_reach_does_not_wait_for_a_download`.
