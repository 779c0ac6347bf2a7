# A cache that serves only the authorities passes its tests (no fix)

A model that reviewed the project's records found it.

A cache sees the address of whoever asks. Authorities' addresses are public, and any other that they test from stands out by asking in every sweep. A cache that serves those addresses gives every authority
the very bytes that an honest one does, so no vote can differ. The directory carries no traffic by which a test could hide among clients. Clients' complaints are no evidence either: anyone can send them, so they would let a stranger
take any honest cache out of the list.

What is bounded is the harm. Such a cache gets no more than its range's share of clients, which is 2.8% for a /24 and 9% for a /16, and those turn to their other guards. It can't give them a wrong list.
Operators who learn of one can reject it.
