# More false advice on changed settings

A tester, a model, found these on real processes.

| Advice | Cause | Fix |
|---|---|---|
| A reboot was safe, with `data_dir` as `runtime_dir` under another name | Paths were compared as text | They are compared by device and inode |
| A reboot was safe, with another authority's `data_dir` | Any file of records passed | Only the folder in use passes. A copy that is made while it runs would count as a lost disk |
| Operators were told that they disagree on an `int_params` value | Merge versions 3 and 4 have none | The warning names the version |
| A reboot was safe, with `listen` widened to an address at which another program has the port | Its own socket is in the way, so the check tries another port | It is now [not checked](../design/not-checked-is-a-third-answer.md) |

`folders_are_told_apart_by_what_they_are_and_not_by_their_names` and `a_parameter_that_the_merge_version_lacks_is_not_blamed_on_the_operators` failed first.
