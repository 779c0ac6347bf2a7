# Liars hid the usable list in a missed period

Found by a model that reviewed the client.

## How it showed

Two fallbacks trickled a list that didn't exist. The client had nothing after 600 s, though six others offered the last one.

## Cause

A stale offer never started beside one that claimed the wanted period, and a story with two vouchers, or one that looked nearly done, was never dismissed.

## Fix

A client with no usable list fetches a usable stale one beside a slow offer that more sources deny than vouch for. Once it holds one, that offer is dismissed after 30 s if three witnesses deny it, unless it is about to end (`machine/doubts.rs`).

## Test

`the_usable_list_is_fetched_beside_an_endless_story`, `two_lying_fallbacks_do_not_hide_the_usable_list_in_a_missed_period` and `one_lying_fallback_that_starts_quickly_does_not_hide_the_usable_list_for_minutes`.

## Cost

Three lagging witnesses that outnumber a slow download's sources can end it, for a client that has a usable list.

## What I rejected

Dismissal alone passes the last two tests, but would let three lying witnesses leave a client on a slow link with nothing.
