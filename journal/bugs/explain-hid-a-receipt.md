# An operator couldn't learn why a relay wasn't listed

Two models that used release 0.6 by its manual found three parts of this.

- **How it showed.** Until the next list, `explain` showed a relay that had a receipt as refused. An authority's page found a refused relay only by its id, which the agent never printed. A dropped relay was explained for one period, and then like a made-up id.
- **Cause.** An authority remembered only refusals, and only by key. Nothing read the annex's `left` lines.
- **Fix.** It remembers its receipts too, and drops a refusal that a receipt or the list has overtaken. A search also looks at refused uploads whose signatures verify. The explanation reads the `left` lines, and the agent logs its id.
- **Test.** The tests of `recent_uploads.rs`, and `a_relay_that_was_dropped_earlier_is_said_to_have_been`.
- **Cost.** An authority parses each acknowledged upload once more, and keeps about 130 kB. A dropped relay is still found only by its id, since the annex keeps no nickname. The page says so.
