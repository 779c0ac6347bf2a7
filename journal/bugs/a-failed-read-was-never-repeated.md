# A configuration whose read failed once was never read again

Found by a model that tested the operator's tools on real processes.

## How it showed

A second without file descriptors, just as `reject` was edited, left the edit without effect.

## Cause

The file's version was noted before the read, whatever came of that. The bandwidth file was followed in the same way.

## Fix

Both note the version only after a good read. A file with a mistake in it is therefore read every second until it is mended.

## Test

`an_unchanged_file_is_read_again_only_after_a_failure` in `crates/authority/src/files/version.rs`.
