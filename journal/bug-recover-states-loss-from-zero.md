# `recover` stated a loss from log index 0 for survivors of version 3
Area: consensus

**Found by** an independent model tester, who checked the upgrade.

**How it showed.** The command said that any write after index 0 may be lost, although the successor kept all twelve.

**Cause.** It states the last index that is known to have committed, which version 3 does not report.

**Fix.** The survey infers that index from the held ranges, which end at the applied entry, or from the node's readable index. If neither tells, the proposal names the end of the log, and says that the last writes before it are uncertain.

**Test.** `TestAppliedLogIndexOfVersion3IsInferred`.
