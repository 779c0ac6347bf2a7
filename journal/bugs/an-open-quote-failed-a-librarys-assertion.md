# An open quote in a list of tags failed a library's assertion

The fuzz target `request` found this.

**How it showed.** `If-None-Match: ", "a"` made the request's task panic in a development build. Release builds lack that assertion.

**Cause.** The server leaves out tags with a blank inside, which the `headers` library asserts not to exist. But the library joins the rest with a comma and a blank, and an open quote then took that blank in.

**Fix.** A tag with an odd number of quotes is left out too. It could match nothing.

**Test.** The table of conditions in `crates/server/tests/api/standards.rs` has that header.
