# `Unlock` and `Revoke` reported a release that did not happen
Area: locks

**Found by** an independent model tester that built a dispatch system on the Go client. With the handle's own context, or an expired one, the handle
said that it was released while the key stayed.

**Cause.** The call cancelled the handle's context before its request, and nothing repeated a failed release.

**Fix.** The release runs in the background until it is confirmed, whatever the context.

**Cost.** After a release that is not confirmed, `Err` is `ErrReleasePending`. The first version also [closed `Done` too late](bug-done-after-release.md).

**Tests.** `TestUnlockAndRevokeWorkWithTheirOwnOrAnExpiredContext` and `TestReleaseWithoutConnectionIsPendingAndCompletesLater`.
