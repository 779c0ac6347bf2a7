# A client gave up at a mirror's first odd reply

A model that tested the unchanged programs found it. New clients got no list from a mirror that had one:

- A missing file came as a page, a redirect or a 403 in HTML.
- A proxy kept a damaged snapshot after its repair, or ignored queries and kept an old index.
- `rsync` copied the index before the files.
- Two hosts under one name had different snapshots.
- The stored start of a snapshot was damaged.

**Cause.** The reader went on only after a clean 404, and then tried one list, once.

**Fix.** Whatever a host, a proxy or a copy can cause now leads to the index, to a request past the proxies, and then to the lists before. A portal is blamed only if the index, or a file that it names, is a page too. A false list with a right checksum still ends the visit. A broken mirror costs a few dozen requests in place of six, and a damaged snapshot is fetched twice. Requests also say `Accept-Encoding: identity`, which no test checks.

**Test.** The client's `mirrors/hosts.rs` has one for each case.
