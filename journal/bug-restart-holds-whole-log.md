# A restart holds the whole log, and a burst then fills the disk
Area: storage

**Found by** an independent model tester at 15 million keys. A burst 75 s after a restart took all seven logs from 4 to 8 GB, on volumes of 8.3 GB. Puts were refused for 8 s, and one voter's storage failed.

**Cause.** A start took any log above its retention for one that a transfer had held, and held it for two minutes. Under writes the log is often that large, because it waits for cleaning.
The bound of a hold was enforced only between passes of cleaning, which take up to three minutes at that size.

**Fix.** A start holds the log only if more than a sixteenth of the retention could have been deleted: those segments are released and below the floor, so only a hold explains them.
During a pass, a second goroutine trims the log every 97 ms. That bounds the holds of transfers and backups too.
With only that, the tester's script still failed on a busy machine: a restarted voter caught up faster than it cleaned. Appends waited for cleaning only if the log shared its volume with the state, and now do so on its own volume too.

**Rejected.** A file that records each hold would cost a sync for each transfer. Slowing the writes whenever the log exceeds the bound of a hold would let one slow receiver throttle the cluster,
and is not needed once released segments go at once.

**Tests.** `TestRestartHoldsNoLogThatOnlyWaitedForCleaning`, `TestHoldKeepsItsBoundDuringAPassOfCleaning` and `TestAppendWaitsForCleaningOnAFullLogVolume`.
