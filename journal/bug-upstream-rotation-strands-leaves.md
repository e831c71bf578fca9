# The rotation of a depot's key cut off its trucks
Area: transport

**Found by** an independent model tester. A truck that reached only its depot, or only a feed server's `wss://` address, got no write after `key rotate` on that upstream. Tokens with that seed failed with `wrong key`.

**Cause.** The upstream is refused before it has the entry with its new key, so it never passed that entry on. After its restart, the truck refused the new key.

**Fix.** The follower's certificate has a [rotation proof](rotation-proofs.md), and a dialer that expects a former key accepts it. The same rule serves a join, a client's seed and a truck that returns later.
The follower answers LAN queries under its former keys too, and the new key inherits the address at which the former one was reached.

**Cost.** 96 bytes in each handshake for each rotation, up to eight. Both ends need this release, and the rotation must have been made with it.

**Tests.** `TestLeafFollowsTheRotationsOfItsOnlyUpstream`, `TestClientKeepsReachingARotatedSeed`, `TestRotationProofStandsOnlyForAFollower` and `TestLeafFindsAFollowerUnderItsFormerKey`.
