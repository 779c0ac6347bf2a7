# A broken circuit passed for the end of the data

**Found by** a model that tested the unchanged programs.

**How it showed.** With its middle relay killed, the example router gave out half a reply, and exited with 0. Its relay also exited once it ran out of files.

**Cause.** A session's failure only closed its stream. The relay returned the first error of `accept`.

**Fix.** The stream gives an error unless the end marker came. The relay pauses, and accepts again.

**Test.** `a_stream_that_ends_without_its_marker_is_an_error`. The relay's pause has no test here.
