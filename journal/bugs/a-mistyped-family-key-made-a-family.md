# A mistyped `--family-key` made a new family

A tester, a model, left it as a lead.

## How it showed

The relay left its family without a word, so a path could have it beside another of its operator's.

## Cause

A missing file is made, which the first relay of a family needs.

## Fix

A relay whose last descriptor names a family refuses a missing file. For any other relay a slip can't be told from a first use, so it logs that it has made a family.

## Tests

`a_mistyped_family_key_takes_no_relay_out_of_its_family` failed first.
