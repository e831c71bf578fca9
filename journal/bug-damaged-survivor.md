# A survivor with one damaged byte cannot be restored from
Area: backup

**Found by** an independent model tester. The only surviving voter was started, as the manual says, and moved its replica to `damaged/`.
`restore --from-node` then said that the source holds no data, although ten later writes were intact there.

**Cause.** A salvage copies old entries only beside a state that a peer has sent. With no peer there is none.

**Failed attempt.** A build whose restore opened the replica in `damaged/` failed at the record's checksum, also if later puts had replaced the damaged value.
The record is after the checkpoint, and nothing tells what it changed, so no exact state follows from the later entries.

That conclusion was wrong. A batch's metadata has its own checksum, so it does tell what a record with a damaged value changed.

**Fix.** A voter or follower changes no file until the voters can replace its data, and a [repair](repair-in-place.md) keeps the old state until its install.
If the ordinary restore meets damage, package `reconstruct` makes an intact copy of the replica, and the restore runs again on that.

| Damage | The copy |
|---|---|
| A block of values, in the log or a value file | Lacks the keys whose last value is in that block. If all were replaced, the state is exact. |
| An entry's metadata or header, or a segment | Has a placeholder that skips its log indexes, which become a gap in the events. Before the checkpoint it loses only values and events. |
| A frame of a key file | Has the other frames, and replays the whole live log over them. |
| The checkpoint's manifest | Replays the log alone. That is exact if the log begins at index 1, except for the founding members. |

The restore needs `--accept-damage` unless the result is exact. The old case expected success without a flag although a live value was destroyed.
A cluster in which a key is silently absent is a state that never existed, so the test now requires the refusal that names the key, and then the restore with the flag.

**Options that lost.**

- Correct one wrong byte from the CRC. In a block of 16 KiB, about 1 in 1,000 larger faults has the syndrome of a single byte, and would become a wrong value with a valid checksum. Real faults are sectors.
- Open the damaged files in a tolerant mode. The log, the engine, the scrub and the export would each need one. A copy needs none, and costs one more write of the live log.
- Give a damaged key its older value. That is a stale answer which nothing marks.
- Drop all leases and request IDs after a lost entry. It is simple, but deletes intact leased keys and lets retries apply twice.

**Found on the way.**

- A lost lease renewal leaves the expiry key of the earlier deadline. That would end the lease early, or fail every later expiry once the lease is gone. So the restore derives the expiry keys and attachments again.
- The seeded test found that a last entry with damaged metadata was not reported, because the scan had counted it as read.
- It also found that hard links let the copy change the source on a file system that does not report link counts. Such files are now copied.

**Limits.** A log whose last sector is zero equals one whose last write was never synced, so only a voter's recorded commit index can show that loss.
With a damaged manifest, the key files are not used. The report names a range of log indexes, not keys, for a damaged key file.

**Tests.** `TestRestoreFromADamagedSurvivorKeepsEveryIntactWrite` in `cmd/peerlog`; `TestReportExplainsEachDifferenceAfterRandomDamage` in `reconstruct`, which ran once with 4,800 seeds;
`TestStateWithoutOneBatchExpiresItsLeasesAfterTheReconciliation` in `kv`.
