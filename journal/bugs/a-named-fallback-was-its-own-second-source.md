# A fallback with a host name was its own second source

Found by a model that tested clients on real processes.

## How it showed

The client asked one lagging cache as a guard by address and as a witness by name, counted two sources, and named that stale period to the next cache.

## Cause

Sources were told apart by address alone.

## Fix

A listed cache that has a witness's identity, key or second address counts as that witness, wherever sources are counted (`Caches::name_of`).

## Test

`a_named_fallback_does_not_confirm_its_own_stale_list`.

## What I rejected

Asking it only once would lose the name when the listed address is out of date, which is what names are for.
