# A timed-out etcd `Unlock` freed the next `Lock` of its lease
Area: locks

**Found by** an independent model tester, whose follower's uplink stalled for 2 s. The client went on through a voter.

| How it showed | Cause |
|---|---|
| An `Unlock` with a `request-id` freed a later hold. | It deleted with no condition, so that all its attempts had one payload. |
| One with no ID freed a hold that a later `Lock` had resumed. By the code, so did `Resign`. | Its condition was the create index, which a resumed key keeps. |

**Fix.** Both calls read the key, and delete it only at that mod index. A call that is still alive reads again after a put, and spares a key
with another token. With a `request-id` the deletion is a conditional request, whose condition is not part of its payload.

A second tester found that the mod index alone starved the release of a key that was proclaimed in every round trip. So the first condition is now the
[leader's bound](bug-late-join.md), which a resume raises and a plain put does not. The mod index takes every second turn, in case another key keeps raising the bound.

**Limits.** Cluster version 1 has no bound, so a call with an ID has no condition there. One with no ID uses the mod index, and after two failures the token.
Using the token at once brought the second bug back (`TestDelayedReleaseKeepsAResumedHoldAtVersion1`). The node must [see the call end](bug-late-etcd-calls.md). clientv3's `Mutex` adopts a key with no put, so do not mix it with `Unlock` on one lease.

**Cost.** `Resign`, and an `Unlock` with an ID, take one more commit, and the latter needs a read grant. If the cluster version rises between
two attempts with one ID, the second gets `AlreadyExists`.

**Tests.** `TestDelayedReleaseKeepsALaterHold`, `TestReleaseEndsWhileItsKeyIsPutInEveryRoundTrip` and `TestLiveReleaseOutlastsAPutAndReplaysItsRequestID` in `internal/state/lock`.
