# `set_mirrors` dropped the only source

**Found by** a tester, a model. After `set_mirrors([])`, a client with `only_from` stopped following. And a download under way still contacted a removed mirror.

**Cause.** Both options filled one list, and a download copied that list at its start.

**Fix.** The mirrors of `only_from` stay. A download drops a removed mirror from those that wait.

**Cost.** A program that replaced a mirror of `only_from` must name it in `mirrors`.

**Test.** `a_removed_mirror_sees_nothing_and_the_only_source_stays`
