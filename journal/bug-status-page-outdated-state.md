# The status page showed outdated or misleading states as fact
Area: operation

**Found by** an independent model tester, in Chromium.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| With four of seven voters dead, nothing said that the quorum was lost, and one dead voter had no row. | One banner served every cause, and the table was cut at six rows. | The banner and `peerlog status` give the voters that answer, the quorum and the missing names. Every voter has a row. | `TestPageExplainsALostQuorumAndListsEveryVoter` |
| "Every node is healthy" stayed for 20 s while text was selected. | Refreshes paused in silence. | A banner says so. | `TestStatusPageFollowsTheCluster` |
| Healthy nodes were offline for one refresh after a voter died. | Only that voter held their reports. | A node keeps the reports of its previous view until they are overdue. | `TestNodesOfADeadVoterStayHealthyUntilTheirReportsAreOverdue` |
| A paused node's page stayed healthy for 10 s, and its links led to the browser's error page. | Only the request's timeout showed a notice. | A plain notice comes after 3 s, and turns off the filter and the links. | `TestStatusPageFollowsTheCluster` |

**Left.** `peerlog status` has no previous view. It shows such nodes as offline, with a note that a voter has not answered.
