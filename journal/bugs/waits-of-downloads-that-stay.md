# Waits of downloads that stay, and limits of tests that had moved

Models found these by reading the journal and the tests' history. Times are virtual. Each test that is named is expected to fail.

| Finding | What a second look showed |
|---|---|
| Liars hold a client for long | I tried 144 pairs of lies, with 15 of 16 caches lying. False promises held a client without datagrams for 46 s, or 50 s if it was cold. Tricklers held a cold one for 44 s; the three minutes that had been reported didn't show. No fix was tried. `false_promises_hold_a_client_without_datagrams_for_under_half_a_minute`, `tricklers_among_false_promises_hold_a_cold_client_for_under_half_a_minute` |
| A reader whose window stays shut for 10 s is cut off | Its packets are those of a peer that will never read, so any limit cuts some reader, and none would let strangers fill the memory. `a_reader_whose_window_stays_shut_is_not_cut_off` |
| Pulls gain by claiming slow lines | Holding a pull to its rate wouldn't help, since a flood doesn't want its bytes and can open more pulls. That is only reasoned. `pulls_gain_nothing_by_claiming_slow_lines` |
| A cache that serves only its testers stays listed | [The argument](a-cache-that-serves-only-its-testers.md) holds while authorities test from addresses that a cache can learn. Tests through relays would end it, but the directory builds no circuits |
| A test's queue had gone from 500 to 50 ms | At 500 ms a cold client on a slow link asks for six ranges on streams, and not none. It still has its list in 5.1 s. The cause wasn't found. `a_queue_of_half_a_second_costs_no_stream` |
| Three and four false lines had been allowed 8 and 13 s | The first limits, 7 and 12 s, are met today, and are back |
| A waiting client had been allowed 26 questions for 10, and three polls after a lost call | [A fix for privacy](../speed/guards-call-when-a-late-list-comes.md#watches-are-not-renewed) forced that. A lost call can so cost 12 s in place of 4, at a period of a minute |
