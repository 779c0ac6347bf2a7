# An empty list of sources meant every server

An app behind a censor may learn its mirrors only at run time, and so open with `only_from=[]`. In Rust that asks nobody. In Python, C, Kotlin and JavaScript it was the same as leaving the option out,
so the client dialled the listed servers, which is what the app meant to prevent. This was found by reading.

The option can now be absent or empty, and empty means what it does in Rust. Refusing an empty list would have made such an app invent a URL.
