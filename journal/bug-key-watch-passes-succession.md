# A watch of one key passed a succession that had lost its last put
Area: clients

**Found by** an independent model tester. A truck's mirror of one key kept a value that `recover` had lost, and its watch got no error.

**Cause.** A watch of one key skips the replay if the key's version is not after its cursor. That proves nothing across a jump, which can discard a later version.
Only the start of the watch was checked, and a node that has just installed a snapshot accepts any pending start.

**Fix.** Once the cluster has had a restore or a recovery, the watch skips the replay only where the node's log is whole from the cursor on. Before that, it treats each gap as a watch of a prefix does.
The term shows a recovery. A first attempt used the term boundaries, which a leaf does not keep.

**Cost.** In such a cluster, a watch of one key waits for the backfill after a snapshot, and it ends as compacted if the range has expired.

**Test.** `TestWatchOfAnUnchangedKeyPassesNoGapAfterARecovery`.
