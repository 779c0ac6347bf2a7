# Web pages could not read an archive's refusals

**Found by** a model that compared the code with what browsers do.

**How it showed.** A page saw a 404 or a 503 as a network failure, and couldn't read `lanternway-period`.

**Cause.** Only some replies had a CORS header, and none exposed its headers.

**Fix.** Every reply gets both headers, in one place.

**Test.** `a_page_of_another_origin_may_read_a_refusal_and_its_headers`.
