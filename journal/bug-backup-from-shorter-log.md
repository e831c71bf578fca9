# A backup from a follower omitted events that every voter retained
Area: backup

**Found by** an independent model tester. With a smaller `retention_bytes` on the follower, `backup --node` saved 6 of 40 events.

**Cause.** A log at its own retention limit counted as complete, so no voter was asked.

**Fix.** The command reads the oldest log index of the source and of each voter, and asks the node with the lowest first.

**Cost.** A voter may scan its log although `--node` names a follower. A silent voter delays a backup by 2 s.

**Limit.** If the nodes with longer logs are silent, or are followers that refuse, the events come from a shorter one. The command prints the range.

**Test.** `TestEventSourcesAreSortedByOldestIndex` covers only the order. The tester's case was repeated by hand.

## A follower that joined late still refused

A second model tester showed that the order was not enough. A depot that had joined after log index 2 retained 20 events that the voters had dropped.
It was asked first, refused because it had joined late, and the backup took a voter's log with none of them.

The request now carries the oldest index of the voters' complete logs, and the follower refuses only if its own log begins later.
That adds a field to a request of protocol version 2. The test is `TestLateFollowerSendsEventsThatTheVotersHaveDropped`.
