# The Go client's errors lacked their cause, or matched a wrong one
Area: operation

**Found by** an independent model tester.

**Symptom.** An unknown outcome matched no cause. A call with an ended context, or on a closed client, matched `ErrUnavailable`, so a retry loop never ended.

**Cause.** One code carried both the outcome and the cause.

**Fix.** The error of `rpc` keeps the cause's code beside the outcome, and has none for a context or `Close`.

**Cost.** Code that tested a timeout with `ErrUnavailable` must test the context's error.

**Tests.** `TestErrorHasTheCodeOfItsCause` and `TestEndedCallIsNotUnavailable`.
