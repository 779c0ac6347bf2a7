# The state folder moved with its host

Found by a model that tested the client and its libraries on real processes.

## How it showed

A host that changed its directory left a second folder there, and went back two periods at its next start.

## Cause

A relative path was kept as it was given.

## Fix

It is made absolute when the client is built.

## Test

`a_relative_state_folder_stays_when_its_host_changes_directory`.
