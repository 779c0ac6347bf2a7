# `keys sealing --replace` as root stopped the server

Found by a model that tested the operator's commands on real processes.

## How it showed

The cache no longer started, and the authority opened no sealed request, not even to its retired key.

## Cause

The new file was root's, and nobody else could read it. A server that couldn't read its key dropped the retired ones too.

## Fix

A service's secrets get their folder's owner. An identity key doesn't, or making one in a service's folder would give it to that service. An authority [keeps its retired keys](a-damaged-sealing-key-went-unseen.md) when the current one can't be read.

## Test

`a_services_key_gets_its_folders_owner_and_an_offline_key_does_not` in `crates/files/src/secrets.rs`, which shows the fault only when run as root.
