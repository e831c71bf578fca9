# A leaf with a full disk downloaded snapshots without end
Area: storage

**Found by** an independent model tester. It used at least 430 MB an hour, and its status named no cause.

**Cause.** The error was retried like a network failure.

**Fix.** The node reports `disk_full` and waits for space. See [disk-space](disk-space.md#a-leaf-that-its-own-keys-have-filled).

**Cost.** A full leaf asks a voter for an estimate every 30 s.

**Tests.** `TestNodeWithAFullDiskSaysSoAndStopsDownloading` and `TestLeafFilledByItsOwnKeysRecoversOnceTheyFit`.
