# etcd's `Compact` hid appended events
Area: clients

**Found by** two independent model testers.

**How it showed.** After one `Compact`, `log read` printed no older event and exited with 0. Once retention had passed that revision, it failed for good.

**Cause.** Native watches obeyed etcd's compaction index, and their error named it as the oldest available index even if the log began later.

**Fix.** Only watches of the etcd API check that index. It costs nothing.

**Test.** `TestEtcdCompactAffectsOnlyTheEtcdAPI`.
