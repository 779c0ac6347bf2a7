# One rule deletes a stamped upload

A model suspected these losses from reading, and a model then showed them in virtual time. None was shown on real processes.

## How it showed

An acknowledged upload was late, mostly after a disk snapshot beside two liars. After one more fault its honest holders deleted it or fell silent, and it was never listed.

## The cause

Holders deleted on verdicts that a later document could reverse, and each caller had to remember a certificate's hand-overs.

## The fix

Only `Reserve::thin_out` deletes a stamped certificate, and never the last copy of what is owed. `Undone::read` attaches the hand-overs.

| What lost an upload | Now |
|---|---|
| A hidden document listed an old one | The 168 documents count from when it was last owed |
| A forged farewell stood in for it | Every unshown certificate is reviewed first, and only what is shown stands in |
| A renewed or revoked certificate replaced the first | The first and the last both stay |
| A start forgot an unknown committee's, or a review took it for a forgery | It waits in the reserve, and is judged with its hand-overs |
| A forged later date kept the true certificate from being fetched | One that its keys don't prove stands in for no other |
| It was final in a certificate that was still open, or listed and over three documents old | It is held and handed on until all of the certificate is final |
| A note of an earlier drop passed for a later one | Peers' word is dated by the certificate, and a voiding by its height |
| Holders missed its entry's drop, beside a full annex | They note that the key had served |
| A fast clock dated a holder's word | The next document dates it anew |
| Hand-overs were dated by their plans | Each authority notes when its documents showed them. It dates revocations so too, which an outage or a second revocation used to hide |
| Its descriptor was of version 1 | It is renewed like any other |
| 32 MiB were overdue | Nothing owed is dropped. An origin of which 8 MiB are owed gets no new stamps |

A renewal that was open at a hand-over also panicked its origin. It now runs out, and is posted anew.

The tests are the three modules named `losses` under `crates/protocol/tests/protocol`.

## The cost, and what remains

The code grew. Holdings, reserve and hearsay still have records of their own.
Keeping every replaced upload for 168 documents was rejected: anyone could then fill an honest origin's bound. A replaced one goes once seven have voted past its final listing, or past 32 MiB of such.
A test demanded that a listed upload of over three documents' age is not handed on, though its listing isn't final. That was one of the losses. `it_names_to_a_peer_each_certificate_until_a_final_document_lists_it` replaces it, and checks the exact answer before and after.
