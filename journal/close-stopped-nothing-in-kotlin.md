# In Kotlin, `close()` stopped nothing while a call was pending

**Found by** a model that tested the unchanged jar. After `close()` during a `listAfter`, the client fetched three more lists.

**Cause.** `close()` only drops a reference, and each pending call held another.

**Fix.** A call lets go of the client once it has started. It then fails with "the client is closed".

**Cost.** A client that nothing else refers to may be collected during a call, which then fails.

**Test.** The first scene of `bindings/kotlin/Check.kt`.
