# A lagging voter reported another voter's compaction
Area: clients

**Found by** an independent model tester, in a record of requests. A lagging voter answered a serializable etcd read at a recent revision with "compacted", and served it afterwards.

**Cause.** It forwarded the read and returned the error of a voter whose history was short after a snapshot.

**Fix.** After that error it waits for its own apply, as it does for a read that it does not forward.

**Cost.** Such a read can take 3 s and end with `Unavailable`.

**Test.** `TestLaggingVoterDoesNotReportTheCompactionOfAnotherVoter`.
