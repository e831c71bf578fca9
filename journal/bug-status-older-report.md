# `status` showed an older report of an offline leaf as its last
Area: operation

**Found by** an independent model tester. A leaf moved to another follower and went offline. After that follower and its voter
restarted, the row named the earlier upstream and time as fact.

**Cause.** Reports are kept in memory, and the view took the newest one that remained.

**Fix.** Each voter says for how long its table is complete. An older report is marked `may_be_outdated`, and its numbers are shown as bounds.

**Test.** `TestReportWithALostSuccessorIsMarkedAsOutdated`.
