# The verifier of mirrors' certificates stays

The client wraps rustls's verifier, so as to take [a self-signed certificate that is a root](../bugs/clients/a-self-signed-mirror.md). Only its dates had a unit test, and a mistake there would let anyone pose as a mirror.

| Option | Verdict |
|---|---|
| Rustls's verifier alone | It refuses what `openssl req -x509` makes |
| `rustls-platform-verifier` | On Linux it uses the same library, and on Android it needs the JVM. It was not tried |
| **Keep the wrapper, and test it by whole handshakes** | No fault was found |

The library checks a certificate's dates, then whether it is an authority's, and then its purposes. The wrapper overrules the second check, for a certificate that is a root byte for byte, and so skips the third.
That lets nobody in: the library reads no root's purposes, so whoever has the key could sign itself a certificate that passes.

The tests run TLS 1.2 and 1.3 against servers with a wrong or missing name, wrong dates, a copied certificate without its key, a look-alike root, an intermediate shown as the server's own, a certificate signed by a server's, and one for clients only.
They failed with each of five faults put in: no comparison with the roots, no check of the name, no check of either version's signature, and any error overruled.
