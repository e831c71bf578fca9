# An etcd watch returned a compacted `prev_kv`
Area: clients

**Found by** an independent model tester. etcd omits that value. The differential test cleared the field before it compared.

**Cause.** Previous values came from the history window, whatever the compaction index.

**Fix.** The etcd API hides them, and the differential test compares the field.

**Cost.** None.

**Tests.** `TestCompactHidesOlderRevisionsAndTheirValues` and `TestDifferential`.
