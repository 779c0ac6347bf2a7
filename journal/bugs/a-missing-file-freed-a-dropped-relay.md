# A missing file of ids freed a dropped relay

Found by a model that tested the handling of bad files. Release 0.6 refused to start without the file.

**How it showed.** All nine restarted while a shared file of ids was gone. They lifted no sanction that the list recorded, but a rejected relay was dropped after 24 lists, and came back as `Valid`.

**Cause.** The list keeps no record of a sanction by id after the drop, so there was nothing to abstain on.

**Fix.** An authority copies each file's last good ids into its data folder, and a start goes by that copy until the file can be read.

**A gap in the fix.** A model that tested it started the authorities with another spelling of `--config`. The copy was named after the file's whole path, and so wasn't found. It is now named after the setting's own words (`the_copy_is_found_wherever_the_configuration_has_moved`).

**What remains.** One that has lost both the file and its data folder can only abstain, and raises an alert.

**Test.** `a_start_goes_by_the_last_good_ids_of_a_file_that_is_gone_or_mistyped`.
