# A recovery made a former key valid again, and locked the device out
Area: operation

**Found by** an independent model tester. The only surviving voter had missed a rotation. After `recover`, a copy of the former key could write, and the device's new key was refused for good.

**Cause.** The recovered member list has the former key, and the device had kept nothing that connected its new key to that one.

**Fix.** A refused client, leaf or follower sends its [rotation proof](rotation-proofs.md), and the leader repeats the rotation. A client's first request waits for that.
The former key stays valid until the device has connected. That entry has the costs, and why no fix exists for this remainder.

**Tests.** `TestLeafRepeatsUndoneRotations`, `TestFirstRequestOfAClientRepeatsItsUndoneRotation` and `TestRotatedKeyIsNeverAMemberAgain`.
