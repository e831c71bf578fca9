# A removed leaf kept its replica after a rotation, a succession or the replacement of its voters
Area: feed

**Found by** three independent model testers, in four ways. The leaf had not connected since its rotation, had an unfinished rotation, had missed a succession, or reached only a relay and knew no current voter.

**Cause.** The leaf asked for the [proof of its removal](leaf-erasure.md) only after a refusal that was credible by itself, and only after an unfinished rotation had got its verdict, with no timeout.
After a succession it verified the statements with the former cluster ID.

**Fix.** The proof is safe whoever prompts it, so any refusal that lasts 3 s leads to the query, with a backoff of up to 10 minutes. It precedes each try to finish a rotation, and a try has 15 s.
From protocol version 4, the reply has the successions. The leaf verifies them as for an adoption, and counts the voters of the last one.

**Rejected.** The new key could inherit the former key's version in the member list. A depot that has not seen the rotation would then stop the leaf as removed.

**Limits.** A follower has no proof. One that is removed before it has connected with its rotated key is refused by every peer, but keeps running.

**Cost.** A leaf that an outdated depot refuses after a rotation sends a few queries.

**Tests.** `TestLeafThatHasNotConnectedSinceItsRotationErasesItsReplica`, `TestUnfinishedRotationDoesNotBlockTheErasure`, `TestRefusalByARelayAloneLeadsToTheRemovalProof` and `TestLeafRemovalIsProvenOnlyByAnAuthorizedSuccessor`.
