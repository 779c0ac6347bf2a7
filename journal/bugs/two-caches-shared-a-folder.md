# Two caches shared a folder

A model found by reading that a cache took no lock. A second start cleared away the running cache's drafts, which cancelled its write. With another port both ran, and one could remove a base that the other needed.

A cache now locks `data_dir` before it touches anything. Like the other daemons, it waits three seconds for a killed process to let go. Its key folder isn't locked, since it writes there only to make a missing key.

The test is `a_second_cache_is_refused_the_folder_and_cancels_no_write`.
