# A full range stopped a new onion key that came with a longer version

A model that tested uploads on real processes found it.

A relay in a range with its whole share of the list had a new onion key and a version that was one character longer. All nine refused it, and clients kept the old key.

The agent always sent its whole description. When that is postponed, it now uploads the new key with the listed policy, version, nickname and contact, and goes on trying with the rest.
Letting such uploads through would let a range grow without bound.

The test is `a_new_onion_key_goes_alone_and_once_while_other_changes_wait_for_room`. Such a relay uploads twice.
