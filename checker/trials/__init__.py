"""Real relays and clients use a network while its nodes fail, and what they sent and got is judged.

- `keys`, `caches` and `streams` are the trials. Each draws its load and faults from a seed.
- `stage` runs their processes, and `lines` gives a client a bad link.
- `record` holds what happened, and `lists` verifies each file in it.
- `verdicts` and `receipts` judge it. They believe nothing that a node says of itself.
"""
