# The manual contradicted itself, and had dropped promises

**Found by** a model that listed every promise of release 0.6. It found 20 pairs of statements that disagreed, and 23 promises of 0.5.1 that had left the manual when that was cut.

**Cause.** A summary on one page left out the exception that another page stated.

## The contradictions

| Subject | How it was settled |
|---|---|
| A download from a sole source survives a sleep | The product now does, also without the server's key. The changelog of 0.6 says what held then |
| Nothing earlier displaces an upload | The product now refuses counters, and keeps the order after a future revision |
| A monthly cap | It now counts resent bytes, and spends no more than its setting. The example file names what it can't count |
| A proved split exits with 0 | `audit proof` without a file now fails on a conviction. The two commands that judge given evidence are described apart |
| The client's own link; a stranger as first hop | The changelog of 0.6 claimed too much, and is corrected |
| 429 or 400; a probe's 4 or 5 s; four or five for a sanction; fewer than eight operators | The product is consistent, and the manual now gives both cases |
| JavaScript's calls; builds for phones; `only_from` and mirrors; the host's unit after a retirement; late founders | The summary now has its exception |
| The bound's start; an old disk; the key folder; a safe restart; six resume by themselves | These rest on proven limits, which the summaries now link to. That is a narrower sentence and no fix |

## The dropped promises

Each is in the manual again, and `checker/promises.md` names its test. All but one still had a test. That fallbacks are never refused a new list had none, and is now `a_fallback_is_never_refused_where_another_cache_is`.
