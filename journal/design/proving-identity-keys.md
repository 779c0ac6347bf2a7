# Proving identity keys, and their passphrases

## The problem

A hand-over takes six identity keys, and each was used about once a year. In a trial with four deleted, all nine went on signing lists, `status` said nothing, and publication stopped when the signing keys expired. The files were plain hexadecimal.

## The proof

| Option | Verdict |
|---|---|
| A signed statement, sent to peers and stored | It needs a purpose, a file, a peer message and a record that outlasts restarts. Release 0.5.1 would pass none on |
| A signature on a recent document's digest | The same, though its date couldn't be false |
| **The certificate of a new signing key** | Chosen. It is a dated signature by the identity key, and every document of every release already shows it |

So `keys prove` is `keys rotate` under the name of its purpose. The operator carries one file to the server in any design. It leaves up to four good signing keys in place of one, all in one folder.
The date is the offline machine's. A liar can date a certificate ahead, but could as well withhold its approval, so nothing is lost. One from a clock that was ahead doesn't count before its date.

A first draft made the alert critical whenever too few keys were fresh. Founders make their keys on one day, so that would have come on day 120 without warning. It now comes at 240 days, with 125 left of a usual signing key.

## The passphrase

| Library | New crates | Verdict |
|---|---|---|
| `age` 0.13 | About 60, with translations, three NIST curves and a second `toml` | Its format has other tools, but that is too much for a program that holds keys |
| `pkcs8` with encryption | Not counted | It changes the features of a crate that the client links |
| **`argon2` and `chacha20poly1305`,** with `rpassword` | 6 in the lock file | Chosen. The costs are fixed by the format's number, so a damaged file can't ask for all memory |

Asking twice and renaming over the old file survives a crash, but not a wrong keyboard layout, which is wrong twice. So the command only writes a copy, and reads it back.
A checksum tells damage from a wrong passphrase, since an operator would otherwise guess at a dead file in place of fetching the other copy.

Spare keys and hardware tokens were left out. Old clients would refuse an approval by a spare key.
