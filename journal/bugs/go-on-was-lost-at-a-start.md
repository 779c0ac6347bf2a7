# `go-on` right after a start was reported as taken, and thrown away

Found by a model that tested the operator's tools by the manual.

## How it showed

The command exited with 0, and the authority went on waiting.

## Cause

A starting authority deleted the order's file as a leftover, and the command took any removal for consent.

## Fix

The command locks the file while it waits, and only a locked file is an order. So a start has nothing to delete, and a leftover is never carried out.

## Test

`an_order_is_taken_once_and_only_while_its_command_waits`.
