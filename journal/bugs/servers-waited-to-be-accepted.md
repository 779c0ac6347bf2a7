# Servers waited to be accepted behind a crowd

A model saw in the lab that an authority in a crowd [served a list late](deadlines-waited-behind-refusals.md#what-remains). The kernel's queue of connections is served in order of arrival, so a server's precedence began too late.

**Fix.** The port has two listening sockets. A filter in the kernel gives the second the connections of authorities, fallbacks and listed caches, and the server accepts from both alike. It needs no second thread or port, so shares and the order of replies stay in one place.

**Limits.** The filter has 1,000 addresses. Relays and unlisted caches wait with clients. A crowd that fills the inbound link still delays everyone.

**Tests.** `an_authoritys_connection_passes_those_that_wait_to_be_accepted`, and one of the filter in `doors.rs`.
