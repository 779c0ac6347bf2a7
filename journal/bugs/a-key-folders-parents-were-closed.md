# A key folder's parents were closed to the services

Found by a model that tested the operator's tools on real processes. It emulated systemd's handling of state folders.

## How it showed

On a fresh host, root ran `keys fallback` as the manual says. The packaged cache and relay then both exited with "Permission denied".

## Cause

Every missing folder above the key folder got the mode 0700, `/var/lib/lanternway` among them.

## Fix

Only the folder that was asked for is private. Those above it get the usual mode. The fix costs nothing.

## Test

`only_the_key_folder_itself_is_closed_to_other_users`.
