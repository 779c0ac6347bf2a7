# A truncated inheritance counted as an answer

**Found by** the model that had [acceptances handed on](lost-disks-forgot-acceptances.md), by counting.

**How it showed.** In virtual time, a liar hands 7,000 throwaway keys to three authorities that have lost their disks. A fourth then loses its disk, and accepts the twin of a new relay's upload.

**Cause.** An heir handed on only 1 MiB of unlisted keys. It then didn't count among the next heir's six, but that one also goes on once all eight have answered.

**Fix.** An authority that has too much gives no answer. That removed the rule by which peers took turns in a truncated one.

**Cost.** Beside three such peers, an heir accepts no new revision until their keys are listed or have expired, which is 16 documents at most. It votes meanwhile, and `go-on` ends the wait.

**Test.** `an_heir_refuses_the_twin_of_every_new_key_though_liars_handed_its_peers_thousands` failed before. It replaces a test which asked that every key be handed on, as no bounded message can.
