# New folders weren't synced

A model found it by reading.

## How it showed

It wasn't seen. A power cut could have taken a new relay's folder, with its key, after the relay had a receipt. It could also have left a mirror's index naming a folder that was gone.

## Cause

Each file was synced with its folder, but only the authority synced a new folder's own name.
The relay also took any failed `stat` of its last descriptor for an absent file.

## Fix

The servers and commands make their folders through `create_dir` in `files`, which syncs the parent of each that it makes. That costs one sync for each new folder. The relay reports the failed `stat`.

## Test

`each_new_key_folder_is_synced_in_its_parent` reads the system calls. No power was cut.
