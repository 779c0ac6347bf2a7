# Authorities on an older network file looked healthy, and a hand-over then stopped publication

Found by a model that tested the operator's tools by the manual.

## How it showed

Three operators put a file with a new voiding in place and forgot the restart. All was green. A later hand-over went to a newcomer with the founding file. Six released the old committee, the new one had five that agreed on what a release signs, and nothing was published until the four were restarted with the right file.

## Cause

Since this release a confirmation or release also signs the void periods that could have named its hand-over. Nothing showed which void periods an authority ran by, and nothing watched the file.

## Fix

An authority alerts while the file on its disk differs from the one that it runs by. `/v1/status` gives its void periods, and `status` raises a critical alert for each authority or newcomer whose periods differ from those of the command's own file.

The finder then showed that a newcomer with the founding file is enough, if three others are down. So a draft or an approval now carries its writer's void periods, and no command takes it with a network file that lacks one. The newcomer can't install its hand-over until it has the right file.

## Test

`a_changed_or_damaged_network_file_is_a_problem_until_it_is_as_it_was`, `authorities_that_run_by_other_void_periods_are_named`, `a_newcomer_with_a_network_file_from_before_a_voiding_cannot_install_its_handover`.

The stop remains if operators go on despite the alerts: four members with a wrong file are more than the three that may be down. Releases from before and after a voiding must not add up, as the model's `SameSubject` case shows.
