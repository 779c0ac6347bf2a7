# A relay stayed `Running` with an onion key that it had replaced

A model that tested the agent suspected it, and a test showed it.

While a budget, a wrong clock or four reject lists kept a new onion key out, the agent went on answering probes. The list then sent clients to the relay with a key that it may have discarded.

The agent now stops answering once two more documents have shown the old key, and a cache does the same. It counts documents, so an outage of the authorities costs nothing.
A relay without `Running` must answer a probe to upload, so the agent answers while an upload is open. That could win `Running` back, so it then tries only once a period, just after a round.
With periods of a minute, an authority's next sweep may come after its vote, and a relay that four reject lists keep out may then be `Running` now and then.

The cost is that such a relay loses its run of uptime, though its software may still take the old key.

The tests are `a_relay_whose_new_onion_key_is_refused_for_two_documents_answers_no_probes` and `it_answers_them_while_it_uploads_and_once_it_has_a_receipt`.

This rule and its tests have since given way to [a probe that names the listed key](a-silent-authority-keeps-an-old-key-running.md), which needs no count.
