# A lying leader could make a round need the leaver

**Found by** a model that tested an earlier fix on real processes, by reading.

**How it showed.** Six had released the period, so a new document was allowed. A leader could still propose the old committee's, which the newcomer can't sign. With the leaver stopped and three others down or silent, it never got six signatures.

**Cause.** The rule to inherit only where one must bound honest leaders alone.

**Fix.** Leaders and followers ask one function. An honest leader that has yet to hear the sixth release now loses its view, once.

**Test.** `it_prepares_no_inherited_document_once_six_have_released`, which failed before.
