# A timed-out etcd `Unlock` freed the next `Lock` of its lease

**Found by** an independent model tester, whose follower's uplink stalled for 2 s. The client went on through a voter.

| How it showed | Cause |
|---|---|
| An `Unlock` with a `request-id` freed a later hold. | It deleted with no condition, so that all its attempts had one payload. |
| One with no ID freed a hold that a later `Lock` had resumed. By the code, so did `Resign`. | Its condition was the create index, which a resumed key keeps. |

**Fix.** Both calls read the key, and delete it only at that mod index. A call that is still alive reads again after a put, and spares a key
with another token. With a `request-id` the deletion is a conditional request, whose condition is not part of its payload.

**Limits.** Below cluster version 2, a call with an ID has no such condition. clientv3's `Mutex` adopts a key with no put, so do not mix it with `Unlock` on one lease.

**Cost.** `Resign`, and an `Unlock` with an ID, take one more commit, and the latter needs a read grant. If the cluster version rises between
two attempts with one ID, the second gets `AlreadyExists`.

**Tests.** `TestDelayedReleaseKeepsALaterHold` and `TestLiveReleaseOutlastsAPutAndReplaysItsRequestID` in `internal/state/lock`.
