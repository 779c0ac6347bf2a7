# A failed replacement took the sealing key away

A model that tested the operators' commands found this.

**How it showed.** On a full disk `keys sealing --replace` failed, the cache no longer started, and the command went on failing once there was room.

**Cause.** It renamed the old key, which needs no room, before it wrote the new one.

**Fix.** It copies the old key, and then renames a new one over it. A second try sees how far the first came.

**Test.** `a_sealing_key_stays_until_the_new_one_is_written`.
