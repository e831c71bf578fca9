# A leaf that was applying entries reported that it was offline
Area: feed

**Found by** a model that read the code. It has been shown only in a test of the feed. [An earlier fix](bug-online-leaf-read-backwards.md) caused it, and no release had it.

**Cause.** A leaf whose upstream was stale reported that between two messages. A local read with a timeout below 100 ms then did not wait for its client's earlier results.

**Fix.** The report also requires that the leaf has applied nothing for 1 s.

**Test.** `TestLeafThatAppliesEntriesOfAStaleUpstreamIsNotOffline` in `feed`.
