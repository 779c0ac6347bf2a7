# Other systems

Nearly all users are on Windows, macOS, Android and iOS, and the client had run only on Linux. No such machine was to be had.

| Question | Chosen | Passed over |
|---|---|---|
| Where the commands live | One package, with the servers under `cfg(target_os = "linux")` | A second package: its program would have another name or share sources by path |
| A reader that has `--out` open on Windows | Wait 3 s, and then treat it as a held lock | Writing in place, which shows a part of a list |
| Protecting a VPN's sockets | One hook for the process, as its routes are | A transport for each client, which a proxy and each binding would have to pass on |
| Swift and Wine in CI | Debian 13's packages, unpacked, and mounted over `/usr` in a namespace | `debootstrap`, which needs root; Debian 12's Wine, which lacks a library that Rust needs |
| TLS in type checks | Cargo is told to pass over `ring`'s build script | Checking without TLS, which left each system's roots unchecked |

The fallback from `F_FULLFSYNC`, the sync of a folder on Windows, Mozilla's roots there, the freeing of a paused holder's lock and the datagram that is
longer than its buffer follow from those systems' manuals, and have no test.

## What went wrong

The check under Wine passed, and then ran away with 5,000 processes after two changes that were meant to remove chance and noise.
Wine's server makes `C:\windows` only if the drive's folder exists, and I had started it before any program had made that. With FreeType installed, Wine then
started a desktop, which failed and started another. With the drive and FreeType, its first run hung. So the script makes the drive, leaves FreeType out,
and runs in a process namespace with a time limit.
