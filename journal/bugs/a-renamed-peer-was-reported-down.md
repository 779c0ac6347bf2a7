# A renamed peer was reported as down

Found by a model that tested the operator's manual on real processes.

## How it showed

A hand-over corrected a newcomer's name. All nine signed, and every peer said that the link to it was down until it restarted.

## Cause

A link kept the name that it was made with, and the status matched links to members by name.

## Fix

The status matches by identity key. A link's name, which logs and metrics show, follows the roster.

## Test

`a_peer_that_is_renamed_keeps_its_link_under_its_new_name`.
