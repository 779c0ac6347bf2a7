# An added relay founded another family

Two models that tested release 0.6 found it, on real processes.

- **How it showed.** On a host whose family key had gone offline, a new section made a new key under the old name.
- **Cause.** The agent looked only at its own relay's last receipt.
- **Fix.** It makes no family key while another relay of the host has a family, unless that one's section names another key. The new relay waits, and `/health` says why. Separate agents can't see each other's folders, so each leaves the family's id in a file beside the key, and none makes a key beside such a file.
- **Test.** `no_family_is_founded_beside_a_relay_whose_family_key_is_offline` and `a_new_relay_founds_no_family_in_place_of_a_key_that_has_gone_offline`.
- **Cost.** One more file beside a family key. Separate agents aren't protected if the key went offline under release 0.6.
