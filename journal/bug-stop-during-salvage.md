# `--from-node` omitted the events of a node that stopped during a repair
Area: storage

**Found by** an independent model tester. The only voter with the older log was killed once it was ready after a repair. `backup --from-node` then held 0 of 60 events, and exited with 0.

**Cause.** `backup` and `restore` read only the new log. The intact entries were still in `damaged/`.

**Fix.** Both commands first run the salvage on the stopped node, and fail if it fails. A salvage no longer deletes a segment with entries above the new log's base,
because a node that stopped before it was ready may have no other copy of them.

A refusal was rejected: after a lost quorum the node never becomes ready again, so it would never finish its salvage.

**Cost.** The commands rewrite the damaged log once, in the node's data directory.

**Limit.** The entries that a recovery has lost are recognized by the term boundaries in the stopped state. A snapshot from before that recovery's first entry has none.

**Test.** `TestStoppedNodeGivesTheIntactEventsOfItsDamagedLog` in `cmd/peerlog`. The first case now holds 60 of 60 events.
