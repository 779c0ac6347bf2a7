# Small faults of the relay's agent, and of the check of a next start

Testers and reviewers, all models, left these as leads.

| Fault | Fix | Test |
|---|---|---|
| An agent that restarted on an older list deleted its later key proofs, as if their lists had been given up | It deletes only those whose lists the same run has seen | `a_restart_on_an_older_list_keeps_the_later_proofs` failed first |
| A panic in an owner's note was swallowed, so a revision went out unsaved without a word | It reaches the owner | `a_notes_panic_reaches_the_agents_owner` failed first |
| With `bindv6only=1`, an agent on `[::]` got no IPv4 probes. An archive and an authority's peer port had the same fault | They open their sockets as a cache does | None, since it takes a setting of the kernel |
| The agent kept a low limit on open files, so a flood failed its writes of proofs | It raises the limit, as the servers do | None |
| The advice on reboots had its own copy of a start's conditions, and passed a `runtime_dir` that others can write | Both use `Config::check_apart`, `check_private` and one way to listen | `a_changed_folder_or_port_that_a_start_could_not_use_is_named` |

The agent's `Scribe`, the client's saves and the server's `Waiter` all wait for a disk with a limit, and stay apart. The first keeps every note in order and is awaited. The second joins saves into one, and runs where there are no threads. The third blocks a thread, and counts its limit from the oldest job. One type would need a switch for each of these.

Two earlier fixes now have tests: `a_proof_whose_write_stalls_is_warned_of` and `either_folder_is_named_if_it_lacks_bytes_or_inodes`.
