# One rule for signatures

## The problem

The product checked signatures by ZIP 215, and the Python verifier and the checker by OpenSSL. Honest signatures pass both. But a
liar can add a point of order 8 to its nonce, which only ZIP 215 accepts, and one bad line refuses a file. So one authority could
make a document that clients used and every outside auditor refused.

## Options

| Rule | A stock library can follow it | Batches |
|---|---|---|
| ZIP 215 everywhere (the product at 05360cc) | No: the verifier would need its own curve arithmetic | Yes |
| ZIP 215, and no torsion in the key or the nonce | No: OpenSSL accepts some that this refuses, and can't test for torsion | No |
| No cofactor, as OpenSSL | Not libsodium, which also refuses points of small order | No |
| No cofactor, and no point of small order (b6e3c25) | Yes, with a list of five numbers | No |

The middle two were not built. A batch without the cofactor is no way out: it accepts an odd signature by chance, so two clients could disagree.

## Choice

The last rule holds for all that an authority signs. `verifier/vectors/odd-*.txt` has five odd signatures, and the product, the
verifier and the checker give each the same verdict. Two things keep ZIP 215.

- **Descriptors.** They are most of what an authority verifies, a batch halves that, and nobody else checks them. Stored certificates
  also stay good, whatever an uploader did under the old rule.
- **Stored documents of format 1.** Otherwise one odd signature on the last of them would cut the chain at the upgrade.

## What it costs

A client checks nine signatures and nine certificates singly. In `bench/arti` the warm step went from 3.2 to 3.5 ms (6038a71), although
decoding got no slower. Switching on the library's precomputed tables did nothing, as they were on already.

An odd approval on a hand-over from before the upgrade, or an odd acceptance on an upload still waiting then, is now refused. The
verifier shows the first beforehand, when run on the last document.
