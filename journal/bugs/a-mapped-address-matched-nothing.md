# An IPv4 address in its IPv6 spelling matched no relay

Found by a model that read the code while it tested the operators' runbook.

## How it showed

`reject` took `::ffff:192.0.2.1` without complaint, and the relay at that address stayed.

## Cause

It was held against IPv6 addresses only.

## Fix

Such an address or range means its IPv4 one.

## Test

`an_ipv4_address_is_rejected_in_its_ipv6_spelling_too` in `crates/authority/tests/files.rs`.
