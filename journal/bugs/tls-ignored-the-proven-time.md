# TLS ignored the proven time

**Found by** a model that tested release 0.6.

A client whose clock was two hours slow refused a mirror's new certificate, though its list proved a later time, and said that someone else may have answered. Certificates were judged by the machine's clock. They are now judged by the time that lists are, and a refusal for a date names the clock.

A slow client with no list as late as the certificate was still refused, and so could never get one from that mirror. It now takes a certificate that isn't valid yet, and checks the rest as of that certificate's start. At first we left this, since users of TLS expect the check. But it guards nothing here: such a certificate is signed for that name, and a slow clock already lets expired ones pass. The list is verified in any case.

The test is `a_slow_clock_takes_a_new_certificate_with_or_without_a_list`.
