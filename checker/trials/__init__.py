"""Real relays and clients use a network while its nodes fail, and what they sent and got is judged.

- `keys`, `caches`, `streams` and `users` are the trials. Each draws its load and faults from a seed.
- `stage` runs their processes, and `nemesis` fails the authorities. `harms` has what befalls a host, and
  `lines` gives a client a bad link.
- `record` holds the `events`. `lists` verifies each file in it, and `listing` reads a list's entries.
- `verdicts` has the `checks` judge it. They believe nothing that a node says of itself.
"""
