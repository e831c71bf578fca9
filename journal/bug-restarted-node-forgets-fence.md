# A restarted node did not exclude its abandoned writes
Area: writes

**Found by** an independent model tester. A leaf answered a put with 504 and restarted. A later put committed through it, and the paused feed server then passed on the first.

**Cause.** Each instance of a node had a new random [fence](write-fence.md).

**Fix.** A node with an etcd listener keeps the ID of its fence in a file. Each start reserves a range of epochs above the last one, so its first write excludes every earlier attempt.
A clean stop with no abandoned write deletes the file, so that most nodes keep the epoch 0, which needs no record. Raising the old fence with a write of its own, as commands do, would cost a commit, and a list that grows with each offline boot.

**Cost.** One synced file at each start. After a crash, a node that forwards writes holds one record of the quota `write_fences`. An erased data directory loses the fence.

**Test.** `TestAbandonedEtcdWriteCannotOverwriteOneAfterARestartOfItsNode`.
