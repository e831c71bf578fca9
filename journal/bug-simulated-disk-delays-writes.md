# The simulated disk delayed the writes that it measured
Area: testing

**Found by** CI. `snapshot-resume` missed its limit for the gap between acknowledgements under a stable leader, with 166 ms against 150.

**Cause.** A timed trace of each file operation showed three costs in `faultfs` that a node on a real file system does not have.

- It replaced its list of unsynced changes by a rename, for each directory operation. ext4 then writes the new file at once, and with `discard` it also discards the old one.
  A rename of a segment took 2.7 ms on average, and 0.4 ms without that.
- A directory sync held the lock of all directory operations. The creation of a log segment waited for up to 570 ms behind a sync of the state's directory.
- It deleted removed files in the next directory sync. So the creation of a segment paid for the removals that the log leaves to a background goroutine, in one case with 148 ms.

**Fix.** The list is written in place, a directory sync waits for the disk without the lock, and the next removal deletes the removed files.
A sync still covers only the changes before its start. No limit, workload or seed changed, and the node's own writes and syncs still reach the real disk.

| Version | Longest gap in each run, in ms | Steal time in those runs |
|---|---|---|
| Before | 146, 166, 243, 248 | 10%, 8%, 50%, 19% |
| The list in place | 40 | 16% |
| Also the sync without the lock | 78, 40 | 5%, 17% |

These are runs of `chaos --scenario snapshot-resume --size medium`, alone on a virtual machine with 32 vCPUs. The host's load varied, and single runs before the fix also gave 34 to 411 ms.

**Check.** An independent model reviewer simulated a kill before each call, and removed syncs from the product. The outcomes and the failing tests were the same as before.
It found the first version weaker in two ways, both corrected: that version also deferred the freeing of replaced files, and kept link counts too high.

**Failed attempt.** Saving the voters' records of each other's logs less often removed about a tenth of the directory operations, and gave no clear gain.

**Tests.** `faultfs/directory_test.go`.

**Left.** All nodes of a scenario share one disk, and its stalls excuse nothing, so a busy host can still fail a time limit. `heavy-use`, which has no simulated disk,
once had a p99 of 75.5 ms against 75.0, in a run with a disk stall of 52 ms. A traced run showed no burst of disk writes by the nodes in that case, and the miss did not repeat.
