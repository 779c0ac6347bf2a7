# A copied section took a listed relay's address

Two models that tested release 0.6 found its two halves, on real processes.

- **How it showed.** After a restart, the faulty section got the address in 29 of 48 pairs. And two relays could be listed at one IPv6 address and port.
- **Cause.** An address went to the first thread that asked, and only a relay's first address was claimed.
- **Fix.** Each section first reserves the addresses, identity and folder of its last receipt, even if the section is faulty. No relay takes anything until all have done so. All addresses are claimed.
- **Test.** The tests of `claims.rs`.
- **Cost.** A folder on a dead mount delays the others' start by up to 5 s.
