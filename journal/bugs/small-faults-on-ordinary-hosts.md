# Small faults on ordinary hosts

A model found this. The fix comes from commit a8558542, and so does any figure below.

| Fault | Fix | Test |
|---|---|---|
| systemd's `$RUNTIME_DIRECTORY` is a list if a unit has several, and was taken for one path | The first is used | `the_runtime_folder_is_in_the_first_of_a_list` |
| A SOCKS5 login with only a name sent an empty password, which RFC 1929 forbids | One zero byte stands for an empty field. Refusing such a login would have broken those who use one with Tor | `no_field_of_a_login_is_empty` |
| Two refusals of other servers, while catching up, were counted as `shed` | They count as `early` | `no_refusal_while_catching_up_counts_as_overload` |
| `up` removed an authority's runtime folder if its port was free. A copy of the network in another namespace has the same folders, and free ports | It goes by the lock that an authority holds on the folder | `stopping_a_network_leaves_a_runtime_folder_that_its_copy_is_using` |
