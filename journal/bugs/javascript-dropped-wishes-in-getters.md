# JavaScript dropped wishes and options that were getters

**Found by** a model that tested release 0.6.

**How it showed.** With a class of settings, a path began at an excluded relay, and a cache saw a client that had named only a mirror.

**Cause.** `postMessage` copies only own enumerable fields, and all fields are optional. Python's `vars` had the same gap.

**Fix.** Each argument is searched for anything that wouldn't be copied, and is refused with that field's name. An instance that has only own fields still works. Python takes only a `Wishes`.

**Tests.** "refuses wishes and options that would not reach the worker", and `test_wishes_of_another_class_are_refused`.

**Cost.** None was measured.
