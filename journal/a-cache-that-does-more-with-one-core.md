# A cache that does more with one core

On separate machines a cache's one thread was 90% busy in a calm wave. `bench/one_cache.py cpu` put a sealed delta at 166 to 185 µs, of which X25519 was over half.
With AWS-LC for that and for ChaCha20-Poly1305, and the server's public key kept, it is 104 µs.
