# A command repeated a write that may have applied
Area: writes

**Found by** a review of [the fix of the error causes](bug-error-causes.md), which introduced it. No release had it.

**Symptom.** If one attempt got no result and the next was refused, as by a quota or for an expired ID, `peerlog put` and the other
write commands sent the write again under a new request ID. It could apply twice.

**Cause.** The error matched both `ErrUnknownOutcome` and the refusal. The commands tested only the refusal, as did `DeleteInSteps`, some fault
checks, and perhaps programs written for the first release, where a refusal implied `ErrNotApplied`.

**Fix.** The cause of such an error is `ErrUnavailable`, for the attempt that got no result, or `ErrRequestIDExpired`. The commands change the
request ID only if every attempt was refused. The etcd server tests `protocol.GetCode`, which never showed the refusal.

**Cost.** Only the error's message has the refusal. A repeat with the same `RequestID` returns it as a cause.

**Tests.** `TestUnknownOutcomeDoesNotHaveALaterRefusalAsItsCause` and `TestWriteIsRepeatedOnlyIfNoAttemptCanHaveApplied`.
