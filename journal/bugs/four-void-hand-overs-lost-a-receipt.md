# Four void hand-overs could lose an upload that had a receipt

The model that [fixed this for three](a-void-newcomers-stamp-is-lost.md) named it as a limit, and a test in virtual time showed it.

## How it showed

Void documents handed over four seats. The four newcomers and two liars stamped an upload. After the voiding, the first document lacked it.

## Cause

The four leavers had only five peers that weren't lost. They went on because all eight had answered, and nobody seemed left to ask.

## Fix

If four or more seats changed hands, all eight do for a leaver only [together with its newcomer](a-true-hand-over-passed-for-undone.md).

## Cost

If the newcomers are all gone, the list waits until operators accept the loss with `go-on`.

## Test

`two_liars_break_no_receipt_that_four_void_newcomers_stamped`.
