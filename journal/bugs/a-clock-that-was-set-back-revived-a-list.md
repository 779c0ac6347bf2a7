# A clock that was set back revived an expired list

**Found by** a model that read release 0.6.

**How it showed.** A client refused its list as expired. After its clock was set back and it was restarted, it used that list again. A client of maps then asked for paths that no relay could prove, and for no errand.

**Cause.** Expiry was computed from the clock at each use, and nothing remembered it.

**Fix.** The latest period that was seen expired is kept beside the clock, and in the file `expired`. Only servers that agree with the clock lift it.

**Tests.** `a_clock_that_is_set_back_brings_no_expired_list_back_on_one_guards_word` and `a_running_client_has_its_list_again_one_download_after_a_fast_clock_is_set_right`.

**Cost.** Correcting a clock that was four periods fast costs one refresh, which the guards and witnesses see. Without two servers that tell the time under seal, or those that the user named, it costs the wait for the next list.
