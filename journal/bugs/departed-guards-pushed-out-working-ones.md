# Departed guards pushed out the working ones

Found by a model that tested the client and its libraries on real processes.

## How it showed

An app that had changed its reach lost every path when 16 guards that it couldn't reach left the list.

## Cause

An unlisted guard counted as within any reach, and took a place ahead of those drawn later.

## Fix

The new file `guard-addresses` has where each guard was last listed, and an unlisted one is judged by that. One whose addresses were never stored counts against new draws, and displaces no other.

## Test

`guards_that_were_out_of_reach_take_no_place_when_they_leave`.
