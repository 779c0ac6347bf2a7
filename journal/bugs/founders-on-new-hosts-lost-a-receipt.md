# Founders on new hosts lost a receipt

Found by a model that tested the operator's procedures on real processes.

## How it showed

Six founders gave a receipt before genesis, and stopped. Three came back on new hosts, with their keys as they were first made, and the three late founders started. These six published without the upload.

## Cause

With no marker and no document, a host is a founder. Those six see just what they would if the other three had never started, so no rule can make them wait and still let six found a network.

## Fix

The receipt gives way. Until it has a document, an authority [holds each stamp back](a-lying-origin-gathered-stamps-across-a-loss.md), and signs once six peers have stored the upload too. Any six voters then include four of the seven holders, so three may lie or lose their hosts.

## Test

`three_founders_on_new_hosts_break_no_receipt`. The tester's script now gets no receipt from its six, and passes with seven.

## Cost

Before the first document each receipt takes one more round trip, and six founders give none. They store the upload and list it all the same, as `six_founders_list_uploads_and_give_receipts_once_a_seventh_has_had_a_document` shows.

## What remains

A fourth lost host, or two beside two liars, can still break such a receipt. Only all nine holders would rule that out, and one late founder would then stop all receipts.

The fault [came back just after the first document](founders-on-new-hosts-found-the-network-again.md), so the rule now lasts until seven seats have had one.
