# A node serves no status while it deletes a discarded replica
Area: storage

**Found by** an independent model tester. A node that was stopped while it discarded its replica finished the deletion at its next start, at about 500 MB/s. Its HTTP port stayed closed meanwhile, so a liveness probe could restart it again.

**Cause.** The deletion was a part of locking the data directory, which comes first so that a second process reports the lock and not the ports.

**Fix.** A node locks the directory, starts its HTTP server, and then deletes. An error of the deletion is now retried, as other failures of the storage are.

**Test.** `TestNodeStartsBeforeItDeletesADiscardedReplica`.
