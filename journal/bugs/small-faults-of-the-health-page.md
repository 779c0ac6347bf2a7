# Small faults of the health page

Found by a model that tested the health pages in a browser.

## How it showed

U+202E in a search reversed the rest of the heading. An update reset the scroll, the selection and the focus. One of anything was plural.

## Cause

The query went into the heading with its controls, and an update replaced every section that had changed.

## Fix

Controls of direction are dropped from the query, which is also isolated. An update changes only the nodes that differ.

## Test

`a_search_cannot_turn_the_pages_text_round` in `crates/authority/src/monitoring/tests/present.rs`, `an_update_keeps_the_scroll_the_selection_and_the_focus` in `crates/lanternway/tests/network/inspect/browser.rs`, and `one_authority_is_singular` in `crates/authority/src/monitoring/outlook.rs`.
