# A backup from a follower omitted events that every voter retained

**Found by** an independent model tester. With a smaller `retention_bytes` on the follower, `backup --node` saved 6 of 40 events.

**Cause.** A log at its own retention limit counted as complete, so no voter was asked.

**Fix.** The command reads the oldest log index of the source and of each voter, and asks the node with the lowest first.

**Cost.** A voter may scan its log although `--node` names a follower. A silent voter delays a backup by 2 s.

**Limit.** If the nodes with longer logs are silent or refuse, the events come from a shorter one. The command prints the range.

**Test.** `TestEventSourcesAreSortedByOldestIndex` covers only the order. The tester's case was repeated by hand.
