# A node did not recognise itself after a key rotation
Area: operation

**Found by** two independent model testers. A leaf that went offline just after `key rotate` served no local read. A node whose key was rotated again before it had connected kept the middle key for good.

**Cause.** The stored member list has the former key, so every lookup of the node's own entry failed, and a leaf narrowed its list to no application. The node read its key file again only after a refusal as removed.
That needs a link, and a list in which the node has seen its key.

**Fix.** A node finds its own entry under its former keys, which authenticate nothing. A follower or leaf reads its key file every 3 s, and finishes a rotation after any lasting refusal.

**Cost.** One small read every 3 s.

**Tests.** `TestLeafServesOfflineAfterARotation` and `TestLeafFollowsASecondRotationBeforeItHasConnected`.
