# The archive's thread could die unnoticed

A model found by reading that an authority would stay up, and build no reply, after a panic of its archive's thread. No cause of such a panic is known.

A server now looks once a second, and panics too, which ends the process. The threads that wait for the disk pass their panics on in the same way. The test is `a_server_ends_when_its_archives_thread_has_panicked`.
