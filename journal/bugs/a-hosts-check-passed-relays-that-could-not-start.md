# A host's check passed relays that couldn't start

Three models that tested or read release 0.6 found it.

- **How it showed.** `relay --config --check` passed a missing onion key, an expired signing key and an address that the host lacks.
- **Cause.** It read only the host's file and the network file.
- **Fix.** It takes each relay's own steps of a start, on a folder that it neither locks nor writes, and then tries the ports as the other checks do. An expired key is a warning, since only the authorities' time decides that.
- **Test.** `a_check_of_a_hosts_file_names_what_two_relays_cannot_share`.
- **Cost.** The check must run as the service's user, and looks up the relays' names.
