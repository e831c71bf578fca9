# `recover` did not ask about voters that only the client knew
Area: consensus

**Found by** an independent model tester.

**How it showed.** The one reachable voter had missed the replacement of the other two. The command asked only for the two removed ones to be stopped, which was true.
The two new voters kept working behind the partition, so two clusters acknowledged writes.

**Cause.** The voter lists came only from the nodes that answered, although the command had dialed the newer voters of its seeds and peer cache.

**Fix.** Those two lists count too. A voter in them that no answering node lists, or knows to have been replaced, is absent: it must be named if it could be part of a quorum, and the successor retires it.

**Cost.** A seed that was replaced before the voters kept links must be named once, by the first digits of its key.

**A refusal that this fix caused.** I later read the rule for stale seeds. They only add keys to name and to retire, with one exception:
a new voter of `--add-voters` that the seeds named already counted as an absent voter, although it ran, and the command refused. Such a voter is now added if it answers as an empty one does.

**Tests.** `TestVotersThatOnlyTheClientKnowsMustBeStopped`, `TestNewVoterThatASeedNamesIsAddedOnlyIfItRuns`.
