# A list expired while `fetch` waited for its annex

In a run of real processes under faults, one `fetch --annex` of 18,798 fetches exited with 0 at 2.8 s after its list's last usable moment, and left that list in `--out`. Its only server had been busy for 20 s.

`fetch` judges the list's age when it writes the list, and then gives each server 20 s for the annex. It never looked at the clock again. Release 0.4 has the same code.

It now judges the age once more before it reports, and otherwise removes the file and exits with 1, as it does when a list expires during the refresh. Fetching the annex first would end this too, but a server that withholds
the annex could then keep an old list in the file.

`a_list_that_expires_while_its_annex_is_withheld_is_not_left_in_the_file` failed before the change.
