# `restore --from` overlooked a retired voter
Area: backup

**Found by** an independent model tester.

**How it showed.** After an interrupted `recover`, `restore --from` restored an older backup with no word of the running voter that had newer writes.

**Cause.** A retired node serves no request stream, so it counted as silent. With `--from`, silent nodes were not listed.

**Fix.** `restore` also asks for the report that `recover` uses, which a node serves in every stage. It lists the nodes that it has not compared, as with `--from-node`.

**Test.** `TestRestoreComparesTheLogOfARetiredVoter`.
