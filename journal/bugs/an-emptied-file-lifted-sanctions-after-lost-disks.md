# An emptied file lifted its sanctions after lost disks

**Found by** a model that tested [the fix for emptied files of ids](small-faults-of-the-operators-tools.md). It emptied the shared file, and five authorities then lost their data folders in turn. At the fifth the relay lost `BadExit`, and none of the five had an alert.

**Cause.** An empty file without a copy passed for one that had never named anybody. An authority can't tell those two apart.

**Fix.** An empty file never counts as read. After a start with one, the authority abstains on lifting that kind of sanction, as it does for a missing file. Every empty file raises the alert, and `--check` warns of it. It doesn't refuse it, since release 0.6 took such a file.

**Tests.** `an_emptied_file_lifts_no_sanction_and_one_with_only_a_comment_does` had pinned the bug, and now asks for the opposite. `a_file_of_ids_must_be_there_and_names_no_range` has the warning.

**Cost.** An operator who keeps an empty file on purpose must put a comment into it. Until then the authority abstains so, and calls a reboot unsafe.
