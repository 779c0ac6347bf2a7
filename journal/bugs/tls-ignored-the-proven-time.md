# TLS ignored the proven time

**Found by** a model that tested release 0.6.

A client whose clock was two hours slow refused a mirror's new certificate, though its list proved a later time, and said that someone else may have answered. Certificates were judged by the machine's clock. They are now judged by the time that lists are, and a refusal for a date names the clock. The test is `a_new_certificate_is_taken_once_a_list_has_proved_the_clock_slow`.

A slow client with no list as late as the certificate is still refused, with that message. Taking certificates before their dates would cure that, and was left: it drops a check that users of TLS expect.
