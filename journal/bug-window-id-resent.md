# The client resent a write after the window of its request ID
Area: writes

**Found by** an independent model tester, who stopped a process for 32 s after the reply to an `Append` with a 30 s window was lost.

**Symptom.** The client's own retry appended the event again.

**Cause.** Only the retry timeout bounded the retries, and the client's clock skips pauses.

**Fix.** Before each attempt of a named write that may have applied, the client compares the real time since that attempt with three quarters
of the window, and otherwise ends the call as unknown. An attempt that is already in a socket's buffer at the suspend is not covered.

**Cost.** Such a call ends as unknown where it might have been the first to apply.

**Test.** `TestWriteIsNotResentAfterItsWindow`.
