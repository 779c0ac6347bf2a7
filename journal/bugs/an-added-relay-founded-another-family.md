# An added relay founded another family

Two models that tested release 0.6 found it, on real processes.

- **How it showed.** On a host whose family key had gone offline, a new section made a new key under the old name.
- **Cause.** The agent looked only at its own relay's last receipt.
- **Fix.** It makes no family key while another relay of the host has a family, unless that one's section names another key. The new relay waits, and `/health` says why.
- **Test.** `no_family_is_founded_beside_a_relay_whose_family_key_is_offline`.
- **Cost.** None. Separate agents that name one key file can't see each other's folders, so among those a new one still makes the missing key, with a warning.
