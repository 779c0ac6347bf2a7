# Only a ready authority speaks for its seat

[A lost authority's answer to a ping](two-thieves-and-an-old-disk-undo-a-final-document.md) was counted because one handler didn't ask whether it was lost. The state was spread over `catch_up`, `rival`, `has_told_first_round`,
`is_settled`, `has_new_number` and `is_journal_in_doubt`, and handlers asked in three different ways.

## Design

`Phase` replaces those six: lost, catching up, ready or displaced. Only the end of a catch-up makes a `Ready`, and only that gives a `Permit`. Neither can be copied, and the parts that vote, agree, accept, stamp and answer borrow one.

| Other option, not built | Against it |
|---|---|
| A type of authority for each phase | They share some thirty fields and most handlers, and a phase changes in the middle of an input |
| A payload type each for lost and catching up | Both would hold a catch-up and the state of the journal, and nothing else. They are two variants of one `Recovery` |
| Drop counted messages on their way out | The authority would store a promise that it never sent, and the compiler would check nothing |

## What going through the messages found

Each test failed before the change. I didn't build a whole attack from any of the four.

| Message | When one that wasn't ready gave it | Test |
|---|---|---|
| Prepare and commit | It had voted, and restarted on its journal and an empty data folder | `one_that_has_lost_its_disk_in_a_round_agrees_to_nothing_until_it_is_ready` |
| A request for a view | Before peers could show that another host had outrun its journal | `one_whose_journal_another_host_may_have_outrun_asks_for_no_view` |
| Backing for a stamp | It had stored the certificate, and then found that it was lost | `one_that_finds_itself_lost_backs_no_stamp` |
| An acceptance | It found that it was lost during the probe | `one_that_finds_itself_lost_during_a_probe_accepts_nothing` |

One without a seat could also deny a naming before it had caught up. Peers count only members' denials, and I found no case in which that mattered.

The first two have a cost: one that restarts in a round goes on only once it has caught up. I expected some test of deadlines to fail, and none did. The promises already counted it as down until then.

[The protocol](../design/the-protocols-rules.md#phases) lists what an unready authority still sends. A confirmation is the weakest of those: a host that has lost its key folder may have given another, and catching up wouldn't tell it.

## A moved newcomer

The driver used to mark a copy of both folders apart from a copy of the data, and the first cost a newcomer nothing. With one mark for both, a newcomer that was moved before it had a seat counted as lost, and couldn't count its leaver.
Two tests of `memory` showed that, once they were given the new mark. A newcomer without a promise now stays new, and peers expose an original that has run by its number.

## What stays for old releases

`Seating::unranked` looked like support for peers of 0.1. But a pledge that 0.1 stored still binds its holder, and only that rule ends it. A certificate's hand-overs were kept apart from it so that 0.3 could read the record. That is now the layout of 0.4's data and messages. Both stay.
