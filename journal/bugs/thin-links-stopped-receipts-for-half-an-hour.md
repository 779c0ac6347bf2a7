# Thin links could stop receipts for half an hour

**Found by** a model that tested the round, by reading.

**How it would show.** Where three links have been thin, origins start no batch from just before a cut until its list, or for half a period. An hourly round that got no list would stop all receipts for 30 minutes.

**Fix.** They give way for at most twelve views' time, which is the same 30 s at periods of a minute, and four minutes at hourly ones. The links' own pace still applies afterwards.

**Test.** `a_round_without_a_document_stops_uploads_for_twelve_views_at_most`. No hourly network was run.
