# Identity keys without a passphrase were read twice

To tell a sealed key from a plain one, the commands looked for the word `sealed` in the file, and then read a plain one again. So a key that came from a pipe, as from `gpg -d`, was "not a secret key file", and one with the comment "in a sealed envelope" was "damaged; use another copy". Release 0.5.1 took both, and an operator might have discarded a good copy.

The file is now read once, and whatever reads as a plain key is one.
