# A mirror's self-signed certificate was refused though it was the root

The usual way to try a mirror is one `openssl req -x509`, whose certificate goes to both nginx and `SSL_CERT_FILE`. `fetch` refused it with `CaUsedAsEndEntity`, and said that someone else might have answered.
OpenSSL marks such a certificate as an authority's, and rustls takes none of those from a server. Our tests had all passed `CA:FALSE`.

| Option | Verdict |
|---|---|
| Say in the error how to make another certificate | The user has already said that this one is trusted, and may not own the server |
| Take any certificate that is among the roots | It would skip the dates and the name |
| **Overrule only that error, for a certificate that is a root byte for byte, and then check its name** | Rustls has checked the dates by then, and still checks the handshake's signature |

That the dates come first is the library's own order, so a unit test holds it to that. The test through nginx covers the name, and a self-signed certificate that isn't the root.
