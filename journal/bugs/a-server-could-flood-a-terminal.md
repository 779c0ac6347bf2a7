# A server could flood an operator's terminal

**Found by** a model; the fix comes from commit a8558542.

**How it showed.** By the code, `status` and the audits printed a server's text at any length, up to the 2 MiB of a reply.

**Cause.** The text was escaped, but not cut.

**Fix.** It is cut after 2,000 characters.

**Test.** `a_servers_long_text_is_cut`.
