# A standby that died during an exchange stopped the writes
Area: consensus

**Found by** an independent model tester. One of three voters was dead, and its standby failed within 250 ms of its promotion. The list then had four voters, of which two worked, so neither a write nor the demotion could commit.
Five voters with two dead ones had the same window.

**Cause.** A list of three to five promoted first, because demoting first leads through a list that is too small.

| Option | Why not |
|---|---|
| Propose the demotion sooner | It shortens the window, and does not close it. |
| Change both voters in one step | That needs joint consensus, which the rules for old disks do not cover. |

**Fix.** If the working voters would be no majority of the larger list, the dead voter first leaves a [vacant seat](small-voter-lists.md), and the standby then takes it. No quorum changes its size, so the two working voters suffice at every step.

**Checks.** The planner's exhaustive test has a new rule, that no promotion makes the list need the new voter, and ran once on 17 layouts. It found that a learner which could not take the seat waited for ever for the seat's health.
400 explorer walks with the real planner left 135 seats vacant among old disks and partitions, with no failure.

**Cost.** If the standby dies before it has taken the seat, the seat stays vacant until the voter returns or another standby is ready, and the dead learner is first given up after a minute.
A backup from that time needs `--members` to be restored. A voter that returns in between no longer votes at once.

**Tests.** `TestTwoOfThreeVotersOutlastAStandbyThatDiesDuringTheExchange` and `TestEveryReachableListKeepsThePromises`.
