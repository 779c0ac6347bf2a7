# A required version that began with a v required nothing

Found by a model that tested the operator's tools by the manual.

## How it showed

`required_version` with `v9.0.0` was signed, and every reader took it for 0.

## Cause

Readers compare the leading numbers, and the configuration took any word. The sibling: such a word in `recommended_versions` was taken for a version of relay software.

## Fix

The letter is dropped as the file is read. A required version that still doesn't begin with a number is refused.

## Test

`a_release_that_is_written_like_its_tag_reads_like_the_bare_number`.
