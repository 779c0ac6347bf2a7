# In Kotlin, `close()` stopped nothing while a call was pending

**Found by** a model that tested the unchanged jar. After `close()` during a `listAfter`, the client fetched three more lists.

**Cause.** `close()` only drops a reference, and each pending call held another.

**Fix.** A call lets go of the client once it has started. It then fails with "the client is closed".

**Cost.** The collector could then end a client that only a pending call refers to. So `bindings/build` has each generated call use its client once more at its end.

**Test.** The first two scenes of `bindings/kotlin/Check.kt`.
