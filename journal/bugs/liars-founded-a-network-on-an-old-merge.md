# Liars founded a network on merge version 3

A model that tested real processes found it. A first document has the highest version that six of its votes offer, so one liar among six votes chose version 3, and two could keep it.

The merge can't change, so the round does. Without a parent, an authority is ready only with votes that offer the newest version, and prepares only a merge of six such votes. The same liars now get version 5.
The cost is that a founding needs six authorities of release 0.5 or later. Four founders without this fix can still vouch for such a document.
The tests are `no_first_document_of_an_old_merge_version_is_prepared` and the one after it.
