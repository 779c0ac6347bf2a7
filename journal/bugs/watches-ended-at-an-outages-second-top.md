# Watches ended when an outage crossed a second top

A tester, a model, found that with hourly periods a running client kept no [watches](../speed/watches-that-last.md) once an outage had lasted into another period, and so waited for a poll.

All that the client knew of an outage belonged to one wanted period. It also learnt that a list was late only in a try that asked witnesses, and those are asked once a period.

Watches now go on when the wanted period moves on by one, and any denial after the top shows that the list is late. The test is `watches_go_on_when_an_outage_lasts_into_another_period`.
