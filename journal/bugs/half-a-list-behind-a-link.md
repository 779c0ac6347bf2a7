# Readers got half a list through a link

Found by a model that tested the client and its libraries on real processes.

## How it showed

With no fault, 346 of 3,692 reads were empty or partial. A full disk destroyed the good list.

## Cause

Anything but a plain file was rewritten in place, so as not to replace a link.

## Fix

The links are followed, and the file at their end is replaced in one step. A link in `/proc` stands for an open file, and is still written through.

## Test

`a_file_behind_a_link_is_replaced_whole_and_the_link_stays`.

## Cost

The folder of the file behind the link must be writable.
