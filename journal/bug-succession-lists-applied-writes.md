# Below cluster version 4, a succession made a truck list applied writes as unknown
Area: clients

**Found by** an independent model tester. With an upgraded leaf and voters of version 3, a succession that lost nothing listed 4 applied writes, and one that lost the end of an epoch listed all of it.

**Cause.** No result describes a mark without lineages. The leaf asked for the last position of the epoch, and took any refusal, even a failed compare, for the loss of the whole epoch.

**Fix.** The leaf queries each position in order, 256 at a time, through the last write that had applied. The lost writes are those at the end that get the refusal of an unsigned query.
A binary search is impossible: a query above the mark moves the mark, and the cluster forgets the outcomes before a gap.

**Cost.** About 70 bytes of upload for each write, for at most the last 32,768 of an epoch.

**Test.** `TestSuccessionBelowVersion4RejectsOnlyTheLostWrites`.
