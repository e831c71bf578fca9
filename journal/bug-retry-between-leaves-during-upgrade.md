# A retry through another leaf applied twice below cluster version 3
Area: writes

**Found by** an independent model tester, who repeated an etcd put with a request ID and no scope through a second leaf, under voters of version 2.

**Cause.** Such a leader gives the ID the scope of the leaf that forwards it. [The rule that refuses it](request-scope.md) was only in a leader at cluster version 3.

**Fix.** The leaf refuses that ID itself while its leader reports a lower cluster version. A refusal is better than a write that applies twice, and the program would be refused at the end of the upgrade anyway.

**Cost.** In an upgrade from version 2, a program must add the suffix before its leaf is upgraded, and no longer only before the last voter is. Two leaves of version 2 still have the fault, because no new code sees their requests.

**Test.** `TestLeafSendsNoUnscopedRequestIDBelowClusterVersion3`.
