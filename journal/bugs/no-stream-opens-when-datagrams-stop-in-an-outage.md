# No stream opens when datagrams stop during a late list

A model found this in the last record of clients under faults. It is open, and release 0.6 has it too.

**How it showed.** With periods of 6 s, a list was late and one guard was silent. The path then began to drop datagrams. All three caches got the list and answered on TCP, but 19 of 32 followers still lacked it 10.6 s later. With datagrams throughout they had it within 0.1 s, and with none from the start within 2.7 s.

**Cause, by reading.** In an outage, `Questions::handle_time` opens no stream beside a silent question once any datagram has been answered, since streams would only add load. That stays true for the rest of the download, which the silent guard keeps open.

**A possible fix** is to let that answer lapse when all recent datagrams go unanswered. It would have to be tried against overloads, in which they also do. No fix was attempted, and there is no test in the repository.
