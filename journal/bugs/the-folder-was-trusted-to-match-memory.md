# The state folder was trusted to match memory

Found by a model that reviewed the client.

## How it showed

An emptied folder never got its guards again. Two clients in one folder each drew their own, and overwrote the other's.

## Cause

A save compared memory with what this process had last written.

## Fix

Each save reads the folder under a lock and takes in what another client has drawn. It writes whatever is missing. A file of guards that can't be read is no longer overwritten, and a client that starts while another replaces the documents reads them again. No test forces that last race.

## Test

`guards_are_saved_again_when_the_system_has_emptied_the_state_folder`, `two_clients_that_share_a_folder_share_their_path_guards`, `two_clients_that_share_a_folder_are_seen_by_the_same_directory_guards`, `guards_that_could_not_be_read_at_the_start_are_not_overwritten`.

## Cost

A client that is paused while it has the lock holds up each of the others' saves by three seconds. They then go on without it.
