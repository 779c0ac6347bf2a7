# The crates that an app links

## The problem

The client pulled 111 crates of other people's, with three versions each of `rand_core` and `getrandom`, and sealing was about to
add more. Every one is code that an app's author must trust. Counts are distinct names and versions in
`cargo tree --package lanternway-client --edges normal`, on Linux.

## What went

| Step | Commit | Went |
|---|---|---|
| SOCKS5 by hand: the handshake is 60 lines, and the library had its own `thiserror` | 62d1cae | 4 |
| One generation of RustCrypto, `toml` 1, `constriction` 0.4 (for a shared `hashbrown`), atomic writes with `std`, and key folders and TOML writing behind a feature | 88eb9fe | The largest step: 91 were left, with sealing in |
| The download without `futures-util` | 63fe7fb | 3 |
| `rand` 0.10, drawing straight from the system | 4fdd74b | 5 |

It is now 84, or 89 with our own five, and `.ci/embedding` fails at 90. Only `syn` is there twice, and only while compiling.

## Wrong guesses

- We expected the old generation of RustCrypto to be the cheap one, since Ed25519 was already on it. But current sealing crates
  and `rand` are on the new one, so staying meant two of everything. Moving `ed25519-zebra` to 5 was a few lines.
- A trial manifest with `snow`, never committed, came to 92 even after all the other cuts. Sealing took `orion`, which brings three.
- `jiff` looked replaceable by TOML's own date parser, for 2 crates (88eb9fe). Respelling a network file in many ways showed that
  `+0200` was then refused, though 0.1 read it. It came back in 35a050d.
- Feature unification hid a break: the workspace compiled while the client alone didn't, twice. Only a build of that one package
  shows it, so CI has one.

## What stayed

`constriction` brings six crates for probability models that we don't use. Replacing it means writing a range coder, bit for bit,
to save a count. `hyper` is the other large block, and parses what untrusted servers send.

## The binding

A C header (adeeacc) was chosen over UniFFI, which was not built: seven functions with JSON results need no generator, and every language
that matters here can call C. The price is no types on the other side.

## Other systems

conda-forge has standard libraries for Windows, macOS, iOS and Android together only for Rust 1.93, so the crates that apps link
declare that version, and Clippy holds them to it. They are type-checked for those targets, not linked or run.
