# A cache forgot its doubt

A model found this by reading. If the file `doubt` couldn't be written, that was only logged, and the document was stored. If it couldn't be read, it counted as absent. After a restart the doubted hand-overs were sure, and true lists could be refused for good.

Each document's write now begins with the note, and fails with it. A note that can't be read doubts every stored hand-over until a later list comes. A damaged note stays where it is, since setting it aside would hide it from the next start.

The cost is that a cache with a damaged note judges one list by the network file alone, as a cache with an empty disk does. The test is `no_document_is_stored_without_its_note_and_a_damaged_note_is_a_doubt`.
