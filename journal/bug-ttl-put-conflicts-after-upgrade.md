# A put with a TTL conflicted with its retry across an upgrade
Area: writes

**Found by** an independent model tester. `put --ttl --request-id` applied under a leader of version 3, and its repetition under a new leader got a conflict.

**Cause.** [An earlier fix](bug-ttl-put-conflicts-with-itself.md) left the put's lease out of the payload's digest, and the old leader had stored the digest with it.
The same held in the other direction, if an old leader took over again.

**Fix.** A leader accepts either digest, and stores the old one below cluster version 4.

**Cost.** A second hash for such a put below cluster version 4. An ID from that time still conflicts if the member gets an unrelated key before the retry.

**Test.** `TestTTLPutIsReplayedAcrossAnUpgrade`.
