# A cancelled etcd watch named a revision before its start
Area: clients

**Found by** an independent model tester's history checker. A watch from revision 21106 on a leaf that lost the prefix was cancelled with the compact revision 20916.
A client that resumes there gets events twice.

**Cause.** The leaf reported its own next revision, although it had not reached the watch's start.

**Fix.** The compact revision is at least the start of the watch.

**Test.** `TestLostPrefixReportsNoRevisionBeforeTheWatchStart` in the simulation.
