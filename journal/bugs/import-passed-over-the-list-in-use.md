# `import` passed over the list in use

**Found by** a model that tested release 0.6.

A client that had imported the next list, and then the one in use, called that one held already, and had no list until the top. `import` took only lists after the newest. It now also takes the missing parent of the next list, as a download does. The test is `the_list_in_use_is_taken_by_a_client_that_has_only_the_next`. It costs nothing.
