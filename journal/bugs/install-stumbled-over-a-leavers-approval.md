# After a hand-over, `merge-order install` refused a good order and erased a later one

Found by a model that tested the operators' commands on real processes.

With nine approvals, one of them a leaver's, `install` blamed the seat's new holder for a bad signature. It also took such an order, once installed, for one that counts for nothing.
So an earlier order overwrote it, and the network went back to merge version 3.

[The authority had learned to pass over a leaver's approval](a-leavers-approval-spoiled-an-order.md), and the command had not. It now does so in each file, which it names, and in the installed order.
A damaged signature is passed over in the same way, since nothing tells it from a leaver's.

The tests are `a_leavers_approval_counts_for_nothing_and_spoils_no_other` and `a_later_order_with_a_leavers_approval_is_not_replaced_either`.
