# Unsetting a raised `founding-documents` demoted founders

A model that tested the operators' manual suspected it, and a test showed it.

The end of the founding was worked out from the parameter's present value. So when operators tidied it away, those who had come in the longer window lost `Guard` and their weight.

In merge version 4, lowering the parameter moves `founding-height` up, so that the founding ends no sooner than the next document, or than it had ended. The cost is that a raise can't be taken back:
whoever it made a founder stays one.

The test is `a_longer_founding_takes_in_those_who_came_late_and_unsetting_it_leaves_them_founders`.
