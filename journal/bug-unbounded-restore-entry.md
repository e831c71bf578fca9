# A restore wrote a log entry that no node could copy
Area: backup

**Found by** an independent model tester. Six leases each had a lock and 6,000 long keys. After a restore, no follower or replaced
voter completed its backfill, so the restored events were lost with the founders' disks. With 38 larger leases, `restore` failed.

**Cause.** The restore ended every lease with a lock in one entry. That had 73 MB, and a backfill reply may have 64 MiB.

**Fix.** The changes are split into entries of at most 16 MiB, at consecutive log indexes. The founders start after the last one.
`--events-from` recognizes the backup that such a cluster was restored from by its cluster time, because the Raft indexes are no
longer adjacent.

**Cost.** After such a restore, a watch from the first new log index sees the deletions of one lease at several indexes.

**Test.** `TestRestoreEndsLargeLeasesInBoundedEntries`.
